// A *frozen* directory is one as a snapshot shows it. It is an object of its own, in the live one's group, so
// no cache or mount takes one for the other.
//
// Its number has the live one's group and sequence, and the *slot* of the snapshot's cut. Slots are used
// again, and the capability's generation tells their cuts apart. Slot 0 is a directory's *shelf*, which lists
// its snapshots.
#pragma once

#include "protocol/cluster.h"
#include "protocol/hidden_names.h"

namespace wick {

constexpr uint16_t slot_of_cut(uint64_t id) { return static_cast<uint16_t>(id % UINT16_MAX + 1); }

constexpr uint64_t frozen_number(uint64_t directory, uint16_t slot) {
  return uint64_t{slot} >> 7 << 54 | uint64_t{group_of(directory)} << 48 |
         (uint64_t{slot} % 128 + 128) << 40 | sequence_of(directory);
}
constexpr uint16_t slot_of(uint64_t frozen) {
  return static_cast<uint16_t>(frozen >> 54 << 7 | (frozen >> 40 & 127));
}
constexpr uint64_t live_number(uint64_t frozen) {
  return object_number(group_of(frozen), ObjectKind::directory, sequence_of(frozen));
}
constexpr uint64_t shelf_number(uint64_t directory) { return frozen_number(directory, 0); }
constexpr bool is_shelf(uint64_t object) { return is_frozen(object) && slot_of(object) == 0; }
// It is no directory. A change to it stands for one to all the group's frozen directories in the slot.
constexpr uint64_t whole_slot(GroupId group, uint16_t slot) {
  return frozen_number(object_number(group, ObjectKind::directory, 0), slot);
}

static_assert(sequence_of(kRootDirectory) > 0);
static_assert(kMostGroups <= 64 && is_frozen(frozen_number(kRootDirectory, UINT16_MAX)) &&
              slot_of(frozen_number(kRootDirectory, 0xabcd)) == 0xabcd &&
              live_number(frozen_number(kRootDirectory, UINT16_MAX)) == kRootDirectory);

}  // namespace wick
