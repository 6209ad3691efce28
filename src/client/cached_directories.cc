#include "client/cached_directories.h"

#include <algorithm>

namespace wick {
namespace {

// About 40 MB.
constexpr size_t kMostNames = 100'000;

}  // namespace

const CachedDirectory::Answer* CachedDirectory::find(std::string_view name) const {
  static const Answer kAbsent;
  const auto found = names_.find(name);
  if (found == names_.end()) return whole_ ? &kAbsent : nullptr;
  return found->second ? &*found->second : nullptr;
}

void CachedDirectory::set(const std::string& name, Answer answer) {
  const auto found = names_.find(name);
  if (found != names_.end()) {
    unknown_ -= found->second ? 0 : 1;
    names_.erase(found);
  }
  if (answer || !whole_) names_.emplace(name, std::optional<Answer>(std::in_place, std::move(answer)));
}

void CachedDirectory::forget(std::string_view name) {
  modified.reset();
  if (name == kDirectoryTime) return;
  const auto found = names_.find(name);
  if (found != names_.end() && !found->second) return;
  if (found != names_.end()) names_.erase(found);
  if (!whole_) return;
  names_.emplace(name, std::nullopt);
  ++unknown_;
}

void CachedDirectory::replace_whole(std::vector<Entry> entries) {
  names_.clear();
  whole_ = true;
  unknown_ = misses = 0;
  for (Entry& entry : entries) {
    std::string name = entry.name;
    names_.emplace_hint(names_.end(), std::move(name), Answer(std::move(entry)));
  }
}

CachedDirectory* CachedDirectories::find(const Capability& capability) {
  const auto [first, last] = by_object_.equal_range(capability.object);
  for (auto each = first; each != last; ++each) {
    if (each->second->capability != capability) continue;
    recency_.splice(recency_.begin(), recency_, each->second);
    return &*each->second;
  }
  return nullptr;
}

CachedDirectory& CachedDirectories::find_or_add(const Capability& capability) {
  if (CachedDirectory* known = find(capability)) return *known;
  size_ += recency_.emplace_front(capability).size();
  by_object_.emplace(capability.object, recency_.begin());
  return recency_.front();
}

void CachedDirectories::forget(uint64_t object, std::string_view name) {
  for (auto [each, last] = by_object_.equal_range(object); each != last;) {
    const Recency::iterator directory = (each++)->second;
    if (name.empty()) {
      erase(directory);
      continue;
    }
    size_ -= directory->size();
    directory->forget(name);
    size_ += directory->size();
  }
  trim();
}

void CachedDirectories::forget_group(GroupId group) {
  for (auto each = recency_.begin(); each != recency_.end();) {
    const auto directory = each++;
    if (group_of(directory->capability.object) == group) erase(directory);
  }
  trim();
}

void CachedDirectories::erase(Recency::iterator directory) {
  const auto [first, last] = by_object_.equal_range(directory->capability.object);
  by_object_.erase(std::find_if(first, last, [&](const auto& each) { return each.second == directory; }));
  size_ -= directory->size();
  recency_.erase(directory);
}

void CachedDirectories::trim() {
  while (size_ > kMostNames) erase(std::prev(recency_.end()));
  gauge_ = static_cast<int64_t>(size_);
}

}  // namespace wick
