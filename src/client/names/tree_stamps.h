// A walk reads one directory after another, so it misses a name that moves from ahead of it to behind it.
// But if no directory has changed between the time that it was stamped and the end of the walk, then the walk
// has seen the tree exactly as it was at that end.
#pragma once

#include <string>
#include <vector>

#include "client/names/tree_progress.h"
#include "wick/session.h"

namespace wick {

class TreeStamps {
 public:
  explicit TreeStamps(const Client& client) : client_(client) {}

  // Call it before the directory is listed. Returns the directory's time.
  Result<int64_t> stamp(const Capability& directory, std::string path);
  // Call it after the last listing. Each directory that has changed counts as a fault of that name.
  Result<void> check(TreeProgress& progress) const;

 private:
  struct Stamp {
    Capability directory;
    std::string path;
    uint64_t version = 0;
    uint64_t entries = 0;
    int64_t modified = 0;  // A move between groups sets this at once, and the version a moment later.
  };

  Result<bool> has_changed(const Stamp& stamp) const;

  Client client_;
  std::vector<Stamp> stamps_;
};

}  // namespace wick
