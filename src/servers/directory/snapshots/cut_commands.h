// The machine's commands for cuts, for the names that make them snapshots, and for schedules.
//
// A cut's root's group decides how long it lasts. The others only follow.
#pragma once

#include "protocol/snapshot.pb.h"
#include "servers/directory/name_group.h"

namespace wick::directory {

Result<std::string> apply_cut_command(NameGroup& names, Transaction& transaction,
                                      const stored::CutCommand& command, uint32_t format);

// On the leader.
Result<std::string> commit_cut_command(NameGroup& names, stored::CutCommand command,
                                       const Call* answers = nullptr);

// Whether the group has decided a transaction whose parts may not all have been performed.
bool has_unfinished_decision(View& view);
bool is_past_its_time(const stored::Cut& cut, GroupId group, Duration log_time);
Result<stored::Entry> find_snapshot(View& view, uint64_t directory, std::string_view name);
// Whether the directory can get a snapshot of this name.
Result<void> check_room_on_shelf(View& view, uint64_t directory, std::string_view name,
                                 stored::Cut::Precedence precedence);
// A schedule ends with the account that set it. These two are not for the machine, which cannot know that.
bool is_in_force(const NameGroup& names, const stored::SnapshotSchedule& schedule);
std::optional<stored::SnapshotSchedule> schedule_of(View& view, const NameGroup& names, uint64_t directory);
proto::SnapshotInfo describe_snapshot(View& view, const ClusterKeys& keys, std::string_view name,
                                      const stored::Entry& entry, GrantId grant);

}  // namespace wick::directory
