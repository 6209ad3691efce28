#include "kernel/throttle.h"

#include <algorithm>

#include "kernel/timing.h"

namespace wick::kernel {
namespace {

// The longest that a server which keeps up makes a call wait.
constexpr Duration kLate = 20ms;
// A wait of a few handlers' time is how a slow service keeps its threads busy.
constexpr int kHandlersPerWait = 8;
constexpr Duration kPrompt = 1ms;
constexpr Duration kMemory = 250ms;
constexpr Duration kFirstPause = 10ms;
constexpr Duration kLongestPause = 320ms;
constexpr unsigned kMostRefusals = 6;
constexpr Duration kPacketCost = 30us;
constexpr int64_t kMostSharing = 8;

}  // namespace

size_t Throttle::sharing() const {
  return std::clamp<int64_t>(kPacketCost / std::max<Duration>(handled_, 1us), 1, kMostSharing);
}

void Throttle::on_served(Stay stay, Instant sent, size_t in_flight, Instant now) {
  if (refusals_ > 0) --refusals_;
  handled_ = stay.handled;
  const Duration late = std::max(kLate, kHandlersPerWait * stay.handled);
  if (stay.queued < late) {
    if (stay.queued < kPrompt) behind_until_ = {};
    if (in_flight >= window_) widen();
    return;
  }
  behind_until_ = now + kMemory;
  if (sent < cut_at_) return;
  // The first sign may be only a stall, after which one slow call must not hold up the rest.
  const size_t least = window_ == kUnlimited ? 2 : 1;
  window_ = std::max<size_t>(least, std::min(window_, in_flight) * 3 * late / (4 * stay.queued));
  cut_at_ = now;
}

// With one call from each, a crowd can still be too much. So a refusal also makes the channel pause.
void Throttle::on_swamped(Instant sent, size_t in_flight, Loop& loop) {
  if (sent < cut_at_) return;
  cut_at_ = loop.now();
  window_ = std::max<size_t>(1, std::min(window_, in_flight) / 2);
  paused_until_ = cut_at_ + jittered(loop, doubled(kFirstPause, refusals_, kLongestPause));
  behind_until_ = paused_until_ + kMemory;
  refusals_ = std::min(refusals_ + 1, kMostRefusals);
}

void Throttle::on_drained(Instant now) {
  if (now < behind_until_) return;
  window_ = kUnlimited;
  refusals_ = 0;
}

}  // namespace wick::kernel
