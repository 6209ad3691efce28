// What follows from a sample.
#include "watch/sample.h"

#include <fmt/format.h>

#include "client/connect/text.h"
#include "protocol/disk_reserve.h"

namespace wick::watch {
namespace {

using proto::ProcessorStatus;

constexpr uint64_t kNearlyFullPercent = 95;

// Names a few, and counts more.
void note(std::vector<std::string>& troubles, auto&& things, std::string_view kind, std::string_view what,
          auto name_if_troubled) {
  constexpr size_t kMostNamed = 3;
  std::vector<std::string> names;
  for (const auto& thing : things) {
    if (std::string name = name_if_troubled(thing); !name.empty()) names.push_back(std::move(name));
  }
  if (names.size() > kMostNamed) {
    troubles.push_back(fmt::format("{} {} {}", names.size(), kind, what));
  } else if (!names.empty()) {
    troubles.push_back(fmt::format("{} {}", fmt::join(names, ", "), what));
  }
}

}  // namespace

std::string state_name(ProcessorStatus::State state) {
  return lower_case(ProcessorStatus::State_Name(state));
}

std::string state_name(proto::Progress state) { return lower_case(proto::Progress_Name(state)); }

std::string_view state_name(const Server& server) {
  if (!server.up) return "down";
  if (server.retiring) return "retiring";
  return server.waiting_for.empty() ? "up" : "waiting";
}

uint32_t tasks_in(const proto::JobStatus& job, proto::Progress state) {
  return state < job.counts_size() ? job.counts(state) : 0;
}

bool is_stranded(const proto::JobStatus& job) {
  return tasks_in(job, proto::WAITING) > 0 && job.why().starts_with("no processor");
}

Result<void> Sample::require_login() const {
  if (!queue_error || (queue_error->code != Code::bad_capability && queue_error->code != Code::denied))
    return {};
  return fail(Code::denied, "the cluster refuses this login: " + queue_error->message);
}

uint64_t Sample::slots() const {
  uint64_t total = 0;
  for (const ProcessorStatus& processor : pool.processors()) {
    total += processor.state() == ProcessorStatus::UP ? processor.slots() : processor.running();
  }
  return total;
}

bool Sample::has_just_failed(const proto::JobStatus& job) const {
  return job.state() == proto::FAILED && job.finished() > time - kFailuresShownFor.count();
}

uint32_t Sample::failed_jobs() const {
  const auto count = std::ranges::count_if(jobs, [&](const auto& job) { return has_just_failed(job); });
  return std::min<uint32_t>(count, kMostFailures);
}

std::vector<std::string> Sample::troubles() const {
  std::vector<std::string> found;
  note(found, groups, "groups", "without a leader",
       [](const Survey::Group& group) { return group.leader ? "" : group.name; });
  for (const std::string_view state : {"down", "waiting"}) {
    note(found, servers, "servers", state,
         [&](const Server& server) { return state_name(server) == state ? server.name : ""; });
  }
  std::vector<std::string> lost_disks;
  for (const Server& server : servers) {
    for (const proto::DiskState& disk : server.disks) {
      if (!disk.trouble().empty()) lost_disks.push_back(server.name + ':' + disk.path());
    }
  }
  note(found, lost_disks, "disks", "out of use", std::identity());
  if (queue_error) found.push_back("cannot list the pool and jobs: " + queue_error->message);
  if (const double files = figures[Figure::short_of_copies]; files > 0)
    found.push_back(fmt::format("{} file{} short of copies", files, files == 1 ? "" : "s"));
  if (stranded_jobs > 0)
    found.push_back(
        fmt::format("{} job{} that no processor can take", stranded_jobs, stranded_jobs == 1 ? "" : "s"));
  note(found, servers, "servers", "nearly full", [](const Server& server) {
    const uint64_t taken = server.disk.total - server.disk.free + reserve_of(server.disk.total);
    return taken * 100 > server.disk.total * kNearlyFullPercent ? server.name : "";
  });
  for (const auto& [state, what] : {std::pair(ProcessorStatus::DOWN, "down"),
                                    {ProcessorStatus::SILENT, "silent"},
                                    {ProcessorStatus::SET_ASIDE, "set aside"}}) {
    note(found, pool.processors(), "processors", what, [&](const ProcessorStatus& processor) {
      return processor.state() == state ? processor.name() : "";
    });
  }
  const auto name = [](const proto::JobStatus& job) { return fmt::format("job {}", job.id()); };
  if (failed_jobs() == kMostFailures) {
    found.push_back(fmt::format("{} or more jobs failed", kMostFailures));
  } else {
    note(found, jobs, "jobs", "failed",
         [&](const auto& job) { return has_just_failed(job) ? name(job) : ""; });
  }
  note(found, jobs, "jobs", "with failed tasks", [&](const proto::JobStatus& job) {
    return job.finished() == 0 && tasks_in(job, proto::FAILED) > 0 ? name(job) : "";
  });
  note(found, jobs, "jobs", "ending again and again",
       [&](const proto::JobStatus& job) { return job.keeps_ending() ? name(job) : ""; });
  return found;
}

}  // namespace wick::watch
