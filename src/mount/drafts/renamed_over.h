// What a name had when an unfinished draft was renamed onto it.
//
// Other machines see that file until the draft is published. Lines that they append meanwhile come after the
// rename, so the draft's save must keep them.
#pragma once

#include <memory>
#include <optional>

#include "wick/names.h"

namespace wick::mount {

struct RenamedOver {
  // The offset in the name's present file from which such lines run, if it has any. Blocks.
  Result<std::optional<uint64_t>> later_lines(const Client& client,
                                              const std::optional<Entry>& current) const;

  std::optional<Entry> entry;
  std::shared_ptr<void> hold;
  uint64_t last_seen = 0;  // The version of the name that the next save must meet.
  // This mount still writes the old file. Those lines end with it, and cannot be told from others'.
  bool has_own_lines = false;
};

}  // namespace wick::mount
