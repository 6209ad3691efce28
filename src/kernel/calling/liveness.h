// A client channel's judgement of its server. Silence is counted only while an answer is due and this process
// is running, so neither a slow handler nor a pause of the client counts against the server.
#pragma once

#include <algorithm>
#include <utility>

#include "kernel/tuning.h"

namespace wick::kernel {

class Liveness {
 public:
  // Silence and hints move it down this list. An answer moves it back to the top, except from `gone`.
  enum class State : uint8_t {
    answered,  // No answer is due.
    awaited,
    suspect,   // An answer is long overdue, or a hint says that none will come.
    disowned,  // A hint, which anyone may have forged, says that the server does not know the channel.
    gone,
  };

  explicit Liveness(const Tuning& tuning) : tuning_(tuning) {}

  State state() const { return state_; }
  bool awaits_answer() const { return state_ != State::answered; }
  bool suspect() const { return state_ >= State::suspect; }
  Duration silence() const { return silence_; }
  Instant last_answer() const { return last_answer_; }

  void worsen_to(State state) { state_ = std::max(state_, state); }

  void on_answer(Instant now) {
    WICK_CHECK(state_ != State::gone);
    state_ = State::answered;
    silence_ = {};
    last_answer_ = now;
  }

  void count_from(Instant time) {
    worsen_to(State::awaited);
    counted_to_ = time;
  }

  // The timer that was set for `due` has fired at `now`. The time between was this process's own, and the
  // answer may be waiting in the socket. Returns when the server will be suspect, if it is not yet.
  Instant count_silence(Instant due, Instant now, Duration retry_time, Duration probe_gap) {
    if (now < counted_to_) return kNever;
    // A longer gap between two probes means that nobody wanted the channel meanwhile.
    const Duration most = probe_gap * 3 / 2;
    silence_ += std::clamp<Duration>(due - std::exchange(counted_to_, now), 0ns, most);
    const Duration patience = std::max(tuning_.suspect_after, 2 * retry_time);
    if (silence_ >= patience) worsen_to(State::suspect);
    if (silence_ >= (state_ == State::disowned ? tuning_.disowned_after : tuning_.gone_after))
      worsen_to(State::gone);
    return silence_ < patience ? now + patience - silence_ : kNever;
  }

 private:
  const Tuning& tuning_;
  State state_ = State::answered;
  Duration silence_{};
  Instant counted_to_;
  Instant last_answer_;
};

}  // namespace wick::kernel
