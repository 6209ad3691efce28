// The members of shows, in the locate group. A record gives no authority: it says which anchor to end, and
// which link to remove, when that member is taken off.
//
//   M SHOW (8) ACCOUNT (8)    a `Membership`
#pragma once

#include "replica/group.h"
#include "servers/common/grants.pb.h"

namespace wick::locate {

Result<proto::FoundMember> find_member(View& view, const proto::MemberQuery& query);
// Those that are in force.
proto::ShowMembers members_of(View& view, uint64_t show);
Result<void> change_member(Transaction& transaction, const proto::MemberChange& change);

}  // namespace wick::locate
