// The client's half of pacing: which of a channel's calls may be sent now, and which must wait.
//
// Each class of urgency has its own queue and its own gap, which the server's `Pacer` sets in its replies.
// Calls that wait here have not been sent, so giving one up is a definite error.
#pragma once

#include <algorithm>
#include <array>
#include <functional>

#include "kernel/calling/held_calls.h"
#include "kernel/tuning.h"

namespace wick::kernel {

class ClientPacer {
 public:
  explicit ClientPacer(const Tuning& tuning) : tuning_(tuning) {}

  HeldCalls& of(Urgency urgency) { return classes_[static_cast<size_t>(urgency)]; }
  const HeldCalls& of(Urgency urgency) const { return classes_[static_cast<size_t>(urgency)]; }

  bool paced() const { return std::ranges::any_of(classes_, &HeldCalls::paced); }

  // Whether a new call may go at once, without being held.
  // A `light` one needs no turn; see `LightUse`.
  bool admits(const Exchange& exchange, bool light, Instant now) const;
  void hold(Exchange& exchange, bool light);
  // When `release` will next have something to send. It is `kNever` while every class awaits an answer.
  Instant next_release() const;
  // Offers each held call whose turn has come to `launch`, the most urgent first. `last_time_at_server` is
  // what the server's last reply reported. Returns when the next turn comes.
  Instant release(Instant now, const TimeAtServer& last_time_at_server,
                  const std::function<bool(const Exchange&)>& has_room,
                  const std::function<void(Exchange&)>& launch);
  // Any held call, or null if there is none.
  Exchange* any_held();

  // Until that time, background calls wait, so that several of them share one packet.
  void gather_until(Instant time) { gathering_until_ = time; }

 private:
  Instant opens_at(Urgency urgency) const;

  const Tuning& tuning_;
  std::array<HeldCalls, kUrgencies> classes_;
  List<Exchange> light_;
  Instant gathering_until_;
};

}  // namespace wick::kernel
