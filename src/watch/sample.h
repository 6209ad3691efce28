// One look at a cluster, as one login may see it. `wick top`, the dashboard and the metrics all show this.
#pragma once

#include <array>
#include <cstdint>
#include <limits>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "admin/survey.h"
#include "protocol/run.pb.h"

namespace wick::watch {

using Counters = std::map<std::string, int64_t, std::less<>>;

// What is plotted, summed over the servers that answered. Rates are per second and times are seconds.
enum class Figure : uint8_t {
  calls,
  latency_median,
  latency_99th,
  retransmissions,
  repeated_requests,
  short_of_copies,
  bytes_recopied,
  disk_free,
  disk_total,
  running,
};
inline constexpr std::array kFigureNames = {
    "calls",           "latency_median", "latency_99th", "retransmissions", "repeated_requests",
    "short_of_copies", "bytes_recopied", "disk_free",    "disk_total",      "running"};

class Figures {
 public:
  static constexpr double kUnknown = std::numeric_limits<double>::quiet_NaN();

  Figures() { values.fill(kUnknown); }
  double& operator[](Figure figure) { return values.at(static_cast<size_t>(figure)); }
  double operator[](Figure figure) const { return values.at(static_cast<size_t>(figure)); }

  std::array<double, kFigureNames.size()> values{};
};

struct Server : Survey::Node {
  Counters counters;  // Empty if it did not answer.
  double calls = Figures::kUnknown;
};

struct Workstation {
  std::string name;
  Address address;
  bool up = false;
};

// A failed job is a trouble for this long, unless it is retried, skipped or destroyed. A night's must last
// until the morning.
inline constexpr Duration kFailuresShownFor = 24h;
inline constexpr uint32_t kMostFailures = 50;

struct Sample {
  int64_t time = 0;  // Nanoseconds since 1970.
  Figures figures;

  std::vector<Server> servers;
  std::vector<Survey::Group> groups;
  std::optional<uint64_t> files_short_of_third_copy;
  std::vector<Workstation> workstations;  // Only those in this machine's folder: the cluster keeps no list.

  // From the run service. If that did not answer, these are empty and `queue_error` says why.
  proto::PoolStatus pool;
  // The running, the stranded, the unfinished, the troubled, the latest failures and the rest, each newest
  // first.
  std::vector<proto::JobStatus> jobs;
  std::map<uint64_t, std::string> users;  // The owners of those jobs, for an administrator.
  uint64_t stranded_jobs = 0;
  std::optional<Error> queue_error;

  // An error if the run service answered that the login is no good.
  Result<void> require_login() const;
  uint64_t slots() const;  // Of the processors that are taking work or have some.
  bool has_just_failed(const proto::JobStatus& job) const;
  uint32_t failed_jobs() const;  // Those that have just failed, up to `kMostFailures`.
  // What a person should look into, worst first, each in a few words. They may hold users' bytes.
  std::vector<std::string> troubles() const;
};

// Such as "set_aside".
std::string state_name(proto::ProcessorStatus::State state);
std::string state_name(proto::Progress state);
// "up", "down", "waiting" or "retiring".
std::string_view state_name(const Server& server);
// Whether it has work that no processor can take, even once one is free.
bool is_stranded(const proto::JobStatus& job);
uint32_t tasks_in(const proto::JobStatus& job, proto::Progress state);

}  // namespace wick::watch
