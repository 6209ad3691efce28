#include "servers/process/sandbox/cgroups.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include <algorithm>

#include "platform/linux/read_file.h"
#include "servers/process/sandbox/system.h"

namespace wick::process {
namespace {

// The `shared` cgroup has a weight of 100, so it can still build sandboxes when every core is reserved.
constexpr uint64_t kWeightOfACore = 900;
constexpr uint64_t kMostWeight = 10'000;

bool is_marked(const std::filesystem::path& cgroup) {
  return std::ranges::any_of(std::array{"user.delegate", "trusted.delegate"}, [&](const char* mark) {
    char value = 0;
    return getxattr(cgroup.c_str(), mark, &value, 1) == 1 && value == '1';
  });
}

}  // namespace

std::optional<std::filesystem::path> delegated_cgroup(const std::filesystem::path& mount,
                                                      const std::filesystem::path& own) {
  // With hierarchies of version 1 as well, other lines come first.
  const std::string line = read_file(AT_FDCWD, own);
  constexpr std::string_view kStart = "0::/";
  if (!line.starts_with(kStart)) return std::nullopt;
  std::filesystem::path cgroup = mount / line.substr(kStart.size(), line.find('\n') - kStart.size());

  std::string controllers = ' ' + read_file(AT_FDCWD, cgroup / "cgroup.controllers");
  std::ranges::replace(controllers, '\n', ' ');
  if (!is_marked(cgroup) || !controllers.contains(" cpu ") || !controllers.contains(" memory ") ||
      read_file(AT_FDCWD, cgroup / "cgroup.procs") != fmt::format("{}\n", getpid())) {
    return std::nullopt;
  }
  return cgroup;
}

Result<Cgroups> Cgroups::take_over(const std::filesystem::path& subtree) {
  Cgroups cgroups(WICK_TRY(must_open(AT_FDCWD, subtree, O_PATH | O_DIRECTORY)));
  WICK_TRY(cgroups.make("shared"));
  WICK_TRY(cgroups.make("node"));
  WICK_TRY(cgroups.set("shared/cgroup.procs", "0"));
  WICK_TRY(cgroups.set("cgroup.subtree_control", "+cpu +memory"));
  WICK_TRY(cgroups.set("node/cpu.weight", std::to_string(kMostWeight)));
  return cgroups;
}

Result<void> Cgroups::move_node_out() const { return set("node/cgroup.procs", "0"); }

std::optional<uint64_t> Cgroups::memory() const {
  const uint64_t limit = std::strtoull(read_file(subtree_.get(), "memory.max").c_str(), nullptr, 10);
  return limit == 0 ? std::nullopt : std::optional(limit);
}

Result<Cgroups::Job> Cgroups::add(const proto::Plan& plan) {
  const std::string name = fmt::format("job-{}", ++jobs_);
  WICK_TRY(make(name));
  const auto limit = [&]() -> Result<Job> {
    if (plan.cores() != 0) {
      WICK_TRY(
          set(name + "/cpu.weight", std::to_string(std::min(plan.cores() * kWeightOfACore, kMostWeight))));
    }
    if (plan.memory() != 0) {
      WICK_TRY(set(name + "/memory.max", std::to_string(plan.memory())));
      WICK_TRY(set(name + "/memory.oom.group", "1"));
      std::ignore = set(name + "/memory.swap.max", "0");  // Missing where Linux has no swap.
    }
    return Job{name, WICK_TRY(must_open(subtree_.get(), name + "/cgroup.procs", O_WRONLY))};
  };
  Result<Job> job = limit();
  if (!job) remove(name);
  return job;
}

// Whether the job reached its own limit. A kill alone does not show that, since the whole machine may have
// been short of memory.
bool Cgroups::went_over_memory(const Job& job) const {
  const std::string events = read_file(subtree_.get(), job.name + "/memory.events");
  return number_after(events, "\noom ") > 0 && number_after(events, "\noom_kill ") > 0;
}

void Cgroups::remove(const std::string& name) {
  unwanted_.push_back(name);
  std::erase_if(unwanted_, [&](const std::string& each) {
    return unlinkat(subtree_.get(), each.c_str(), AT_REMOVEDIR) == 0 || errno != EBUSY;
  });
}

Result<void> Cgroups::make(const std::string& name) const {
  return must(mkdirat(subtree_.get(), name.c_str(), 0755), "make the cgroup " + name);
}

Result<void> Cgroups::set(const std::string& file, std::string_view value) const {
  return write_file(subtree_.get(), file, value);
}

}  // namespace wick::process
