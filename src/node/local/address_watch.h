// Follows a change of the machine's address under a running node. The node's sockets and its shards' are
// bound to one address, so it starts afresh, in the same process.
#pragma once

#include <sys/resource.h>

#include "client/connect/folder.h"
#include "node/node.h"

namespace wick {

class AddressWatch {
 public:
  // Make it before the node changes its process's limits. A node that has taken over a delegated cgroup
  // cannot take it again, so it exits instead, and the service manager that delegated it starts it again.
  explicit AddressWatch(bool has_cgroup);

  [[noreturn]] void run(Node& node, const Folder& folder, const NodeConfig& config) const;
  [[noreturn]] void start_afresh(const Folder& folder, const std::string& node) const;

 private:
  bool has_cgroup_;
  rlimit descriptors_{};
};

}  // namespace wick
