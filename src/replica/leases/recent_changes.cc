#include "replica/leases/recent_changes.h"

#include <algorithm>

namespace wick {
namespace {

constexpr size_t kMostDirectories = 256;
// Each costs a lookup when a mirror catches up.
constexpr size_t kMostChanges = 512;

}  // namespace

void RecentChanges::watch(uint64_t directory, uint64_t index) {
  directories_.try_emplace(directory, Record{.complete_after = index}).first->second.last_use = ++uses_;
  if (directories_.size() <= kMostDirectories) return;
  directories_.erase(
      std::ranges::min_element(directories_, {}, [](const auto& each) { return each.second.last_use; }));
}

void RecentChanges::note(uint64_t index, const Topic& topic) {
  const auto found = directories_.find(topic.object);
  if (found == directories_.end()) return;
  if (topic.name.empty()) return static_cast<void>(directories_.erase(found));
  Record& record = found->second;
  record.changes.emplace_back(index, topic.name);
  if (record.changes.size() <= kMostChanges) return;
  record.complete_after = record.changes.front().first;
  record.changes.pop_front();
}

std::optional<std::set<std::string>> RecentChanges::since(uint64_t directory, uint64_t index) const {
  const auto found = directories_.find(directory);
  if (index == 0 || found == directories_.end() || index < found->second.complete_after) return std::nullopt;
  std::set<std::string> names;
  const auto& changes = found->second.changes;
  for (auto each = changes.rbegin(); each != changes.rend() && each->first > index; ++each)
    names.insert(each->second);
  return names;
}

}  // namespace wick
