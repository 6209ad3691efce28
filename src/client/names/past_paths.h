// Works out which directory a path led to at some time. It fails if a link on the way led elsewhere then.
#pragma once

#include <optional>

#include "wick/names.h"

namespace wick {

struct PastTop {
  Entry past;                    // With the mode that it had.
  std::optional<Entry> present;  // What the path leads to now.
  // Otherwise the path led nowhere then, or nobody knows, and `past` is what has had the name since.
  bool is_sure = true;
};

Result<PastTop> top_at_time(const Client& client, const Target& tree, int64_t time);

}  // namespace wick
