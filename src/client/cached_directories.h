// The memory of the name cache: what is known of each directory, least recently used first out. It knows
// nothing of leases; its owner removes whatever stops being true.
#pragma once

#include <list>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <unordered_map>

#include "protocol/cluster.h"
#include "wick/entry.h"

namespace wick {

// A directory as one capability sees it.
class CachedDirectory {
 public:
  // No entry means that the name does not exist.
  using Answer = std::optional<Entry>;

  explicit CachedDirectory(const Capability& capability) : capability(capability) {}

  // Null if it is not known.
  const Answer* find(std::string_view name) const;
  void set(const std::string& name, Answer answer);
  void forget(std::string_view name);
  void replace_whole(std::vector<Entry> entries);

  bool whole() const { return whole_; }
  bool listable() const { return whole_ && unknown_ == 0; }
  size_t size() const { return names_.size() + 1; }

  // Calls `visit` for the known entries after the name `after`, until it returns false.
  template <typename Visit>
  void each_entry(std::string_view after, Visit visit) const {
    for (auto each = names_.upper_bound(after); each != names_.end(); ++each) {
      if (each->second && *each->second && !visit(**each->second)) return;
    }
  }

  const Capability capability;
  std::optional<int64_t> modified;  // Kept only while it is whole.
  uint32_t misses = 0;              // Calls that having it whole would have saved.
  uint32_t files_read = 0;
  bool files_prefetched = false;

 private:
  bool whole_ = false;
  // A whole directory lists the names that are not known, and leaves out those that do not exist. Any other
  // does the reverse.
  std::map<std::string, std::optional<Answer>, std::less<>> names_;
  size_t unknown_ = 0;
};

class CachedDirectories {
 public:
  explicit CachedDirectories(int64_t& gauge) : gauge_(gauge) {}

  // Null unless exactly this capability has been accepted. The pointer lasts until the next change.
  CachedDirectory* find(const Capability& capability);

  // Calls `change` on the capability's directory, made if need be, and then makes room.
  template <typename Change>
  void update(const Capability& capability, Change change) {
    CachedDirectory& directory = find_or_add(capability);
    size_ -= directory.size();
    change(directory);
    size_ += directory.size();
    trim();
  }

  // With no name, everything about the object.
  void forget(uint64_t object, std::string_view name);
  void forget_group(GroupId group);

 private:
  using Recency = std::list<CachedDirectory>;

  CachedDirectory& find_or_add(const Capability& capability);
  void erase(Recency::iterator directory);
  void trim();

  Recency recency_;  // Most recent first.
  std::unordered_multimap<uint64_t, Recency::iterator> by_object_;
  size_t size_ = 0;
  int64_t& gauge_;  // Shows the size.
};

}  // namespace wick
