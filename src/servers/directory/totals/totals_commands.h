// The commands that pass totals up a tree, and that set its limits.
#pragma once

#include "servers/directory/totals/counter.h"

namespace wick::directory {

Result<std::string> apply_totals_command(NameGroup& names, Counter& counter,
                                         const proto::TotalsCommand& command);

// Whether the group's totals are whole, and of this era.
bool has_counted(View& view, uint64_t era);
// With the parent and the removal that the directory's record has, if that is still there.
proto::TreeTally read_tally(View& view, uint64_t directory);

}  // namespace wick::directory
