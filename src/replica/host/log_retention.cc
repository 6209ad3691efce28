#include "replica/host/log_retention.h"

#include <algorithm>
#include <ranges>

namespace wick::replica {
namespace {

// The groups of a server that have a member catching up may together keep this many times the usual amount of
// log, beyond their own.
constexpr uint64_t kCatchUpFactor = 12;
constexpr Duration kPatienceWithLaggard = 3s;

}  // namespace

void LogRetention::trim(uint64_t applied, Instant now) {
  allowance_ = host_.limits.kept_log_bytes;
  if (awaits_laggard(now)) allowance_ += kCatchUpFactor * allowance_ / std::max<size_t>(host_.laggards, 1);
  const Log& log = raft_.log();
  const uint64_t held = std::min(raft_.held_by_all(), log.last().index);
  if (held < log.base().index || log.bytes_after(held) > usual_allowance() / 2) {
    uint64_t through = log.base().index;
    while (through < std::min(applied, raft_.commit()) && log.bytes_after(through) > allowance_) ++through;
    archive_.keep_through(through);
  } else {
    archive_.release();
  }
  raft_.trim(applied, allowance_);
}

bool LogRetention::lags(const Raft::Follower& follower, Instant now) const {
  const Log& log = raft_.log();
  const uint64_t lacking = log.bytes_after(std::max(follower.match, log.base().index));
  return lacking > host_.limits.kept_log_bytes / 2 && now < follower.answered + kPatienceWithLaggard;
}

// A member that is copying a snapshot needs all that is logged meanwhile, or it must start again.
bool LogRetention::awaits_laggard(Instant now) const {
  return std::ranges::any_of(raft_.followers() | std::views::values, [&](const Raft::Follower& follower) {
    return lags(follower, now) && (!follower.needs_snapshot || follower.health.copying);
  });
}

bool LogRetention::has_laggard(Instant now) const {
  return std::ranges::any_of(raft_.followers() | std::views::values,
                             [&](const Raft::Follower& follower) { return lags(follower, now); });
}

}  // namespace wick::replica
