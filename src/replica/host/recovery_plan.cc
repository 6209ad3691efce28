#include "replica/host/recovery_plan.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "replica/host/eras.h"
#include "replica/raft/raft.h"
#include "wick/threads.h"

namespace wick::replica {
namespace {

constexpr Duration kAnswerTime = 1s;
constexpr Duration kLookGap = 50ms;
constexpr Duration kClockSlack = 1min;

Port port_of(const proto::ServerRecord& server) { return Port::from_wire(server.port()).value_or(Port()); }

const Holding* copy_of(const Holdings& holdings, GroupId group) {
  const auto found =
      std::ranges::find(holdings.copies(), group, [](const Holding& copy) { return copy.last().group(); });
  return found == holdings.copies().end() ? nullptr : &*found;
}

Position end_of(const Holding* copy) {
  return copy == nullptr ? Position() : Position{copy->last().term(), copy->last().index()};
}

// A file may have only two copies, and they need not be on its group's members.
void allow_for_lost_bytes(RecoveryPlan& plan) {
  if (plan.old_heirs.size() + plan.left_out.size() < 2) return;
  for (const auto& [name, time] : plan.old_heirs) {
    if (time == 0) continue;
    for (RecoveryPlan::Group& group : plan.groups | std::views::drop(kFirstNameGroup)) {
      group.whole = false;
      group.wall_time = std::min(group.wall_time, time);
    }
  }
}

// Groups skip at the same events, give or take a few, and the largest skip is a third above the mean.
uint64_t more_than_any_group_skipped(uint64_t most_known) {
  return most_known + most_known / 3 + 8 * kLeastSkip;
}

}  // namespace

RecoveryPlanner::RecoveryPlanner(Kernel& kernel, const ClusterKeys& keys,
                                 std::span<const proto::ServerRecord> known)
    : kernel_(kernel), pass_(keys.server_pass()) {
  for (const proto::ServerRecord& record : known) learn(record);
}

// A server knows best what it is called and where it is.
void RecoveryPlanner::learn(const proto::ServerRecord& record, ServerId told_by) {
  proto::ServerRecord& known = servers_[record.id()].record;
  const bool gone = known.state() == proto::ServerRecord::GONE || record.state() == proto::ServerRecord::GONE;
  if (known.name().empty() || told_by == record.id()) known = record;
  if (gone) known.set_state(proto::ServerRecord::GONE);
  if (!servers_[record.id()].holdings) kernel_.hint(port_of(record), Address::unpack(record.address()));
}

Result<Holdings> RecoveryPlanner::ask(const proto::ServerRecord& server, const HoldingsQuery& query,
                                      Instant deadline) {
  return ReplicaStub(kernel_).show_holdings(pass_, query, {deadline, port_of(server)});
}

void RecoveryPlanner::survey() {
  Threads calls(kernel_.loop());
  for (auto& [id, server] : servers_) {
    if (server.record.state() == proto::ServerRecord::GONE) continue;
    calls.spawn([this, &server = server] {
      Result<Holdings> holdings = ask(server.record, {}, kernel_.loop().now() + kAnswerTime);
      server.holdings = holdings ? std::optional(std::move(*holdings)) : std::nullopt;
      if (!server.holdings) return;
      for (const proto::ServerRecord& record : server.holdings->servers()) learn(record, server.record.id());
    });
  }
  calls.join();
}

// A name means the last server that has had it.
const RecoveryPlanner::Found* RecoveryPlanner::running(const std::string& name) const {
  for (const auto& [id, server] : std::views::reverse(servers_)) {
    if (server.record.name() == name && server.record.state() != proto::ServerRecord::GONE && server.holdings)
      return &server;
  }
  return nullptr;
}

Result<std::vector<const RecoveryPlanner::Found*>> RecoveryPlanner::await_all(
    std::span<const std::string> names, Instant deadline) {
  for (Loop& loop = kernel_.loop();; loop.sleep_for(kLookGap)) {
    const size_t asked = servers_.size();
    survey();
    if (servers_.size() > asked) continue;
    std::vector<const Found*> found;
    std::vector<std::string_view> missing;
    for (const std::string& name : names) {
      const Found* server = running(name);
      if (server == nullptr) missing.push_back(name);
      if (server != nullptr && std::ranges::count(found, server) == 0) found.push_back(server);
    }
    if (missing.empty()) return found;
    if (loop.now() < deadline) continue;
    return fail(Code::unavailable,
                fmt::format("no server called {} answers, so nothing was changed; start it, or leave it out",
                            fmt::join(missing, " or ")));
  }
}

Result<void> RecoveryPlanner::compare_progress(std::span<const Found* const> heirs, Instant deadline) {
  for (const auto& [id, witness] : servers_) {
    if (!witness.holdings) continue;
    const auto& pairs = witness.holdings->testimony().progress();
    for (int i = 0; i + 1 < pairs.size(); i += 2) {
      if (const auto found = servers_.find(pairs[i]); found != servers_.end())
        found->second.witnessed = std::max(found->second.witnessed, pairs[i + 1]);
    }
  }
  for (const Found* heir : heirs)
    servers_[heir->record.id()].holdings = WICK_TRY(ask(heir->record, {}, deadline));
  return {};
}

Result<RecoveryPlan::Group> RecoveryPlanner::plan_group(GroupId group, std::span<const Found* const> heirs,
                                                        Instant deadline) {
  const Found& source = *std::ranges::max(
      heirs, {}, [&](const Found* heir) { return end_of(copy_of(*heir->holdings, group)); });
  const Holding* newest = copy_of(*source.holdings, group);
  if (newest == nullptr) return RecoveryPlan::Group{group};

  int voters = 0;
  int sound_voters = 0;
  for (const Found* heir : heirs) {
    const Holding* copy = copy_of(*heir->holdings, group);
    const bool votes = among(newest->voters(), heir->record.id());
    voters += votes ? 1 : 0;
    if (copy == nullptr) continue;
    sound_voters += votes && copy->trusted() && !heir->is_behind() ? 1 : 0;
    HoldingsQuery query;
    *query.add_sought() = copy->committed();
    Holdings now = WICK_TRY(ask(source.record, query, deadline));
    // It has left the group, and dropped its copy, since it was surveyed.
    if (end_of(copy_of(now, group)) < end_of(newest)) {
      servers_[source.record.id()].holdings = std::move(now);
      return plan_group(group, heirs, deadline);
    }
    if (std::ranges::count(now.found(), true) == 0) {
      return fail(
          Code::version_conflict,
          fmt::format("{} and {} have different histories of {}, so nothing was changed; name only the "
                      "servers whose history is to go on",
                      source.record.name(), heir->record.name(), group_name(group)));
    }
  }
  if (voters == 0) return RecoveryPlan::Group{group};
  // A recovery that was cut short has vouched for the copies, and dropped the evidence against them.
  const auto doubts = [&](const Found* heir) {
    return doubted_in(heir->holdings->era(), group) > newest->era();
  };
  if (std::ranges::any_of(heirs, doubts)) return RecoveryPlan::Group{group, source.record.name()};
  // A leader's clock that was ahead says nothing of when the copy ends.
  const int64_t until =
      newest->wall_time() > kernel_.loop().wall_time() + kClockSlack.count() ? 0 : newest->wall_time();
  return RecoveryPlan::Group{group, source.record.name(), 2 * sound_voters >= newest->voters_size(), until};
}

void RecoveryPlanner::note_doubts(RecoveryPlan& plan, std::span<const Found* const> heirs) {
  for (const RecoveryPlan::Group& group : plan.groups) {
    uint64_t doubted = group.whole ? 0 : plan.era.number();
    for (const Found* heir : heirs) doubted = std::max(doubted, doubted_in(heir->holdings->era(), group.id));
    plan.era.add_doubted_in(doubted);
  }
}

Result<RecoveryPlan> RecoveryPlanner::plan(std::span<const std::string> names, Instant deadline) {
  constexpr uint64_t kSpread = 1 << 26;
  if (names.empty()) return fail(Code::invalid, "name the servers that are to go on");
  const std::vector<const Found*> heirs = WICK_TRY(await_all(names, deadline));
  // Servers that have just started have not told each other yet whose disks are old.
  WICK_TRY(compare_progress(heirs, std::max(deadline, kernel_.loop().now() + kAnswerTime)));
  RecoveryPlan plan;
  // Two recoveries of one copy know nothing of each other, so the clock orders them. If it is wrong, servers
  // of different eras still ignore each other.
  uint64_t latest = std::max<int64_t>(kernel_.loop().wall_time(), 0);
  uint32_t groups = kFoundedGroups;
  uint64_t skipped = 0;
  for (const auto& [id, server] : servers_) {
    if (server.holdings) {
      latest = std::max(latest, server.holdings->era().number());
      groups = std::max(groups, server.holdings->groups());
      skipped = std::max(skipped, server.holdings->most_skipped());
      // A group that was founded again earlier is far ahead of the others, and may be lost again.
      if (const uint64_t earlier = server.holdings->era().first_skip(); earlier != 0)
        plan.era.set_first_skip(std::max(plan.era.first_skip(), earlier + 2 * kLeastSkip));
    }
    if (std::ranges::count(heirs, &server) > 0) {
      *plan.era.add_heirs() = server.record;
      if (server.holdings->was_old() || server.is_behind())
        plan.old_heirs[server.record.name()] = server.holdings->started_with();
      for (const Holding& copy : server.holdings->copies()) {
        groups = std::max(groups, copy.last().group() + 1);
        for (const Testimony& one : copy.disputes())
          plan.witnesses[one.ip()] = std::max(plan.witnesses[one.ip()], one.wall_time());
      }
    } else if (server.record.state() != proto::ServerRecord::GONE) {
      const std::string& name = server.record.name();
      plan.left_out.push_back({name.empty() ? fmt::format("#{}", id) : name, server.holdings.has_value()});
    }
  }
  const uint64_t number = ((latest + kernel_.loop().random_below(kSpread)) | kHeirMask) + 1;
  plan.era.set_number(number | heir_mark(plan.era.heirs(0).id()));
  // Servers of a later era have had majorities of their own.
  const bool is_superseded = std::ranges::any_of(servers_ | std::views::values, [&](const Found& other) {
    if (!other.holdings) return false;
    const uint64_t latest_known =
        other.holdings->era().number() + (other.holdings->knows_later_era() ? 1 : 0);
    return std::ranges::all_of(
        heirs, [&](const Found* heir) { return heir->holdings->era().number() < latest_known; });
  });
  for (GroupId group = 0; group < std::min<uint32_t>(groups, kMostGroups); ++group) {
    RecoveryPlan::Group& fate = plan.groups.emplace_back(
        WICK_TRY(plan_group(group, heirs, std::max(deadline, kernel_.loop().now() + kAnswerTime))));
    // The servers have gone on from old copies, so their latest entries say nothing of where the loss begins.
    if (!plan.witnesses.empty()) fate = {group, fate.source};
    if (is_superseded) fate = {group, fate.source};
    // A silent server may be of a later era too.
    if (!std::ranges::all_of(plan.left_out, &RecoveryPlan::LeftOut::running)) fate.whole = false;
    fate.source.empty() ? plan.era.add_lost_groups(group) : plan.era.add_groups(group);
  }
  if (!plan.era.lost_groups().empty())
    plan.era.set_first_skip(more_than_any_group_skipped(std::max(skipped, plan.era.first_skip())));
  allow_for_lost_bytes(plan);
  note_doubts(plan, heirs);
  if (plan.groups[kLocateGroup].source.empty()) {
    return fail(Code::not_found,
                "none of these servers has a copy of the roster, so nothing was changed; "
                "name a member of the locate group too");
  }
  return plan;
}

// The servers go on running while the operator reads the plan, and until each has entered the era.
Result<void> RecoveryPlanner::check_histories(const RecoveryPlan& plan, bool has_begun, Instant deadline) {
  deadline = std::max(deadline, kernel_.loop().now() + kAnswerTime);
  std::vector<const Found*> heirs;
  for (const proto::ServerRecord& heir : plan.era.heirs()) {
    Result<Holdings> now = ask(heir, {}, deadline);
    if (!now) {
      return fail(has_begun ? Code::outcome_unknown : Code::unavailable,
                  fmt::format("{} has stopped answering; {}", heir.name(),
                              has_begun ? "see `wick status`" : "nothing was changed"));
    }
    heirs.push_back(&(servers_[heir.id()] = {heir, std::move(*now)}));
  }
  for (const RecoveryPlan::Group& planned : plan.groups) {
    const Result<RecoveryPlan::Group> now = plan_group(planned.id, heirs, deadline);
    const std::string name = group_name(planned.id);
    if (has_begun && !now && now.error().code == Code::version_conflict) {
      return fail(Code::incomplete,
                  fmt::format("the servers have two histories of {}; give the command again, "
                              "with only those whose history is to go on",
                              name));
    }
    if (has_begun) continue;
    if (!now) return fail(now.error());
    if (planned.source.empty() && !now->source.empty()) {
      return fail(Code::version_conflict,
                  fmt::format("{} has a copy of {} by now, so nothing was changed; give the command again",
                              now->source, name));
    }
  }
  return {};
}

// They may be a majority that the heirs cannot reach. One that does not answer learns of the era when it next
// meets another server.
void RecoveryPlanner::tell_those_left_out(const Era& era) {
  Threads calls(kernel_.loop());
  for (const auto& [id, server] : servers_) {
    if (!server.holdings || std::ranges::count(era.heirs(), id, &proto::ServerRecord::id) > 0) continue;
    calls.spawn([&, port = port_of(server.record)] {
      std::ignore = ReplicaStub(kernel_).leave_out(pass_, era, {kernel_.loop().now() + kAnswerTime, port});
    });
  }
  calls.join();
}

Result<void> RecoveryPlanner::carry_out(const RecoveryPlan& plan, Instant deadline) {
  WICK_TRY(check_histories(plan, false, deadline));
  Loop& loop = kernel_.loop();
  Era era = plan.era;
  era.set_wall_time(loop.wall_time());
  tell_those_left_out(era);
  const auto& heirs = era.heirs();
  WICK_TRY(parallel_for(loop, heirs.size(), heirs.size(), [&](size_t index) -> Result<void> {
    const proto::ServerRecord& heir = heirs[static_cast<int>(index)];
    const auto begun = ReplicaStub(kernel_).begin_era(pass_, era, {deadline, port_of(heir)});
    if (begun) return {};
    return fail(Code::outcome_unknown,
                fmt::format("{} may not have heard of the recovery ({}); give the command again", heir.name(),
                            begun.error().message));
  }));
  std::set<uint32_t> leaderless(plan.era.groups().begin(), plan.era.groups().end());
  leaderless.insert(plan.era.lost_groups().begin(), plan.era.lost_groups().end());
  for (; loop.now() < deadline; loop.sleep_for(kLookGap)) {
    for (const proto::ServerRecord& heir : heirs) {
      const Holdings holdings = ask(heir, {}, loop.now() + kAnswerTime).value_or(Holdings());
      for (const Holding& copy : holdings.copies()) {
        if (copy.leading()) leaderless.erase(copy.last().group());
      }
    }
    if (leaderless.empty()) return check_histories(plan, true, deadline);
  }
  return fail(Code::outcome_unknown,
              fmt::format("the recovery has begun, but {} has no leader yet; see `wick status`",
                          group_name(*leaderless.begin())));
}

Result<void> RecoveryPlanner::excuse(uint32_t witness_ip, Instant deadline) {
  Testimony witness;
  witness.set_ip(witness_ip);
  std::set<uint32_t> groups{kLocateGroup};
  std::set<uint32_t> done;
  for (Loop& loop = kernel_.loop(); loop.now() < deadline; loop.sleep_for(kLookGap)) {
    survey();
    for (const auto& [id, server] : servers_) {
      if (!server.holdings) continue;
      for (const Holding& copy : server.holdings->copies()) groups.insert(copy.last().group());
      const Excused excused =
          ReplicaStub(kernel_).excuse(pass_, witness, {deadline, port_of(server.record)}).value_or(Excused());
      done.insert(excused.groups().begin(), excused.groups().end());
    }
    if (done.size() >= kFoundedGroups && std::ranges::includes(done, groups)) return {};
  }
  return fail(Code::outcome_unknown, "not every group has a leader to take the excuse; see `wick status`");
}

}  // namespace wick::replica
