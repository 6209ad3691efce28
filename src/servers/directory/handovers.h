// A symlink or a link is nothing but its entry. If one is moved to a group that then goes back in time, no
// record shows that it is missing. So the group that it leaves keeps a copy for as long as it keeps history.
#pragma once

#include "replica/group.h"
#include "servers/directory/records.pb.h"

namespace wick::directory {

bool is_only_an_entry(const stored::Entry& entry);
// For the machine, just before it performs a step that another group has decided on.
void note_handover(Transaction& transaction, const stored::Step& step);

}  // namespace wick::directory
