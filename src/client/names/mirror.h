// A *mirror* is a copy of a directory that changes too often to be leased whole, as it was at one log index.
//
// It answers until the next change by another node, of which the lease tells. After that it is kept, so that
// the next call need only bring the names that have changed.
#pragma once

#include <set>

#include "client/names/cached_directories.h"
#include "protocol/directory_cache.pb.h"

namespace wick {

class Mirror {
 public:
  explicit Mirror(const Capability& directory) : names_(directory) {}

  uint64_t index() const { return index_; }
  bool whole() const { return names_.whole(); }
  bool has_page(std::string_view after) const { return names_.page(after, 1).has_value(); }
  bool is_current(Instant now) const { return now < current_until_; }
  size_t size() const { return names_.size() + hidden_.size(); }

  // For changes that begin no later than `index`, and end no earlier. The page is the reply's, if it has one.
  void catch_up(const proto::FetchedDirectory& fetched, std::vector<Entry> changed, std::vector<Entry> page,
                Instant sent);
  // As `CachedDirectory::forget`.
  void forget(std::string_view name);

  // Null if it is not certain, or is asked for so often that it should have a lease of its own.
  const CachedDirectory::Answer* find(std::string_view name, Instant now);
  // Whether it can go on with a listing that began at that time.
  bool can_list(std::string_view after, Instant began, Instant now) const;
  std::optional<std::vector<Entry>> page(std::string_view after, size_t limit) const {
    return names_.page(after, limit);
  }

 private:
  CachedDirectory names_;
  uint64_t index_ = 0;
  // The names that a claim hides, or that this node has changed since.
  std::set<std::string, std::less<>> hidden_;
  std::map<std::string, int, std::less<>> uses_;  // Of entries, since it last caught up.
  Instant current_until_ = Instant::min();
  Instant complete_at_ = Instant::min();  // Even the hidden names are no older than this.
};

}  // namespace wick
