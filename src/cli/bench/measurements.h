// What the benchmark's loads measure. Each system thread fills its own, and they are added up at the end.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <string>
#include <tuple>
#include <vector>

#include "wick/error.h"
#include "wick/time.h"

namespace wick::bench {

// One job that succeeded. The steps add up to the time from its scheduled launch until its output was read.
struct JobSample {
  size_t number = 0;
  std::string node;
  Duration late = {};  // Until it was launched: the source's save, or the generator, may hold that up.
  Duration submit = {};
  Duration wait = {};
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

// Like failures of one node in one second share a row, so a collapse takes little memory.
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
  Failures failed_calls;
  Duration last_call_end = {};

  std::vector<Duration> control;
  Failures failed_control;
};

}  // namespace wick::bench
