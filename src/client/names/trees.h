// The operations of `Names` on whole trees, for callers that want to hear of every name that is passed over.
#pragma once

#include "client/names/tree_progress.h"
#include "wick/snapshots.h"

namespace wick::trees {

Result<void> remove(const Client& client, const Target& target, TreeProgress::Report report = {});
// What `restore` leaves unless it is asked.
struct AlsoRestore {
  bool tidied = false;       // Names that were removed by the processes that made them.
  bool overwritten = false;  // Each file gets the first version that it has lost `within` the time.
};
struct Restored {
  uint64_t names = 0;
  uint64_t tidied_left = 0;
  uint64_t overwritten_left = 0;
};
// Only what was removed `within` this time, by the servers' clocks. `remark` hears of what stays in the
// history.
Result<Restored> restore(const Client& client, const Target& target, std::optional<Duration> within,
                         TreeProgress::Report report = {}, const TreeProgress::Report& remark = {},
                         AlsoRestore also = {});
struct RestoreAt {
  std::optional<Target> to = std::nullopt;  // A new name, in place of the tree's own.
  bool is_dry_run = false;
  TreeProgress::Report report = {};
  TreeProgress::Report remark = {};  // Hears of the moves that are in doubt.
  // Hears of each change: "restore" or "remove", and the path.
  std::function<void(std::string_view verb, std::string_view path)> tell = {};
};
// The wall time by which the tree's history is being kept.
Result<int64_t> servers_time(const Client& client, const Target& tree);
// Makes the tree as its history says that it was at this wall time of the servers.
Result<RolledBack> restore_at(const Client& client, const Target& tree, int64_t time,
                              const RestoreAt& options);
Result<void> forget(const Client& client, const Target& target, TreeProgress::Report report = {});
// If `wait_for_stop` returns first, it removes the unfinished copy and fails.
Result<Entry> seal(const Client& client, const Target& tree, const Target& copy,
                   const std::function<void()>& wait_for_stop = {});

}  // namespace wick::trees
