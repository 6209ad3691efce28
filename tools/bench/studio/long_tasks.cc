#include "tools/bench/studio/long_tasks.h"

#include <fmt/format.h>

#include <algorithm>
#include <csignal>

#include "wick/processes.h"
#include "wick/threads.h"

namespace wick::bench {
namespace {

constexpr size_t kWidth = 32;

}  // namespace

Command LongTasks::command() const { return {.arguments = {"sleep", std::to_string(longest_ / 1s)}}; }

Result<void> LongTasks::fill_every_slot(size_t slots) {
  Jobs jobs(client_);
  job_ = WICK_TRY(jobs.submit(command(), {.frames = fmt::format("1-{}", slots), .name = "long tasks"}));
  Loop& loop = client_.session.loop();
  for (const Instant deadline = client_.deadline(); loop.now() < deadline; loop.sleep_for(50ms)) {
    if (WICK_TRY(jobs.status(*job_)).counts(proto::RUNNING) < slots) continue;
    return jobs.tasks(*job_, false, [&](const proto::TaskPage& page) {
      for (const proto::TaskStatus& task : page.tasks()) {
        if (pool_.contains(task.node())) pool_[task.node()].frames.push_back(task.first_frame());
      }
      return Result<void>();
    });
  }
  return fail(Code::timeout,
              "the long tasks did not get every slot; on a pool with other work, give --held 0");
}

Result<void> LongTasks::start(double percent, size_t free_slots) {
  size_t slots = 0;
  const proto::PoolStatus status = WICK_TRY(Jobs(client_).pool());
  for (const proto::ProcessorStatus& processor : status.processors()) {
    if (processor.state() != proto::ProcessorStatus::UP) continue;
    pool_[processor.name()];
    slots += processor.slots();
  }
  if (slots == 0)
    return fail(Code::unavailable, "the cluster has no processors; add some, or give --jobs-per-minute 0");
  const double share =
      std::min(percent / 100, 1 - static_cast<double>(free_slots) / static_cast<double>(slots));
  const auto to_hold = static_cast<size_t>(std::max(0.0, share) * static_cast<double>(pool_.size()));
  if (to_hold == 0) return {};

  WICK_TRY(fill_every_slot(slots));
  // Names in order would put the free processors on the same few machines.
  std::vector<std::string> order;
  order.reserve(pool_.size());
  for (const auto& [node, processor] : pool_) order.push_back(node);
  std::ranges::sort(order, {}, std::hash<std::string>());
  held_.assign(order.begin(), order.begin() + static_cast<ptrdiff_t>(to_hold));
  return parallel_for(client_.session.loop(), order.size() - to_hold, kWidth,
                      [&](size_t index) { return release(order[to_hold + index]); });
}

void LongTasks::count_job(const std::string& node) {
  const std::scoped_lock locked(lock_);
  if (const auto found = jobs_in_turn_.find(node); found != jobs_in_turn_.end()) ++found->second;
}

Result<void> LongTasks::hold(const std::string& node) {
  Processor& processor = pool_.at(node);
  processor.drained = true;
  WICK_TRY(Jobs(client_).drain(node));
  processor.spawned = WICK_TRY(Processes(client_).spawn(node, command()));
  held_.push_back(node);
  return {};
}

Result<void> LongTasks::release(const std::string& node) {
  Processor& processor = pool_.at(node);
  if (processor.drained) WICK_TRY(Jobs(client_).drain(node, false));
  // It is gone already if its processor has restarted.
  if (processor.spawned) std::ignore = Processes(client_).signal(*processor.spawned, SIGKILL);
  if (!processor.frames.empty())
    WICK_TRY(Jobs(client_).skip(*job_, fmt::format("{}", fmt::join(processor.frames, ","))));
  processor = {};
  const std::scoped_lock locked(lock_);
  jobs_in_turn_[node] = 0;
  return {};
}

Result<void> LongTasks::turn_over(uint32_t jobs) {
  std::vector<std::string> ending;
  std::vector<std::string> beginning;
  {
    const std::scoped_lock locked(lock_);
    for (const auto& [node, count] : jobs_in_turn_) {
      if (count < jobs || held_.empty()) continue;
      ending.push_back(node);
      beginning.push_back(std::move(held_.front()));
      held_.pop_front();
    }
    for (const std::string& node : ending) jobs_in_turn_.erase(node);
  }
  return parallel_for(client_.session.loop(), 2 * ending.size(), kWidth, [&](size_t index) {
    return index % 2 == 0 ? hold(ending[index / 2]) : release(beginning[index / 2]);
  });
}

Result<void> LongTasks::stop() {
  std::vector<std::string> drained;
  for (const auto& [node, processor] : pool_) {
    if (processor.drained) drained.push_back(node);
  }
  WICK_TRY(parallel_for(client_.session.loop(), drained.size(), kWidth,
                        [&](size_t index) { return release(drained[index]); }));
  return job_ ? Jobs(client_).kill(*job_) : Result<void>();
}

}  // namespace wick::bench
