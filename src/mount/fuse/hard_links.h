// Hard links. Each name is an entry of its own, with the same file, serial and count of names.
//
// The servers do not tie those entries together. So a file with a count above 1 is never written in place,
// and its mode or time changes only if this mount can find every one of its names. A count may come to be too
// high, but never falls to 1 while a second name exists: a link made without all the names in view marks its
// count as inexact for good, and a count is lowered only with all of them in view.
#pragma once

#include "mount/drafts/committer.h"
#include "mount/freshness/kernel_cache.h"
#include "mount/fuse/inodes.h"

namespace wick::mount {

inline constexpr uint32_t kInexactLinks = 1U << 31;
inline uint32_t count_of_names(const Entry& entry) { return std::max(entry.links & ~kInexactLinks, 1U); }

// The names of one file, as the servers had them a moment ago. Every call here blocks.
class HardLinks {
 public:
  static Result<HardLinks> find(Inodes& inodes, Committer& committer, KernelCache& kernel_cache,
                                const Place& place);

  // The entry of the name that was asked about.
  const Entry& entry() const { return names_.front().entry; }
  bool complete() const { return complete_; }

  // Each fails with `version_conflict` if another machine has changed one of the names meanwhile.
  Result<Entry> add(const Place& place);
  Result<void> remove();
  Result<void> set_attributes(NameOptions options);
  // For when the name has been replaced at the version that `entry` has.
  void replaced();

  // For the inode of a name that has just been removed or replaced. If it is open for writing and one name is
  // left, it becomes that name's, so that its writer can go on.
  void pass_on(Inode& inode);

  // Has Linux look the changed names up again. Call it once the request has been answered.
  void refresh_linux();

 private:
  struct Name {
    Place place;
    Entry entry;
  };
  struct Change {
    Place place;
    NameChange change;
  };

  HardLinks(Inodes& inodes, Committer& committer, KernelCache& kernel_cache)
      : inodes_(inodes), committer_(committer), kernel_cache_(kernel_cache) {}

  static std::vector<Change> amendments(std::span<const Name> names, const NameOptions& options);
  Result<std::vector<Entry>> apply(std::span<const Change> changes, size_t* applied = nullptr);
  void amended(const Change& change, const Entry& entry);

  Inodes& inodes_;
  Committer& committer_;
  KernelCache& kernel_cache_;
  std::vector<Name> names_;
  bool complete_ = false;
  std::vector<Place> changed_;
  std::optional<Name> only_name_;  // Set once the count has fallen to 1.
};

}  // namespace wick::mount
