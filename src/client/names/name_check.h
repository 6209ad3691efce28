// Checking a tree of names against the files and directories that they stand for, while it is in use.
#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "wick/names.h"

namespace wick {

struct NameProblem {
  std::string path;  // From the top of the tree.
  std::string what;
};

struct NameCheckOptions {
  bool read_files = false;  // Also read and verify every byte.
};

struct NameCensus {
  uint64_t directories = 0;
  uint64_t files = 0;
  uint64_t bytes = 0;
  uint64_t other_names = 0;
  // These four are not faults: either a user caused them, or they mend by themselves.
  uint64_t dead_links = 0;  // To what has been revoked, or to a directory that has gone.
  uint64_t files_short_of_copies = 0;
  uint64_t unreadable_directories = 0;
  std::vector<std::string> revoked_homes;  // Their paths. Nothing below them has been checked.
  std::vector<std::string> revoked_links;  // The paths of the other revoked names, or of the first 10,000.

  uint64_t problems = 0;
};

// From the cluster's root and with an administrator's login, it also finds directories that no path leads to.
Result<NameCensus> check_names(const Client& client, const Target& top, const NameCheckOptions& options,
                               const std::function<void(const NameProblem&)>& report);

}  // namespace wick
