// The one count of a file's hard links.
//
// Each name of such a file is an entry of its own, which is a member of the file's *link set*. The set lies
// in the group that its number gives. A name joins it in the transaction that makes the name. A name can end
// in any command, so that only records its *departure*, of which the set's group is told afterwards. The
// count is therefore never too low, and is too high only while a departure is on its way.
#pragma once

#include "servers/directory/coordinator.h"

namespace wick::directory {

// For a plan: a new member of the entry's set, or of a new set in this group.
stored::Link new_link(NameGroup& names, const stored::Link& like);
// Has the put's entry join, in one step with the others that the plan has just added to the same set.
void plan_joining(stored::Step::Put& put, const stored::Link& link, stored::Step& joining);

// For the machine. `hold_joining` leaves in the step only those that were not members yet.
void hold_joining(Transaction& transaction, stored::Step& step);
void finish_joining(Transaction& transaction, const stored::Step& step, bool commit);
// For an entry that has gone for good, or been replaced.
void end_link(NameGroup& names, Transaction& transaction, const stored::Entry& entry);
// Erases the members if their sets are in this group, and otherwise the records of their departure.
void erase_links(NameGroup& names, Transaction& transaction, const stored::Links& links);

// 0 if there is no such set, and `busy` while a name is joining.
Result<uint32_t> count_links(View& view, uint64_t set);
Topic topic_of_link_set(uint64_t set);

// Commits, and then reports the departures, since the caller may look at the file's other names next.
Result<std::string> commit_and_report(NameGroup& names, stored::DirectoryCommand command,
                                      const CommitOptions& options = {});
// The leader's duty, for those that no call has reported.
void keep_reporting_departures(NameGroup& names);

}  // namespace wick::directory
