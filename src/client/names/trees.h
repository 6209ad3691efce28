// The operations of `Names` on whole trees, for callers that want to hear of every name that is passed over.
#pragma once

#include "client/names/tree_progress.h"
#include "wick/names.h"

namespace wick::trees {

Result<void> remove(const Client& client, const Target& target, TreeProgress::Report report = {});
// Only what was removed `within` this time, by the servers' clocks. `remark` hears of the removed files that
// stay in the history because their names are in use.
Result<uint64_t> restore(const Client& client, const Target& target, std::optional<Duration> within,
                         TreeProgress::Report report = {}, const TreeProgress::Report& remark = {});
Result<void> forget(const Client& client, const Target& target, TreeProgress::Report report = {});
// If `wait_for_stop` returns first, it removes the unfinished copy and fails.
Result<Entry> seal(const Client& client, const Target& tree, const Target& copy,
                   const std::function<void()>& wait_for_stop = {});

}  // namespace wick::trees
