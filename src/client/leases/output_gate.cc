#include "client/leases/output_gate.h"

namespace wick {

OutputGate::OutputGate(Session& session)
    : session_(session), clock_stop_(session.loop(), [this](const ClockStop& stop) {
        if (stop.leased && state_ == State::running) state_ = State::shut;
      }) {}

Result<void> OutputGate::pass(Instant deadline) {
  if (needs_check() && !session_.kernel().verify_clock(deadline))
    return fail(Code::unavailable, "no server answers");
  return pass_but_for_clock();
}

Result<void> OutputGate::pass_but_for_clock() const {
  if (shut()) return fail(Code::fenced, "the machine was paused, so the job may have read stale names");
  return {};
}

Result<void> OutputGate::pass_for_good(Instant deadline) {
  WICK_TRY(pass(deadline));
  state_ = State::open;
  return {};
}

Result<void> pass_output_gate(const Client& client, Instant deadline) {
  const std::shared_ptr<OutputGate> gate = OutputGate::of(client);
  return gate ? gate->pass(deadline) : Result<void>();
}

}  // namespace wick
