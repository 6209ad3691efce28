#include "replica/host/proposals.h"

#include <fmt/format.h>

#include "protocol/gates.h"

namespace wick::replica {
namespace {

constexpr size_t kMostCommandBytes = 8 << 20;
constexpr size_t kMostProposals = 8192;
constexpr uint64_t kMostUnappliedBytes = 16 << 20;

}  // namespace

std::unexpected<Error> leadership_lost() {
  return fail(Code::outcome_unknown, "the server stopped leading its group during the change");
}

Proposals::Proposals(Loop& loop, Raft& raft, const GroupState& state, const LogRetention& retention,
                     Tenure& tenure, const ClusterVersion& version, std::function<void()> advance)
    : loop_(loop),
      raft_(raft),
      state_(state),
      retention_(retention),
      tenure_(tenure),
      version_(version),
      advance_(std::move(advance)),
      commits_(loop.counter("replica_commits_total")) {}

Result<Outcome> Proposals::propose(Command command, const CommitOptions& options) {
  if (command.body().size() > kMostCommandBytes)
    return fail(Code::too_large, "a change may be at most 8 MiB");
  tenure_.changed().wait_for([&] { return !held(); });
  if (!tenure_.serving()) return tenure_.not_here();
  if (options.term && options.term != tenure_.term())
    return fail(Code::busy, "the group has had another leader meanwhile");
  // Commands hold parts of requests, so a later client's could otherwise stop every member.
  if (const auto unknown = state_.find_unknown_in(command, next_version())) {
    ++loop_.counter("replica_commands_refused_total");
    return fail(Code::invalid, fmt::format("the request needs a later protocol version than the cluster's, "
                                           "which is {} and lacks {}; upgrade every server first",
                                           next_version(), *unknown));
  }
  const Log& log = raft_.log();
  if (unapplied_.size() >= kMostProposals ||
      log.bytes_after(state_.applied().index()) > kMostUnappliedBytes ||
      log.bytes_after(log.base().index) > retention_.allowance() + kMostUnappliedBytes) {
    ++loop_.counter("replica_busy_total");
    return fail(Code::busy, "the group has too many changes in progress");
  }
  if (!retention_.has_laggard(loop_.now())) brake_.release();
  // Fences, leases and the servers' own work are never put off.
  const bool can_wait = options.answers != nullptr && options.answers->urgency != Urgency::upkeep;
  if (can_wait && !brake_.admit(command.body().size(), loop_.now())) {
    ++loop_.counter("replica_braked_total");
    return fail(Code::busy, "the group takes changes slowly while one of its servers catches up");
  }

  add_heading(command);
  const std::optional<CallId> call = options.answers != nullptr ? options.answers->id : std::nullopt;
  if (call) {
    command.set_client(call->client.data(), call->client.size());
    command.set_sequence(call->sequence);
    command.set_floor(call->floor);
    command.set_stamp(call->stamp);
    command.set_caller_ip(options.answers->from.ip);
  }
  const uint64_t term = tenure_.term();
  const uint64_t index = raft_.propose(std::exchange(command, {}).SerializeAsString());
  brake_.on_logged(log.bytes_after(index - 1), retention_.allowance(), loop_.now());
  Waiter proposal{options.changer, Signal(loop_)};
  unapplied_.emplace_hint(unapplied_.end(), index, &proposal);
  ++unanswered_;
  WICK_CHECK(unapplied_.size() <= unanswered_);
  const Finally ended([&] {
    if (!proposal.outcome) unapplied_.erase(index);
    if (--unanswered_ == 0) tenure_.changed().notify_all();
  });
  advance_();

  proposal.done.wait_for([&] { return proposal.outcome.has_value(); });
  Outcome& outcome = *proposal.outcome;
  if (tenure_.term() != term) return leadership_lost();
  std::ranges::move(outcome.observed, std::back_inserter(outcome.invalidated));
  if (!(outcome.repeated ? tenure_.leases().settle_all(index)
                         : tenure_.leases().settle(index, outcome.invalidated))) {
    return leadership_lost();
  }
  return std::move(outcome);
}

ProtocolVersion Proposals::next_version() const {
  return std::max<uint32_t>(state_.applied().version(), version_.wanted());
}

void Proposals::add_heading(Command& command) {
  last_proposed_ = tenure_.log_time();
  command.set_time(last_proposed_.count());
  command.set_wall_time(loop_.wall_time());
  if (next_version() > state_.applied().version()) command.set_version(next_version());
  const Applied& applied = state_.applied();
  if (is_open(Gate::breaks, applied.version()) && (applied.in_break() || applied.term() != raft_.term()))
    command.set_running_since(command.wall_time() - (loop_.now() - started_).count());
}

void Proposals::propose_time() {
  Command time;
  add_heading(time);
  raft_.propose(time.SerializeAsString());
  advance_();
}

void Proposals::deliver(uint64_t index, Outcome outcome) {
  ++commits_;
  const auto waiting = unapplied_.extract(index);
  if (!outcome.invalidated.empty())
    tenure_.leases().changed(index, outcome.invalidated, waiting ? waiting.mapped()->changer : 0);
  if (!waiting) return;
  waiting.mapped()->outcome = std::move(outcome);
  waiting.mapped()->done.notify_all();
}

void Proposals::abandon() {
  for (const auto& [index, proposal] : std::exchange(unapplied_, {})) {
    proposal->outcome = {leadership_lost()};
    proposal->done.notify_all();
  }
}

void Proposals::hold() {
  WICK_CHECK(intake_ == Intake::open);
  intake_ = Intake::held;
}

void Proposals::resume() {
  WICK_CHECK(intake_ == Intake::held);
  intake_ = Intake::open;
  tenure_.changed().notify_all();
}

}  // namespace wick::replica
