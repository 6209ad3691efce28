// Chooses the group for a new directory. Staying with the parent lets one call walk a whole path and keeps
// renames to one commit, so a directory leaves only near the top, or when its parent is large or its group
// busy.
#pragma once

#include <cstdint>

#include "client/locate/locator.h"
#include "protocol/group_counts.h"
#include "servers/directory/name_group.h"

namespace wick::directory {

class Placement {
 public:
  explicit Placement(NameGroup& names) : names_(names), turn_(names.loop().random_below(kMostNameGroups)) {}

  void count_edits(size_t edits) {
    const Instant now = names_.loop().now();
    if (now >= window_ends_) {
      window_ends_ = now + kWindow;
      edits_ = 0;
    }
    edits_ += edits;
  }

  static bool spreads_children_of(const stored::Directory& parent) {
    return parent.depth() < kSpreadDepth || parent.entries() >= kLargeParent;
  }

  GroupId group_for_child_of(const stored::Directory& parent) {
    const bool spreads = spreads_children_of(parent) || edits_ >= kBusyEdits;
    if (!spreads) return names_.id();
    const GroupId groups = open_groups(*names_.context().session.locator().known());
    const GroupId group = kFirstNameGroup + turn_++ % (groups - kFirstNameGroup);
    // Each try at a silent group would leave a transaction that cannot be settled.
    return names_.seems_silent(group) ? names_.id() : group;
  }

 private:
  static constexpr uint32_t kSpreadDepth = 2;
  static constexpr uint64_t kLargeParent = 128;
  static constexpr Duration kWindow = 5s;
  static constexpr size_t kBusyEdits = 10'000;  // In one window.

  NameGroup& names_;
  uint64_t turn_;
  Instant window_ends_;
  size_t edits_ = 0;
};

}  // namespace wick::directory
