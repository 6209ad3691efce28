// One monitor call to each node, all at the same time.
#include "admin/observer.h"

#include "client/connect/faults.h"
#include "node/monitor.h"

namespace wick {
namespace {

constexpr size_t kMostAtOnce = 1024;

template <typename Answer, typename Ask>
std::vector<Result<Answer>> ask_each(Kernel& kernel, std::span<const ListedNode> nodes, Duration patience,
                                     Ask ask) {
  std::vector<Result<Answer>> answers(nodes.size());
  std::ignore = parallel_for(kernel.loop(), nodes.size(), kMostAtOnce, [&](size_t index) -> Result<void> {
    proto::MonitorStub stub(kernel);
    const Capability monitor = monitor_at(kernel, nodes[index].port, nodes[index].address);
    answers[index] = (stub.*ask)(monitor, {}, {.deadline = kernel.loop().now() + patience});
    return {};
  });
  return answers;
}

}  // namespace

Result<Observer> Observer::open(LinuxLoop& loop, const Folder& folder) {
  WICK_TRY(obey_faults(loop, std::nullopt));
  return Observer(WICK_TRY(Kernel::open(loop, {is_made_by_up(folder) ? kObserverIp : 0})));
}

std::vector<Result<proto::NodeStatus>> Observer::statuses(std::span<const ListedNode> nodes,
                                                          Duration patience) {
  return ask_each<proto::NodeStatus>(*kernel_, nodes, patience, &proto::MonitorStub::status);
}

std::vector<Result<proto::NodeStorage>> Observer::storages(std::span<const ListedNode> nodes,
                                                           Duration patience) {
  return ask_each<proto::NodeStorage>(*kernel_, nodes, patience, &proto::MonitorStub::storage);
}

std::vector<Result<proto::NodeCounters>> Observer::counters(std::span<const ListedNode> nodes,
                                                            Duration patience) {
  return ask_each<proto::NodeCounters>(*kernel_, nodes, patience, &proto::MonitorStub::counters);
}

}  // namespace wick
