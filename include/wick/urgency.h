// The classes of calls. A server that cannot serve all takes the earlier ones first, but gives each a share.
#pragma once

#include <cstddef>
#include <cstdint>

namespace wick {

enum class Urgency : uint8_t {
  upkeep,       // Replicas, leases and pulses: when these are late, everything stops.
  running_job,  // What a job that has a slot is waiting for.
  new_job,      // Submitting a job, and waiting for it.
  background,   // Browsing, and guesses at what will be needed.
};

inline constexpr size_t kUrgencies = 4;

}  // namespace wick
