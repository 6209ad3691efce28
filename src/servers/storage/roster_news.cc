#include "servers/storage/roster_news.h"

#include "servers/common/growth.h"
#include "servers/storage/records.wick.h"

namespace wick::files {
namespace {

constexpr Duration kPatience = 2s;

}  // namespace

proto::Departures departures_in(const proto::ClusterMap& map) {
  proto::Departures departures;
  departures.set_version(map.version());
  for (const proto::ServerRecord& server : map.servers()) {
    if (server.state() != proto::ServerRecord::ACTIVE) departures.add_servers(server.id());
  }
  return departures;
}

Result<void> announce_departures(const ServerContext& context, const proto::ClusterMap& roster) {
  const proto::Departures departures = departures_in(roster);
  if (departures.servers().empty()) return {};
  return for_each_name_group(context, [&](GroupId group) -> Result<void> {
    const Via via = context.to_group(group, context.loop().now() + kPatience);
    WICK_TRY(proto::LedgerStub(context.kernel()).totals(context.keys.server_pass(), departures, via));
    return {};
  });
}

}  // namespace wick::files
