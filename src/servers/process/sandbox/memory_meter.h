// Measures a sandbox from inside: its processes' private memory, its shared memory, what is in its /tmp,
// and what it has added to its segments.
//
// This is for nodes without cgroups, and works for any user on any machine.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <map>

#include "servers/process/plan.pb.h"

namespace wick::process {

class MemoryMeter {
 public:
  explicit MemoryMeter(proto::Plan plan);

  // Takes a measurement.
  bool over_limit();
  uint64_t peak() const { return peak_; }

 private:
  uint64_t measure_roughly() const;
  uint64_t measure_exactly() const;
  uint64_t in_mappings(const std::string& maps) const;
  uint64_t outside_processes() const;
  void find_memory_files();

  proto::Plan plan_;
  dev_t nameless_device_ = 0;               // Of shared memory that is in no folder.
  std::map<ino_t, uint64_t> memory_files_;  // The size in memory of each `memfd` that is open.
  uint64_t measurements_ = 0;
  uint64_t peak_ = 0;
};

}  // namespace wick::process
