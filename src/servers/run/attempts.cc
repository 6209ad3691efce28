#include "servers/run/attempts.h"

#include <fmt/format.h>

#include <ranges>

#include "client/jobs/frame_tokens.h"
#include "client/leases/passes.h"
#include "client/names/fences.h"
#include "protocol/process.wick.h"
#include "protocol/process_objects.h"
#include "protocol/retry.h"
#include "protocol/safety_times.h"
#include "replica/skipped_numbers.h"
#include "servers/common/first_generation.h"
#include "servers/run/endings.h"
#include "servers/run/keys.h"
#include "servers/run/preemption.h"

namespace wick::run {
namespace {

constexpr std::string_view kLostToRecovery =
    "the servers went back to old data while the command ran, once or not at all";
constexpr Duration kAnswerTime = 1s;
constexpr Duration kPauseAfterFailure = 100ms;
constexpr Duration kPatienceWithBatch = 250ms;
constexpr size_t kMostBatches = 64;
constexpr size_t kPartsOfABatch = 16;
// It grows, since the disks may only be slow.
constexpr Duration kFirstPatienceWithFences = 5s;
constexpr Duration kMostPatienceWithFences = 20s;
constexpr int kMostPlacedAtOnce = 128;
// A new leader repeats the orders of the attempts that it inherits, at this pace.
constexpr size_t kOrdersRepeatedAtOnce = 32;
constexpr Duration kRepeatedOrderGap = 1ms;
// An order above this size may take longer than `kAnswerTime` on a busy link. It is sent once, in its turn.
constexpr size_t kLargeOrder = 32 << 10;
constexpr size_t kOrderBytesInFlight = 4 << 20;
constexpr Duration kPatienceWithLargeOrder = 5min;
constexpr size_t kOrderBytesForEachUnit = 256;  // Of the work budget.

using Ending = proto::Ending;

using Stage = Placement::Stage;

// A port is never given back to an instance from which it was taken. A start by hand is a newer instance.
uint64_t instance_of(const Job& job) {
  constexpr int kBitsOfJobId = 40;
  return job.id() | uint64_t{job.record.revivals()} << kBitsOfJobId;
}

void apply_frames(proto::Descriptor& process, const Job& job, uint32_t task) {
  const Chunk chunk = job.chunks()[task];
  const Spellings spellings = job.record.all_spellings() ? Spellings::all : Spellings::of_release_0_1;
  for (std::string& argument : *process.mutable_arguments())
    argument = with_frames(argument, chunk, spellings);
  for (const std::string& pattern : std::exchange(*process.mutable_outputs(), {})) {
    std::vector<std::string> paths = outputs_of(pattern, chunk, spellings);
    // Release 0.4.0 let tasks share an output. Declared, it would now fail all those that overlap.
    if (job.chunks().size() > 1 && paths == outputs_of(pattern, job.chunks()[task == 0 ? 1 : 0], spellings))
      continue;
    for (std::string& path : paths) process.add_outputs(std::move(path));
  }
  process.add_environment(fmt::format("WICK_FRAME={}", chunk.first));
  process.add_environment(fmt::format("WICK_FRAME_END={}", chunk.last));
}

}  // namespace

Attempts::Attempts(ServerContext& context, Journal& journal, JobTable& jobs, Backlog& backlog, Pool& pool,
                   Limits& limits)
    : context_(context),
      loop_(context.loop()),
      journal_(journal),
      jobs_(jobs),
      backlog_(backlog),
      pool_(pool),
      limits_(limits),
      scheduler_(loop_, backlog, pool, limits),
      blame_(loop_, pool),
      ledger_(journal, backlog),
      large_orders_(loop_, kOrderBytesInFlight),
      fence_needed_(loop_),
      fenced_(loop_),
      launched_(loop_),
      dispatch_later_(loop_, [this] { dispatch(); }),
      threads_(loop_) {}

Result<void> Attempts::load() {
  const std::optional<std::string> lead = WICK_TRY(journal_.get_bytes(key(Table::lead)));
  const uint64_t stored_lead = lead ? get_big_endian<uint64_t>(lead->data()) : 0;
  // The name groups may have fences from reigns that this group has lost.
  const uint64_t least_lead = in_small_steps(journal_.skipped());
  if (least_lead > stored_lead) journal_.put(key(Table::lead), big_endian(least_lead));
  last_epoch_ = (journal_.reign() + std::max(stored_lead, least_lead)) * kFirstEpoch;
  WICK_TRY(journal_.scan_all(key(Table::placement), [&](std::string_view, std::string_view bytes) {
    const auto record = parse_record<stored::Placement>(bytes);
    const std::shared_ptr<Job>& job = jobs_.unfinished().at(record.job());
    const proto::Fence& fence = record.fence();
    pool_.occupy(pool_.at(fence.processor()), job->id(), fence.epoch(), need_of(*job, record.extra()),
                 fence.slot());
    Placement& inherited = *enter(record, job);
    inherited.stage = Stage::ordered;
    inherited.may_have_pieces = true;
    inherited.lease_ends = loop_.now() + kAttemptLease;  // An earlier leader may have granted one.
    if (record.renews_units()) inherited.units_end = loop_.now() + kServiceUnitsLease;
  }));
  threads_.spawn([this] { fence_ended(); });
  for (const auto& [id, processor] : pool_.all()) {
    if (!processor.epochs.empty())
      context_.kernel().hint(processor.port, Address::unpack(processor.record.address()));
  }
  std::vector<std::shared_ptr<Placement>> unconfirmed;
  for (const auto& [epoch, attempt] : attempts_) {
    const Processor& processor = processor_of(*attempt);
    if (attempt->ending().cause() == Ending::LOST) {
      end(attempt, attempt->ending());
    } else if (processor.record.down() || attempt->record.port() != processor.boot().port()) {
      lose(attempt, processor.record.expelled() ? "was expelled" : "was lost");
    } else if (attempt->stopping()) {
      send_stop(attempt);
    } else {
      unconfirmed.push_back(attempt);
    }
  }
  // Nearly all have long been running, and each order needs a handshake. The newest are the likeliest to need
  // one.
  threads_.spawn([this, unconfirmed = std::move(unconfirmed)] {
    for (size_t sent = 0; const std::shared_ptr<Placement>& attempt : unconfirmed | std::views::reverse) {
      if (++sent > kOrdersRepeatedAtOnce) loop_.sleep_for(kRepeatedOrderGap);
      if (!attempt->has_ended() && !attempt->stopping())
        threads_.spawn([this, attempt] { launch(*attempt); });
    }
  });
  return {};
}

// A history that was given up may have skipped further than this one has.
void Attempts::pass_epoch(uint64_t epoch) {
  // It may have had more reigns than this processor saw.
  constexpr uint64_t kMargin = 1000;
  // No processor can use the epochs up.
  constexpr uint64_t kMostLead = 1 << 21;
  if (epoch <= last_epoch_ || journal_.skipped() == 0) return;
  const uint64_t lead = epoch / kFirstEpoch - journal_.reign() + kMargin;
  if (lead > kMostLead) return;
  journal_.put(key(Table::lead), big_endian(lead));
  last_epoch_ = (journal_.reign() + lead) * kFirstEpoch;
}

void Attempts::close() {
  threads_.cancel();
  launched_.notify_all();
  fenced_.notify_all();
}

std::shared_ptr<Placement> Attempts::find(uint64_t epoch) const {
  const auto found = attempts_.find(epoch);
  return found == attempts_.end() ? nullptr : found->second;
}

void Attempts::renew_units(Placement& attempt) {
  attempt.units_end = loop_.now() + kServiceUnitsLease;
  if (attempt.record.renews_units()) return;
  attempt.record.set_renews_units(true);
  attempt.renews_units_from = journal_.staged_command();
  journal_.put(key(Table::placement, attempt.epoch()), attempt.record);
}

Result<void> Attempts::admit_caller(uint64_t epoch) {
  const std::shared_ptr<Placement> attempt = find(epoch);
  if (epoch == 0 || (attempt && !attempt->has_ended())) return {};
  WICK_TRY(journal_.sync());
  return fail(Code::fenced, "this attempt of the job has ended, so the queue takes no more of its calls");
}

std::shared_ptr<Placement> Attempts::enter(stored::Placement record, const std::shared_ptr<Job>& job) {
  const Need need = need_of(*job, record.extra());
  if (record.extra()) backlog_.extras().add_use(job->record.account(), 1);
  auto attempt =
      std::make_shared<Placement>(Placement{std::move(record), job, need, Stage::placed, loop_.now()});
  limits_.take(attempt->processor(), job->record.uses());
  job->running.emplace(attempt->task(), attempt->epoch());
  backlog_.charge(*job, attempt->need.cores);
  attempts_.emplace(attempt->epoch(), attempt);
  return attempt;
}

void Attempts::note_lasting_services(Processor& processor) {
  const uint32_t before = processor.lasting_services;
  if (before == processor.services) return;
  for (const auto& [slot, epoch] : processor.epochs) {
    Placement& attempt = *attempts_.at(epoch);
    if (attempt.need.kind != Need::Kind::service || attempt.lasts || loop_.now() < attempt.since + kSoundRun)
      continue;
    attempt.lasts = true;
    ++processor.lasting_services;
    processor.reserved_for_good = processor.reserved_for_good + attempt.need;
    limits_.note_service_lasts(processor.id(), attempt.job->record.uses());
  }
  if (processor.lasting_services > before) dispatch_later_.start(loop_.now());
}

void Attempts::leave(Placement& attempt) {
  Job& job = *attempt.job;
  attempt.stage = Stage::gone;
  journal_.erase(key(Table::placement, attempt.epoch()));
  pool_.release(processor_of(attempt), job.id(), attempt.record.fence().slot(), attempt.need);
  scheduler_.note_ending(job, attempt.processor(), attempt.ending());
  backlog_.refund(job, attempt.need.cores);
  if (attempt.record.extra()) backlog_.extras().add_use(job.record.account(), -1);
  if (attempt.lasts) {
    Processor& processor = processor_of(attempt);
    --processor.lasting_services;
    processor.reserved_for_good = processor.reserved_for_good - attempt.need;
    limits_.note_service_ended(processor.id(), job.record.uses());
  }
  if (attempt.ending().cause() == Ending::LOST && !attempt.record.renews_units()) {
    limits_.withhold(attempt.processor(), attempt.epoch(), job.record.uses());
  } else {
    limits_.give_back(attempt.processor(), job.record.uses());
  }
  // Were its room taken during its pause, a service would go to the processor that is being emptied for
  // another.
  if (job.record.service() && loop_.now() < job.not_before && !scheduler_.is_emptying(attempt.processor()))
    pool_.promise(job.id(), {attempt.processor(), attempt.need, attempt.job});
  forget_victim(attempt.epoch());
  job.running.erase(attempt.task());
  jobs_.review(job, Span::of(attempt.task()));
  attempts_.erase(attempt.epoch());
  dispatch();
}

// One victim's slot is of no use until another has let go of its units, so all the room is kept until the
// last has gone. Otherwise the first would start again, only to be stopped again.
void Attempts::forget_victim(uint64_t epoch) {
  for (auto& [rushed, epochs] : victims_) {
    if (epochs.erase(epoch) == 0) continue;
    if (!epochs.empty()) return;
    for (auto& [id, processor] : pool_.all()) processor.cleared_for.erase(rushed);
    victims_.erase(uint64_t{rushed});
    return;
  }
}

void Attempts::dispatch() {
  if (journal_.closed()) return;
  for (int placed = 0; placed < kMostPlacedAtOnce; ++placed) {
    const std::optional<Scheduler::Choice> choice = scheduler_.next();
    if (!choice) return;
    place(*choice);
  }
  dispatch_later_.start(loop_.now());
}

void Attempts::preempt() {
  std::shared_ptr<Job> rushed;
  std::vector<uint64_t> victims;
  KeptBack ahead;
  backlog_.offer_urgent([&](Job& job) {
    if (loop_.now() < job.not_before) return Backlog::Answer::lane_waits;
    if (job.record.preempts()) victims = choose_victims(job, attempts_, pool_, limits_, ahead);
    ahead.add(job, pool_, limits_);
    if (!job.record.preempts()) return Backlog::Answer::job_waits;
    if (victims.empty()) return Backlog::Answer::lane_waits;
    rushed = jobs_.unfinished().at(job.id());
    return Backlog::Answer::taken;
  });
  for (const uint64_t epoch : victims) {
    attempts_.at(epoch)->record.set_preempted_for(rushed->id());
    processor_of(*attempts_.at(epoch)).cleared_for.insert(rushed->id());
    victims_[rushed->id()].insert(epoch);
    stop(epoch, proto::WAITING);
    ++loop_.counter("run_attempts_preempted_total");
  }
}

void Attempts::place(const Scheduler::Choice& choice) {
  Job& job = *choice.job;
  Processor& processor = *choice.processor;
  stored::Placement record;
  record.set_job(job.id());
  record.set_port(processor.boot().port());
  record.mutable_fence()->set_processor(processor.id());
  record.mutable_fence()->set_epoch(++last_epoch_);
  record.mutable_fence()->set_slot(
      pool_.occupy(processor, job.id(), last_epoch_, need_of(job, choice.extra)));
  record.set_extra(choice.extra);
  proto::Attempt& shown = *record.mutable_attempt();
  shown.set_task(choice.task);
  shown.set_epoch(last_epoch_);
  shown.set_number(job.tasks[choice.task].attempts + 1);
  job.tasks.set(choice.task, {proto::RUNNING, job.tasks[choice.task].retries, shown.number()});
  if (!job.chunks().empty()) shown.set_frames(chunk_text(job.chunks()[choice.task]));
  shown.set_node(processor.boot().name());
  shown.set_queued(job.record.submitted());
  shown.set_placed(loop_.wall_time());
  journal_.put(key(Table::placement, last_epoch_), record);

  const std::shared_ptr<Placement> attempt = enter(std::move(record), jobs_.unfinished().at(job.id()));
  threads_.spawn([this, attempt] { launch(*attempt); });
  jobs_.changed(job);
  ++loop_.counter("run_attempts_total");
}

Result<std::shared_ptr<const proto::Descriptor>> Attempts::descriptor_of(Job& job) {
  if (job.descriptor) return job.descriptor;
  const std::string stored_at = key(Table::descriptor, job.id());
  auto stored = WICK_TRY(journal_.get_committed<proto::Descriptor>(stored_at));
  // It is read again once the journal has caught up, since the job may not have been committed yet.
  if (!stored) stored = WICK_TRY(journal_.get<proto::Descriptor>(stored_at));
  if (stored) WICK_TRY(jobs_.environments().restore(job.record, *stored));
  auto descriptor =
      std::make_shared<const proto::Descriptor>(std::move(stored).value_or(proto::Descriptor()));
  if (job.tasks.has_ready()) job.descriptor = descriptor;
  return descriptor;
}

Result<size_t> Attempts::order_size(Job& job) {
  if (!job.descriptor_size) job.descriptor_size = WICK_TRY(descriptor_of(job))->ByteSizeLong();
  return *job.descriptor_size;
}

Result<proto::Launch> Attempts::describe(Placement& attempt) {
  Job& job = *attempt.job;
  proto::Launch launch;
  *launch.mutable_fence() = attempt.record.fence();
  proto::Descriptor& process = *launch.mutable_process() = *WICK_TRY(descriptor_of(job));
  process.set_cores(attempt.need.cores);
  process.set_memory(attempt.need.memory);
  if (job.record.has_time_limit_ms()) process.set_time_limit_ms(job.record.time_limit_ms());
  if (job.record.service()) process.set_run_pass(job.record.run_pass());
  process.set_service_job(job.record.service() ? instance_of(job) : 0);
  if (job.tasks.is_led(attempt.task())) {
    process.mutable_by_lead()->set_owners_root(std::exchange(*process.mutable_root(), {}));
    process.mutable_by_lead()->set_leads_root(job.record.leads_root());
  }
  launch.set_holds_units(!job.record.uses().empty());
  launch.set_renews_units(launch.holds_units() && job.record.service());
  launch.set_generation(job.record.generation());
  launch.set_job(job.id());
  if (!job.chunks().empty()) apply_frames(process, job, attempt.task());
  process.add_environment(fmt::format("WICK_ATTEMPT={}", attempt.record.attempt().number()));
  return launch;
}

// Commits the attempt while its processor prepares. It returns false if the processor has died unnoticed or
// been expelled, or if the owner's pass is in doubt, so that the task is not spent on it.
Result<bool> Attempts::commit_and_prepare(Placement& attempt) {
  Processor& processor = processor_of(attempt);
  const Capability server = processor.capability(kPoolObject);
  bool answered = false;
  Result<void> owner;
  Threads preparing(loop_);
  preparing.spawn([&] {
    // An order holds its owner's capabilities, so the pass comes first. A busy leader has the verdict cached.
    if (!check_pass(context_.session, processor.record.pool_pass(), ObjectKind::pool_pass, kAnswerTime))
      return;
    const bool large = order_size(*attempt.job).value_or(0) > kLargeOrder;
    const Result<proto::Launch> launch = large ? proto::Launch() : describe(attempt);
    answered =
        launch && proto::ProcessStub(context_.kernel()).prepare(server, *launch, {loop_.now() + kAnswerTime});
  });
  preparing.spawn([&] {
    owner = check_pass(context_.session, attempt.job->record.run_pass(), ObjectKind::run_pass, kAnswerTime);
  });
  WICK_TRY(journal_.flush());
  attempt.record.mutable_attempt()->set_committed(loop_.wall_time());
  preparing.join();
  if (is_revoked(owner) && !attempt.has_ended()) {
    attempt.record.set_stop_as(proto::KILLED);
    attempt.job->record.set_why(std::string(kOwnerRemoved));
    attempt.job->record_changed = true;
  }
  if (answered) return owner.has_value();
  if (server.port == processor.port) {
    processor.answering = false;
    pool_.update(processor);
  }
  return false;
}

void Attempts::prepare_understudies(const Job& job, proto::Launch launch) {
  launch.clear_fence();
  for (const Processor* processor : scheduler_.choose_understudies(job)) {
    const Capability server = processor->capability(kPoolObject);
    if (!check_pass(context_.session, processor->record.pool_pass(), ObjectKind::pool_pass, kAnswerTime))
      continue;
    ++loop_.counter("run_understudies_total");
    std::ignore = proto::ProcessStub(context_.kernel()).prepare(server, launch, {loop_.now() + kAnswerTime});
  }
}

void Attempts::launch(Placement& attempt) {
  if (attempt.stage == Stage::placed) {
    const Result<bool> answered = commit_and_prepare(attempt);
    if (!answered) return;  // The next reign takes the attempt over.
    if (!*answered) withdraw(attempt);
  }
  const size_t size =
      *retry({loop_, kPauseAfterFailure}, [&] { return order_size(*attempt.job); }, any_error);
  Semaphore::Held place;
  if (size > kLargeOrder) {
    place = large_orders_.acquire(size);
    journal_.budget().wait();
    journal_.charge(size / kOrderBytesForEachUnit);
  }
  Result<proto::Launch> launch =
      retry({loop_, kPauseAfterFailure}, [&] { return describe(attempt); }, any_error);
  attempt.stage = std::max(attempt.stage, Stage::ordered);
  // The journal is flushed first, because a revocation that is only in memory may yet be lost.
  if (!is_first_generation(launch->generation()) && !journal_.flush()) return;
  const auto start = [&](const Capability& server, const Via& via) {
    return proto::ProcessStub(context_.kernel()).start(server, *launch, via);
  };
  place ? deliver_large(attempt, start, std::move(place)) : deliver(attempt, start, kAnswerTime);
  attempt.stage = std::max(attempt.stage, Stage::started);
  attempt.generation = std::max(attempt.generation, launch->generation());
  launched_.notify_all();
  jobs_.wake(*attempt.job);
  if (attempt.stage == Stage::gone) std::ignore = journal_.flush();
  if (attempt.stage == Stage::started && !attempt.stopping() && size <= kLargeOrder)
    prepare_understudies(*attempt.job, *std::move(launch));
}

bool Attempts::revoke_processes(const Job& job) {
  const uint64_t generation = job.record.generation();
  std::vector<std::shared_ptr<Placement>> told;
  for (const auto& [task, epoch] : job.running) {
    const std::shared_ptr<Placement> attempt = find(epoch);
    if (journal_.closed() || attempt->stage == Stage::placed) continue;
    told.push_back(attempt);
    threads_.spawn([this, attempt] { launch(*attempt); });
  }
  for (const std::shared_ptr<Placement>& attempt : told) {
    launched_.wait_for([&] { return attempt->generation >= generation || journal_.closed(); });
  }
  return !journal_.closed();
}

// Only for an attempt that no leader has told to start. It leaves no trace.
void Attempts::withdraw(Placement& attempt) {
  if (attempt.has_ended()) return;
  TaskTable& tasks = attempt.job->tasks;
  tasks.set(attempt.task(),
            {proto::WAITING, tasks[attempt.task()].retries, tasks[attempt.task()].attempts - 1});
  attempt.job->set_state(attempt.task(), attempt.record.stop_as());
  ++loop_.counter("run_attempts_withdrawn_total");
  leave(attempt);
}

void Attempts::deliver(Placement& attempt, const Send& send, Duration patience) {
  const auto send_unless_ended = [&]() -> Result<proto::Nothing> {
    if (attempt.has_ended()) return {};
    return send(processor_of(attempt).capability(kPoolObject), {loop_.now() + patience});
  };
  std::ignore = retry({loop_, kPauseAfterFailure}, send_unless_ended, any_error);
}

// It is given up as soon after the attempt's end as a small order is, which `kOrderLife` relies on.
void Attempts::deliver_large(Placement& attempt, const Send& send, Semaphore::Held place) {
  Threads sender(loop_);
  sender.spawn([&] { deliver(attempt, send, kPatienceWithLargeOrder); });
  while (!sender.join(loop_.now() + kAnswerTime) && !attempt.has_ended()) {
    if (!processor_of(attempt).answering) place = {};
  }
}

void Attempts::stop(uint64_t epoch, Progress as) {
  const std::shared_ptr<Placement> attempt = attempts_.at(epoch);
  const bool stopping = attempt->stopping();
  if (as != proto::WAITING) {
    attempt->record.set_stop_as(as);
    attempt->record.clear_requeue();
  } else if (!stopping) {
    attempt->record.set_requeue(true);
  }
  if (attempt->stage == Stage::placed) return withdraw(*attempt);
  journal_.put(key(Table::placement, attempt->epoch()), attempt->record);
  if (!stopping) send_stop(attempt);
}

void Attempts::send_stop(const std::shared_ptr<Placement>& attempt) {
  threads_.spawn([this, attempt] {
    if (!journal_.flush()) return;
    const auto stop = [&](const Capability& server, const Via& via) {
      return proto::ProcessStub(context_.kernel()).stop(server, attempt->record.fence(), via);
    };
    deliver(*attempt, stop, kAnswerTime);
  });
}

void Attempts::lose(const std::shared_ptr<Placement>& attempt, std::string_view what_happened) {
  if (attempt->stage == Stage::placed) return withdraw(*attempt);
  Ending lost;
  lost.set_cause(Ending::LOST);
  lost.set_reason(fmt::format("processor {} {} while it had the command, which ran once or not at all",
                              attempt->record.attempt().node(), what_happened));
  end(attempt, std::move(lost));
}

void Attempts::lose_all(const Processor& processor, std::string_view what_happened) {
  for (const auto& [slot, epoch] : std::map(processor.epochs)) lose(attempts_.at(epoch), what_happened);
}

void Attempts::lose_all_to_recovery() {
  Ending lost;
  lost.set_cause(Ending::LOST);
  lost.set_reason(std::string(kLostToRecovery));
  for (const auto& [epoch, attempt] : decltype(attempts_)(attempts_)) end(attempt, lost);
}

void Attempts::end(const std::shared_ptr<Placement>& attempt, Ending ending) {
  Ending& kept = *attempt->record.mutable_attempt()->mutable_ending();
  const bool first = !attempt->has_ended();
  attempt->stage = std::max(attempt->stage, Stage::ending);
  if (first || (kept.cause() == Ending::LOST && kept.reason() != kLostToRecovery && stands_alone(ending)))
    kept = std::move(ending);
  if (!first) return;
  if (!needs_fence(kept)) return record(*attempt);
  // A processor repeats its own endings to the next leader, but knows nothing of a loss.
  if (kept.cause() == Ending::LOST) journal_.put(key(Table::placement, attempt->epoch()), attempt->record);
  to_fence_.push_back(attempt);
  fence_needed_.notify_one();
}

void Attempts::wait_until_recorded(const Placement& attempt) {
  fenced_.wait_for([&] { return attempt.stage == Stage::gone || journal_.closed(); });
}

// A batch that is slow holds the next one up only briefly.
void Attempts::fence_ended() {
  Threads batches(loop_);
  while (fence_needed_.wait_for([&] { return !to_fence_.empty(); })) {
    // The endings are committed first, so that a later leader will also give these attempts up.
    if (!journal_.flush()) return;
    batches.spawn([this, &batches, batch = std::exchange(to_fence_, {})] { fence(batch, batches); });
    while (!batches.join(loop_.now() + kPatienceWithBatch) && batches.size() >= kMostBatches) continue;
  }
}

// A batch that fails is split, since one attempt's files may be what cannot be put back.
void Attempts::fence(std::vector<std::shared_ptr<Placement>> batch, Threads& batches) {
  for (Duration patience = kFirstPatienceWithFences;;
       patience = std::min(2 * patience, kMostPatienceWithFences)) {
    std::vector<Fence> fences;
    fences.reserve(batch.size());
    for (const std::shared_ptr<Placement>& attempt : batch)
      fences.push_back({attempt->processor(), attempt->record.fence().slot(), attempt->epoch() + 1});
    if (raise_fences(context_.session, context_.keys.server_pass(), fences, loop_.now() + patience)) break;
    const size_t part = (batch.size() + kPartsOfABatch - 1) / kPartsOfABatch;
    while (batch.size() > part && batches.size() < kMostBatches / 2) {
      batches.spawn(
          [this, &batches, rest = std::vector(batch.end() - static_cast<ptrdiff_t>(part), batch.end())] {
            fence(rest, batches);
          });
      batch.resize(batch.size() - part);
    }
    loop_.sleep_for(kPauseAfterFailure);
  }
  loop_.counter("run_attempts_fenced_total") += std::ssize(batch);
  for (const std::shared_ptr<Placement>& attempt : batch) {
    if (leaves_calls_in_doubt(attempt->ending()) && loop_.now() < attempt->lease_ends)
      loop_.sleep_until(attempt->lease_ends);
    while (attempt->ending().cause() == Ending::LOST && loop_.now() < attempt->units_end)
      loop_.sleep_until(std::min(attempt->units_end, loop_.now() + kPauseAfterFailure));
    if (!journal_.pace()) return;
    record(*attempt);
  }
  fenced_.notify_all();
  std::ignore = journal_.flush();
}

void Attempts::record(Placement& attempt) {
  Job& job = *attempt.job;
  proto::Attempt& shown = *attempt.record.mutable_attempt();
  shown.set_recorded(loop_.wall_time());
  if (attempt.may_have_pieces && shown.ending().cause() != Ending::LOST)
    journal_.put(key(Table::spent_pieces, job.id(), attempt.epoch()));
  if (attempt.record.requeue() && shown.ending().cause() == Ending::KILLED) {
    const uint64_t rushed = attempt.record.preempted_for();
    shown.mutable_ending()->set_reason(rushed == 0 ? "it was stopped, to start again"
                                                   : fmt::format("it was pre-empted for job {}", rushed));
    if (const std::string& unfinished = shown.ending().unfinished(); !unfinished.empty())
      shown.mutable_ending()->mutable_reason()->append(". " + unfinished);
  }
  ledger_.add(attempt);
  const Progress next = judge(attempt, processor_of(attempt), blame_, loop_.now());
  shown.set_requeued(next == proto::WAITING);
  journal_.put(key(Table::attempt, job.id(), shown.task(), shown.number()), shown);
  job.set_state(attempt.task(), next);
  if (has_ended(job.state())) job.last_attempt = std::make_unique<proto::Attempt>(shown);
  leave(attempt);
}

}  // namespace wick::run
