// The versions of names. No two commands in the cluster give the same one, so a condition on an old version
// fails even if the path has come to lead to another directory.
//
// A version is a tick, followed by six bits that tell the group. A group's ticks only rise, and floors.h
// carries that across groups. They also keep up with the wall clock, so that unrelated versions are usually
// in the order of time, but nothing depends on that.
#pragma once

#include "replica/group.h"

namespace wick::directory {

inline constexpr uint32_t kFirstFormatWithTicks = 3;

// Gives out the versions of one command.
class Versions {
 public:
  Versions(Transaction& transaction, GroupId group, uint32_t format)
      : transaction_(transaction), group_(group), format_(format) {}

  // For a change to a name that has had no version above `floor`.
  uint64_t after(uint64_t floor);

 private:
  Transaction& transaction_;
  GroupId group_;
  uint32_t format_;  // The command's format.
  uint64_t given_ = 0;
};

}  // namespace wick::directory
