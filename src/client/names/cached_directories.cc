#include "client/names/cached_directories.h"

#include <algorithm>

#include "client/names/mirror.h"

namespace wick {
namespace {

constexpr size_t kBytesForEachName = 400;

}  // namespace

const CachedDirectory::Answer* CachedDirectory::find(std::string_view name) const {
  static const Answer kAbsent;
  const auto found = names_.find(name);
  if (found == names_.end()) return spans(name) ? &kAbsent : nullptr;
  return found->second ? &*found->second : nullptr;
}

void CachedDirectory::set(const std::string& name, Answer answer) {
  const auto found = names_.find(name);
  if (found != names_.end()) {
    unknown_ -= found->second ? 0 : 1;
    names_.erase(found);
  }
  if (answer || !spans(name)) names_.emplace(name, std::optional<Answer>(std::in_place, std::move(answer)));
}

void CachedDirectory::forget(std::string_view name) {
  modified.reset();
  modified_for.reset();
  if (mirror) mirror->forget(name);
  if (name == kDirectoryTime) return;
  const auto found = names_.find(name);
  if (found != names_.end() && !found->second) return;
  if (found != names_.end()) names_.erase(found);
  if (!spans(name)) return;
  names_.emplace(name, std::nullopt);
  ++unknown_;
}

void CachedDirectory::set_page(const std::string& after, const std::optional<std::string>& through,
                               std::vector<Entry> entries) {
  const auto end = through ? names_.upper_bound(*through) : names_.end();
  for (auto each = names_.upper_bound(after); each != end; each = names_.erase(each))
    unknown_ -= each->second ? 0 : 1;
  for (Entry& entry : entries) {
    std::string name = entry.name;
    names_.emplace_hint(end, std::move(name), Answer(std::move(entry)));
  }
  if (!spans(after)) return;
  whole_ |= !through;
  if (through) through_ = std::max(through_, *through);
}

std::optional<std::vector<Entry>> CachedDirectory::page(std::string_view after, size_t limit) const {
  std::vector<Entry> entries;
  auto each = names_.upper_bound(after);
  for (; each != names_.end() && each->second && spans(each->first) && entries.size() < limit; ++each) {
    if (*each->second) entries.push_back(**each->second);
  }
  if (entries.empty() && !(whole_ && each == names_.end())) return std::nullopt;
  return entries;
}

size_t CachedDirectory::size() const { return names_.size() + 1 + (mirror ? mirror->size() : 0); }

CachedDirectories::CachedDirectories(size_t most_bytes, int64_t& gauge, const RemovedAccounts& removed)
    : most_names_(most_bytes / kBytesForEachName), gauge_(gauge), removed_(removed) {}

CachedDirectory* CachedDirectories::find(const Capability& capability) {
  if (removed_.has_ended(capability.grant)) return nullptr;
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
  while (size_ > most_names_) erase(std::prev(recency_.end()));
  gauge_ = static_cast<int64_t>(size_);
}

}  // namespace wick
