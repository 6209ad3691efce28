// Chooses the group for a new directory. Staying with the parent lets one call walk a whole path and keeps
// renames to one commit. So a directory leaves only near the top, when its parent is large or its group busy,
// or when its parent has proved to be a *container*: a folder in the upper levels with many folders below it,
// as a sequence is once it has one shot. See journal/spreading-a-show.md.
#pragma once

#include <cstdint>

#include "protocol/group_counts.h"
#include "servers/directory/name_group.h"

namespace wick::directory {

class Placement {
 public:
  // Nothing this deep is a container, which bounds the calls of a cold lookup.
  static constexpr uint32_t kBelowContainers = 6;

  explicit Placement(NameGroup& names) : names_(names), turn_(names.loop().random_below(kMostNameGroups)) {}

  void count_edits(size_t edits);

  // Even those that a job makes.
  static bool spreads_children_of(const stored::Directory& parent) {
    return parent.depth() < kSpreadDepth || parent.entries() >= kLargeParent;
  }

  // As far as this group and a short look show, and only until they make a container.
  size_t count_folders_below(uint64_t directory, const stored::Directory& top) const;
  GroupId group_for_child_of(const stored::Directory& parent, size_t folders_below);

 private:
  static constexpr uint32_t kSpreadDepth = 2;
  static constexpr uint64_t kLargeParent = 128;

  NameGroup& names_;
  uint64_t turn_;
  Instant window_ends_;
  size_t edits_ = 0;
};

}  // namespace wick::directory
