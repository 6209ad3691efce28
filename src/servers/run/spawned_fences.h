// A spawned process with declared outputs can leave the same debts as an attempt, so it has a fence too.
//
// Such processes are not recorded one by one. A processor has each one that fails fenced before it shows the
// ending. When the processor is given up, every slot that it has ever used for them is fenced.
#pragma once

#include "servers/run/attempts.h"

namespace wick::run {

class SpawnedFences {
 public:
  SpawnedFences(ServerContext& context, Journal& journal, Pool& pool, Attempts& attempts)
      : context_(context), journal_(journal), pool_(pool), attempts_(attempts) {}

  void start();
  void close() { threads_.cancel(); }

  // The fence may be used once the journal has been synced.
  Result<proto::Fence> admit(Processor& processor, uint32_t slot);
  // Blocks.
  Result<void> fence(const Processor& processor, const proto::Fence& fence);
  void lose_all(Processor& processor);
  // Whether that would reach this fence.
  bool covers(const proto::Fence& fence) const;

 private:
  Result<void> fence_lost();

  ServerContext& context_;
  Journal& journal_;
  Pool& pool_;
  Attempts& attempts_;
  std::set<uint64_t> lost_;  // The processors whose fences are still to be raised.
  Signal one_lost_{context_.loop()};
  Threads threads_{context_.loop()};
};

}  // namespace wick::run
