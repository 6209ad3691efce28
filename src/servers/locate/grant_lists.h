// Which numbers must be marked as ended when an anchor or a login ends, and which of those lists the groups
// have still to be told of.
//
// A grant that is derived from another ends with it. So once a grant has had a few such children, they get
// their numbers from blocks, and a list has one item, and one mark, for a block. Keys, with numbers
// big-endian:
//
//   B GRANT (4)                        the `GrantBlock` from which its children get their numbers
//   F                                  the first number that was given under protocol 7; earlier ones lack L
//   I DIRECTORY GENERATION NUMBER (4)  these have that anchor. The value is empty, or a block's order (1)
//   L ACCOUNT RENEWALS NUMBER (4)      the same for that login, or for memberships if all bits are set
//   N                                  how many numbers have been used
//   P                                  a total of skipped numbers, and the first number that was given after
//   it Q LIST                             the log index at which the list with this prefix was queued T the
//   `GrantHistory` in which every group was told of all that had ended
#pragma once

#include <optional>
#include <vector>

#include "replica/group.h"
#include "servers/common/grants.pb.h"

namespace wick::locate {

// It stands for the grants that are in no list of a login. Only their records say which have ended.
inline constexpr std::string_view kUnlistedLogins = "F";

// Gives a new grant its number, and lists it. `of_parent` has the anchors of the one that it is derived from.
Result<GrantId> number_grant(Transaction& transaction, const proto::GrantRecord& record, GrantId parent,
                             const proto::GrantRecord& of_parent);
uint32_t next_number(View& view);
uint32_t first_listed_login(View& view);
// Below this one, a number with no record may have been given out in a history that was lost.
uint32_t first_sure_number(View& view);

std::string list_of(const proto::Anchor& anchor);
// The marks of the list's next few items after the key `last`, which it moves on. None at the end.
std::vector<uint64_t> marks_in(View& view, std::string_view list, std::string& last);

// These two queue nothing if there is nothing to tell. With no renewals, it is all that the account has had.
void queue_anchor(Transaction& transaction, const proto::Anchor& anchor);
void queue_login(Transaction& transaction, uint64_t account, std::optional<uint64_t> renewals);
bool is_queued(View& view, std::string_view list);
// Some of those that were queued by that log index.
proto::ToldLists queued_lists(View& view, uint64_t through);
// Nothing if the queue has all that any group may lack.
std::optional<proto::GrantHistory> history_to_tell(View& view, uint64_t era);
void note_told(Transaction& transaction, const proto::ToldLists& told);

}  // namespace wick::locate
