#include "tools/bench/studio/workload.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <set>

#include "cli/output.h"
#include "tools/bench/studio/kinds.h"

namespace wick::bench {
namespace {

constexpr size_t kMostShows = 8;
constexpr size_t kJobsPerShow = 60;
constexpr size_t kUsersPerShow = 3;
constexpr size_t kShots = 8;
// In the real shape, the show of each user. All the users are equally busy.
constexpr std::array<size_t, 24> kUnevenShows = {0, 1, 0, 2, 0, 1, 0, 0, 0, 1, 0, 2,
                                                 0, 1, 0, 0, 0, 1, 0, 2, 0, 1, 0, 0};
constexpr size_t kVariables = 60;

// About 3.5 KB, of which a little differs between one user's jobs.
void add_environment(PlannedJob& job, size_t number) {
  for (size_t index = 0; index < kVariables; ++index) {
    job.environment.push_back(fmt::format("STUDIO_PACKAGE_{0}_ROOT=/opt/{1}/user{2}/packages/{0}/1.{0}.0",
                                          index, job.show, job.user));
  }
  job.environment.push_back(fmt::format("STUDIO_TAKE={}", number));
}

// The job then copies an output into a new folder, and renames that into another.
void add_publishing(PlannedJob& job, const std::string& made, const std::string& published) {
  const std::string script = R"(made=$1 published=$2 output=$3; shift 3
"$@" && mkdir "$made" && cp "$output" "$made/result" && mv "$made" "$published")";
  job.arguments.insert(job.arguments.begin(), {"sh", "-c", script, "sh", made, published, job.outputs.at(0)});
  job.outputs.push_back(published + "/result");
  job.leavings.push_back(published);
}

class Planner {
 public:
  Planner(const StudioOptions& options, size_t workstations)
      : options_(options), workstations_(workstations), random_(options.seed) {}

  Workload plan() &&;

 private:
  template <typename T>
  void shuffle(std::vector<T>& items) {
    for (size_t left = items.size(); left > 1; --left) std::swap(items[left - 1], items[random_.below(left)]);
  }
  // Each library is made once in a folder, however many kinds use it.
  void need(MakeLibrary make, const std::string& folder);
  PlannedJob plan_job(const Kind& kind, size_t user, bool first_of_kind);

  const StudioOptions& options_;
  size_t workstations_;
  Random random_;
  Workload workload_;
  std::set<std::pair<std::string, MakeLibrary>> made_;
  std::set<std::string> folders_;
  size_t planned_ = 0;
};

void Planner::need(MakeLibrary make, const std::string& folder) {
  if (make == nullptr || !made_.emplace(folder, make).second) return;
  workload_.libraries.push_back(make(random_));
  workload_.libraries.back().folder = folder;
}

PlannedJob Planner::plan_job(const Kind& kind, size_t user, bool first_of_kind) {
  const size_t number = planned_++;
  PlannedJob job;
  job.kind = &kind;
  job.workstation = random_.below(workstations_);
  job.user = user;
  job.first_of_kind = first_of_kind;
  job.show = workload_.show_of_user[user];
  need(kind.software, first_of_kind ? job.show + "/" + kSoftwareFolder : kSoftwareFolder);
  need(kind.library, job.show);

  const size_t which = random_.below(kShots);
  const std::string top = fmt::format("sequences/sq{}/shots/sh{}/lighting", which % 3, which);
  const std::string work = options_.real_shape ? fmt::format("work/user{}/assets/props/v1", user)
                                               : fmt::format("work/user{}", user);
  const std::string shot = options_.real_shape ? top + "/renders/v1" : fmt::format("frames/shot{}", which);
  for (const std::string& folder : {work, shot}) folders_.insert(job.show + "/" + folder);
  kind.plan(job, {.random = random_,
                  .software = std::string(first_of_kind ? "./" : "../") + kSoftwareFolder,
                  .work = fmt::format("{}/job{}", work, number),
                  .frame = fmt::format("{}/frame{}", shot, number),
                  .archived_files = options_.archived_files});
  if (options_.real_shape) {
    folders_.insert(fmt::format("{}/{}/published", job.show, top));
    add_environment(job, number);
    add_publishing(job, fmt::format("{}/take{}", work, number),
                   fmt::format("{}/published/take{}", top, number));
  }
  job.recipe.folder = job.show;
  return job;
}

Workload Planner::plan() && {
  const auto count =
      static_cast<size_t>(std::llround(options_.jobs_per_minute * (options_.duration / 1.0min)));
  if (count == 0) return {};
  const size_t shows =
      options_.shows > 0 ? options_.shows : std::clamp<size_t>(count / kJobsPerShow, 1, kMostShows);
  const size_t users = options_.real_shape ? kUnevenShows.size() : shows * kUsersPerShow;
  for (size_t user = 0; user < users; ++user)
    workload_.show_of_user.push_back(
        fmt::format("show{}", options_.real_shape ? kUnevenShows.at(user) : user % shows));

  // Independent uniform times are a Poisson stream with an exact count. The kinds have equal shares.
  std::vector<Duration> times;
  std::vector<const Kind*> kinds;
  for (size_t index = 0; index < count; ++index) {
    times.emplace_back(random_.below(options_.duration.count()));
    kinds.push_back(options_.kinds[index % options_.kinds.size()]);
  }
  std::ranges::sort(times);
  shuffle(kinds);

  std::set<std::pair<size_t, std::string_view>> seen;
  for (size_t index = 0; index < count; ++index) {
    const Kind& kind = *kinds[index];
    const uint32_t every = options_.first_every;
    const bool first = every > 0 && index % every == every / 2;
    const size_t user = first ? workload_.show_of_user.size() : random_.below(users);
    if (first) workload_.show_of_user.push_back(fmt::format("pilot{}", user));
    if (!first && seen.emplace(user, kind.name).second)
      workload_.earlier_jobs.push_back(plan_job(kind, user, false));
    workload_.jobs.push_back(plan_job(kind, user, first));
    workload_.jobs.back().at = times[index];
  }
  for (const std::string& show : workload_.show_of_user) folders_.insert(show);
  folders_.insert(kSoftwareFolder);
  for (const std::string& folder : folders_) workload_.libraries.push_back({.folder = folder});
  return std::move(workload_);
}

}  // namespace

void StudioOptions::tell(std::string_view phase) const {
  if (progress) cli::print_error(phase);
}

Workload plan_workload(const StudioOptions& options, size_t workstations) {
  return Planner(options, workstations).plan();
}

double uniform(Random& random) { return static_cast<double>(random.next() >> 11) * 0x1p-53; }

Zipf::Zipf(size_t count) {
  double total = 0;
  for (size_t rank = 0; rank < count; ++rank)
    cumulative_.push_back(total += 1.0 / static_cast<double>(rank + 1));
}

size_t Zipf::choose(Random& random) const {
  return std::ranges::lower_bound(cumulative_, uniform(random) * cumulative_.back()) - cumulative_.begin();
}

std::vector<size_t> Zipf::choose_distinct(size_t count, Random& random) const {
  std::set<size_t> chosen;
  while (chosen.size() < count) chosen.insert(choose(random));
  return {chosen.begin(), chosen.end()};
}

uint64_t hash_of(std::string_view bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

}  // namespace wick::bench
