// The benchmark's jobs on a local disk: beforehand, for each one's time and right output, and during the run,
// as the control. A rival runs them the same way, in its own file system and through its own launcher.
#pragma once

#include <chrono>
#include <filesystem>

#include "tools/bench/studio/measurements.h"
#include "tools/bench/studio/workload.h"
#include "wick/error.h"

namespace wick::bench {

class LocalCopy {
 public:
  using Clock = std::chrono::steady_clock;

  // Lies under `parent`, and puts the words of `launcher` before each command.
  explicit LocalCopy(std::filesystem::path parent, std::vector<std::string> launcher = {})
      : parent_(std::move(parent)), launcher_(std::move(launcher)) {}
  LocalCopy(const LocalCopy&) = delete;
  LocalCopy& operator=(const LocalCopy&) = delete;
  ~LocalCopy();

  const std::filesystem::path& folder() const { return folder_; }

  // One of these two comes first. Both give the software and the shows, with nothing of any one job's.
  Result<void> make_libraries(const Workload& workload);
  Result<void> copy_libraries(const LocalCopy& other);

  // Makes each job's fresh inputs, and sets its `output_hashes` and its `local_time`, the better of two runs.
  Result<void> time_jobs(Workload& workload) const;
  // Runs a share of the jobs again at times of their own, and measures them just as those on the pool are.
  Measurements run_control(const Workload& workload, const StudioOptions& options,
                           Clock::time_point start) const;

  // For a rival. Both save each job's fresh inputs just before it.
  void run_earlier_jobs(const Workload& workload) const;
  Measurements run_all(const Workload& workload, Clock::time_point start) const;

 private:
  Result<void> make_folder();
  Result<void> follow(const Recipe& recipe) const;
  Result<void> time_job(PlannedJob& job, int rounds) const;
  Result<void> run(const PlannedJob& job) const;
  Result<std::vector<uint64_t>> hash_outputs(const PlannedJob& job) const;
  void remove_outputs(const PlannedJob& job) const;
  Result<JobSample> measure(const PlannedJob& job, Clock::time_point scheduled) const;
  Result<JobSample> save_and_measure(const PlannedJob& job, Clock::time_point scheduled) const;

  std::filesystem::path parent_;
  std::vector<std::string> launcher_;
  std::filesystem::path folder_;
};

}  // namespace wick::bench
