// Asks nodes about themselves, directly, so it needs no login and no majority.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "node/local/node_folders.h"
#include "protocol/monitor.pb.h"
#include "wick/kernel.h"

namespace wick {

class Observer {
 public:
  // No built-in fault touches it.
  static Result<Observer> open(LinuxLoop& loop, const Folder& folder);

  // An error for each node that has not answered within `patience` of being asked.
  std::vector<Result<proto::NodeStatus>> statuses(std::span<const ListedNode> nodes, Duration patience);
  std::vector<Result<proto::NodeStorage>> storages(std::span<const ListedNode> nodes, Duration patience);
  std::vector<Result<proto::NodeCounters>> counters(std::span<const ListedNode> nodes, Duration patience);

 private:
  explicit Observer(std::unique_ptr<Kernel> kernel) : kernel_(std::move(kernel)) {}

  std::unique_ptr<Kernel> kernel_;
};

}  // namespace wick
