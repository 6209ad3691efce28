#include "replica/host/member.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "replica/storage/storage.schema.h"

namespace wick::replica {

Member::Member(MemberContext& host, GroupId id, PersistentState persistent)
    : host_(host),
      id_(id),
      raft_(id, host.self, std::move(persistent), host.loop.now(), host.loop.random_below(UINT64_MAX),
            [&loop = host.loop](std::string_view event) {
              ++loop.counter(fmt::format("replica_{}_total", event));
            }) {
  state_.add_machine(MachineId::disputes, disputes_, schema_of<DisputeRecord>);
}

void Member::start() {
  const bool loaded = unless_damaged([&] {
    const Semaphore::Held alone = state_.lock();
    state_.load();
  });
  if (!loaded) return;
  stage_ = Stage::running;
  news_.expire();
  server_.raise_stamp(applied());
  threads_.spawn([this] { unless_damaged([&] { applier_.run(); }); });
  threads_.spawn([this] { unless_damaged([&] { snapshots_.run(); }); });
  threads_.spawn([this] { unless_damaged([&] { archive_.run(); }); });
  threads_.spawn([this] { unless_damaged([&] { digests_.run(); }); });
  threads_.spawn([this] { governor_.run(); });
  advance();
}

void Member::withdraw() {
  stage_ = Stage::unloaded;
  raft_.forget(host_.loop.now());
  advance();
  threads_.cancel();
  archive_.release();
  const Semaphore::Held alone = state_.lock();
  state_.withdraw();
}

void Member::stop() {
  stage_ = Stage::stopped;
  server_.stop();
  threads_.cancel();
  if (tenure_.term() != 0) stop_serving();
}

void Member::found(std::span<const ServerId> founders, uint64_t era) {
  const auto may_found = [&] { return is_running() && raft_.may_found(); };
  const Semaphore::Held alone = state_.lock();
  if (!may_found()) return;
  const Applied first = first_state(founders, era);
  state_.replace(first);
  // The log is about to rely on it.
  host_.store.flush();
  if (may_found()) raft_.found(first.members(), host_.loop.now());
  advance();
}

Result<void> Member::found_again(const Heirs& heirs) {
  if (!is_running()) return fail(Code::busy);
  if (raft_.log().members().era() == heirs.era) return {};
  withdraw();
  Applied first = first_state(heirs.servers, heirs.era);
  // The store may still have keys from a time when this server was a member.
  first.set_generation(2 + host_.loop.random_below(UINT32_MAX - 2));
  const bool written = unless_damaged([&] {
    const Semaphore::Held alone = state_.lock();
    state_.replace(first);
    host_.store.flush();
  });
  if (!written || stage_ != Stage::unloaded) return fail(Code::busy);
  raft_.found(first.members(), host_.loop.now());
  start();
  return {};
}

// The witness has numbers from a history that the group lacks. A group cannot go back while its member runs,
// so one skip does for all the witnesses, who might otherwise use the numbers up.
bool Member::excuse(uint32_t witness_ip) {
  if (!leading()) return false;
  if (raft_.has_skipped()) return disputes_.excuse(witness_ip).has_value();
  raft_.skip_numbers(host_.loop.now());
  advance();
  return false;
}

void Member::enter_era(const Heirs& heirs, bool vouched_for) {
  raft_.enter_era(heirs, vouched_for, host_.loop.now());
  news_.forget();
  server_.reset_stamp(applied());
  advance();
}

void Member::advance() {
  raft_.check_invariants();
  tenure_.leases().set_confirmed(raft_.lease_end() - kLease);
  if (tenure_.term() != 0 && (!tenure_.serving() || is_halted())) stop_serving();
  if (tenure_.term() != 0) tenure_.warrants().set_lease_end(raft_.lease_end());
  if (!host_.stopped_by.empty() || digests_.contested_by() != 0) tenure_.warrants().revoke_all();
  // Nobody waits for a follower to apply, so it does that while its disk syncs the next entries.
  if (raft_.role() == Raft::Role::leader) wake_applier();
  snapshots_.check();
  governor_.note_leader();
  tenure_.changed().notify_all();
  may_have_messages_ = true;
  host_.pump.start_when_idle();
}

void Member::step(ServerId from, const RaftMessage& message, Instant now) {
  if (!is_running() || is_halted()) return;
  raft_.step(from, message, now);
  if (message.has_append() && raft_.leader() == from) news_.on_heartbeat(from, now);
  advance();
}

void Member::tick(Instant now, Duration running, Duration syncing, bool disk_full) {
  if (!is_running()) return;
  tenure_.tick(running);
  const uint64_t behind = raft_.commit() - std::min(raft_.commit(), applied());
  disk_.tick(now, running, syncing, behind > 0);
  raft_.set_health({disk_.stalled() || behind > kFarBehind || host_.stopping, disk_full, disk_.slow(now),
                    snapshots_.copying(), host_.unheard.count(now, host_.placement, host_.peers)});
  if (disk_.stalled() && raft_.role() != Raft::Role::leader) server_.release_callers();
  raft_.tick(now);
  if (disk_full || host_.reserve.spare_bytes() == 0) archive_.give_up();
  retention_.trim(applied(), now);
  advance();
}

void Member::post_messages(Instant now) {
  if (!is_running() || !std::exchange(may_have_messages_, false)) return;
  raft_.take_messages(now, outgoing_);
  if (is_halted()) outgoing_.clear();
  for (Outgoing& outgoing : outgoing_) host_.peers.post(std::move(outgoing));
  outgoing_.clear();
}

void Member::announce(Envelope& envelope) const {
  if (!leading()) return;
  Leadership& leadership = *envelope.add_leaderships();
  leadership.set_group(id_);
  leadership.set_term(raft_.term());
  leadership.set_applied(applied());
  leadership.set_stopped_by(stopping_witness());
  if (raft_.log().members().index() <= applied()) *leadership.mutable_members() = raft_.log().members();
}

void Member::hear(ServerId from, const Leadership& leadership, Instant now) {
  if (!is_running()) return;
  if (!is_halted() && !raft_.agrees_with(from, {leadership.term(), leadership.applied()}, leadership.term()))
    return advance();
  if (news_.overtakes(leadership, now)) return;
  news_.on_announcement(from, leadership, now);
  note_stop(leadership.stopped_by());
  server_.raise_stamp(leadership.applied());
  if (leadership.has_members() && !is_member(leadership.members(), host_.self) && !is_halted()) {
    raft_.leave(from, {leadership.term(), leadership.applied()}, now);
    advance();
  }
  tenure_.changed().notify_all();
}

void Member::on_applied(uint64_t first, std::vector<Outcome> outcomes) {
  disk_.on_applied();
  digests_.on_applied();
  host_.version.note(state_.applied().version());
  server_.raise_stamp(applied());
  if (tenure_.serving()) {
    for (Outcome& outcome : outcomes) proposals_.deliver(first++, std::move(outcome));
  } else if (raft_.role() == Raft::Role::leader && state_.applied().term() == raft_.term() && !is_halted()) {
    start_serving();
  }
  if (tenure_.serving()) note_stop(stopping_witness());
  tenure_.changed().notify_all();
}

void Member::note_stop(uint32_t witness_ip) {
  const bool changed = witness_ip == 0 ? host_.stopped_by.erase(id_) > 0
                                       : host_.stopped_by.insert_or_assign(id_, witness_ip).second;
  if (changed) host_.peers.announce_soon();
}

void Member::start_serving() {
  spdlog::info("server {} leads {} from index {} in term {}", host_.self, group_name(id_), applied(),
               raft_.term());
  ++host_.loop.counter("replica_leaderships_total");
  tenure_.begin(Duration(state_.applied().time()));
  proposals_.on_tenure_begun();
  governor_.check();
  host_.peers.announce_soon();
  advance();
}

void Member::stop_serving() {
  tenure_.end();
  proposals_.abandon();
  governor_.check();
}

Result<void> Member::require_room() const {
  if (!tenure_.serving() || raft_.majority_has_room()) return {};
  return fail(Code::no_space, "the servers' disks are full: remove files, or add a server");
}

// The wait keeps a leader's duties from spinning.
Result<void> Member::await_agreement() {
  const auto may_go_on = [&] { return digests_.contested_by() == 0 || !tenure_.serving(); };
  if (may_go_on() || tenure_.changed().wait_for(may_go_on, host_.loop.now() + kPromise)) return {};
  return fail(Code::busy, "the servers' copies of the group differ; see `wick status`");
}

Result<std::string> Member::commit(MachineId machine, std::string command, const CommitOptions& options) {
  WICK_TRY(await_agreement());
  Command entry;
  entry.set_machine(static_cast<uint32_t>(machine));
  entry.set_body(std::move(command));
  return server_.commit(std::move(entry), options);
}

Result<void> Member::read(const std::function<Result<void>(View&)>& reader) {
  WICK_TRY(await_agreement());
  Semaphore::Held share = state_.share();
  if (!tenure_.serving()) return tenure_.not_here();
  const uint64_t term = tenure_.term();
  const uint64_t index = applied();
  Batch view = state_.view();
  view.footprint = tenure_.warrants().footprint();
  Result<void> result;
  if (!unless_damaged([&] { result = reader(view); })) return tenure_.not_here();
  share = {};

  // If the lease holds now, or is renewed, then nobody else has led since the read began.
  tenure_.changed().wait_for([&] { return tenure_.term() != term || leading(); });
  if (tenure_.term() != term || !tenure_.leases().settle(index, view.observed)) return tenure_.not_here();
  return result;
}

Result<void> Member::read_stale(const std::function<Result<void>(View&)>& reader) {
  const Semaphore::Held share = state_.share();
  Batch view = state_.view();
  Result<void> result;
  if (state_.blank() || is_halted() || !unless_damaged([&] { result = reader(view); }))
    return tenure_.not_here();
  return result;
}

std::string Member::names(const std::set<ServerId>& servers) const {
  std::string text;
  for (const ServerId server : servers) text += (text.empty() ? "" : ", ") + host_.peers.name(server);
  return text;
}

std::string Member::refusal() const {
  if (!state_.obstacle().empty()) {
    return fmt::format(
        "entry {} of {} has {}, which this release of Wick does not understand; this server's data was left "
        "as it is, so install the release that the other servers have",
        applied() + 1, group_name(id_), state_.obstacle());
  }
  if (!raft_.outnumbered()) return "";
  return fmt::format(
      "this server's history of {} differs from that of {}, and its data was left as it is; to give that up, "
      "move its data/replica away, and to keep it, stop the others and use `wick recover`",
      group_name(id_), names(raft_.dissenters()));
}

Holding Member::holding() const {
  Holding holding;
  const auto write = [&](Position position, LogPosition& written) {
    written.set_group(id_);
    written.set_term(position.term);
    written.set_index(position.index);
  };
  write(raft_.log().last(), *holding.mutable_last());
  write(raft_.committed(), *holding.mutable_committed());
  *holding.mutable_voters() = raft_.log().members().voters();
  holding.set_era(raft_.log().members().era());
  holding.set_trusted(raft_.trusted());
  holding.set_leading(leading());
  for (const Testimony* one : disputes_.open()) *holding.add_disputes() = *one;
  holding.set_wall_time(state_.applied().wall_time());
  return holding;
}

GroupStatus Member::status() const {
  const Members& own = raft_.log().members();
  const Members& members = news_.members();
  GroupStatus status{.leader = news_.leader(), .members = {members.voters().begin(), members.voters().end()}};
  std::ranges::sort(status.members);
  // A new server may hear from the leader before that has added it.
  status.member = among(host_.placement[id_], host_.self) || is_member(members, host_.self);
  // Until its promotion is committed, the group still needs a majority of the earlier voters.
  const bool is_promoted =
      own.index() <= raft_.commit() || among(raft_.log().earlier_members().voters(), host_.self);
  status.voting = raft_.phase() == Raft::Phase::recovered && among(own.voters(), host_.self) && is_promoted &&
                  !is_halted() && digests_.contested_by() == 0;
  status.trusted = raft_.trusted() && !is_halted();
  status.applied = applied();
  status.version = state_.applied().version();
  if (!status.member || status.voting) return status;

  if (is_halted()) {
    status.waiting_for = digests_.verdict().empty() ? "a later release of Wick" : digests_.verdict();
  } else if (const ServerId other = digests_.contested_by(); other != 0) {
    status.waiting_for = fmt::format(
        "more members, or a `wick recover` that names only one of the two, since this server's copy "
        "and that of {} differ",
        host_.peers.name(other));
  } else if (!raft_.dissenters().empty()) {
    status.waiting_for =
        fmt::format("a choice between two histories, since {} has changes that this server lacks",
                    names(raft_.dissenters()));
  } else if (raft_.phase() == Raft::Phase::dormant) {
    status.waiting_for = "any other member, since this server has no copy of the group";
  } else if (raft_.alone_with_bad_data()) {
    status.waiting_for =
        "its newer data, servers that joined later, or `wick recover`, since this server's is an old or "
        "damaged copy";
  } else if (raft_.phase() < Raft::Phase::catching_up) {
    status.waiting_for =
        fmt::format("more members with their data; {} did not answer or lost it", names(raft_.unanswered()));
    if (raft_.outdated()) status.waiting_for += ", and this server's is an old copy";
  } else {
    status.waiting_for = "the rest of the group's data";
  }
  return status;
}

}  // namespace wick::replica
