// What a backup has besides the tree: the users, and the pool's settings. Restoring any of it twice is
// harmless.
#pragma once

#include <map>

#include "backup/backup.h"
#include "backup/format.pb.h"
#include "backup/inventory.h"

namespace wick::backup {

Result<void> save_studio(const Client& founder, stored::Manifest& manifest);

// By the number that each of the backup's users had, the number of the cluster's user of that name.
using Accounts = std::map<uint64_t, uint64_t>;
Result<Accounts> match_accounts(const Client& founder, const stored::Manifest& manifest);

struct NewUser {
  const stored::User* user;
  uint64_t root = 0;
  std::vector<Capability> passes = {};
};

// Nobody can use the accounts until their logins have been handed out. `restored` gives a directory's new
// number, or 0.
Result<std::vector<NewUser>> add_users(const Client& founder, const stored::Manifest& manifest,
                                       const std::function<uint64_t(uint64_t)>& restored);
Result<void> hand_out_logins(const Inventory& inventory, const std::vector<NewUser>& users,
                             const RestoreOptions& options, const Watcher& watcher);

// `settle` is told how each went, and says whether to go on.
using Settle = std::function<Result<void>(const std::string& what, const Result<void>& set)>;
Result<void> restore_pool_settings(const Client& founder, const stored::Manifest& manifest,
                                   const Settle& settle, const Watcher& watcher);

}  // namespace wick::backup
