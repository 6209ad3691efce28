// Which servers may no longer be given a copy.
//
// The roster is in another group, and a leader's map of it may be old. So each name group commits the servers
// that are leaving, and refuses their receipts when it applies a command. A retiring server has every group
// commit its departure before it counts its files, so no file can come to rest on it after the count.
#pragma once

#include "replica/group.h"
#include "servers/storage/roster_news.h"

namespace wick::files {

proto::Departures read_departures(View& view);
bool is_departing(const proto::Departures& departures, ServerId server);

// Within a command. Older news changes nothing.
void record_departures(Transaction& transaction, const proto::Departures& news);
// On the leader, commits the news unless the group already has it. Returns the group's list afterwards.
Result<proto::Departures> learn_departures(Group& group, const proto::Departures& news);

}  // namespace wick::files
