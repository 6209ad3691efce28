// Saves of a log whose outcome is unknown. Their lines must be neither lost nor added twice.
//
// Each was to add the draft's bytes from one offset on, and all have the same saver and number. So the
// servers let at most one take effect, and remember how far that one went.
#pragma once

#include <optional>
#include <vector>

#include "wick/names.h"
#include "wick/session.h"

namespace wick::mount {

struct UnheardAppends {
  // The offset up to which the draft has been added, or nothing if none has taken effect yet. Blocks.
  Result<std::optional<uint64_t>> added_through(const Client& client) const;

  uint64_t saver = 0;
  uint64_t number = 0;
  Instant since = {};
  std::vector<Capability> directories = {};  // The log may have been moved between the saves.
};

// Gives saves their identities. A directory remembers only each saver's last save, so a saver is used again
// only once that save's outcome is known.
class Savers {
 public:
  explicit Savers(Loop& loop) : loop_(loop) {}

  UnheardAppends take();
  void give_back(uint64_t saver) { idle_.push_back(saver); }

 private:
  Loop& loop_;
  std::vector<uint64_t> idle_;
  uint64_t saves_ = 0;
};

}  // namespace wick::mount
