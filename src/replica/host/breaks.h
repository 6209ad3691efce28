// The *breaks* in a group's history: the spans of wall time in which it logged nothing.
//
// A leader logs an entry every second. So servers that have gone back in time have a break from their
// snapshot until their start, and all that they lost was made within it. What was made at any other time, and
// is not in the history, is a copy's.
#pragma once

#include "replica/group.h"
#include "replica/storage/storage.pb.h"

namespace wick::replica {

// Call it for each entry, while `applied` is still as the one before left it.
void note_any_break(Transaction& transaction, Applied& applied, uint64_t term, const Command& command);
// False if that is not certain.
bool was_served_at(View& view, const Applied& applied, int64_t wall_time);

}  // namespace wick::replica
