// A cluster of real processes that exists only for one trial, in a new folder.
#pragma once

#include <sys/types.h>

#include <map>
#include <string>
#include <vector>

#include "admin/local_cluster.h"

namespace wick::verify {

class ScratchCluster {
 public:
  ScratchCluster(LinuxLoop& loop, Folder folder) : loop_(loop), folder_(std::move(folder)) {}
  ScratchCluster(const ScratchCluster&) = delete;
  ScratchCluster& operator=(const ScratchCluster&) = delete;
  ~ScratchCluster() { stop(); }

  // Blocks until it serves. The folder must be empty.
  Result<void> start(const LocalShape& shape);
  Result<void> add_mount(const std::string& workstation);
  // Kills every process, which also ends any call that waits on a mount. The folder stays.
  void stop();

  const Folder& folder() const { return folder_; }
  std::optional<Path> mount_point(const std::string& workstation) const;
  // To the node's process, and to its mount's. An error if either has ended by itself.
  Result<void> signal(const std::string& node, int number);

 private:
  Result<void> start_present_nodes();

  LinuxLoop& loop_;
  Folder folder_;
  std::map<std::string, pid_t> mounts_;  // Children that have not been waited for, so the ids stay theirs.
};

}  // namespace wick::verify
