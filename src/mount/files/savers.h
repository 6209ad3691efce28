// Makes a save take effect at most once, whoever sends it again.
//
// Every try has the same saver and number until one of them is answered. The servers let at most one of those
// take effect, and remember which. Nothing else can tell: the name may have been moved or changed since.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "mount/files/changes.h"
#include "wick/names.h"
#include "wick/session.h"

namespace wick::mount {

// A save whose outcome is unknown.
struct UnheardSave {
  struct Try {
    // Whether the entry of a try that took effect is this one, and not a later version.
    bool has_made(const Entry& entry) const { return entry.size == size && entry.modified == modified; }

    Capability directory;
    uint64_t size = 0;  // The draft's.
    std::optional<int64_t> modified = std::nullopt;
    Changes since = Changes(size);  // What has been done to the draft since.
  };

  // The try that has taken effect, if any has yet. Blocks.
  Result<std::optional<Try>> ask(const Client& client) const;

  uint64_t saver = 0;
  uint64_t number = 0;
  Instant since = {};
  std::vector<Try> tries = {};
};

class Savers {
 public:
  explicit Savers(Loop& loop) : loop_(loop) {}

  // Gives the options' rewrite its identity, and runs `send`. `unheard` is the draft's, and gains the try if
  // that is not answered.
  Result<Entry> save_once(std::optional<UnheardSave>& unheard, UnheardSave::Try one, NameOptions& options,
                          const std::function<Result<Entry>()>& send);

 private:
  Loop& loop_;
  // A directory remembers only a saver's last save, so these are the savers whose last has been answered.
  std::vector<uint64_t> idle_;
  uint64_t saves_ = 0;
};

}  // namespace wick::mount
