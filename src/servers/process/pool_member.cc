#include "servers/process/pool_member.h"

#include "client/connect/channels.h"
#include "client/locate/locator.h"
#include "protocol/for_ever.h"
#include "protocol/outage.h"
#include "protocol/points.h"
#include "protocol/retry.h"
#include "protocol/safety_times.h"
#include "servers/process/endings.h"

namespace wick::process {
namespace {

using proto::Ending;

constexpr Duration kCallTimeout = 5s;
constexpr Duration kRetryPause = 200ms;
constexpr Duration kLeavingTimeout = 1s;
// A processor that is told to stop lets its services finish their calls for this long.
constexpr Duration kTimeForCalls = 3s;
constexpr Duration kPreparedLife = 1s;
// For the log of an attempt that has been killed, while the run service answers.
constexpr Duration kPatienceWithLogs = 15s;
constexpr int kMostSavesOfALog = 4;
// The leader has been silent for about twice this long already.
constexpr Duration kPatienceWithLeader = 400ms;

}  // namespace

PoolMember::PoolMember(Session& session, Objects& objects, const Capability& pool_pass, proto::Boot boot)
    : session_(session),
      loop_(session.loop()),
      objects_(objects),
      pool_pass_(pool_pass),
      boot_(std::move(boot)),
      shipper_(loop_, [this](proto::LogPieces pieces) { return send_pieces(std::move(pieces)); }),
      reporters_(loop_),
      pulser_(loop_) {
  pulser_.spawn([this] { keep_pulsing(); });
  pulser_.spawn([this] { watch_leaders(); });
}

Result<void> PoolMember::prepare(const proto::Launch& launch) {
  const proto::Fence& fence = launch.fence();
  WICK_TRY(check(fence));
  if (fence.epoch() <= slot_epochs_[fence.slot()]) return {};
  prepared_[fence.slot()] = {fence.epoch(), loop_.now(), process_for(launch)};
  return {};
}

std::shared_ptr<Process> PoolMember::process_for(const proto::Launch& launch) {
  const proto::Fence& fence = launch.fence();
  const auto prepared = prepared_.extract(fence.slot());
  if (prepared && prepared.mapped().epoch == fence.epoch()) return prepared.mapped().process;
  const auto process =
      objects_.prepare(launch.process(), Fence{fence.processor(), fence.slot(), fence.epoch()}, launch.job());
  if (process) return *process;
  return std::make_shared<Process>(session_, make_ending(Ending::REFUSED, process.error().message));
}

Result<void> PoolMember::start(const proto::Launch& launch) {
  const proto::Fence& fence = launch.fence();
  WICK_TRY(check(fence));
  std::optional<Instant> units_end;
  // The order may be late, and the units another's by now.
  if (launch.renews_units() && fence.epoch() > slot_epochs_[fence.slot()])
    units_end = WICK_TRY(renew_units(fence, loop_.now() + kServiceUnitsUsable / 2));
  if (WICK_TRY(claim_slot(fence))) {
    const std::shared_ptr<Process> process = process_for(launch);
    objects_.start(fence.epoch(), process);
    follow(fence, process, launch.holds_units() && !units_end, units_end);
  } else if (!attempts_.contains(fence.epoch())) {
    report_again(fence);
  }
  objects_.follow_job(fence.epoch(), launch.generation());
  return {};
}

Result<void> PoolMember::stop(const proto::Fence& fence) {
  const std::string reason = "it was killed";
  if (WICK_TRY(claim_slot(fence))) {
    follow(fence, std::make_shared<Process>(session_, make_ending(Ending::KILLED, reason, kKilledStatus)));
  } else if (const auto found = attempts_.find(fence.epoch()); found != attempts_.end()) {
    found->second.process->terminate(Ending::KILLED, reason);
  } else {
    report_again(fence);
  }
  return {};
}

// The order is usually a late copy, and then the run service ignores the report. But if its group has gone
// back in time, it would wait for this attempt for ever.
void PoolMember::report_again(const proto::Fence& fence) {
  const std::string reason = "the servers went back to old data, and the command ran once or not at all";
  follow(fence, std::make_shared<Process>(session_, make_ending(Ending::LOST, reason)));
}

void PoolMember::leave() {
  leaving_ = true;
  pulser_.cancel();
  // A handler may be waiting for another service here.
  std::set<uint64_t> services;
  for (const auto& [epoch, attempt] : attempts_) {
    if (attempt.process->is_service()) services.insert(epoch);
  }
  Threads holders(loop_);
  for (const auto& [epoch, attempt] : attempts_) {
    holders.spawn(
        [&, process = attempt.process] { process->hold_callers(loop_.now() + kTimeForCalls, services); });
  }
  holders.join();
  for (const auto& [epoch, attempt] : attempts_) {
    if (!attempt.process->ending()) give_up(epoch);
  }
  objects_.kill_all("its processor was stopped");
  const Instant deadline = loop_.now() + kLeavingTimeout;
  // Attempts that have finished get a moment to be reported.
  reporters_.join(deadline - kLeavingTimeout / 2);
  std::ignore = pulse(deadline);
}

Result<void> PoolMember::check(const proto::Fence& fence) const {
  if (leaving_) return fail(Code::unavailable, boot_.name() + " is stopping");
  if (fence.slot() >= kMaxSlots || fence.epoch() < kFirstEpoch || fence.epoch() >= kFirstOwnObject) {
    return fail(Code::invalid, "the attempt's slot or epoch is out of range");
  }
  return {};
}

Result<bool> PoolMember::claim_slot(const proto::Fence& fence) {
  WICK_TRY(check(fence));
  uint64_t& latest = slot_epochs_[fence.slot()];
  if (fence.epoch() <= latest || attempts_.contains(fence.epoch())) return false;
  give_up(std::exchange(latest, fence.epoch()));
  highest_epoch_ = std::max(highest_epoch_, latest);
  return true;
}

void PoolMember::follow(const proto::Fence& fence, std::shared_ptr<Process> process, bool holds_units,
                        std::optional<Instant> units_end) {
  Assignment& attempt = attempts_[fence.epoch()] = {fence, std::move(process), loop_.now()};
  attempt.holds_units = holds_units;
  // A log that cannot be saved fails the attempt, so that must be known while its outputs are still the old
  // ones.
  attempt.process->before_publishing([this, &attempt] { return save_long_logs(attempt); });
  reporters_.spawn([this, &attempt, units_end] {
    shipper_.add(attempt.fence.epoch(), attempt.process);
    if (attempt.holds_units) wait_within_lease(*attempt.process);
    if (units_end) wait_while_renewing(attempt, *units_end);
    attempt.process->wait();
    shipper_.remove(attempt.fence.epoch());
    report(attempt);
    const uint64_t epoch = attempt.fence.epoch();
    objects_.forget(epoch);
    attempt.given_up = true;  // Pulses need name it no more.
    attempt.process->wait_until_settled();
    attempts_.erase(epoch);
  });
}

void PoolMember::wait_within_lease(Process& process) {
  const auto lease_end = [&, started = loop_.now()] {
    return std::max(started, last_answered_pulse_) + kUnitsLease;
  };
  process.kill_at(lease_end());
  while (loop_.now() < lease_end()) {
    if (process.wait(lease_end())) return;
  }
  process.kill(Ending::KILLED, kUnitsLapsed);
}

Result<Instant> PoolMember::renew_units(const proto::Fence& fence, Instant deadline) {
  proto::UnitsHolder holder;
  *holder.mutable_boot() = boot_;
  *holder.mutable_fence() = fence;
  const Via via = WICK_TRY(to_run_service(deadline));
  const Instant sent = loop_.now();
  WICK_TRY(proto::PoolStub(session_.kernel()).renew_units(pool_pass_, holder, via));
  return sent + kServiceUnitsUsable;
}

// A renewal that is slow gives way to a fresh one, whose lease would last longer.
void PoolMember::wait_while_renewing(const Assignment& attempt, Instant units_end) {
  Process& process = *attempt.process;
  for (Instant sent = loop_.now(); loop_.now() < units_end; sent = loop_.now()) {
    process.kill_at(units_end);
    const Result<Instant> renewed =
        renew_units(attempt.fence, std::min(units_end, sent + kServiceUnitsUsable / 2));
    if (!renewed && renewed.error().code == Code::fenced) break;
    if (renewed) process.kill_at(units_end = *renewed);
    if (process.wait(std::min(units_end, sent + kServiceUnitsRenewal))) return;
  }
  process.kill(Ending::KILLED, kUnitsLapsed);
}

void PoolMember::give_up(uint64_t epoch) {
  const auto found = attempts_.find(epoch);
  if (found == attempts_.end()) return;
  found->second.given_up = true;
  found->second.process->kill(Ending::KILLED, "the run service has given it up");
}

void PoolMember::report(Assignment& attempt) {
  if (attempt.given_up) return;
  proto::Finished finished;
  *finished.mutable_boot() = boot_;
  *finished.mutable_fence() = attempt.fence;
  Ending ending = *attempt.process->ending();
  if (last_failed_pulse_ > attempt.began || ending.reason().starts_with(kUnitsLapsed))
    ending.set_met_outage(true);
  const auto send = [&]() -> Result<proto::MissingLogs> {
    if (attempt.given_up) return {};
    const Via via = WICK_TRY(to_run_service(loop_.now() + kCallTimeout));
    return proto::PoolStub(session_.kernel()).report(pool_pass_, finished, via);
  };
  // The servers erase a log's file if an outage keeps both its holds and this report from them.
  for (int saves = 1;; ++saves) {
    std::ignore = save_long_logs(attempt);
    Ending& sent = *finished.mutable_ending() = ending;
    for (const auto& [stream, saved] : attempt.saved_logs)
      *(stream == Stream::out ? sent.mutable_out() : sent.mutable_err()) = saved.summary;
    finished.set_can_save_again(saves < kMostSavesOfALog);
    const proto::MissingLogs missing = *retry({loop_, kRetryPause}, send, [this](const Error&) {
      ++loop_.counter("process_report_retries_total");
      return true;
    });
    if (!missing.out() && !missing.err()) return;
    if (missing.out()) attempt.saved_logs.erase(Stream::out);
    if (missing.err()) attempt.saved_logs.erase(Stream::err);
  }
}

// It waits for the servers as the attempt's other files do. If the log cannot be saved, the summary keeps its
// end.
Result<void> PoolMember::save_long_logs(Assignment& attempt) {
  Result<void> outcome;
  Client patient = attempt.process->client();
  patient.timeout = kForEver;
  for (const Stream stream : {Stream::out, Stream::err}) {
    const OutputLog& log = attempt.process->log(stream);
    if (log.text().size() <= kInlineLog || attempt.saved_logs.contains(stream)) continue;
    proto::Log summary = log.summary();
    Result<std::shared_ptr<void>> hold = fail(Code::timeout, "no server answered in time");
    Threads saving(loop_);
    saving.spawn([&] {
      hold = retry({loop_, kRetryPause}, [&] { return save_log_as_file(patient, log.text(), summary); });
    });
    const Instant began = loop_.now();
    const auto is_worth_waiting = [&] {
      return !attempt.given_up && (!attempt.process->is_out_of_patience() ||
                                   loop_.now() < std::max(began, last_failed_pulse_) + kPatienceWithLogs);
    };
    while (!saving.join(loop_.now() + kRetryPause) && is_worth_waiting()) continue;
    if (hold) {
      attempt.saved_logs[stream] = {std::move(summary), std::move(*hold)};
    } else {
      outcome = fail(hold.error().code, "what it printed could not be saved: " + hold.error().message);
    }
  }
  return outcome;
}

Result<void> PoolMember::send_pieces(proto::LogPieces pieces) {
  *pieces.mutable_boot() = boot_;
  const Via via = WICK_TRY(to_run_service(loop_.now() + kCallTimeout));
  WICK_TRY(proto::PoolStub(session_.kernel()).save_pieces(pool_pass_, pieces, via));
  return {};
}

bool PoolMember::reaches(GroupId group, Instant deadline) {
  const auto call = [&]() -> Result<Message> {
    const Port port = WICK_TRY(session_.locator().group_port(group, deadline));
    return session_.kernel().trans({.port = port}, kWitnessOperation, {}, {deadline, Resend::harmless});
  };
  const Result<Message> reply = call();
  return reply || !is_silence(reply.error());
}

bool PoolMember::reaches_promptly(uint32_t group) {
  return group < kMostGroups && reaches(static_cast<GroupId>(group), loop_.now() + kPatienceWithLeader / 2);
}

// It goes on calling a silent leader, since without tasks nothing else would show that the link is back. The
// calls overlap, so that a late answer counts.
void PoolMember::watch_leaders() {
  for (Locator& locator = session_.locator();; cut_off_from_.reset()) {
    const GroupId group = locator.await_silent_leader();
    bool is_heard = false;
    Signal heard(loop_);
    const auto call = [&] {
      if (!reaches(group, loop_.now() + kCallTimeout)) return;
      is_heard = true;
      heard.notify_all();
    };
    for (Threads calls(loop_);; cut_off_from_ = group) {
      calls.spawn(call);
      if (heard.wait_for([&] { return is_heard; }, loop_.now() + kPatienceWithLeader) ||
          !locator.has_silent_leader(group))
        break;
    }
  }
}

void PoolMember::keep_pulsing() {
  for (bool joined = false;;) {
    std::erase_if(prepared_, [&](const auto& each) { return loop_.now() > each.second.at + kPreparedLife; });
    const Result<void> answered = pulse(loop_.now() + kCallTimeout);
    waiting_for_ = answered ? "" : "the run service: " + answered.error().message;
    if (!answered) last_failed_pulse_ = loop_.now();
    if (!answered && is_outage(answered.error())) {
      for (const auto& [epoch, attempt] : attempts_) attempt.process->renew_patience();
    }
    // A refusal means that this processor has been expelled, or replaced by another boot.
    const bool refused =
        !answered && (answered.error().code == Code::denied || answered.error().code == Code::bad_capability);
    if (answered && !std::exchange(joined, true)) keep_channels_open(session_);
    if (refused) {
      for (const auto& [epoch, attempt] : attempts_) give_up(epoch);
      spawns_.give_up_below(UINT64_MAX);
    }
    loop_.sleep_for(Backoff(loop_, answered || refused ? kPulseInterval : kRetryPause).next());
  }
}

Result<void> PoolMember::pulse(Instant deadline) {
  const Via via = WICK_TRY(to_run_service(deadline));
  proto::Heartbeat heartbeat;
  *heartbeat.mutable_boot() = boot_;
  heartbeat.set_leaving(leaving_);
  heartbeat.set_cut_off(cut_off_from_.has_value());
  heartbeat.set_highest_epoch(highest_epoch_);
  for (const auto& [epoch, attempt] : attempts_) {
    if (!attempt.given_up || !attempt.process->ending()) *heartbeat.add_running() = attempt.fence;
  }
  const Instant sent = loop_.now();
  const proto::Orders orders = WICK_TRY(proto::PoolStub(session_.kernel()).pulse(pool_pass_, heartbeat, via));
  last_answered_pulse_ = sent;
  for (const auto& [epoch, attempt] : attempts_) {
    if (attempt.holds_units) attempt.process->kill_at(sent + kUnitsLease);
  }
  network_allowed_ = orders.network_allowed();
  for (const proto::Fence& fence : orders.given_up()) give_up(fence.epoch());
  spawns_.give_up_below(orders.spawned_lost_below());
  return {};
}

Result<Via> PoolMember::to_run_service(Instant deadline) {
  const Port port = WICK_TRY(session_.locator().group_port(kRunGroup, deadline));
  return Via{.deadline = deadline, .to = port};
}

}  // namespace wick::process
