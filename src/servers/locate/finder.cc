#include "servers/locate/finder.h"

#include "client/locator.h"
#include "servers/locate/table.h"

namespace wick::locate {
namespace {

constexpr std::chrono::milliseconds kLongestWait = 2min;
// After this long without the leader's answer, a member's own copy of the table is better than nothing.
constexpr Duration kLeaderPatience = 200ms;
// Longer than an election takes.
constexpr Duration kSuccessorWait = 600ms;
// A server that has just come back may well complete a majority, and callers gain nothing by asking
// elsewhere.
constexpr Duration kWaitAfterReturn = 2s;
constexpr Duration kLookGap = 5ms;

}  // namespace

proto::ClusterMap Finder::map_with_leaders() const {
  proto::ClusterMap map = *context_.session.locator().known();
  map.clear_group_leaders();
  for (GroupId group = 0; group < kGroups; ++group)
    map.add_group_leaders(context_.replicas.status(group).leader);
  return map;
}

Result<proto::ClusterMap> Finder::get_map(Call& /*call*/, const proto::MapQuery& query) {
  ++requests_;
  const auto wait = std::min(std::chrono::milliseconds(query.wait_ms()), kLongestWait);
  if (wait > 0ms) {
    map_changed_.wait_for([&] { return has_news(*context_.session.locator().known(), query); },
                          context_.loop().now() + wait);
  }
  return map_with_leaders();
}

Result<proto::PortAddress> Finder::find(Call& /*call*/, const proto::PortQuery& query) {
  ++requests_;
  WICK_TRY(Port::from_wire(query.port()));
  const auto map = context_.session.locator().known();
  for (const proto::ServerRecord& server : map->servers()) {
    if (server.port() != query.port()) continue;
    proto::PortAddress found;
    found.set_address(server.address());
    return found;
  }
  auto found = proto::LocateStub(context_.kernel())
                   .look_up(context_.keys.server_pass(), query, {context_.loop().now() + kLeaderPatience});
  if (found || found.error().code == Code::not_found) return found;
  // An old copy may give a wrong address, which is harmless, but must not say that nobody serves the port.
  const auto own_copy = context_.replicas.group(kLocateGroup).read_stale([&](View& view) -> Result<void> {
    found = WICK_TRY(address_of(view, query.port()));
    return {};
  });
  if (!own_copy) return fail(Code::not_here);
  return found;
}

Result<proto::LeaderNews> Finder::find_leader(Call& /*call*/, const proto::LeaderQuery& query) {
  if (query.group() >= kGroups) return fail(Code::invalid, "there is no such group");
  ++requests_;
  const uint64_t& leader = leaders_[query.group()];
  const bool doubted_here = query.doubted() == context_.kernel().address().packed();
  const auto settled = [&] { return leader == 0 ? doubted_here : leader != query.doubted(); };
  const Instant asked = context_.loop().now();
  for (Instant until = asked + kSuccessorWait; until > context_.loop().now();) {
    leaders_wanted_until_ = std::max(leaders_wanted_until_, until);
    if (!next_look_.running()) look_at_leaders();
    if (leaders_changed_.wait_for(settled, until) || leader != 0) break;
    until = std::min(last_return_, asked + kWaitAfterReturn) + kWaitAfterReturn;
  }
  if (leader == 0) return fail(Code::not_here);
  proto::LeaderNews news;
  news.set_address(leader);
  if (is_ahead(*context_.session.locator().known(), query.known())) *news.mutable_map() = map_with_leaders();
  return news;
}

void Finder::on_map_changed(const proto::ClusterMap& map) {
  const uint64_t versions = summary_of(map).address_versions();
  if (std::exchange(address_versions_, versions) != versions) last_return_ = context_.loop().now();
  map_changed_.notify_all();
}

void Finder::look_at_leaders() {
  const auto map = context_.session.locator().known();
  for (GroupId group = 0; group < kGroups; ++group) {
    const proto::ServerRecord* server = find_server(*map, context_.replicas.status(group).leader);
    const uint64_t address = server != nullptr ? server->address() : 0;
    if (std::exchange(leaders_[group], address) != address) leaders_changed_.notify_all();
  }
  const Instant now = context_.loop().now();
  if (now < leaders_wanted_until_) next_look_.start(now + kLookGap);
}

Result<proto::ClusterMap> Finder::announce(Call& call, const proto::ClusterMap& news) {
  WICK_TRY(context_.keys.require_server(call.capability));
  context_.session.locator().learn(news);
  return *context_.session.locator().known();
}

}  // namespace wick::locate
