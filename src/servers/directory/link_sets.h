// The one list of a file's hard links.
//
// Each name of such a file is an entry of its own, which is a member of the file's *link set*. The set lies
// in the group that its number gives, and knows where each member is. A name comes, moves or goes in one
// transaction with its member, and a set cannot be read while a step of it is held. So a count is exact.
//
// Any command may replace an entry that nobody has read, so it is the machine that finds which members
// change. If any is in another group, it refuses the command and lists them. The leader has those groups hold
// the changes, and then gives the command again, as the decision of that transaction.
#pragma once

#include "servers/directory/coordinator.h"

namespace wick::directory {

// For a plan: a new member of the entry's set, or of a new set in this group.
stored::Link new_link(NameGroup& names, const stored::Link& like);
// Has the put's entry join, in one step with the others that the plan has just added to the same set.
void plan_joining(stored::Step& put, const stored::Link& link, stored::Step& joining);
// An old name gets a new version along with a new name, so that no save or change of mode can miss that one.
stored::Step renewal_of(uint64_t directory, const std::string& name, const stored::Entry& entry);
// The member, at the step's name.
stored::Link placed_by(const stored::Step& step, stored::Link link);

// For the machine. `hold_joining` leaves in the step only those that were not members yet.
Result<void> hold_joining(Transaction& transaction, stored::Step& step);
void finish_joining(Transaction& transaction, const stored::Step& step, bool commit);
Result<void> hold_relinking(Transaction& transaction, const stored::Links& changes);
void finish_relinking(Transaction& transaction, const stored::Links& changes, bool commit);
// Ends a command. Its `NameGroup::link_changes` in other groups must be exactly those that are held there.
Result<void> apply_link_changes(NameGroup& names, Transaction& transaction, const stored::Links& held);
// The changes that must be held first, if that is why the machine gave this error.
std::optional<stored::Links> link_changes_needed(const Error& refusal);

// Both give `busy` while a member is changing.
Result<stored::LinkSet> read_link_set(View& view, uint64_t set);
Result<stored::Links> first_members(View& view, uint64_t set, int most);
// A file that has been closed over one of the names may still be a pending version. A look at the name has it
// published. Blocks.
Result<void> look_at_doubted_links(NameGroup& names, uint64_t set);
Topic topic_of_link_set(uint64_t set);

}  // namespace wick::directory
