#include "servers/run/blame.h"

#include <algorithm>
#include <ranges>

namespace wick::run {
namespace {

using proto::Ending;

constexpr uint32_t kStrikesToSetAside = 3;
constexpr Duration kSetAsideFor = 10min;
constexpr Duration kFlakyFor = 1min;
constexpr size_t kMostFlakyKinds = 10'000;
// One user's failures alone set aside at most one processor in this many.
constexpr size_t kShareForOneUser = 4;

}  // namespace

void Blame::count_success(Job& job, uint32_t task, Processor& processor) {
  if (processor.strikes > 0 && processor.strikes < kStrikesToSetAside && processor.accuser)
    note_flaky(processor.accuser->similarity);
  ++processor.succeeded;
  processor.failures_in_a_row = processor.strikes = 0;
  const auto failures = job.failed_on.find(task);
  if (failures == job.failed_on.end()) {
    job.has_succeeded_at_once = true;
    return;
  }
  for (Job::Failure& failure : failures->second) settle(job, failure);
}

void Blame::count_failure(Job& job, uint32_t task, Processor& processor, const Ending& ending) {
  const Ending::Cause cause = ending.cause();
  std::vector<Job::Failure>& failures = job.failed_on[task];
  const bool ran = cause != Ending::LOST && cause != Ending::NOT_STARTED && cause != Ending::REFUSED;
  for (Job::Failure& earlier : failures) {
    if (ran && earlier.cause == Ending::NOT_STARTED) settle(job, earlier);
  }
  const bool is_blameless =
      cause == Ending::LOST || ending.met_outage() || (processor.is_old && job.tasks.is_led(task));
  failures.push_back({processor.id(), processor.succeeded, cause, is_blameless});
  if (is_blameless) return;
  ++processor.failed;
  ++processor.failures_in_a_row;
  if (cause == Ending::NOT_STARTED && ending.no_sandbox()) settle(job, failures.back());
}

void Blame::settle(const Job& job, Job::Failure& failure) {
  if (std::exchange(failure.settled, true)) return;
  Processor& processor = pool_.at(failure.processor);
  const bool false_start = failure.cause == Ending::NOT_STARTED;
  if (processor.succeeded != failure.successes_before) {
    if (!false_start) note_flaky(job.record.similarity());
    return;
  }
  // Frames that all need a second try say nothing about where the first was made.
  const bool credible =
      !is_flaky(job.record.similarity()) && (job.tasks.size() == 1 || job.has_succeeded_at_once);
  if (processor.failures_in_a_row > 0 && (false_start || credible)) strike(processor, job, false_start);
}

void Blame::strike(Processor& processor, const Job& job, bool false_start) {
  if (processor.strikes++ == 0) processor.accuser = {job.record.account(), job.record.similarity()};
  if (false_start || (processor.accuser && processor.accuser->account != job.record.account()))
    processor.accuser.reset();
  if (processor.strikes < kStrikesToSetAside || !may_set_aside(processor)) return;
  processor.aside_for = kSetAsideFor;
  pool_.update(processor);
}

bool Blame::may_set_aside(const Processor& processor) {
  // The last sound processor is not set aside, since a job should fail and say why rather than wait.
  if (!pool_.any_up([](const Processor& other) { return other.strikes < kStrikesToSetAside; })) return false;
  if (!processor.accuser) return true;
  size_t present = 0;
  size_t accused = 0;
  for (const Processor& other : pool_.all() | std::views::values) {
    present += other.record.down() ? 0 : 1;
    const bool by_same = other.accuser && other.accuser->account == processor.accuser->account;
    accused += by_same && other.aside_for > 0s ? 1 : 0;
  }
  return accused < std::max<size_t>(present / kShareForOneUser, 1);
}

bool Blame::is_flaky(uint64_t similarity) const {
  const auto found = flaky_.find(similarity);
  return found != flaky_.end() && loop_.now() < found->second;
}

// Processors that were accused before this was known are cleared.
void Blame::note_flaky(uint64_t similarity) {
  const bool known = is_flaky(similarity);
  if (flaky_.size() >= kMostFlakyKinds) flaky_.clear();
  flaky_[similarity] = loop_.now() + kFlakyFor;
  if (known) return;
  for (Processor& processor : pool_.all() | std::views::values) {
    if (!processor.accuser || processor.accuser->similarity != similarity) continue;
    processor.accuser.reset();
    processor.strikes = 0;
    processor.aside_for = {};
    pool_.update(processor);
  }
}

}  // namespace wick::run
