// Reading a directory's history.
#pragma once

#include <functional>

#include "wick/names.h"

namespace wick {

struct PastVersion : PastEntry {
  Instant asked;
  Duration age;        // As the server had it, some time after it was asked.
  Duration sure_age;   // Without the time of which only wall clocks tell.
  bool moved = false;  // It has gone to another name, with fewer rights.
};

// By name, and then oldest first. With no name, the history of all the directory's names.
Result<void> each_version(const Client& client, const Capability& directory, const std::string& name,
                          const std::function<Result<void>(PastVersion)>& visit);

}  // namespace wick
