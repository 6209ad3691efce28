// Backups of a whole cluster, in a plain folder. docs/guide/backups.md says what users are promised.
// Every call here blocks, and may be killed at any moment.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "client/connect/folder.h"
#include "wick/names.h"

namespace wick::backup {

struct Watcher {
  uint64_t& files;  // These two rise as the work goes on.
  uint64_t& bytes;
  std::function<void(std::string_view line)> remark;
};

struct Summary {
  std::string name;
  int64_t taken = 0;  // Nanoseconds since 1970.
  uint64_t files = 0;
  uint64_t bytes = 0;
  uint64_t users = 0;
  uint64_t lost_files = 0;
};

struct Created {
  Summary backup;
  uint64_t written = 0;  // In bytes.
};

// `incomplete` if the backup has been made, but lacks files that the cluster could not read.
Result<Created> create(const Client& founder, const Path& folder, const Watcher& watcher);

// Both give the backups oldest first, and `corrupt` if any is not whole. Only `verify` looks at their trees.
Result<std::vector<Summary>> list(Loop& loop, const Path& folder);
Result<std::vector<Summary>> verify(Loop& loop, const Path& folder, const Watcher& watcher);

struct RestoreOptions {
  std::optional<std::string> from;  // By default, the newest backup.
  std::optional<std::string> only;  // A path in the backup.
  std::optional<std::string> to;    // Where that goes, if not to the same path.
  bool salvages = false;            // It goes on past damage.
  // For a whole cluster. The login's root has no grant yet.
  std::function<Result<void>(const std::string& user, const Login& login)> hand_out;
};

Result<Summary> restore(const Client& founder, const Path& folder, const RestoreOptions& options,
                        const Watcher& watcher);

struct Pruned {
  std::vector<std::string> removed;
  uint64_t freed = 0;  // In bytes.
};

// Keeps the newest backups. `confirm` is shown the others before any goes.
Result<Pruned> prune(Loop& loop, const Path& folder, size_t keep,
                     const std::function<Result<void>(const std::vector<std::string>&)>& confirm,
                     const Watcher& watcher);

}  // namespace wick::backup
