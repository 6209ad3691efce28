// Through a mount, a tree that is being copied may hold its own copy. As `cp -r` does, a walk must stop
// there, or it would never end.
#pragma once

#include <sys/stat.h>

#include <map>

#include "cli/command.h"
#include "wick/names.h"

namespace wick::cli {

class OwnCopy {
 public:
  explicit OwnCopy(const Client& client) : client_(client) {}

  // For a copy in the name space.
  void add(const Capability& directory);
  Result<void> require_outside(const Path& folder, ino_t inode) const;

  // For a local copy.
  void add(const Path& folder, ino_t inode);
  Result<void> require_outside(const Capability& directory) const;

 private:
  Result<void> require_different(const Capability& directory, const Path& folder) const;

  const Client& client_;
  ino_t top_ = 0;  // The first that was added.
  std::map<ino_t, Capability> directories_;
  std::map<ino_t, Path> folders_;
};

}  // namespace wick::cli
