// A server's kernel, which does the work of its clients' packets on other cores.
//
// Each shard is a loop with a socket and an acceptor of its own, and owns the channels that are steered to
// it: their keys, slots, repairs and pacing. It hands whole requests to the first loop, where every handler
// runs, and gets whole replies back. It repeats those to popular reads by itself. Other servers' channels,
// and the calls that this kernel makes, stay on the first loop. The design and its figures are in
// journal/shards.md.
#pragma once

#include "platform/loop_set.h"
#include "wick/kernel.h"

namespace wick::shards {

struct ShardPlan {
  size_t for_bulk =
      0;  // These shards have the channels to `bulk_port`, so that no other call waits behind its bytes.
  size_t for_calls = 0;  // These shards have the other channels. If there are none, the first loop has them.
  Port bulk_port;
  // As `Resolver::class_of`, but safe on any loop.
  Urgency (*class_of)(const Capability&, Operation, const Capability* pass) = nullptr;
};

// `make_loops` is not used by a plan that has no shards.
Result<std::unique_ptr<Kernel>> open_server_kernel(Loop& loop, Address address, const ShardPlan& plan,
                                                   const LoopSet::Maker& make_loops,
                                                   const KernelLimits& limits = {});

}  // namespace wick::shards
