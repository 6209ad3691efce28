// Files whose writer has closed them, while another process keeps them open.
//
// Such a file is a pending version, and its writer has been told that it is saved. If it were named only at
// its release, it would undo what other machines have done to the name since the close. So it is named first.
// So is an edit that its writer still has open, which would otherwise have nowhere to go.
#pragma once

#include "servers/directory/name_group.h"

namespace wick::directory {

// The claims of the edits that must be named before the step is made.
std::vector<uint64_t> closed_edits_before(const ClaimTable& claims, const stored::Step& step);
// For the leader of the step's group. Blocks.
Result<void> name_closed_edits(NameGroup& names, const stored::Step& step);

}  // namespace wick::directory
