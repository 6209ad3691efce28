#include "replica/member.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <ranges>

#include "replica/snapshots.h"

namespace wick::replica {
namespace {

// One batch holds readers out, and the loop too.
constexpr size_t kBatchEntries = 128;
constexpr size_t kBatchBytes = 1 << 20;
// How long a disk may take over one step before it is slow, and before it has stalled.
constexpr Duration kSlowTime = 200ms;
constexpr Duration kStallTime = 600ms;
constexpr Duration kSlowMemory = 3s;
// A server's groups that have a member catching up share this many more kept logs.
constexpr uint64_t kCatchUpFactor = 12;
constexpr Duration kPatienceWithLaggard = 3s;
// Hints stop once two heartbeats or one announcement have gone missing.
constexpr Duration kHeartbeatWorth = 2 * kHeartbeat + 20ms;
constexpr Duration kAnnouncementWorth = 5 * kHeartbeat + 20ms;

}  // namespace

Member::Member(Host& host, GroupId id, Remains remains)
    : host_(host),
      id_(id),
      raft_(id, host.self, std::move(remains), host.loop.now(), host.loop.random_below(UINT64_MAX),
            [&loop = host.loop](std::string_view event) {
              ++loop.counter(fmt::format("replica_{}_total", event));
            }),
      state_(host.loop, host.store, id, host.limits),
      leases_(host.loop),
      changed_(host.loop),
      call_ended_(host.loop),
      serving_changed_(host.loop),
      applicable_(host.loop),
      snapshot_work_(host.loop),
      commits_(host.loop.counter("replica_commits_total")),
      server_(host.kernel, host.keys.group_key(id), std::bind_front(&Member::serve, this)),
      threads_(host.loop) {
  server_.listener().set_stamp(0);
}

void Member::start() {
  const bool loaded = unless_damaged([&] {
    const Semaphore::Held alone = state_.lock();
    state_.load();
  });
  if (!loaded) return;
  started_ = true;
  heard_until_ = host_.loop.now();
  raise_stamp(applied());
  threads_.spawn([this] { unless_damaged([&] { apply_entries(); }); });
  threads_.spawn([this] { unless_damaged([&] { fetch_snapshots(); }); });
  threads_.spawn([this] { supervise_duties(); });
  advance();
}

void Member::withdraw() {
  started_ = false;
  raft_.forget(host_.loop.now());
  advance();
  threads_.cancel();
  const Semaphore::Held alone = state_.lock();
  state_.withdraw();
}

void Member::stop() {
  started_ = false;
  server_.stop();
  threads_.cancel();
  if (serving_term_ != 0) stop_serving();
}

void Member::advance() {
  if (serving_term_ != 0 && !serving()) stop_serving();
  // Nobody waits for a follower to apply, so it does that while its disk syncs the next entries.
  if (raft_.role() == Raft::Role::leader) wake_applier();
  if (raft_.snapshot_source() != 0) snapshot_work_.notify_all();
  changed_.notify_all();
  has_news_ = true;
  host_.pump.start_when_idle();
}

void Member::wake_applier() {
  if (raft_.commit() > applied() || raft_.log().blank() != state_.blank()) applicable_.notify_all();
}

void Member::step(ServerId from, const RaftMessage& message, Instant now) {
  if (!started_) return;
  raft_.step(from, message, now);
  if (message.has_append() && raft_.leader() == from) {
    heard_leader_ = from;
    heard_term_ = raft_.term();
    heard_until_ = now + kHeartbeatWorth;
  }
  advance();
}

void Member::tick(Instant now, Duration running, Duration syncing, bool disk_full) {
  if (!started_) return;
  if (serving()) log_time_ += running;
  const uint64_t behind = raft_.commit() - std::min(raft_.commit(), applied());
  apply_stalled_for_ = behind > 0 ? apply_stalled_for_ + running : Duration();
  const Duration waiting = std::max(syncing, apply_stalled_for_);
  disk_stalled_ = waiting > kStallTime;
  if (waiting > kSlowTime) slow_until_ = now + kSlowMemory;
  raft_.set_health(
      {disk_stalled_ || behind > kFarBehind || host_.stopping, disk_full, now < slow_until_, copying_});
  if (disk_stalled_ && raft_.role() != Raft::Role::leader) release_callers();
  raft_.tick(now);
  log_allowance_ = host_.limits.kept_log_bytes;
  if (awaits_laggard(now))
    log_allowance_ += kCatchUpFactor * log_allowance_ / std::max<size_t>(host_.laggards, 1);
  raft_.trim(applied(), log_allowance_);
  advance();
}

// A member that is copying a snapshot needs all that is logged meanwhile, or it must start again.
bool Member::awaits_laggard(Instant now) const {
  const Log& log = raft_.log();
  return std::ranges::any_of(raft_.followers() | std::views::values, [&](const Raft::Follower& follower) {
    const uint64_t lacking = log.bytes_after(std::max(follower.match, log.base().index));
    return lacking > host_.limits.kept_log_bytes / 2 && now < follower.answered + kPatienceWithLaggard &&
           (!follower.needs_snapshot || follower.health.copying);
  });
}

void Member::post_messages(Instant now) {
  if (!started_ || !std::exchange(has_news_, false)) return;
  raft_.take_messages(now, outgoing_);
  for (Outgoing& outgoing : outgoing_) host_.peers.post(std::move(outgoing));
  outgoing_.clear();
}

void Member::announce(Envelope& envelope) const {
  if (!leading()) return;
  Leadership& leadership = *envelope.add_leaderships();
  leadership.set_group(id_);
  leadership.set_term(raft_.term());
  leadership.set_applied(applied());
  if (raft_.log().members().index() <= applied()) *leadership.mutable_members() = raft_.log().members();
}

void Member::hear(ServerId from, const Leadership& leadership, Instant now) {
  const bool overtaken = leadership.term() < heard_term_ && now < heard_until_;
  if (!started_ || overtaken || raft_.given_up(from)) return;
  heard_leader_ = from;
  heard_term_ = leadership.term();
  if (raft_.leader() != from) heard_until_ = now + kAnnouncementWorth;
  raise_stamp(leadership.applied());
  if (leadership.has_members()) {
    heard_members_ = leadership.members();
    if (!is_member(heard_members_, host_.self)) {
      raft_.leave({leadership.term(), leadership.applied()}, now);
      advance();
    }
  }
  changed_.notify_all();
}

ServerId Member::known_leader() const {
  if (raft_.role() == Raft::Role::leader) return host_.self;
  const bool deposed = raft_.phase() == Raft::Phase::recovered && heard_term_ < raft_.term();
  return !deposed && host_.loop.now() < heard_until_ ? heard_leader_ : 0;
}

void Member::raise_stamp(uint64_t index) {
  if (index > stamp_) server_.listener().set_stamp(stamp_ = index);
}

void Member::apply_entries() {
  const auto dropped = [&] { return raft_.log().blank() && !state_.blank(); };
  while (true) {
    applicable_.wait_for([&] { return raft_.commit() > applied() || dropped(); });
    Semaphore::Held alone = state_.lock();
    if (dropped()) {
      ++host_.loop.counter("replica_groups_dropped_total");
      state_.replace({});
      needs_sweep_ = true;
      snapshot_work_.notify_all();
    } else if (raft_.commit() > applied()) {
      apply_batch();
    }
    alone = {};
    if (raft_.commit() > applied()) host_.loop.yield();
  }
}

void Member::apply_batch() {
  // Copied, because the log may change while the machines wait for the disk.
  std::vector<LogEntry> entries;
  uint64_t index = applied();
  entries.reserve(std::min(raft_.commit() - index, kBatchEntries));
  for (size_t bytes = 0;
       index + entries.size() < raft_.commit() && entries.size() < kBatchEntries && bytes < kBatchBytes;) {
    bytes += entries.emplace_back(raft_.log().at(index + entries.size() + 1)).data().size();
  }
  std::vector<Outcome> outcomes = state_.apply(entries);
  apply_stalled_for_ = {};
  raise_stamp(applied());
  if (serving()) {
    for (Outcome& outcome : outcomes) deliver(++index, std::move(outcome));
  } else if (raft_.role() == Raft::Role::leader && state_.applied().term() == raft_.term()) {
    start_serving();
  }
  changed_.notify_all();
}

void Member::start_serving() {
  spdlog::info("server {} leads {} from index {} in term {}", host_.self, group_name(id_), applied(),
               raft_.term());
  ++host_.loop.counter("replica_leaderships_total");
  serving_term_ = raft_.term();
  log_time_ = last_proposal_ = Duration(state_.applied().time());
  leases_.start_leading(raft_.predecessor_ended());
  serving_changed_.notify_all();
  host_.peers.announce_soon();
  advance();
}

void Member::stop_serving() {
  serving_term_ = 0;
  heard_until_ = host_.loop.now();
  leases_.stop_leading();
  abandon_proposals();
  serving_changed_.notify_all();
}

// Sweeping shares this thread so that it never meets a copy in progress.
void Member::fetch_snapshots() {
  while (true) {
    snapshot_work_.wait_for([&] { return needs_sweep_ || raft_.snapshot_source() != 0; });
    if (std::exchange(needs_sweep_, false))
      sweep(host_.loop, host_.store, id_, state_.applied().generation());
    // The other groups are small, and everything depends on them.
    const bool takes_turns = id_ >= kFirstNameGroup && raft_.snapshot_source() != 0;
    const Semaphore::Held turn = takes_turns ? host_.copies.acquire() : Semaphore::Held();
    const ServerId source = raft_.snapshot_source();
    if (source == 0) continue;
    needs_sweep_ = copying_ = true;
    const Finally ended([this] { copying_ = false; });
    if (const Result<void> installed = install_snapshot(source); !installed) {
      spdlog::debug("no snapshot of {}: {}", group_name(id_), installed.error().message);
      ++host_.loop.counter("replica_snapshots_failed_total");
      raft_.snapshot_failed();
    }
  }
}

Result<void> Member::install_snapshot(ServerId source) {
  uint32_t generation = 0;
  while (generation == 0 || generation == state_.applied().generation())
    generation = host_.loop.random_below(UINT32_MAX);
  const SnapshotPart last =
      WICK_TRY(copy_snapshot(host_.loop, host_.store, host_.peers, source, id_, generation));
  const Applied& copied = last.applied();
  const Semaphore::Held alone = state_.lock();
  if (raft_.role() == Raft::Role::leader || copied.index() <= raft_.commit())
    return fail(Code::exists, "the log got there first");
  state_.replace(copied);
  // The log is about to rely on it.
  host_.store.flush();
  raft_.restore({copied.term(), copied.index()}, copied.members(), last.term(), host_.loop.now());
  ++host_.loop.counter("replica_snapshots_installed_total");
  advance();
  return {};
}

GroupStatus Member::status() const {
  const Members& own = raft_.log().members();
  const Members& members = own.index() >= heard_members_.index() ? own : heard_members_;
  GroupStatus status{.leader = known_leader(), .members = {members.voters().begin(), members.voters().end()}};
  std::ranges::sort(status.members);
  const bool expected = members.voters().empty() && among(host_.placement[id_], host_.self);
  status.member = expected || is_member(members, host_.self);
  status.voting = raft_.phase() == Raft::Phase::recovered && among(own.voters(), host_.self);
  status.trusted = raft_.trusted();
  status.applied = applied();
  if (!status.member || status.voting) return status;

  std::vector<std::string> silent;
  for (const ServerId server : raft_.unanswered()) silent.push_back(host_.peers.name(server));
  if (raft_.phase() == Raft::Phase::dormant) {
    status.waiting_for = "any other member, since this server has no copy of the group";
  } else if (raft_.phase() < Raft::Phase::catching_up) {
    status.waiting_for =
        fmt::format("more members with their data; {} did not answer or lost it", fmt::join(silent, ", "));
  } else {
    status.waiting_for = "the rest of the group's data";
  }
  return status;
}

}  // namespace wick::replica
