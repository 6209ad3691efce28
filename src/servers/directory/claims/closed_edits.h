// Edits whose writer has closed the file, while another process keeps it open.
//
// Such an edit is a pending version, and its writer has been told that it is saved. If another machine then
// added to the older version or moved it, the edit would have nowhere to go. So it is named first.
#pragma once

#include "servers/directory/name_group.h"

namespace wick::directory {

// The claims of the edits that must be named before the step is made.
std::vector<uint64_t> closed_edits_before(const ClaimTable& claims, const stored::Step& step);
// For the leader of the step's group. Blocks.
Result<void> name_closed_edits(NameGroup& names, const stored::Step& step);

}  // namespace wick::directory
