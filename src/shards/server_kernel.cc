#include "shards/server_kernel.h"

#include "kernel/socket_kernel.h"
#include "shards/shards.h"

namespace wick::shards {

Result<std::unique_ptr<Kernel>> open_server_kernel(Loop& loop, Address address, const ShardPlan& plan,
                                                   const LoopSet::Maker& make_loops,
                                                   const KernelLimits& limits) {
  const size_t count = plan.for_bulk + plan.for_calls;
  const auto open_on = [&](std::unique_ptr<Socket> socket) {
    return std::make_unique<kernel::SocketKernel>(
        loop, std::make_unique<kernel::Detours>(loop, std::move(socket)), limits);
  };
  if (count == 0) return open_on(WICK_TRY(loop.bind(address)));
  std::unique_ptr<LoopSet> loops = WICK_TRY(make_loops(1 + count));
  std::vector<std::unique_ptr<Socket>> sockets = WICK_TRY(loops->bind(address, steering_for(plan)));
  auto first = open_on(std::move(sockets.front()));
  first->set_feeder(std::make_unique<Shards>(std::move(loops), sockets, plan, limits, *first));
  return first;
}

}  // namespace wick::shards
