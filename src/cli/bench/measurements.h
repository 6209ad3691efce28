// What the benchmark's loads measure. Each system thread fills its own, and they are added up at the end.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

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

struct Failures {
  void add(const std::string& reason) {
    if (count++ == 0) first = reason;
  }
  void add(const Failures& others) {
    if (count == 0) first = others.first;
    count += others.count;
  }

  uint64_t count = 0;
  std::string first;
};

struct Measurements {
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
