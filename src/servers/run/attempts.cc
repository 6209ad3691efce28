#include "servers/run/attempts.h"

#include <fmt/format.h>

#include "client/fences.h"
#include "client/passes.h"
#include "protocol/process.wick.h"
#include "protocol/process_objects.h"
#include "servers/run/keys.h"

namespace wick::run {
namespace {

constexpr Duration kAnswerTime = 1s;
constexpr Duration kPauseAfterFailure = 100ms;
// Orders sent in a burst delay each other's answers, which lengthens the retry timers just when a few of so
// many are sure to be lost. So an unanswered order is also sent afresh.
constexpr std::array kCopiesAfter = {4ms, 16ms};
// A command that never ran costs no retry, until it has failed on this many processors.
constexpr size_t kFalseStarts = 8;

using Ending = proto::Ending;

bool never_ran(const Ending& ending) {
  return ending.cause() == Ending::REFUSED || ending.cause() == Ending::NOT_STARTED;
}

bool has_succeeded(const Ending& ending) { return ending.cause() == Ending::EXITED && ending.status() == 0; }

// A command may fail because a change timed out, and that change may still be on its way. A processor reports
// success only once every change has had its answer.
bool needs_fence(const Ending& ending) { return !never_ran(ending) && !has_succeeded(ending); }

// Whether it says more than LOST, and owes nothing to the fence that the loss is raising.
bool stands_alone(const Ending& ending) {
  return never_ran(ending) || ending.cause() == Ending::EXITED || ending.cause() == Ending::OUTPUT_MISSING;
}

void apply_frames(proto::Descriptor& process, Chunk chunk) {
  for (std::string& argument : *process.mutable_arguments()) argument = with_frames(argument, chunk);
  for (const std::string& pattern : std::exchange(*process.mutable_outputs(), {})) {
    for (std::string& path : outputs_of(pattern, chunk)) process.add_outputs(std::move(path));
  }
  process.add_environment(fmt::format("WICK_FRAME={}", chunk.first));
  process.add_environment(fmt::format("WICK_FRAME_END={}", chunk.last));
}

}  // namespace

Attempts::Attempts(ServerContext& context, Journal& journal, JobTable& jobs, Backlog& backlog, Pool& pool)
    : context_(context),
      loop_(context.loop()),
      journal_(journal),
      jobs_(jobs),
      backlog_(backlog),
      pool_(pool),
      scheduler_(loop_, backlog, pool),
      fence_needed_(loop_),
      fenced_(loop_),
      launched_(loop_),
      threads_(loop_) {}

Result<void> Attempts::load() {
  last_epoch_ = journal_.reign() * kFirstEpoch;
  WICK_TRY(journal_.scan_all(key(Table::placement), [&](std::string_view, std::string_view bytes) {
    const auto record = parse_record<stored::Placement>(bytes);
    const std::shared_ptr<Job>& job = jobs_.unfinished().at(record.job());
    const proto::Fence& fence = record.fence();
    pool_.occupy(pool_.at(fence.processor()), fence.epoch(), need_of(*job), fence.slot());
    enter(record, job);
  }));
  threads_.spawn([this] { fence_ended(); });
  for (const auto& [epoch, attempt] : attempts_) {
    const Processor& processor = processor_of(*attempt);
    if (processor.record.down() || attempt->record.port() != processor.boot().port()) {
      lose(attempt, "was lost");
    } else if (has_ended(attempt->record.stop_as())) {
      send_stop(attempt);
    } else {
      threads_.spawn([this, attempt] { launch(*attempt); });
    }
  }
  return {};
}

void Attempts::close() {
  threads_.cancel();
  launched_.notify_all();
  fenced_.notify_all();
}

std::shared_ptr<Attempt> Attempts::find(uint64_t epoch) const {
  const auto found = attempts_.find(epoch);
  return found == attempts_.end() ? nullptr : found->second;
}

std::shared_ptr<Attempt> Attempts::enter(stored::Placement record, std::shared_ptr<Job> job) {
  auto attempt = std::make_shared<Attempt>(Attempt{std::move(record), std::move(job)});
  attempt->job->epochs.insert(attempt->epoch());
  backlog_.charge(*attempt->job);
  attempts_.emplace(attempt->epoch(), attempt);
  return attempt;
}

void Attempts::leave(Attempt& attempt) {
  Job& job = *attempt.job;
  attempt.ending = attempt.gone = true;
  journal_.erase(key(Table::placement, attempt.epoch()));
  pool_.release(processor_of(attempt), attempt.record.fence().slot(), need_of(job));
  backlog_.refund(job);
  job.epochs.erase(attempt.epoch());
  if (job.tasks()[attempt.task()].state == proto::WAITING) job.make_ready(attempt.task());
  jobs_.changed(job);
  attempts_.erase(attempt.epoch());
  dispatch();
}

void Attempts::dispatch() {
  if (journal_.closed()) return;
  while (const std::optional<Scheduler::Choice> choice = scheduler_.next()) place(*choice);
}

void Attempts::place(const Scheduler::Choice& choice) {
  Job& job = *choice.job;
  Processor& processor = *choice.processor;
  stored::Placement record;
  record.set_job(job.id());
  record.set_port(processor.boot().port());
  record.mutable_fence()->set_processor(processor.id());
  record.mutable_fence()->set_epoch(++last_epoch_);
  record.mutable_fence()->set_slot(pool_.occupy(processor, last_epoch_, need_of(job)));
  proto::Attempt& shown = *record.mutable_attempt();
  shown.set_task(choice.task);
  shown.set_number(++job.set_state(choice.task, proto::RUNNING).attempts);
  if (!job.chunks().empty()) shown.set_frames(chunk_text(job.chunks()[choice.task]));
  shown.set_node(processor.boot().name());
  shown.set_queued(job.record.submitted());
  shown.set_placed(loop_.wall_time());
  journal_.put(key(Table::placement, last_epoch_), record);

  const std::shared_ptr<Attempt> attempt = enter(std::move(record), jobs_.unfinished().at(job.id()));
  attempt->never_started = true;
  threads_.spawn([this, attempt] { launch(*attempt); });
  jobs_.changed(job);
  ++loop_.counter("run_attempts_total");
}

Result<proto::Launch> Attempts::describe(Attempt& attempt) {
  Job& job = *attempt.job;
  proto::Launch launch;
  *launch.mutable_fence() = attempt.record.fence();
  proto::Descriptor& process = *launch.mutable_process();
  if (job.descriptor) {
    process = *job.descriptor;
  } else {
    const std::string stored_at = key(Table::descriptor, job.id());
    auto stored = WICK_TRY(journal_.get_committed<proto::Descriptor>(stored_at));
    // The job itself may be that new.
    if (!stored) stored = WICK_TRY(journal_.get<proto::Descriptor>(stored_at));
    process = stored.value_or(process);
    if (job.has_ready()) job.descriptor = std::make_shared<proto::Descriptor>(process);
  }
  launch.set_generation(job.record.generation());
  if (!job.chunks().empty()) apply_frames(process, job.chunks()[attempt.task()]);
  process.add_environment(fmt::format("WICK_ATTEMPT={}", attempt.record.attempt().number()));
  return launch;
}

// The processor gets ready during the commit's round trip. Its answer also keeps a task from being spent on
// one that has died unnoticed or been expelled, which gives false.
Result<bool> Attempts::commit_and_prepare(Attempt& attempt) {
  Processor& processor = processor_of(attempt);
  const Capability server = processor.capability(kPoolObject);
  bool answered = false;
  Threads preparing(loop_);
  preparing.spawn([&] {
    // An order holds its owner's capabilities, so the pass comes first. A busy leader has the verdict cached.
    if (!check_pass(context_.session, processor.record.pool_pass(), ObjectKind::pool_pass, kAnswerTime))
      return;
    const Result<proto::Launch> launch = describe(attempt);
    answered =
        launch && proto::ProcessStub(context_.kernel()).prepare(server, *launch, {loop_.now() + kAnswerTime});
  });
  WICK_TRY(journal_.flush());
  attempt.record.mutable_attempt()->set_committed(loop_.wall_time());
  preparing.join();
  if (answered) return true;
  if (server.port == processor.port) {
    processor.answering = false;
    pool_.update(processor);
  }
  return false;
}

void Attempts::launch(Attempt& attempt) {
  if (attempt.never_started) {
    const Result<bool> answered = commit_and_prepare(attempt);
    if (!answered) return;  // The next reign takes the attempt over.
    if (!*answered) withdraw(attempt);
  }
  Result<proto::Launch> launch = describe(attempt);
  for (; !launch; launch = describe(attempt)) loop_.sleep_for(kPauseAfterFailure);
  attempt.never_started = false;
  // A revocation that is only in memory may yet be lost.
  if (launch->generation() != 0 && !journal_.flush()) return;
  deliver(attempt, [&](const Capability& server, const Via& via) {
    return proto::ProcessStub(context_.kernel()).start(server, *launch, via);
  });
  attempt.started = true;
  attempt.generation = std::max(attempt.generation, launch->generation());
  launched_.notify_all();
  jobs_.wake(*attempt.job);
  if (attempt.gone) std::ignore = journal_.flush();
}

bool Attempts::revoke_processes(const Job& job) {
  const uint64_t generation = job.record.generation();
  std::vector<std::shared_ptr<Attempt>> told;
  for (const uint64_t epoch : job.epochs) {
    const std::shared_ptr<Attempt> attempt = find(epoch);
    if (journal_.closed() || attempt->never_started) continue;
    told.push_back(attempt);
    threads_.spawn([this, attempt] { launch(*attempt); });
  }
  for (const std::shared_ptr<Attempt>& attempt : told) {
    launched_.wait_for([&] { return attempt->generation >= generation || journal_.closed(); });
  }
  return !journal_.closed();
}

// Only for an attempt that no leader has told to start. It leaves no trace.
void Attempts::withdraw(Attempt& attempt) {
  if (attempt.ending) return;
  --attempt.job->set_state(attempt.task(), attempt.record.stop_as()).attempts;
  ++loop_.counter("run_attempts_withdrawn_total");
  leave(attempt);
}

void Attempts::deliver(Attempt& attempt,
                       const std::function<Result<proto::Nothing>(const Capability&, Via)>& send) {
  const auto send_once = [&] {
    return send(processor_of(attempt).capability(kPoolObject), {loop_.now() + kAnswerTime});
  };
  Threads copies(loop_);
  for (const Duration delay : kCopiesAfter) {
    copies.spawn([&, at = loop_.now() + delay] {
      loop_.sleep_until(at);
      if (!attempt.ending) std::ignore = send_once();
    });
  }
  while (!attempt.ending && !send_once()) loop_.sleep_for(kPauseAfterFailure);
}

void Attempts::stop(const std::shared_ptr<Attempt>& attempt, Progress as) {
  const bool stopping = has_ended(attempt->record.stop_as());
  attempt->record.set_stop_as(as);
  if (attempt->never_started) return withdraw(*attempt);
  journal_.put(key(Table::placement, attempt->epoch()), attempt->record);
  if (!stopping) send_stop(attempt);
}

void Attempts::send_stop(const std::shared_ptr<Attempt>& attempt) {
  threads_.spawn([this, attempt] {
    if (!journal_.flush()) return;
    deliver(*attempt, [&](const Capability& server, const Via& via) {
      return proto::ProcessStub(context_.kernel()).stop(server, attempt->record.fence(), via);
    });
  });
}

void Attempts::lose(const std::shared_ptr<Attempt>& attempt, std::string_view what_happened) {
  if (attempt->never_started) return withdraw(*attempt);
  Ending lost;
  lost.set_cause(Ending::LOST);
  lost.set_reason(fmt::format("processor {} {} while it had the command, which ran once or not at all",
                              attempt->record.attempt().node(), what_happened));
  end(attempt, std::move(lost));
}

void Attempts::lose_all(const Processor& processor, std::string_view what_happened) {
  for (const auto& [slot, epoch] : std::map(processor.epochs)) lose(attempts_.at(epoch), what_happened);
}

void Attempts::end(const std::shared_ptr<Attempt>& attempt, Ending ending) {
  Ending& kept = *attempt->record.mutable_attempt()->mutable_ending();
  const bool first = !std::exchange(attempt->ending, true);
  if (first || (kept.cause() == Ending::LOST && stands_alone(ending))) kept = std::move(ending);
  if (!first) return;
  if (!needs_fence(kept)) return record(*attempt);
  to_fence_.push_back(attempt);
  fence_needed_.notify_one();
}

void Attempts::wait_until_recorded(const Attempt& attempt) {
  fenced_.wait_for([&] { return attempt.gone || journal_.closed(); });
}

void Attempts::fence_ended() {
  while (fence_needed_.wait_for([&] { return !to_fence_.empty(); })) {
    // So that a later leader, too, will give these up.
    if (!journal_.flush()) return;
    const std::vector<std::shared_ptr<Attempt>> batch = std::exchange(to_fence_, {});
    std::vector<Fence> fences;
    fences.reserve(batch.size());
    for (const std::shared_ptr<Attempt>& attempt : batch) {
      fences.push_back(
          {attempt->record.fence().processor(), attempt->record.fence().slot(), attempt->epoch() + 1});
    }
    while (!raise_fences(context_.session, context_.keys.server_pass(), fences, loop_.now() + 5s)) {
      loop_.sleep_for(kPauseAfterFailure);
    }
    loop_.counter("run_attempts_fenced_total") += std::ssize(batch);
    for (const std::shared_ptr<Attempt>& attempt : batch) record(*attempt);
    fenced_.notify_all();
    std::ignore = journal_.flush();
  }
}

// Gives the task's next state, and keeps each processor's score.
Progress Attempts::judge(Attempt& attempt) {
  Job& job = *attempt.job;
  Processor& processor = processor_of(attempt);
  const Ending& ending = attempt.record.attempt().ending();
  std::vector<uint64_t>& failed_on = job.failed_on[attempt.task()];
  if (has_succeeded(ending)) {
    pool_.count_success(processor);
    for (const uint64_t other : failed_on) pool_.strike(pool_.at(other));
    return proto::SUCCEEDED;
  }
  if (has_ended(attempt.record.stop_as())) return attempt.record.stop_as();
  if (ending.cause() != Ending::LOST) pool_.count_failure(processor);
  failed_on.push_back(processor.id());
  if (ending.cause() == Ending::NOT_STARTED) {
    pool_.strike(processor);
    if (failed_on.size() < kFalseStarts) return proto::WAITING;
  }
  if (job.tasks()[attempt.task()].retries >= job.record.retries()) return proto::FAILED;
  ++job.set_state(attempt.task(), proto::RUNNING).retries;
  return proto::WAITING;
}

void Attempts::record(Attempt& attempt) {
  Job& job = *attempt.job;
  proto::Attempt& shown = *attempt.record.mutable_attempt();
  shown.set_recorded(loop_.wall_time());
  journal_.put(key(Table::attempt, job.id(), shown.task(), shown.number()), shown);
  job.set_state(attempt.task(), judge(attempt));
  if (has_ended(job.state())) job.last_attempt = std::make_unique<proto::Attempt>(shown);
  leave(attempt);
}

}  // namespace wick::run
