#include "tools/bench/studio/local_runs.h"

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

#include "platform/linux/descriptor.h"
#include "platform/linux/string_list.h"
#include "tools/bench/studio/interruption.h"
#include "tools/bench/studio/kinds.h"
#include "tools/bench/studio/loads.h"

namespace wick::bench {
namespace {

namespace fs = std::filesystem;

// Enough that no job waits for a thread.
constexpr size_t kControlThreads = 128;
constexpr size_t kRivalThreads = 512;
constexpr size_t kCopyingThreads = 32;

// A quarter of the cores, so that the runs do not slow each other and flatter the pool.
size_t timing_threads() { return std::max(1U, std::thread::hardware_concurrency() / 4); }

// Stops at the first failure.
Result<void> on_system_threads(size_t count, size_t width, const std::function<Result<void>(size_t)>& body) {
  std::atomic<size_t> next = 0;
  std::mutex lock;
  Result<void> outcome;
  std::vector<std::jthread> threads(std::min(width, count));
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (size_t index = next++; index < count; index = next++) {
        Result<void> done = interrupted ? fail(Code::io, "interrupted") : body(index);
        if (done) continue;
        next = count;
        const std::scoped_lock locked(lock);
        if (outcome) outcome = std::move(done);
      }
    });
  }
  threads.clear();
  return outcome;
}

Result<void> write_files(const fs::path& folder, const std::vector<InputFile>& files) {
  for (const InputFile& file : files) {
    std::error_code shown_by_the_write;
    fs::create_directories((folder / file.path).parent_path(), shown_by_the_write);
    if (!(std::ofstream(folder / file.path) << file.bytes).flush())
      return system_error(fmt::format("cannot write in {}", folder.native()));
  }
  return {};
}

Result<std::string> read_file(const fs::path& path) {
  std::ostringstream bytes;
  if (!(bytes << std::ifstream(path).rdbuf())) return fail(Code::io, path.string() + " is missing or empty");
  return std::move(bytes).str();
}

// A bare name is an installed program, as on a processor, and never a wrapper on this user's PATH.
Result<void> run_program(const fs::path& folder, std::vector<std::string> words,
                         const std::vector<std::string>& environment) {
  if (!words[0].contains('/')) words[0].insert(0, "/usr/bin/");
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addchdir_np(&actions, folder.c_str());
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, "/dev/null", O_WRONLY, 0);
  pid_t child = 0;
  const int refusal = posix_spawn(&child, words[0].c_str(), &actions, nullptr, as_pointers(words).data(),
                                  as_pointers(environment).data());
  posix_spawn_file_actions_destroy(&actions);
  if (refusal != 0) return system_error("cannot run " + words[0], refusal);
  int status = 0;
  if (waitpid(child, &status, 0) == child && status == 0) return {};
  return fail(Code::io, fmt::format("{} failed in {}", words[0], folder.native()));
}

Result<void> naming_packages(const Result<void>& outcome, std::string_view packages) {
  if (outcome || interrupted) return outcome;
  return fail(outcome.error().code, fmt::format("{}; install {}, or choose other jobs with --kinds",
                                                outcome.error().message, packages));
}

}  // namespace

LocalCopy::~LocalCopy() {
  std::error_code ignored;
  if (!folder_.empty()) fs::remove_all(folder_, ignored);
}

Result<void> LocalCopy::make_folder() {
  std::string pattern = parent_ / "wick-bench-XXXXXX";
  if (mkdtemp(pattern.data()) == nullptr) return system_error("cannot make " + pattern);
  folder_ = pattern;
  return {};
}

Result<void> LocalCopy::follow(const Recipe& recipe) const {
  const fs::path folder = folder_ / recipe.folder;
  std::error_code error;
  fs::create_directories(folder, error);
  if (error) return system_error("cannot make " + folder.string(), error.value());
  WICK_TRY(write_files(folder, recipe.files));
  if (recipe.script.empty()) return {};
  return run_program(folder, {"sh", "-ec", recipe.script}, {"PATH=/usr/bin:/bin"});
}

Result<void> LocalCopy::make_libraries(const Workload& workload) {
  WICK_TRY(make_folder());
  const auto make = [&](size_t index) { return follow(workload.libraries[index]); };
  return naming_packages(on_system_threads(workload.libraries.size(), timing_threads(), make),
                         "any program that is missing");
}

Result<void> LocalCopy::copy_libraries(const LocalCopy& other) {
  WICK_TRY(make_folder());
  std::vector<fs::path> files;
  std::error_code error;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(other.folder_, error)) {
    const fs::path path = entry.path().lexically_relative(other.folder_);
    if (!entry.is_directory()) {
      files.push_back(path);
    } else if (fs::create_directory(folder_ / path, error); error) {
      break;
    }
  }
  if (error) return system_error("cannot fill " + folder_.string(), error.value());
  return on_system_threads(files.size(), kCopyingThreads, [&](size_t index) {
    return run_program(other.folder_, {"cp", "-a", files[index], folder_ / files[index]}, {});
  });
}

Result<void> LocalCopy::run(const PlannedJob& job) const {
  if (launcher_.empty()) return run_program(folder_ / job.show, job.arguments, job.environment);
  // The launcher itself must not look for its libraries among the job's.
  std::vector<std::string> words = launcher_;
  words.emplace_back("env");
  words.insert(words.end(), job.environment.begin(), job.environment.end());
  words.insert(words.end(), job.arguments.begin(), job.arguments.end());
  return run_program(folder_ / job.show, std::move(words), {"PATH=/usr/bin:/bin"});
}

Result<std::vector<uint64_t>> LocalCopy::hash_outputs(const PlannedJob& job) const {
  std::vector<uint64_t> hashes(job.outputs.size());
  const auto hash = [&](size_t index) -> Result<void> {
    hashes[index] = hash_of(WICK_TRY(read_file(folder_ / job.show / job.outputs[index])));
    return {};
  };
  if (launcher_.empty()) {
    for (size_t index = 0; index < hashes.size(); ++index) WICK_TRY(hash(index));
  } else {
    // Over a network, as many are read at once as from Wick.
    WICK_TRY(on_system_threads(hashes.size(), kOutputsAtOnce, hash));
  }
  return hashes;
}

void LocalCopy::remove_outputs(const PlannedJob& job) const {
  std::error_code ignored;
  for (const auto* paths : {&job.outputs, &job.leavings}) {
    for (const std::string& path : *paths) fs::remove_all(folder_ / job.show / path, ignored);
  }
}

Result<void> LocalCopy::time_job(PlannedJob& job, int rounds) const {
  WICK_TRY(follow(std::exchange(job.recipe, {})));
  for (InputFile& file : job.fresh) file.bytes = WICK_TRY(read_file(folder_ / job.show / file.path));
  job.local_time = Duration::max();
  for (int round = 0; round < rounds; ++round) {
    const auto start = Clock::now();
    WICK_TRY(run(job));
    job.local_time = std::min<Duration>(job.local_time, Clock::now() - start);
    job.output_hashes = WICK_TRY(hash_outputs(job));
    remove_outputs(job);
  }
  return {};
}

Result<void> LocalCopy::time_jobs(Workload& workload) const {
  const auto time_all = [&](std::vector<PlannedJob>& jobs, int rounds) {
    return on_system_threads(jobs.size(), timing_threads(), [&](size_t index) {
      return naming_packages(time_job(jobs[index], rounds), jobs[index].kind->packages);
    });
  };
  WICK_TRY(time_all(workload.earlier_jobs, 1));
  return time_all(workload.jobs, 2);
}

Result<JobSample> LocalCopy::measure(const PlannedJob& job, Clock::time_point scheduled) const {
  std::this_thread::sleep_until(scheduled);
  const auto launched = Clock::now();
  WICK_TRY(run(job));
  const auto finished = Clock::now();
  if (WICK_TRY(hash_outputs(job)) != job.output_hashes)
    return fail(Code::corrupt, job.outputs[0] + " differs from the output of a local run");
  const auto read = Clock::now();
  return JobSample{.job = &job,
                   .late = launched - scheduled,
                   .run = finished - launched - job.local_time,
                   .read = read - finished,
                   .overhead = read - scheduled - job.local_time};
}

Result<JobSample> LocalCopy::save_and_measure(const PlannedJob& job, Clock::time_point scheduled) const {
  std::this_thread::sleep_until(scheduled - kSaveAhead);
  WICK_TRY(write_files(folder_ / job.show, job.fresh));
  return measure(job, scheduled);
}

Measurements LocalCopy::run_control(const Workload& workload, const StudioOptions& options,
                                    Clock::time_point start) const {
  Random random(~options.seed);
  std::vector<std::pair<Duration, size_t>> schedule;
  for (size_t index = 0; index < workload.jobs.size(); ++index) {
    if (static_cast<double>(schedule.size()) < static_cast<double>(index + 1) * options.control_percent / 100)
      schedule.emplace_back(Duration(random.below(options.duration.count())), index);
  }
  std::ranges::sort(schedule);

  std::mutex lock;
  Measurements measured;
  std::ignore = on_system_threads(schedule.size(), kControlThreads, [&](size_t next) {
    const auto [at, index] = schedule[next];
    const Result<JobSample> sample = measure(workload.jobs[index], start + at);
    remove_outputs(workload.jobs[index]);
    const std::scoped_lock locked(lock);
    sample ? measured.control.push_back(*sample)
           : measured.failed_control.add(sample.error(), "", at, Clock::now() - start);
    return Result<void>();
  });
  return measured;
}

// A rival that caches names can show a job a stale input. The measured jobs count such failures.
void LocalCopy::run_earlier_jobs(const Workload& workload) const {
  std::ignore = on_system_threads(workload.earlier_jobs.size(), kEarlierJobsAtOnce, [&](size_t index) {
    std::ignore = save_and_measure(workload.earlier_jobs[index], Clock::now());
    return Result<void>();
  });
}

Measurements LocalCopy::run_all(const Workload& workload, Clock::time_point start) const {
  std::mutex lock;
  Measurements measured;
  measured.started_at = std::chrono::system_clock::now() + (start - Clock::now());
  std::ignore = on_system_threads(workload.jobs.size(), kRivalThreads, [&](size_t index) {
    const PlannedJob& job = workload.jobs[index];
    const Result<JobSample> sample = save_and_measure(job, start + job.at);
    const std::scoped_lock locked(lock);
    measured.last_job_end = Clock::now() - start;
    sample ? measured.jobs.push_back(*sample)
           : measured.failed_jobs.add(sample.error(), "", job.at, measured.last_job_end);
    return Result<void>();
  });
  return measured;
}

}  // namespace wick::bench
