// Saves of a log whose outcome is unknown. Their lines must be neither lost nor added twice.
//
// Each was to add the draft's bytes from one offset on to the same version, so at most one can take effect.
// The log's entry remembers which. If it has forgotten, the log's bytes at that place tell, unless another
// machine has added the very same ones.
#pragma once

#include <map>
#include <optional>

#include "wick/entry.h"
#include "wick/session.h"

namespace wick::mount {

struct UnheardAppends {
  // Whether the name is still as they need it, so that one of them may yet take effect.
  bool may_arrive(const std::optional<Entry>& current) const;
  // Otherwise this gives the offset up to which the draft has been added. Blocks.
  Result<uint64_t> added_through(const Client& client, const Target& log, const std::optional<Entry>& current,
                                 Draft& draft) const;

  std::optional<File> base;
  uint64_t version = 0;  // That of `base`.
  uint64_t serial = 0;
  uint64_t appender = 0;
  uint64_t from = 0;
  std::map<uint64_t, uint64_t> ends = {};  // By the number of each save.

 private:
  Result<std::optional<uint64_t>> ask_entry(const Client& client, const Target& log) const;
};

}  // namespace wick::mount
