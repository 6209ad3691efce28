// What the studio benchmark runs: shows, their users, and jobs of many kinds. The seed fixes them all.
//
// The software is in `sw` and each show is beside it. A job starts in its show and uses relative paths, so it
// is the same command on the pool and on a local disk.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "platform/random.h"
#include "wick/time.h"

namespace wick::bench {

struct Kind;

struct StudioOptions {
  Duration duration = 30s;
  double jobs_per_minute = 2000;
  double calls_per_second = 60'000;
  std::vector<const Kind*> kinds;
  double loss_percent = 2;
  Duration round_trip = 1ms;
  double held_percent = 85;
  double control_percent = 100;
  uint32_t shows = 0;  // 0: by the number of jobs.
  uint32_t first_every = 200;
  uint64_t seed = 1;
  int64_t start_at = 0;  // In seconds since 1970, or 0 for at once.
  uint32_t threads = 0;  // 0: as many as the rates need.
  bool progress = false;
  bool real_shape = false;
  std::string archive;  // A tree of files that `wick bench names` has made, or empty.
  size_t archived_files = 0;

  void tell(std::string_view phase) const;
};

struct InputFile {
  std::string path;
  std::string bytes;
};

// How to make some data: the files are written in `folder`, and then a shell runs the script there.
struct Recipe {
  std::vector<InputFile> files = {};
  std::string script = {};
  std::string folder = {};
};

// Its paths are relative to its show.
struct PlannedJob {
  const Kind* kind = nullptr;
  Duration at = {};  // From the start of the run.
  size_t workstation = 0;
  size_t user = 0;
  std::string show;
  bool first_of_kind = false;  // Its user, its show and its copy of the software are all new.

  std::vector<std::string> arguments;
  std::vector<std::string> environment = {"PATH=/usr/bin:/bin"};
  Recipe recipe;                 // Makes the files of `fresh`.
  std::vector<InputFile> fresh;  // Its user saves these just before the launch.
  std::vector<std::string> outputs;
  std::vector<std::string> leavings;  // What else it makes, which nobody reads.

  // From running it on a local disk beforehand.
  Duration local_time = {};
  std::vector<uint64_t> output_hashes;
};

struct Workload {
  std::vector<Recipe> libraries;  // The software, and the shows' lasting data.
  std::vector<std::string> show_of_user;
  // One for each kind that each user will run. They are not measured: they stand for the studio's past.
  std::vector<PlannedJob> earlier_jobs;
  std::vector<PlannedJob> jobs;  // In order of time.
};

inline constexpr const char* kSoftwareFolder = "sw";
inline constexpr const char* kArchiveFolder = "archive";

Workload plan_workload(const StudioOptions& options, size_t workstations);

// From 0 up to 1.
double uniform(Random& random);

// Chooses rank r with a weight of 1 / (r + 1).
class Zipf {
 public:
  explicit Zipf(size_t count);
  size_t choose(Random& random) const;
  std::vector<size_t> choose_distinct(size_t count, Random& random) const;

 private:
  std::vector<double> cumulative_;
};

uint64_t hash_of(std::string_view bytes);

}  // namespace wick::bench
