// A time as a user types it.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "wick/error.h"
#include "wick/time.h"

namespace wick::cli {

struct GivenTime {
  int64_t time = 0;  // Nanoseconds since 1970.
  // If it was given as a time ago. This machine's clock may be wrong, so that counts from another.
  std::optional<Duration> ago = std::nullopt;
};

// A duration ago, such as 2h, or whatever `date -d` takes, unless that would take a unit for a time zone.
Result<GivenTime> read_time(const std::string& text);

}  // namespace wick::cli
