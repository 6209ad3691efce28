// The versions of names. No two commands in the cluster give the same one, so a condition on an old version
// fails even if the path has come to lead to another directory.
//
// A version is a tick, followed by six bits that tell the group. A group's ticks only rise, and floors.h
// carries that across groups. They also keep up with the wall clock, so that unrelated versions are usually
// in the order of time, but nothing depends on that.
#pragma once

#include <set>

#include "replica/group.h"
#include "servers/directory/records.pb.h"

namespace wick::directory {

inline constexpr uint32_t kFirstFormatWithTicks = 3;

// A group that has gone back in time must not repeat the versions that it has lost, which may have been ahead
// of the clock. So its ticks move on by what it has skipped since the last call.
void skip_lost_versions(Transaction& transaction);

// For a command that stores the counters.
void note_format(stored::DirectoryCounters& counters, uint32_t format, int64_t now);
// They say since when the group's history has had what each format brought. That is about now, for a format
// that it has not written yet.
stored::DirectoryCounters counters_as_of(View& view, int64_t now);
// Only the first call after an upgrade counts, since the retention may be raised later.
void note_unnoted_sweeps(Transaction& transaction, Duration retention);

// Gives out the versions of one command.
class Versions {
 public:
  Versions(Transaction& transaction, GroupId group, uint32_t format)
      : transaction_(transaction), group_(group), format_(format) {}

  // For a change to a name that has had no version above `floor`.
  uint64_t after(uint64_t floor);
  // The same for a new entry. A name's history is kept by version, so no two of its entries may share one.
  uint64_t for_entry(uint64_t directory, const std::string& name, uint64_t floor);

 private:
  Transaction& transaction_;
  GroupId group_;
  uint32_t format_;  // The command's format.
  uint64_t given_ = 0;
  std::set<std::pair<uint64_t, std::string>> given_to_;
};

}  // namespace wick::directory
