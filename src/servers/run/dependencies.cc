#include "servers/run/dependencies.h"

#include <fmt/format.h>

#include "servers/run/work_budget.h"

namespace wick::run {
namespace {

void explain(Job& job, std::string why) {
  // If tasks were killed, the reason for that is kept instead.
  if (job.tasks.count(proto::KILLED) > 0 || job.record.why() == why) return;
  job.record.set_why(std::move(why));
  job.record_changed = true;
}

}  // namespace

Prerequisites::Prerequisites(const Job& job, const Job::Parents& parents) : job_(job) {
  for (const Job::Parent& parent : parents) {
    if (parent.frame_by_frame) {
      by_frame_.push_back(parent.job.get());
    } else if (const Verdict verdict = parent.job->verdict(); verdict > whole_.verdict) {
      whole_ = {verdict, parent.job->id()};
    }
  }
}

Prerequisites::Outcome Prerequisites::of(uint32_t task) const {
  Outcome worst = whole_;
  for (const Job* parent : by_frame_) {
    const Verdict verdict = parent->verdict(parent->matching(job_, Span::of(task)));
    if (verdict > worst.verdict) worst = {verdict, parent->id()};
  }
  return worst;
}

std::vector<uint32_t> Prerequisites::made_from(const StaleTasks& stale, Span slice) const {
  const bool all = std::ranges::any_of(job_.parents, [&](const Job::Parent& parent) {
    return !parent.frame_by_frame && stale.any(*parent.job, parent.job->tasks.all());
  });
  std::vector<uint32_t> tasks;
  for (uint32_t task = slice.first; task < slice.end; ++task) {
    const auto is_stale = [&](const Job* parent) {
      return stale.any(*parent, parent->matching(job_, Span::of(task)));
    };
    if (all || std::ranges::any_of(by_frame_, is_stale)) tasks.push_back(task);
  }
  return tasks;
}

uint64_t review_slice(Job& job, Span& span) {
  using enum TaskTable::Readiness;
  const Prerequisites prerequisites(job);
  const Span slice = span.take(std::max(kSlice / prerequisites.cost(), 1U));
  const bool had_cancelled = job.tasks.count(proto::CANCELLED) > 0;
  uint64_t failed_parent = 0;
  for (uint32_t task = slice.first; task < slice.end; ++task) {
    const Progress state = job.tasks[task].state;
    if (state != proto::WAITING && state != proto::CANCELLED) continue;
    const auto [verdict, parent] = prerequisites.of(task);
    const Progress due = verdict == Verdict::failed ? proto::CANCELLED : proto::WAITING;
    if (state != due) job.set_state(task, due);
    if (verdict == Verdict::failed) failed_parent = parent;
    const TaskTable::Readiness ready = job.failed_on.contains(task) ? after_failure : fresh;
    job.tasks.set_readiness(task, verdict == Verdict::done ? ready : not_ready);
  }
  if (failed_parent != 0) {
    explain(job, failed_parent == job.id()
                     ? fmt::format("it has reached --max-failures {}", job.record.max_failures())
                     : fmt::format("job {}, which it depends on, did not succeed", failed_parent));
  }
  if (had_cancelled && job.tasks.count(proto::CANCELLED) == 0) explain(job, "");
  return job.parents.size() + uint64_t{slice.end - slice.first} * prerequisites.cost();
}

}  // namespace wick::run
