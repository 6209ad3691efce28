// The paths that one job has used, in the order of their first use.
#pragma once

#include <deque>
#include <memory>
#include <string>
#include <string_view>
#include <unordered_map>

#include "mount/prefetch/chunk_set.h"

namespace wick::mount {

// What the job needed of a path. A listing or the contents also need the name.
enum class Need : uint8_t { name, listing, contents };

struct PathUse {
  std::string path;  // From the job's root, with no slash at either end.
  Need need = Need::name;
  std::shared_ptr<const ChunkSet> chunks_read;  // Of a large file.
  bool operand = false;                         // The command line names it, and it is no program.
};

class AccessLog {
 public:
  static constexpr size_t kMostPaths = 16384;

  // Null if this is nothing new, or the log is full.
  PathUse* add(std::string path, Need need) {
    if (PathUse* known = find(path)) {
      if (need <= known->need) return nullptr;
      known->need = need;
      return known;
    }
    if (accesses_.size() == kMostPaths) return nullptr;
    PathUse& added = accesses_.emplace_back(std::move(path), need);
    by_path_.emplace(added.path, &added);
    return &added;
  }

  PathUse* find(std::string_view path) const {
    const auto found = by_path_.find(path);
    return found == by_path_.end() ? nullptr : found->second;
  }

  const std::deque<PathUse>& accesses() const { return accesses_; }

 private:
  std::deque<PathUse> accesses_;
  std::unordered_map<std::string_view, PathUse*> by_path_;
};

}  // namespace wick::mount
