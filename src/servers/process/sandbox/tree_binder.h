// The sandbox's side of the processor's connection for sealed trees: see mount/sealed/sealed_trees.h. It is
// mounted among the segments, where keepers can reach it and jobs cannot.
#pragma once

#include <map>

#include "protocol/sealed_trees.h"
#include "servers/process/sandbox/system.h"

namespace wick::process {

// For the builder of the jobs' first root. `fuse` is an open /dev/fuse.
Result<void> mount_sealed_trees(int fuse, Identity owner);

class TreeBinder {
 public:
  // For a keeper that has mounted /wick.
  Result<void> start(int all_segments);
  // The minor numbers of the processor's connection and of the job's own, for the preloaded library.
  const std::string& devices() const { return devices_; }
  // Reads one order from the socket, and sends a note if it has succeeded. For `bind`, the new mount comes
  // with that.
  void obey(int socket);

 private:
  bool bind(const TreeOrder& order);
  bool unbind(const TreeOrder& order);  // It fails if a process is inside the tree.
  bool shed() const;

  Descriptor all_trees_;
  Descriptor name_space_;
  std::string devices_;
  std::map<uint64_t, Descriptor> bound_;
};

}  // namespace wick::process
