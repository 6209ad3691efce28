// The memory of the name cache: what is known of each directory, least recently used first out. It knows
// nothing of leases; its owner removes whatever stops being true.
#pragma once

#include <list>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "client/leases/removed_accounts.h"
#include "protocol/cluster.h"
#include "wick/entry.h"
#include "wick/time.h"

namespace wick {

class Mirror;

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
  // These are all the entries after the name `after`, up to `through` or else to the end, and the lease tells
  // of every change to the directory.
  void set_page(const std::string& after, const std::optional<std::string>& through,
                std::vector<Entry> entries);

  // Whether the name is in the part of the directory that is known without gaps, which runs from the start.
  bool spans(std::string_view name) const { return whole_ || name <= through_; }
  bool whole() const { return whole_; }
  // Where that part ends, unless it is the whole.
  const std::string& through() const { return through_; }
  bool listable() const { return whole_ && unknown_ == 0; }
  // The next entries after the name `after`, as many as are certain; none at the end. Nothing if it is
  // unknown.
  std::optional<std::vector<Entry>> page(std::string_view after, size_t limit) const;
  size_t size() const;

  // Calls `visit` for the known entries after the name `after`, until it returns false.
  template <typename Visit>
  void each_entry(std::string_view after, Visit visit) const {
    for (auto each = names_.upper_bound(after); each != names_.end(); ++each) {
      if (each->second && *each->second && !visit(**each->second)) return;
    }
  }

  const Capability capability;
  // The directory's time. It is kept only while the lease covers every change to the directory.
  std::optional<int64_t> modified;
  // A claimant, and the time as it was before that one's guesses hid it from everybody else.
  std::optional<std::pair<uint64_t, int64_t>> modified_for;
  std::optional<int64_t> time_for(uint64_t claimant) const {
    return modified_for && modified_for->first == claimant ? modified_for->second : modified;
  }
  uint32_t misses = 0;           // How many calls would have been saved by caching the whole directory.
  uint32_t misses_in_a_row = 0;  // With no long pause between them.
  Instant last_miss = Instant::min();
  std::shared_ptr<Mirror> mirror;  // Null unless it has been found busy.
  uint32_t files_read = 0;
  uint32_t files_read_by_catch_up = 0;  // That count, when the mirror last asked for changes.
  bool files_prefetched = false;

 private:
  bool whole_ = false;
  std::string through_;
  // Within the part that `spans` covers, this lists the entries and the names whose state is unknown, so a
  // missing name does not exist. Beyond that part it lists the entries and the absent names, so a missing
  // name is unknown.
  std::map<std::string, std::optional<Answer>, std::less<>> names_;
  size_t unknown_ = 0;
};

class CachedDirectories {
 public:
  CachedDirectories(size_t most_bytes, int64_t& gauge, const RemovedAccounts& removed);

  // Null unless exactly this capability has been accepted, and its grant has not ended. The pointer lasts
  // until the next change.
  CachedDirectory* find(const Capability& capability);

  // Calls `change` on the capability's directory, made if need be, and then makes room.
  template <typename Change>
  void update(const Capability& capability, Change change) {
    if (removed_.has_ended(capability.grant)) return;
    CachedDirectory& directory = find_or_add(capability);
    size_ -= directory.size();
    change(directory);
    size_ += directory.size();
    trim();
  }

  // With no name, everything about the object.
  void forget(uint64_t object, std::string_view name);
  void forget_group(GroupId group);
  bool empty() const { return recency_.empty(); }

 private:
  using Recency = std::list<CachedDirectory>;

  CachedDirectory& find_or_add(const Capability& capability);
  void erase(Recency::iterator directory);
  void trim();

  Recency recency_;  // Most recent first.
  std::unordered_multimap<uint64_t, Recency::iterator> by_object_;
  size_t most_names_;
  size_t size_ = 0;
  int64_t& gauge_;  // The counter that reports the cache's size.
  const RemovedAccounts& removed_;
};

}  // namespace wick
