#include "servers/run/endings.h"

namespace wick::run {
namespace {

using proto::Ending;

// A command that never ran costs no retry, until it has failed on this many processors.
constexpr size_t kFalseStarts = 8;
constexpr Duration kFirstPause = 250ms;
constexpr int kMostDoublings = 7;
constexpr uint8_t kMostQuickEnds = 100;

bool never_ran(const Ending& ending) {
  return ending.cause() == Ending::REFUSED || ending.cause() == Ending::NOT_STARTED;
}

bool has_succeeded(const Ending& ending) { return ending.cause() == Ending::EXITED && ending.status() == 0; }

// A service's count of retries is the number of times in a row that it has ended quickly.
Progress judge_service(const Placement& attempt, Instant now) {
  Job& job = *attempt.job;
  TaskTable::Task task = job.tasks[attempt.task()];
  // Its processor knows its age, which a new leader does not.
  const Ending& ending = attempt.ending();
  const bool has_lapsed = ending.cause() == Ending::KILLED && ending.met_outage();
  const bool quick =
      ending.cause() != Ending::LOST && !has_lapsed && ending.exited_us() < uint64_t{kSoundRun / 1us};
  if (quick && task.retries == kMostQuickEnds) return proto::FAILED;
  if (quick) job.not_before = now + kFirstPause * (1 << std::min<int>(task.retries, kMostDoublings));
  task.retries = quick ? task.retries + 1 : 0;
  job.tasks.set(attempt.task(), task);
  return proto::WAITING;
}

}  // namespace

bool needs_fence(const Ending& ending) {
  return leaves_calls_in_doubt(ending) || (!never_ran(ending) && !has_succeeded(ending));
}

bool leaves_calls_in_doubt(const Ending& ending) {
  return ending.cause() == Ending::LOST || ending.calls_in_doubt();
}

bool stands_alone(const Ending& ending) {
  return never_ran(ending) || ending.cause() == Ending::EXITED || ending.cause() == Ending::OUTPUT_MISSING;
}

Progress judge(Placement& attempt, Processor& processor, Blame& blame, Instant now) {
  Job& job = *attempt.job;
  const Ending& ending = attempt.ending();
  const bool success = has_succeeded(ending) && !job.record.service() && !attempt.record.outdated();
  // Started again, it would take its port back.
  if (job.record.service() && ending.replaced() && !has_ended(attempt.record.stop_as())) {
    job.record.set_why("a newer instance of the service has taken its port");
    job.record_changed = true;
    return proto::KILLED;
  }
  // A task that was stopped to be done again is requeued even if it succeeded. One that was pre-empted keeps
  // a success.
  if (attempt.record.requeue() && !(success && attempt.record.preempted_for() != 0)) return proto::WAITING;
  if (!success && has_ended(attempt.record.stop_as())) return attempt.record.stop_as();
  if (job.record.service()) return judge_service(attempt, now);

  if (success) {
    blame.count_success(job, attempt.task(), processor);
    return proto::SUCCEEDED;
  }
  blame.count_failure(job, attempt.task(), processor, ending);
  if (ending.cause() == Ending::NOT_STARTED && job.failed_on.at(attempt.task()).size() < kFalseStarts)
    return proto::WAITING;
  TaskTable::Task task = job.tasks[attempt.task()];
  if (task.retries >= job.record.retries()) return proto::FAILED;
  ++task.retries;
  job.tasks.set(attempt.task(), task);
  return proto::WAITING;
}

}  // namespace wick::run
