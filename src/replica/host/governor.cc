#include "replica/host/governor.h"

#include "protocol/safety_times.h"

namespace wick::replica {
namespace {

constexpr Duration kIdleEntryEvery = 1s;
// The preferred leader must look well for this long, so that one that keeps failing is not tried each time.
constexpr Duration kProbation = 1s;
// Servers notice another's death or return at slightly different times, which must move no leader.
constexpr Duration kLinkProbation = 2s;
// This is enough to finish counting a holder's silence, and to commit its revocation.
constexpr Duration kLongestStay = kClaimSilence + 1s;
// Changes wait while the last entries reach the successor. If that takes longer than this, the hand-over is
// abandoned.
constexpr Duration kDrainTime = 100ms;

}  // namespace

Governor::Governor(MemberContext& host, GroupId group, Raft& raft, const DiskHealth& disk, Tenure& tenure,
                   Proposals& proposals, std::function<void()> advance)
    : host_(host),
      group_(group),
      raft_(raft),
      disk_(disk),
      tenure_(tenure),
      proposals_(proposals),
      advance_(std::move(advance)),
      term_changed_(host.loop) {}

void Governor::run() {
  while (true) {
    term_changed_.wait_for([&] { return tenure_.term() != 0; });
    const uint64_t term = tenure_.term();
    Threads duties(host_.loop);
    duties.spawn([this] { govern(); });
    for (const auto& duty : duties_) duties.spawn([&duty] { duty(); });
    term_changed_.wait_for([&] { return tenure_.term() != term; });
  }
}

void Governor::govern() {
  Instant preferred_well_since = kNever;
  while (tenure_.serving()) {
    const Instant now = host_.loop.now();
    const std::vector<ServerId>& wanted = host_.placement[group_];
    // Idle entries are logged on whole seconds of the server's clock, so that all its idle groups share a
    // sync.
    const bool on_the_second = now.time_since_epoch() % kIdleEntryEvery < 2 * kHeartbeat;
    if (proposals_.idle_for() >= (on_the_second ? kIdleEntryEvery / 2 : kIdleEntryEvery) &&
        !proposals_.held())
      proposals_.propose_time();

    if (host_.may_change_members && !wanted.empty() && !proposals_.held()) {
      if (std::optional<Members> next = next_members(raft_, host_.self, wanted, host_.gone, now)) {
        raft_.change_members(std::move(*next));
        advance_();
        tenure_.changed().wait_for([&] { return raft_.can_change_members(); }, now + kHeartbeat);
        continue;
      }
    }

    const ServerId successor = best_successor();
    const bool unwanted = !wanted.empty() && !among(wanted, host_.self) && among(wanted, successor);
    // Leaders call each other, so behind a cut link one fails its callers although it has a majority.
    const bool better_linked = successor != 0 && unheard_by(successor) < unheard_by(host_.self);
    const bool preferred = successor != 0 && !wanted.empty() && successor == wanted.front() &&
                           unheard_by(successor) <= unheard_by(host_.self) && !is_election_slow(successor);
    const bool better = unwanted || preferred || better_linked;
    preferred_well_since = better ? std::min(preferred_well_since, now) : kNever;
    Duration probation = unwanted || preferred ? kProbation : kLinkProbation;
    if (!unwanted && !better_linked) probation *= lost_leads_.wariness_of(successor);
    const Duration delay = wishes_to_stay_.use_count() > 1 ? probation + kLongestStay : probation;
    if (successor != 0 && disk_.stalled()) {
      hand_over(successor);
    } else if (better && now >= preferred_well_since + delay) {
      hand_over_unnoticed(successor);
      preferred_well_since = kNever;
    }
    host_.loop.sleep_until(host_.loop.now() + 2 * kHeartbeat -
                           host_.loop.now().time_since_epoch() % (2 * kHeartbeat));
  }
}

uint32_t Governor::unheard_by(ServerId server) const {
  return server == host_.self ? host_.unheard.count(host_.loop.now(), host_.placement, host_.peers)
                              : raft_.followers().at(server).health.unheard;
}

// Its callers would wait for two slow syncs, and somebody else might win.
bool Governor::is_election_slow(ServerId successor) const {
  const auto is_quick = [&](ServerId voter) {
    if (voter == host_.self) return !disk_.slow(host_.loop.now());
    const Raft::Follower& follower = raft_.followers().at(voter);
    return !follower.health.slow && responsive(follower, host_.loop.now());
  };
  const auto& voters = raft_.log().members().voters();
  return !is_quick(successor) || 2 * std::ranges::count_if(voters, is_quick) <= voters.size();
}

// Of the responsive voters that hear the most servers, the one that comes first in the placement; or 0.
ServerId Governor::best_successor() const {
  const std::vector<ServerId>& wanted = host_.placement[group_];
  const auto rank = [&](ServerId server) {
    return std::pair(unheard_by(server), std::ranges::find(wanted, server) - wanted.begin());
  };
  ServerId best = 0;
  for (const auto& [server, follower] : raft_.followers()) {
    const bool close = raft_.commit() < follower.match + kFarBehind;
    // Where every disk is slow, handing over would only add elections to the wait.
    if (disk_.stalled() && follower.health.slow) continue;
    if (!close || !among(raft_.log().members().voters(), server) || !responsive(follower, host_.loop.now()))
      continue;
    // Over so slow a link it could hold no lease.
    if (host_.loop.now() >= follower.confirmed + kLease) continue;
    if (best == 0 || rank(server) < rank(best)) best = server;
  }
  return best;
}

void Governor::abdicate() {
  if (const ServerId successor = best_successor(); successor != 0 && tenure_.serving())
    hand_over_unnoticed(successor);
}

// A successor must wait out the cache leases that it inherits, so these run out first, while calls go on.
void Governor::hand_over_unnoticed(ServerId successor) {
  tenure_.leases().set_granting(false);
  const Finally resume([&] { tenure_.leases().set_granting(true); });
  host_.loop.sleep_until(tenure_.leases().last_grant() + kCacheLease * 21 / 20);
  if (tenure_.serving() && best_successor() == successor) hand_over(successor);
}

void Governor::hand_over(ServerId successor) {
  const uint64_t term = tenure_.term();
  if (proposals_.held()) return;
  proposals_.hold();
  const Finally resume([&] { proposals_.resume(); });
  const auto has_everything = [&] {
    const auto follower = raft_.followers().find(successor);
    return follower != raft_.followers().end() && follower->second.match == raft_.log().last().index;
  };
  // The hand-over waits until callers have their answers, unless they are waiting for this server's stalled
  // disk.
  const auto drained = [&] {
    return tenure_.term() != term || (has_everything() && (proposals_.all_answered() || disk_.stalled()));
  };
  if (!tenure_.changed().wait_for(drained, host_.loop.now() + kDrainTime) || tenure_.term() != term) return;
  raft_.hand_over(successor, host_.loop.now() - tenure_.leases().last_grant(), host_.loop.now());
  advance_();
}

}  // namespace wick::replica
