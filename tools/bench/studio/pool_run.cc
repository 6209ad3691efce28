#include "tools/bench/studio/pool_run.h"

#include <algorithm>
#include <cmath>
#include <set>

#include "platform/linux/offloaded.h"
#include "tools/bench/studio/interruption.h"
#include "wick/threads.h"

namespace wick::bench {
namespace {

// Slots are left for jobs that take this long, so that none waits for one.
constexpr Duration kRoomForEachJob = 1500ms;
constexpr size_t kSpareSlots = 4;
constexpr Duration kTurnoverPeriod = 5ms;
constexpr size_t kMostTurnoversAtOnce = 256;
// The long tasks outlast the load by at most this, even if the benchmark is killed.
constexpr Duration kLongTasksSlack = 5min;

// Which kinds have run on which processors.
using Visits = std::set<std::pair<std::string, const Kind*>>;

Result<Visits> run_earlier_jobs(const Client& client, const Workload& workload, const Stage& stage,
                                LongTasks& long_tasks) {
  Loop& loop = client.session.loop();
  Visits visits;
  WICK_TRY(
      parallel_for(loop, workload.earlier_jobs.size(), kEarlierJobsAtOnce, [&](size_t index) -> Result<void> {
        if (interrupted) return fail(Code::io, "interrupted");
        const JobSample sample =
            WICK_TRY(run_job(client, stage, workload.earlier_jobs[index], loop.now(), /*foreground=*/false));
        visits.emplace(sample.node, sample.job->kind);
        long_tasks.count_job(sample.node);
        return {};
      }));
  // The measured jobs start on processors that have run nothing.
  WICK_TRY(long_tasks.turn_over(1));
  return visits;
}

void mark_landings(std::vector<JobSample>& jobs, Visits visits) {
  std::ranges::sort(jobs, {}, [](const JobSample& sample) { return sample.job->at; });
  for (JobSample& sample : jobs) {
    if (sample.job->first_of_kind) {
      sample.landing = Landing::first_of_kind;
    } else {
      sample.landing = visits.emplace(sample.node, sample.job->kind).second ? Landing::cold : Landing::warm;
    }
  }
}

// Keeps the long tasks moving while `load` runs off the loop.
Result<Measurements> with_turnover(Loop& loop, LongTasks& long_tasks,
                                   const std::function<Result<Measurements>()>& load) {
  bool ended = false;
  std::optional<Error> failure;
  Threads threads(loop);
  threads.spawn([&] {
    while (!ended) {
      loop.sleep_for(kTurnoverPeriod);
      if (threads.size() >= kMostTurnoversAtOnce) continue;
      threads.spawn([&] {
        if (const Result<void> moved = long_tasks.turn_over(LongTasks::kJobsPerTurn); !moved)
          failure = moved.error();
      });
    }
  });
  Result<Measurements> measured = offloaded(loop, load);
  ended = true;
  threads.join();
  if (measured && failure) {
    failure->message.insert(0, "a long task could not be moved: ");
    measured->failed_jobs.add(*failure, "", {}, {});
  }
  return measured;
}

}  // namespace

Result<PoolRun> run_on_pool(const Client& client, const Senders& senders, const StudioOptions& options,
                            const Workload& workload, const Stage& stage, const LocalCopy& local) {
  Loop& loop = client.session.loop();
  const Duration until_start =
      std::max<Duration>(0s, options.start_at * 1s - std::chrono::system_clock::now().time_since_epoch());
  LongTasks long_tasks(client, until_start + options.duration + kLongTasksSlack);
  const auto run = [&]() -> Result<PoolRun> {
    if (!workload.jobs.empty()) {
      const double running = options.jobs_per_minute * (kRoomForEachJob / 1.0min);
      options.tell("starting the long tasks");
      WICK_TRY(long_tasks.start(options.held_percent, static_cast<size_t>(std::ceil(running)) + kSpareSlots));
    }
    options.tell("running the earlier jobs");
    Visits visits = WICK_TRY(run_earlier_jobs(client, workload, stage, long_tasks));
    Measurements measured = WICK_TRY(with_turnover(loop, long_tasks, [&] {
      return generate_load(senders, options, workload, stage, local, long_tasks);
    }));
    options.tell("the load has ended");
    mark_landings(measured.jobs, std::move(visits));
    // If the servers have failed by now, the figures are still worth having, with fewer steps.
    std::ignore = parallel_for(loop, measured.jobs.size(), 32,
                               [&](size_t index) { return split_steps(client, measured.jobs[index]); });
    return PoolRun{std::move(measured), long_tasks.processors(), long_tasks.held()};
  };
  Result<PoolRun> outcome = run();
  const Result<void> stopped = long_tasks.stop();
  if (outcome && !stopped) return fail(stopped.error());
  return outcome;
}

}  // namespace wick::bench
