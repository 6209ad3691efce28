// Measures a sandbox from inside: what its processes have that is no file's, what is in its /tmp, and what it
// has added to its segments.
//
// This is for nodes without cgroups, and works for any user on any machine.
#pragma once

#include <cstdint>

#include "servers/process/plan.pb.h"

namespace wick::process {

class MemoryMeter {
 public:
  explicit MemoryMeter(proto::Plan plan) : plan_(std::move(plan)) {}

  // Takes a measurement.
  bool over_limit();
  uint64_t peak() const { return peak_; }

 private:
  proto::Plan plan_;
  uint64_t peak_ = 0;
};

}  // namespace wick::process
