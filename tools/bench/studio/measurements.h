// What the benchmark's loads measure. Each system thread fills its own, and they are added up at the end.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <string>
#include <tuple>
#include <vector>

#include "tools/bench/studio/workload.h"
#include "wick/capability.h"
#include "wick/error.h"
#include "wick/time.h"

namespace wick::bench {

// A processor is cold for a job if it has run none of that kind. A rival does not say where a job ran.
enum class Landing : uint8_t { unknown, warm, cold, first_of_kind };

// One job that succeeded. The steps add up to its overhead.
struct JobSample {
  const PlannedJob* job = nullptr;
  std::string node = {};
  Capability capability = {};
  Landing landing = Landing::unknown;
  Duration late = {};    // Until it was launched: saving its inputs, or the generator, may hold that up.
  Duration queue = {};   // To its processor, and the news of its end back.
  Duration start = {};   // Making its sandbox.
  Duration run = {};     // The command, less its time on a local disk.
  Duration settle = {};  // Saving what it had left unsaved.
  Duration read = {};
  Duration overhead = {};
};

// One node's longest call.
struct SlowCall {
  std::string node;
  Duration at = {};  // From the start of the run.
  Duration took = {};
};

struct Failure {
  std::string_view code;  // A `code_name`, or `kNotSent`.
  std::string message;
  std::string node;  // The sender.
  Duration at = {};  // When it was due, from the start of the run.
  Duration until = {};
  uint64_t count = 1;
};

inline constexpr std::string_view kNotSent = "not_sent";

// Similar failures of one node in one second share a row, so a collapse takes little memory.
struct Failures {
  void add(const Failure& failure) {
    if (count == 0) first = failure.message;
    count += failure.count;
    const auto [found, added] = rows.try_emplace({failure.at / 1s, failure.node, failure.code}, failure);
    if (added) return;
    Failure& row = found->second;
    row.at = std::min(row.at, failure.at);
    row.until = std::max(row.until, failure.until);
    row.count += failure.count;
  }
  void add(const Error& error, const std::string& node, Duration at, Duration until) {
    add({code_name(error.code), error.message, node, at, until});
  }
  void add(const Failures& others) {
    for (const auto& [key, row] : others.rows) add(row);
  }

  uint64_t count = 0;
  std::string first;
  std::map<std::tuple<int64_t, std::string, std::string_view>, Failure> rows;
};

struct Measurements {
  std::chrono::system_clock::time_point started_at;

  std::vector<JobSample> jobs;
  Failures failed_jobs;
  Duration last_job_end = {};  // From the start of the run.

  std::vector<Duration> calls;
  std::vector<SlowCall> longest_calls;
  std::vector<Duration> longest_call_by_tenth;  // Of the calls that were due in each tenth of a second.
  Failures failed_calls;
  Duration last_call_end = {};
  Duration last_slow_call_end = {};  // It tells when an outage was over.

  std::vector<JobSample> control;
  Failures failed_control;
};

}  // namespace wick::bench
