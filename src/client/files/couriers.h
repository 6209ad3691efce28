// Receiving a byte costs a core more than sending it does: the socket, the cipher, and new pages to put it
// in. So a node that is fetching or storing a lot makes those calls through couriers, which are further
// kernels, each with a loop and a UDP port of its own. The node's own loop then does no work for each byte.
// See journal/cold-bytes.md.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "kernel/ranges/ranges.h"
#include "platform/loop_set.h"
#include "wick/session.h"

namespace wick::files {

class Couriers {
 public:
  explicit Couriers(Session& session);
  ~Couriers();

  // Until this is called there are none. Nothing is started before it is needed.
  void allow(size_t cores, LoopSet::Maker make_loops);

  // The kernel for a call that moves so many bytes, at a time when `expected` bytes are on their way in all.
  // It is used from the node's loop. Calls with the same lane go through the same courier, and so share
  // channels.
  Kernel& kernel_for(size_t lane, size_t bytes, size_t expected);

  // As in `Ranges`, for the node's own kernel and the couriers.
  Instant takes_turns_until(const Port& port);

  struct Hashed {
    kernel::RangeBytes answer;
    Bytes leaf_hashes;  // Of its bulk.
  };
  // Has a courier read the range and hash it. It gives `unavailable` if there is none, or
  // while that one opens its channel. A peer's port needs an address.
  Result<Hashed> read_range(const kernel::RangeRequest& request, std::optional<Address> address);

 private:
  class Courier;

  Result<void> start();

  Session& session_;
  size_t count_ = 0;
  size_t ranges_read_ = 0;
  std::map<Port, Instant> turns_;  // What the couriers last told of servers' ports.
  LoopSet::Maker make_loops_;
  std::unique_ptr<LoopSet> loops_;
  std::vector<std::unique_ptr<Courier>> couriers_;
};

}  // namespace wick::files
