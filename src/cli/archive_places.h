// Where an archive has each directory and file, so that it needs to hold none twice. A frozen directory
// counts as its live one, to which links lead.
#pragma once

#include <optional>
#include <string>
#include <unordered_map>
#include <vector>

#include "client/names/tree_walk.h"

namespace wick::cli {

class ArchivePlaces {
 public:
  explicit ArchivePlaces(const Client& client) : client_(client) {}

  // Finds the homes below the top, for a link that comes before its directory. Only the first call does
  // anything.
  Result<void> survey(const Branch& top);

  // Where it has been written, or else where the survey has found it.
  std::optional<std::string> of_directory(uint64_t object) const;
  bool has_written(uint64_t directory) const;
  void wrote_directory(uint64_t object, std::string path);

  // Only for an entry that can be read as the first was, since one of them may have been revoked.
  std::optional<std::string> of_file(const Entry& file) const;
  // Its directory has been written.
  void wrote_file(const Entry& file, uint64_t directory);

 private:
  struct Directory {
    std::string path;
    bool is_written = false;
  };
  struct File {
    Check check;
    uint64_t directory = 0;
    std::string name;
  };

  Result<void> survey_below(const Branch& branch, TreeWalk& walk, TreeProgress& progress);

  Client client_;
  bool has_surveyed_ = false;
  std::unordered_map<uint64_t, Directory> directories_;
  std::unordered_map<uint64_t, File> files_;
};

// The check of its capability for reading, which differs once that has been revoked.
Check reading_check(const Entry& entry);

}  // namespace wick::cli
