#include "cli/bench/local_runs.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <fstream>
#include <functional>
#include <mutex>
#include <sstream>
#include <thread>

#include "cli/bench/loads.h"
#include "platform/linux/descriptor.h"
#include "platform/linux/string_list.h"

namespace wick::bench {
namespace {

namespace fs = std::filesystem;
using Clock = std::chrono::steady_clock;

// Enough that a control job never waits for a thread.
constexpr size_t kControlThreads = 32;
constexpr size_t kRivalThreads = 512;

void on_system_threads(size_t count, size_t width, const std::function<void(size_t)>& body) {
  std::atomic<size_t> next = 0;
  std::vector<std::jthread> threads(width);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (size_t index = next++; index < count; index = next++) body(index);
    });
  }
}

Result<void> write_file(const fs::path& folder, const InputFile& file) {
  if (file.path.empty() || (std::ofstream(folder / file.path) << file.bytes).flush()) return {};
  return system_error(fmt::format("cannot write in {}", folder.native()));
}

}  // namespace

LocalCopy::~LocalCopy() {
  std::error_code ignored;
  if (!folder_.empty()) fs::remove_all(folder_, ignored);
}

Result<void> LocalCopy::fill(const Workload& workload) {
  std::error_code ignored;
  std::string pattern = (parent_.empty() ? fs::temp_directory_path(ignored) : parent_) / "wick-bench-XXXXXX";
  if (mkdtemp(pattern.data()) == nullptr) return system_error("cannot make " + pattern);
  folder_ = pattern;
  for (const std::string& directory : workload.directories)
    fs::create_directory(folder_ / directory, ignored);
  for (const InputFile& file : workload.library) WICK_TRY(write_file(folder_, file));
  if (!launcher_.empty()) return {};
  for (const PlannedJob& job : workload.jobs) WICK_TRY(write_file(folder_, job.source));
  return {};
}

Result<void> LocalCopy::run(const PlannedJob& job) const {
  // Jobs run the processor's installed programs, never a wrapper that is earlier on this user's PATH.
  std::vector<std::string> words = launcher_;
  words.push_back("/usr/bin/" + job.arguments[0]);
  words.insert(words.end(), job.arguments.begin() + 1, job.arguments.end());
  const std::string& program = words[0];
  const std::vector<char*> arguments = as_pointers(words);
  char path[] = "PATH=/usr/bin:/bin";
  char* environment[] = {path, nullptr};

  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addchdir_np(&actions, folder_.c_str());
  pid_t child = 0;
  const int refusal = posix_spawnp(&child, program.c_str(), &actions, nullptr, arguments.data(), environment);
  posix_spawn_file_actions_destroy(&actions);
  if (refusal != 0)
    return system_error(fmt::format("cannot run {} (install g++ and netpbm)", program), refusal);
  int status = 0;
  if (waitpid(child, &status, 0) == child && status == 0) return {};
  return fail(Code::io, fmt::format("{} failed in {}", program, folder_.native()));
}

Result<std::string> LocalCopy::read_output(const PlannedJob& job) const {
  std::ostringstream bytes;
  if (!(bytes << std::ifstream(folder_ / job.output).rdbuf()))
    return fail(Code::io, "a job left no " + job.output);
  return std::move(bytes).str();
}

Result<std::string> LocalCopy::take_output(const PlannedJob& job) const {
  Result<std::string> bytes = read_output(job);
  unlink((folder_ / job.output).c_str());
  return bytes;
}

Result<void> LocalCopy::time_jobs(Workload& workload) const {
  std::mutex lock;
  Result<void> outcome;
  std::atomic<bool> failed = false;
  const auto time_job = [&](PlannedJob& job) -> Result<void> {
    job.local_time = Duration::max();
    for (int round = 0; round < 2; ++round) {
      const auto start = Clock::now();
      WICK_TRY(run(job));
      job.local_time = std::min<Duration>(job.local_time, Clock::now() - start);
      job.output_hash = hash_of(WICK_TRY(take_output(job)));
    }
    return {};
  };
  // A quarter of the cores, so that the runs do not slow each other and flatter the pool.
  on_system_threads(workload.jobs.size(), std::max(1U, std::thread::hardware_concurrency() / 4),
                    [&](size_t index) {
                      if (failed) return;
                      Result<void> timed = time_job(workload.jobs[index]);
                      if (timed) return;
                      const std::scoped_lock locked(lock);
                      outcome = std::move(timed);
                      failed = true;
                    });
  return outcome;
}

Measurements LocalCopy::run_control(const Workload& workload, const StudioOptions& options,
                                    Clock::time_point start) const {
  Random random(~options.seed);
  std::vector<std::pair<Duration, size_t>> schedule;
  for (size_t index = 0; index < workload.jobs.size(); ++index) {
    if (static_cast<double>(schedule.size()) >=
        static_cast<double>(index + 1) * options.control_percent / 100)
      continue;
    schedule.emplace_back(Duration(random.below(options.duration.count())), index);
  }
  std::ranges::sort(schedule);

  std::mutex lock;
  Measurements measured;
  on_system_threads(schedule.size(), kControlThreads, [&](size_t next) {
    const auto launch = start + schedule[next].first;
    const PlannedJob& job = workload.jobs[schedule[next].second];
    std::this_thread::sleep_until(launch);
    const Result<void> ran = run(job);
    const Result<std::string> output = ran ? take_output(job) : fail(ran.error());
    const Duration taken = Clock::now() - launch;
    const bool right = output && hash_of(*output) == job.output_hash;
    const std::scoped_lock locked(lock);
    if (right) return measured.control.push_back(taken - job.local_time);
    const Error why = output ? Error{Code::corrupt, "a local job's output varies"} : output.error();
    measured.failed_control.add(why, "", launch - start, Clock::now() - start);
  });
  return measured;
}

Measurements LocalCopy::run_all(const Workload& workload) const {
  const auto start = Clock::now() + 1s;
  const auto measure = [&](size_t number) -> Result<JobSample> {
    const PlannedJob& job = workload.jobs[number];
    const auto scheduled = start + job.at;
    std::this_thread::sleep_until(scheduled - kSaveAhead);
    WICK_TRY(write_file(folder_, job.source));
    std::this_thread::sleep_until(scheduled);
    const auto launched = Clock::now();
    WICK_TRY(run(job));
    const auto finished = Clock::now();
    const std::string output = WICK_TRY(read_output(job));
    const auto read = Clock::now();
    if (hash_of(output) != job.output_hash)
      return fail(Code::corrupt, job.output + " differs from a local run's");
    return JobSample{.number = number,
                     .late = launched - scheduled,
                     .wait = finished - launched,
                     .read = read - finished,
                     .overhead = read - scheduled - job.local_time};
  };
  std::mutex lock;
  Measurements measured;
  measured.started_at = std::chrono::system_clock::now() + (start - Clock::now());
  on_system_threads(workload.jobs.size(), kRivalThreads, [&](size_t number) {
    const Result<JobSample> sample = measure(number);
    const std::scoped_lock locked(lock);
    if (!sample)
      return measured.failed_jobs.add(sample.error(), "", workload.jobs[number].at, Clock::now() - start);
    measured.jobs.push_back(*sample);
    measured.last_job_end = Clock::now() - start;
  });
  return measured;
}

}  // namespace wick::bench
