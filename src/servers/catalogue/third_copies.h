// Gives a third copy to each file of a group that this server leads, and takes it back from a full disk.
//
// Files are numbered as they are made, so the leader follows the end of the catalogue. A sweep of the whole
// of it finds those that were passed over or are older. Nothing is stored about what is owed, and many files
// share each commit.
#pragma once

#include "servers/catalogue/file_table.h"
#include "servers/catalogue/placement.h"

namespace wick::files {

// Runs for as long as this server leads the group.
[[noreturn]] void make_third_copies(ServerContext& context, Group& group, UsageSurvey& survey);

// As `Ledger.DropSurplus`. Returns the bytes dropped.
Result<uint64_t> drop_surplus(ServerContext& context, Group& group, const proto::Surplus& surplus);

}  // namespace wick::files
