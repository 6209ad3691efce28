#include "servers/locate/group_founder.h"

#include <spdlog/spdlog.h>

#include "client/locate/cluster_map.h"
#include "client/locate/locator.h"
#include "protocol/growth.wick.h"
#include "replica/host/peers.wick.h"
#include "replica/host/placement.h"
#include "replica/skipped_numbers.h"

namespace wick::locate {
namespace {

constexpr Duration kCallTime = 2s;
constexpr Duration kRetryPause = 200ms;
// A server that has been silent for this long is no choice for a founder.
constexpr Duration kLongestSilence = 1s;
constexpr size_t kFewestFounders = 3;

size_t active_servers(const proto::ClusterMap& roster) {
  return std::ranges::count(roster.servers(), proto::ServerRecord::ACTIVE, &proto::ServerRecord::state);
}

// Each server should have a name group to lead.
GroupId groups_wanted(const proto::ClusterMap& roster) {
  return std::clamp<size_t>(kFirstNameGroup + active_servers(roster), begun_groups(roster), kMostGroups);
}

}  // namespace

Result<Command> begin_groups_command(const ServerContext& context, const proto::ClusterMap& roster,
                                     GroupId groups) {
  std::vector<proto::ServerRecord> living;
  for (const proto::ServerRecord& server : roster.servers()) {
    const bool answers =
        server.id() == context.self || context.replicas.silence(server.id()) < kLongestSilence;
    if (server.state() == proto::ServerRecord::ACTIVE && answers) living.push_back(server);
  }
  if (living.size() < std::clamp<size_t>(active_servers(roster), 1, kFewestFounders))
    return fail(Code::unavailable, "too few servers are up to start more groups; see `wick status`");
  Command command;
  command.set_format(kFormat);
  for (const std::vector<ServerId>& members : replica::place_groups(living, groups))
    command.mutable_begin_groups()->add_groups()->mutable_servers()->Add(members.begin(), members.end());
  return command;
}

void GroupFounder::run() {
  while (true) {
    const auto stored = locate_.query([](View& view) -> Result<proto::ClusterMap> { return roster(view); });
    const bool complete = stored && groups_wanted(*stored) == open_groups(*stored);
    const auto is_behind = [&] { return context_.session.locator().known()->version() > stored->version(); };
    // Neither the query nor the wait need block, so a stored roster that is behind must be given time.
    if (complete && !is_behind()) {
      map_changed_.wait_for(is_behind);
    } else if (!stored || complete || !grow(*stored)) {
      context_.loop().sleep_for(kRetryPause);
    }
  }
}

Result<void> GroupFounder::grow(const proto::ClusterMap& roster) {
  const GroupId first = open_groups(roster);
  const GroupId end = begun_groups(roster);
  if (first == end) return commit(WICK_TRY(begin_groups_command(context_, roster, groups_wanted(roster))));

  WICK_TRY(parallel_for(context_.loop(), end - first, kMostGroups,
                        [&](size_t index) { return found(first + index); }));
  proto::GroupCount count;
  count.set_groups(end);
  WICK_TRY(proto::GrowthStub(context_.kernel())
               .raise_count(context_.keys.server_pass(), count, via(kFirstNameGroup)));
  WICK_TRY(copy_common_keys(first, end));
  WICK_TRY(spread_news_());
  Command command;
  command.set_open_groups(end);
  WICK_TRY(commit(std::move(command)));
  spdlog::info("the cluster has {} name groups", end - kFirstNameGroup);
  return {};
}

// Returns once the group serves.
Result<void> GroupFounder::found(GroupId group) {
  // Read anew each time: once a group is open, a server that has lost its copy must not found it again.
  const Founders founders = WICK_TRY(locate_.query([&](View& view) { return founders_of(view, group); }));
  replica::Founding founding;
  founding.set_group(group);
  founding.set_era(context_.replicas.era());
  founding.set_follows_loss(WICK_TRY(skipped_numbers(locate_)) != 0);
  *founding.mutable_founders() = founders.servers();
  const Capability& pass = context_.keys.server_pass();
  const auto map = context_.session.locator().known();
  for (const ServerId founder : founders.servers()) {
    if (has_gone(*map, founder)) founding.add_expelled(founder);
  }
  Threads calls(context_.loop());
  for (const proto::ServerRecord& server : map->servers()) {
    if (std::ranges::count(founders.servers(), server.id()) == 0 || has_gone(*map, server.id())) continue;
    calls.spawn([&] {
      const Via to{context_.loop().now() + kCallTime, Port::from_wire(server.port()).value_or(Port())};
      // The group may do without one, which then gets its copy from the others.
      std::ignore = replica::ReplicaStub(context_.kernel()).found(pass, founding, to);
    });
  }
  WICK_TRY(proto::GrowthStub(context_.kernel()).count(pass, {}, via(group)));
  return {};
}

Result<void> GroupFounder::copy_common_keys(GroupId first, GroupId end) {
  const proto::GrowthStub growth(context_.kernel());
  const Capability& pass = context_.keys.server_pass();
  proto::CommonKeysRequest request;
  do {
    const proto::CommonKeys page = WICK_TRY(growth.read_common(pass, request, via(kFirstNameGroup)));
    WICK_TRY(parallel_for(context_.loop(), end - first, kMostGroups, [&](size_t index) -> Result<void> {
      WICK_TRY(growth.merge_common(pass, page, via(first + index)));
      return {};
    }));
    request.set_from(page.next());
  } while (!request.from().empty());
  return {};
}

Result<void> GroupFounder::commit(Command command) {
  command.set_format(kFormat);
  WICK_TRY(locate_.commit(MachineId::locate, command.SerializeAsString(), {}));
  return {};
}

Via GroupFounder::via(GroupId group) const {
  return context_.to_group(group, context_.loop().now() + kCallTime);
}

}  // namespace wick::locate
