#include "servers/locate/finder.h"

#include <bitset>

#include "client/locate/locator.h"
#include "client/locate/map_watch.h"
#include "replica/raft/succession.h"
#include "servers/locate/table.h"

namespace wick::locate {
namespace {

// After this long without the leader's answer, a member answers from its own copy of the table.
constexpr Duration kLeaderPatience = 200ms;
// This is longer than an election takes.
constexpr Duration kSuccessorWait = 600ms;
constexpr Duration kLongestSuccessorWait = 3s;
// One that takes longer to ask again has other servers to ask, or has had its answer.
constexpr Duration kTimeToAskAgain = 1s;
constexpr size_t kMostAskers = 8192;
// Queries wait longer just after a server has come back, since it may complete a majority, and callers gain
// nothing by asking elsewhere.
constexpr Duration kWaitAfterReturn = 2s;
// A leader that has been silent for this long has failed, and not handed over.
constexpr Duration kFailedAfter = 100ms;
// The groups of one failed leader elect at about the same time, and one answer should tell of them all.
constexpr Duration kWaitForOtherGroups = 100ms;
constexpr Duration kLookGap = 1ms;
// Servers compare their maps several times within this.
constexpr Duration kComparisonWorth = 5s;
constexpr Duration kRumourLife = 30s;
constexpr ptrdiff_t kMostSeedsFromRumours = 3;

// The groups' ports never change, and without them a map of a dozen servers fits in one packet.
proto::ClusterMap without_ports(proto::ClusterMap map) {
  map.clear_group_ports();
  return map;
}

}  // namespace

Result<void> Finder::require_place_in_roster() const {
  const auto map = context_.session.locator().known();
  if (map->version() == 0) return fail(Code::not_here, "this server has not had the roster yet");
  if (has_gone(*map, context_.self)) return fail(Code::not_here, "this server has left the cluster");
  return {};
}

// A server that is not in touch may have been away for long, and may have been expelled without hearing of
// it.
bool Finder::is_in_touch() const {
  if (context_.replicas.group(kLocateGroup).leading()) return true;
  if (context_.loop().now() > last_compared_ + kComparisonWorth) return false;
  for (GroupId group = 0; group < context_.replicas.groups(); ++group) {
    if (context_.replicas.status(group).leader != 0) return true;
  }
  return false;
}

void Finder::compare(const proto::ClusterMap& news) {
  context_.session.locator().learn(news);
  if (news.version() > 0) last_compared_ = context_.loop().now();
}

proto::ClusterMap Finder::map_with_leaders() const {
  return with_leaders(*context_.session.locator().known());
}

proto::ClusterMap Finder::with_leaders(proto::ClusterMap map) const {
  map.clear_group_leaders();
  map.clear_group_successors();
  for (size_t group = 0; group < succession_.size(); ++group) {
    const ServerId leader = context_.replicas.status(group).leader;
    const auto next = std::ranges::find_if(succession_[group], [&](ServerId one) { return one != leader; });
    map.add_group_leaders(leader);
    map.add_group_successors(next != succession_[group].end() ? *next : 0);
  }
  return map;
}

// A leader that handed over tells its callers where to go, so that is not worth an answer to every session.
void Finder::note_leader(GroupId group, ServerId leader) {
  elected_[group] = context_.loop().now();
  // The questions that this settles must not get the last look's answer.
  look_at_leaders();
  leaders_changed_.notify_all();
  const ServerId previous = std::exchange(last_leaders_[group], leader);
  if (previous == leader) return;
  const bool failed = previous != 0 && context_.replicas.silence(previous) >= kFailedAfter;
  successors_[group] = failed ? leader : 0;
  told_[group] = 0;
  if (!failed) return;
  if (std::ranges::count(last_leaders_, previous) == 0) {
    next_news_.start(context_.loop().now());
  } else if (!next_news_.running()) {
    next_news_.start(context_.loop().now() + kWaitForOtherGroups);
  }
}

void Finder::tell_of_successors() {
  told_ = successors_;
  map_changed_.notify_all();
}

bool Finder::has_new_leader(const proto::MapQuery& query) const {
  if (query.also_at() != 0 && context_.replicas.silence(query.also_at()) < kFailedAfter) return false;
  for (GroupId group = 0; group < std::min<int>(query.leaders_size(), kMostGroups); ++group) {
    if (told_[group] == 0 || told_[group] == query.leaders(group)) continue;
    const ServerId leader = context_.replicas.status(group).leader;
    if (leader != 0 && leader != query.leaders(group)) return true;
  }
  return false;
}

void Finder::note_rumours(const proto::MapQuery& query) {
  const auto map = context_.session.locator().known();
  for (const proto::ServerRecord& server : map->servers()) {
    const auto said = std::ranges::find(query.rumours(), server.id(), &proto::ServerRecord::id);
    if (said == query.rumours().end() || said->address_version() <= server.address_version()) continue;
    rumours_[server.id()] = {Address::unpack(said->address()), context_.loop().now() + kRumourLife};
    try_rumour(server);
  }
  if (map->version() > 0) return;
  // The servers of the day that this one joined may all have gone. Any other can give it the roster, and
  // those that have started last are the likeliest to be where the rumours say.
  std::vector<proto::ServerRecord> seeds(query.rumours().begin(), query.rumours().end());
  std::erase_if(seeds, [&](const proto::ServerRecord& one) { return one.id() == context_.self; });
  std::ranges::sort(seeds, {}, &proto::ServerRecord::address_version);
  for (auto seed = seeds.end() - std::min(kMostSeedsFromRumours, std::ssize(seeds)); seed != seeds.end();
       ++seed)
    context_.kernel().hint(context_.keys.cluster_key().port, Address::unpack(seed->address()));
}

void Finder::try_rumour(const proto::ServerRecord& server) {
  const auto rumour = rumours_.find(server.id());
  if (rumour != rumours_.end() && context_.loop().now() < rumour->second.expires &&
      context_.replicas.silence(server.id()) >= kFailedAfter)
    context_.kernel().hint(port_of(server), rumour->second.address);
}

Result<proto::Acquaintances> Finder::introduce(Call& call, const proto::Nothing& /*nothing*/) {
  WICK_TRY(context_.keys.require_server(call.capability));
  return acquaintances_.sample();
}

Result<proto::ClusterMap> Finder::get_map(Call& call, const proto::MapQuery& query) {
  ++requests_;
  const Duration wait = acquaintances_.on_query(call.from, query);
  if (!query.rumours().empty()) note_rumours(query);
  if (wait > 0ms) {
    const auto has_any = [&] {
      return has_news(*context_.session.locator().known(), query) || has_new_leader(query);
    };
    const Instant end = context_.loop().now() + wait;
    while (!map_changed_.wait_for(has_any, std::min(end, acquaintances_.next_trial(query.token())))) {
      if (context_.loop().now() >= end || acquaintances_.put_on_trial(query.token())) break;
    }
  } else {
    // A watcher has a map already, and takes only what is newer, such as the news that this server has gone.
    WICK_TRY(require_place_in_roster());
    if (context_.replicas.lacks_latest({query.points().begin(), query.points().end()}, call.from))
      return fail(Code::version_conflict, "this server lacks changes that the caller has seen");
    const bool lists =
        query.listing() == 0 || find_server(*context_.session.locator().known(), query.listing());
    if (!lists || (query.from_one_in_touch() && !is_in_touch())) return fail(Code::not_here);
  }
  // Every session is told of a failover at once, so that answer is kept small.
  const auto map = context_.session.locator().known();
  if (query.leaders().empty()) return with_leaders(*map);
  return is_ahead(*map, query) || has_news(*map, query) ? with_leaders(without_ports(*map))
                                                        : with_leaders({});
}

Result<proto::PortAddress> Finder::find(Call& /*call*/, const proto::PortQuery& query) {
  ++requests_;
  WICK_TRY(Port::from_wire(query.port()));
  WICK_TRY(require_place_in_roster());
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
  if (query.from_leader()) return fail(Code::not_here);
  // An old copy may give a wrong address, which is harmless, but must not say that nobody serves the port.
  const auto own_copy = context_.replicas.group(kLocateGroup).read_stale([&](View& view) -> Result<void> {
    found = WICK_TRY(address_of(view, query.port()));
    return {};
  });
  if (!own_copy) return fail(Code::not_here);
  return found;
}

// A caller is sent on in case this server is the one that is cut off. One that keeps coming back has found no
// better, so it waits for a quarter of the time that it has spent.
Duration Finder::wait_for_asker(Address from) {
  if (askers_.size() >= kMostAskers) askers_.clear();
  const Instant now = context_.loop().now();
  Asker& asker = askers_[from.packed()];
  if (asker.expires < now) asker.since = now;
  const Duration wait = std::clamp((now - asker.since) / 4, kSuccessorWait, kLongestSuccessorWait);
  asker.expires = now + wait + kTimeToAskAgain;
  return wait;
}

Result<proto::LeaderNews> Finder::find_leaders(Call& call, const proto::LeaderQuery& query) {
  const auto is_of_a_group = [](const proto::LeaderQuery::Doubt& one) { return one.group() < kMostGroups; };
  if (query.doubts_size() > kMostGroups || !std::ranges::all_of(query.doubts(), is_of_a_group))
    return fail(Code::invalid, "there is no such group");
  if (has_gone(*context_.session.locator().known(), context_.self)) return fail(Code::not_here);
  ++requests_;
  proto::LeaderNews news = WICK_TRY(await_leaders(call.from, query));
  if (!is_ahead(*context_.session.locator().known(), query.known())) return news;
  *news.mutable_map() = query.known().version() > 0 ? without_ports(map_with_leaders()) : map_with_leaders();
  return news;
}

Result<proto::LeaderNews> Finder::await_leaders(Address from, const proto::LeaderQuery& query) {
  Loop& loop = context_.loop();
  const Instant asked = loop.now();
  const uint64_t here = context_.kernel().address().packed();
  std::bitset<kMostGroups> was_leaderless;
  // A leader that is elected again has the very address that is in doubt.
  const auto has_missed_election = [&](const proto::LeaderQuery::Doubt& doubt) {
    return elected_[doubt.group()] > asked - doubt.age_ms() * 1ms;
  };
  const auto is_settled = [&](const proto::LeaderQuery::Doubt& doubt) {
    const uint64_t leader = leaders_[doubt.group()];
    if (leader == 0) was_leaderless.set(doubt.group());
    return leader != 0 &&
           (was_leaderless[doubt.group()] || leader != doubt.address() || has_missed_election(doubt));
  };
  const auto settled = [&] { return std::ranges::count_if(query.doubts(), is_settled); };
  // This server has failed the caller in all these groups, and another is likelier to know more.
  const auto is_at_a_loss = [&] {
    return std::ranges::all_of(query.doubts(), [&](const proto::LeaderQuery::Doubt& doubt) {
      return doubt.address() == here && leaders_[doubt.group()] == 0;
    });
  };
  const auto wait_for = [&](const auto& holds, Instant until) {
    leaders_wanted_until_ = std::max(leaders_wanted_until_, until);
    if (!next_look_.running()) look_at_leaders();
    return leaders_changed_.wait_for(holds, until);
  };

  const bool is_old_news = wait_for([&] { return settled() > 0; }, asked);
  for (Instant until = asked + wait_for_asker(from); until > loop.now();) {
    if (wait_for([&] { return settled() > 0 || is_at_a_loss(); }, until) || was_leaderless.none()) break;
    until = std::min(last_return_, asked + kWaitAfterReturn) + kWaitAfterReturn;
  }
  if (settled() > 0 && !is_old_news)
    wait_for([&] { return settled() + 1 >= query.doubts_size(); }, loop.now() + kWaitForOtherGroups);

  const bool has_any = settled() > 0;
  proto::LeaderNews news;
  for (const proto::LeaderQuery::Doubt& doubt : query.doubts())
    news.add_leaders(!has_any || is_settled(doubt) ? leaders_[doubt.group()] : 0);
  const auto unknown = std::ranges::count(news.leaders(), 0);
  if (has_any || unknown == 0) {
    askers_.erase(from.packed());
    return news;
  }
  // If some leaders are unknown and the rest are unchanged, the two answers take turns.
  bool& sent_on = askers_[from.packed()].sent_on;
  sent_on = !sent_on || unknown == news.leaders_size();
  if (sent_on) return fail(Code::not_here);
  return news;
}

void Finder::on_map_changed(const proto::ClusterMap& map) {
  const uint64_t versions = summary_of(map).address_versions();
  if (std::exchange(address_versions_, versions) != versions) last_return_ = context_.loop().now();
  succession_ =
      replica::place_groups(std::vector(map.servers().begin(), map.servers().end()), begun_groups(map));
  for (size_t group = 0; group < succession_.size(); ++group) {
    std::vector<ServerId>& members = succession_[group];
    const ServerId preferred = members.empty() ? 0 : members.front();
    std::ranges::sort(members, {},
                      [&](ServerId one) { return replica::place_in_succession(group, one, preferred); });
  }
  map_changed_.notify_all();
}

void Finder::look_at_leaders() {
  const auto map = context_.session.locator().known();
  for (GroupId group = 0; group < context_.replicas.groups(); ++group) {
    const proto::ServerRecord* server = find_server(*map, context_.replicas.status(group).leader);
    const uint64_t address = server != nullptr ? server->address() : 0;
    if (std::exchange(leaders_[group], address) != address) leaders_changed_.notify_all();
  }
  const Instant now = context_.loop().now();
  if (now < leaders_wanted_until_) next_look_.start(now + kLookGap);
}

Result<proto::ClusterMap> Finder::announce(Call& call, const proto::ClusterMap& news) {
  WICK_TRY(context_.keys.require_server(call.capability));
  compare(news);
  return *context_.session.locator().known();
}

}  // namespace wick::locate
