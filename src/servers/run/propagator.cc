#include "servers/run/propagator.h"

#include "servers/run/dependencies.h"

namespace wick::run {

void Propagator::run() {
  for (;;) {
    if (rounds_.empty()) jobs_.wait_for_unsettled();
    if (!journal_.pace()) return;
    // Newcomers and the jobs under way take turns, so that neither can starve the other.
    if (std::shared_ptr<Job> newcomer = jobs_.take_unsettled()) take_turn({std::move(newcomer)});
    if (!rounds_.empty()) {
      Round round = std::move(rounds_.front());
      rounds_.pop_front();
      take_turn(std::move(round));
    }
    attempts_.dispatch();
  }
}

void Propagator::take_turn(Round round) {
  advance(round) ? rounds_.push_back(std::move(round)) : jobs_.settled(*round.job);
}

bool Propagator::advance(Round& round) {
  Job& job = *round.job;
  journal_.charge(kJobCost);
  if (!job.unreviewed.empty()) jobs_.review(job, std::exchange(job.unreviewed, {}));
  if (round.news.empty()) round = {round.job, std::exchange(job.news, {})};
  do {
    tell_next(round);
  } while (!round.news.empty() && !journal_.budget().exhausted());
  return !round.news.empty() || !job.news.empty() || !job.unreviewed.empty();
}

void Propagator::tell_next(Round& round) {
  const Job& job = *round.job;
  const auto next_of = [&](const std::set<uint64_t>& children, uint64_t& last) -> std::shared_ptr<Job> {
    const auto next = children.upper_bound(last);
    return next == children.end() ? nullptr : jobs_.unfinished().at(last = *next);
  };
  if (round.news.verdict) {
    const std::shared_ptr<Job> child = next_of(job.children.whole, round.last_whole);
    round.news.verdict = child != nullptr;
    if (child == nullptr) return;
    journal_.charge(kJobCost + child->parents.size());
    if (child->whole_parents != Prerequisites(*child).of_whole_parents().verdict)
      jobs_.review(*child, child->tasks.all());
  } else if (!round.news.tasks.empty()) {
    const std::shared_ptr<Job> child = next_of(job.children.frame_by_frame, round.last_by_frame);
    if (child != nullptr) return jobs_.review(*child, child->matching(job, round.news.tasks));
    round.news.tasks = {};
  }
}

}  // namespace wick::run
