// What a name had when an unfinished draft was renamed onto it.
//
// Other machines see that file until the draft is published. Lines that they append meanwhile come after the
// rename, so the draft's save must keep them. Those that this mount adds through older descriptors end with
// the old file.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "wick/names.h"

namespace wick::mount {

struct RenamedOver {
  struct Run {
    uint64_t begin = 0;
    uint64_t end = 0;
  };
  using Lines = std::vector<Run>;  // In order.

  // Where the name's present file has other machines' later lines. Blocks.
  Result<Lines> later_lines(const Client& client, const std::optional<Entry>& current) const;
  void start_from(const Client& client, std::optional<Entry> old);
  // For this mount's save of the old file, which has only `added` so many bytes to its end, or else is whole.
  void note_own_save(const Client& client, const Entry& saved, std::optional<uint64_t> added);

  std::optional<Entry> entry;
  std::shared_ptr<void> hold;
  uint64_t last_seen = 0;  // The version of the name that the next save must meet.
  Lines own_lines;
};

}  // namespace wick::mount
