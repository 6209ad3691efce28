// What the studio benchmark runs: a library of shared inputs, and jobs that read it. The seed fixes both.
//
// Paths are relative to the run's own directory, so a job is the same command on the pool and on a local
// disk.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "platform/random.h"
#include "wick/time.h"

namespace wick::bench {

struct StudioOptions {
  Duration duration = 20s;
  double jobs_per_minute = 120;
  double calls_per_second = 1000;
  double render_percent = 30;
  double control_percent = 25;
  uint32_t headers = 2000;
  uint32_t images = 64;
  uint64_t seed = 1;
  int64_t start_at = 0;  // In seconds since 1970, or 0 for at once.
  uint32_t threads = 0;  // 0: as many as the rates need.
};

struct InputFile {
  std::string path;
  std::string bytes;
};

struct PlannedJob {
  Duration at = {};  // From the start of the run.
  size_t workstation = 0;
  bool render = false;
  std::vector<std::string> arguments;
  InputFile source;  // A compile's, which is saved just before it is launched.
  std::string output;

  // From running it on a local disk beforehand.
  Duration local_time = {};
  uint64_t output_hash = 0;
};

struct Workload {
  std::vector<std::string> directories;  // Parents first.
  std::vector<InputFile> library;
  std::vector<PlannedJob> jobs;  // In order of time.
};

inline constexpr const char* kCompiler = "g++";
inline constexpr const char* kRenderer = "pamcomp";

Workload plan_workload(const StudioOptions& options, size_t workstations);

// From 0 up to 1.
double uniform(Random& random);

// Chooses rank r with a weight of 1 / (r + 1).
class Zipf {
 public:
  explicit Zipf(size_t count);
  size_t choose(Random& random) const;

 private:
  std::vector<double> cumulative_;
};

uint64_t hash_of(std::string_view bytes);

}  // namespace wick::bench
