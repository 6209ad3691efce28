// What a leader does unasked: it runs the services' duties, keeps log time moving, moves its group towards
// the placement, and hands over when another member should lead.
#include "protocol/lease_time.h"
#include "replica/member.h"

namespace wick::replica {
namespace {

constexpr Duration kIdleEntryEvery = 1s;
// The preferred leader must look well for this long, so that one that keeps failing is not tried each time.
constexpr Duration kProbation = 1s;
// Changes wait while the last ones reach the successor. If that takes longer, it is a poor choice.
constexpr Duration kDrainTime = 100ms;

}  // namespace

void Member::supervise_duties() {
  while (true) {
    serving_changed_.wait_for([&] { return serving_term_ != 0; });
    const uint64_t term = serving_term_;
    Threads duties(host_.loop);
    duties.spawn([this] { govern(); });
    for (const auto& duty : duties_) duties.spawn([&duty] { duty(); });
    serving_changed_.wait_for([&] { return serving_term_ != term; });
  }
}

void Member::govern() {
  Instant preferred_well_since = kNever;
  while (serving()) {
    const Instant now = host_.loop.now();
    const std::vector<ServerId>& wanted = host_.placement[id_];
    // On whole seconds of the server's clock, so that its idle groups share a sync.
    const bool on_the_second = now.time_since_epoch() % kIdleEntryEvery < 2 * kHeartbeat;
    if (log_time_ - last_proposal_ >= (on_the_second ? kIdleEntryEvery / 2 : kIdleEntryEvery) &&
        !handing_over_) {
      Command time;
      time.set_time((last_proposal_ = log_time_).count());
      raft_.propose(time.SerializeAsString());
      advance();
    }

    if (host_.may_change_members && !wanted.empty() && !handing_over_) {
      if (std::optional<Members> next = next_members(raft_, host_.self, wanted, host_.gone, now)) {
        raft_.change_members(std::move(*next));
        advance();
        changed_.wait_for([&] { return raft_.can_change_members(); }, now + kHeartbeat);
        continue;
      }
    }

    const ServerId successor = best_successor();
    const bool unwanted = !wanted.empty() && !among(wanted, host_.self) && among(wanted, successor);
    const bool better = successor != 0 && (unwanted || (!wanted.empty() && successor == wanted.front()));
    preferred_well_since = better ? std::min(preferred_well_since, now) : kNever;
    if (successor != 0 && disk_stalled_) {
      hand_over(successor);
    } else if (better && now >= preferred_well_since + kProbation) {
      hand_over_unnoticed(successor);
      preferred_well_since = kNever;
    }
    host_.loop.sleep_until(host_.loop.now() + 2 * kHeartbeat -
                           host_.loop.now().time_since_epoch() % (2 * kHeartbeat));
  }
}

// The responsive voter that comes first in the placement, or 0.
ServerId Member::best_successor() const {
  const std::vector<ServerId>& wanted = host_.placement[id_];
  const auto rank = [&](ServerId server) { return std::ranges::find(wanted, server) - wanted.begin(); };
  ServerId best = 0;
  for (const auto& [server, follower] : raft_.followers()) {
    const bool close = raft_.commit() < follower.match + kFarBehind;
    // Where every disk is slow, handing over would only add elections to the wait.
    if (disk_stalled_ && follower.health.slow) continue;
    if (!close || !among(raft_.log().members().voters(), server) || !responsive(follower, host_.loop.now()))
      continue;
    if (best == 0 || rank(server) < rank(best)) best = server;
  }
  return best;
}

void Member::abdicate() {
  if (const ServerId successor = best_successor(); successor != 0 && serving())
    hand_over_unnoticed(successor);
}

// A successor must wait out the cache leases that it inherits, so these run out first, while calls go on.
void Member::hand_over_unnoticed(ServerId successor) {
  leases_.set_granting(false);
  const Finally resume([&] { leases_.set_granting(true); });
  host_.loop.sleep_until(leases_.last_grant() + kCacheLease * 21 / 20);
  if (serving() && best_successor() == successor) hand_over(successor);
}

void Member::hand_over(ServerId successor) {
  const uint64_t term = serving_term_;
  if (std::exchange(handing_over_, true)) return;
  const Finally ended([&] {
    handing_over_ = false;
    changed_.notify_all();
  });
  const auto has_everything = [&] {
    const auto follower = raft_.followers().find(successor);
    return follower != raft_.followers().end() && follower->second.match == raft_.log().last().index;
  };
  // Callers get their answers first, unless this server's disk is what they are waiting for.
  const auto drained = [&] {
    return serving_term_ != term || (has_everything() && (committing_ == 0 || disk_stalled_));
  };
  if (!changed_.wait_for(drained, host_.loop.now() + kDrainTime) || serving_term_ != term) return;
  raft_.hand_over(successor, host_.loop.now() - leases_.last_grant(), host_.loop.now());
  advance();
}

}  // namespace wick::replica
