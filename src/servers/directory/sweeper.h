// Ends what has outlived its time: versions in history, removed directories and lapsed reservations.
//
// A version's claim on its file is dropped before the version is erased, so a crash only repeats the work.
#pragma once

#include <string_view>

#include "servers/directory/name_group.h"

namespace wick::directory {

// Runs for as long as this server leads the group.
void sweep(NameGroup& names);

// On the leader: has the name's versions, or with no name all the directory's, swept now whatever their age.
Result<void> forget_history(NameGroup& names, uint64_t directory, std::string_view name);

// Within a command.
void mark_forgotten(NameGroup& names, Transaction& transaction, std::string_view key);
// Within a command: erases one record that the leader found to be past its time.
void expire(NameGroup& names, Transaction& transaction, std::string_view key);

}  // namespace wick::directory
