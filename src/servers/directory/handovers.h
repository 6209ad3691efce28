// A symlink or a link is nothing but its entry. If one is moved to a group that then goes back in time, no
// record shows that it is missing. So each group that it leaves keeps a copy, until its history has ended.
#pragma once

#include "replica/group.h"
#include "servers/directory/peers.pb.h"

namespace wick::directory {

class NameGroup;

bool is_only_an_entry(const stored::Entry& entry);
// The id of its copies, which is fixed by its first move.
uint64_t handover_of(const stored::Entry& entry);

// For the machine, just before it performs a step that another group has decided on.
void note_handover(Transaction& transaction, const stored::Step& step);
// For a step that puts an entry. A restored one takes its copies over from its history.
void inherit_handovers(Transaction& transaction, const stored::Step& step);

// In every group, and in this one.
Result<void> end_handovers(NameGroup& names, const proto::Handovers& handovers);
Result<void> erase_handovers(NameGroup& names, const proto::Handovers& handovers);

}  // namespace wick::directory
