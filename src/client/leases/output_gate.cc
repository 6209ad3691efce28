#include "client/leases/output_gate.h"

#include "client/leases/kept_names.h"

namespace wick {

OutputGate::OutputGate(Session& session, Run run)
    : session_(session), run_(run), clock_stop_(session.loop(), [this](const ClockStop& stop) {
        if (stop.leased && state_ == State::running) state_ = State::shut;
      }) {}

std::shared_ptr<KeptNames> OutputGate::let_names_be_kept(const Client& client) {
  WICK_CHECK(state_ == State::open);
  if (run_ == Run::first) kept_names_ = std::make_shared<KeptNames>(client);
  return kept_names_;
}

bool OutputGate::may_run_again() const { return kept_names_ && !kept_names_->is_sound(); }

bool OutputGate::shut() const { return state_ == State::shut || (kept_names_ && kept_names_->is_stale()); }

// The names are settled by this machine's clock, so that is checked after them.
Result<void> OutputGate::pass(Instant deadline) {
  WICK_TRY(pass_but_for_clock(deadline));
  if (needs_check() && !session_.kernel().verify_clock(deadline))
    return fail(Code::unavailable, "no server answers");
  return pass_but_for_clock(deadline);
}

Result<void> OutputGate::pass_but_for_clock(Instant deadline) {
  // The copy outlasts a replacement during the wait.
  if (const std::shared_ptr<KeptNames> names = kept_names_) WICK_TRY(names->settle(deadline));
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

Result<void> settle_kept_names(const Client& client) {
  const std::shared_ptr<OutputGate> gate = OutputGate::of(client);
  return gate && gate->may_run_again() ? gate->pass_but_for_clock(client.deadline()) : Result<void>();
}

}  // namespace wick
