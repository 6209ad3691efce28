// Keeps what a process has made from leaving its machine until it is certain that the process was shown no
// stale name. It may have been, if the machine was paused with its clock stopped while a lease was running.
#pragma once

#include <memory>

#include "platform/clock_stops.h"
#include "wick/session.h"

namespace wick {

class OutputGate {
 public:
  // Null unless the client acts for a sandbox.
  static std::shared_ptr<OutputGate> of(const Client& client) { return client.login.gate; }

  explicit OutputGate(Session& session);

  // Notes that the process has started, and so may read names from now on.
  void start() { state_ = State::running; }
  // Blocks until what the process has made so far may leave, which takes a packet from a server. Gives
  // `fenced` if nothing more ever may, or `unavailable` at the deadline.
  Result<void> pass(Instant deadline);
  // The same for a change whose server will check the clock.
  Result<void> pass_but_for_clock() const;
  // As `pass`, after the process has exited. Once it has succeeded, `pass` no longer waits.
  Result<void> pass_for_good(Instant deadline);
  bool needs_check() const { return state_ == State::running; }
  bool shut() const { return state_ == State::shut; }

  std::weak_ptr<Claimant> claimant;  // That of the process's mount, which holds its locks.

 private:
  enum class State : uint8_t { open, running, shut };

  Session& session_;
  State state_ = State::open;
  ClockStopWatch clock_stop_;
};

// Passes the client's gate, if it has one.
Result<void> pass_output_gate(const Client& client, Instant deadline);

}  // namespace wick
