// Ends what has outlived its time: versions in history, removed directories and lapsed reservations.
//
// A version's claim on its file is dropped before the version is erased, so a crash only repeats the work.
#pragma once

#include <string_view>

#include "servers/directory/name_group.h"

namespace wick::directory {

// Runs for as long as this server leads the group.
void sweep(NameGroup& names);

// On the leader: has a page of the versions swept now, whatever their age, and gives what is left to do.
Result<proto::ForgetRequest> forget_page(NameGroup& names, uint64_t directory,
                                         const proto::ForgetRequest& request, const Call* answers = nullptr);

// On the leader: drops the records' references, and erases them. It sets `left_some` if some must wait.
using Records = std::vector<std::pair<std::string, stored::PastEntry>>;
Result<void> end_records(NameGroup& names, const Records& records, bool& left_some);

// Within a command. An event stays, but loses its entry.
void forget_versions(NameGroup& names, Transaction& transaction,
                     const stored::DirectoryCommand::Expire& command, uint32_t format);
// Within a command: erases one record that the leader found to be past its time.
void expire(NameGroup& names, Transaction& transaction, std::string_view key, uint32_t format);

}  // namespace wick::directory
