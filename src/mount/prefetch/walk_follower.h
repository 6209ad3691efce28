// Notices that a job is reading a whole tree, as an archiver or a copier does. Many programs list a folder
// only to find one file, so the sign is that the job has opened most of a listed folder's files.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <unordered_map>
#include <unordered_set>

#include "wick/entry.h"

namespace wick::mount {

class WalkFollower {
 public:
  // For each page of a listing.
  void listed(std::string_view folder, std::span<const Entry> entries);
  // For each file's first open. Gives the top of the tree that the job is reading, and no tree twice.
  std::optional<std::string> opened(std::string_view path);

 private:
  struct Folder {
    size_t files = 0;
    size_t opened = 0;
  };

  std::unordered_map<std::string, Folder> listed_;
  std::unordered_set<std::string> given_;
};

}  // namespace wick::mount
