// Saves of a log whose outcome is unknown. Their lines must be neither lost nor added twice.
//
// Each was to add the draft's bytes from one offset on to the same version, so at most one can take effect.
// Other machines may have appended since, so the log's bytes at that place tell which.
#pragma once

#include <optional>
#include <set>

#include "wick/entry.h"
#include "wick/session.h"

namespace wick::mount {

struct UnheardAppends {
  // Whether the name is still as they need it, so that one of them may yet take effect.
  bool may_arrive(const std::optional<Entry>& current) const;
  // Otherwise this gives the offset up to which the draft has been added. Blocks.
  Result<uint64_t> added_through(const Client& client, const std::optional<Entry>& current,
                                 Draft& draft) const;

  std::optional<File> base;
  uint64_t serial = 0;
  uint64_t from = 0;
  std::set<uint64_t> ends = {};
};

}  // namespace wick::mount
