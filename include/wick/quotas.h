// The space that a tree takes, and its limits. The servers keep totals for every directory, so each call here
// costs the same at any size.
#pragma once

#include <optional>
#include <string_view>

#include "wick/names.h"

namespace wick {

// A file counts at its full length, once for each name. Directories that are only linked in are left out.
struct TreeTotals {
  uint64_t bytes = 0;
  uint64_t files = 0;
  uint64_t kept_bytes = 0;  // These two are what only the history and snapshots have.
  uint64_t kept_files = 0;
  uint64_t folders = 0;
  // The bare files and the jobs' logs of the users whose roots are in the tree.
  uint64_t loose_bytes = 0;
  uint64_t loose_files = 0;
};

struct TreeSpace {
  // A second or two behind. There are none for a snapshot, or while the servers are counting after an upgrade
  // or a recovery.
  std::optional<TreeTotals> totals;
  std::optional<uint64_t> most_bytes;
  std::optional<uint64_t> most_files;
  bool is_over = false;
  std::optional<Duration> retention;  // If the tree has its own.
  bool is_removed = false;
};

inline constexpr uint64_t kNoQuota = UINT64_MAX;

class Quotas {
 public:
  explicit Quotas(const Client& client) : client_(client) {}

  Result<TreeSpace> space(const Target& tree);
  // These two need `r`, `w` and `d`. A limit that is not given stays as it is. Only an administrator can
  // change a quota that one has set.
  Result<void> set_quota(const Target& tree, std::optional<uint64_t> bytes, std::optional<uint64_t> files);
  // With nothing, the tree has the retention of the one above it.
  Result<void> set_retention(const Target& tree, std::optional<Duration> retention);

 private:
  Client client_;
};

}  // namespace wick
