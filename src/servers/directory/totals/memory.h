// What a name group keeps in memory for the sake of totals and limits.
#pragma once

#include <functional>
#include <set>

#include "servers/directory/snapshots/memory.h"

namespace wick::directory {

struct TotalsMemory {
  explicit TotalsMemory(Loop& loop) : work(loop), limits_changed(loop) {}

  // The machine calls this. The store has them all too, so only a leader that is at work keeps a list.
  void note_change(uint64_t directory) {
    if (!is_listening) return;
    changed.size() < kMostChanged ? void(changed.insert(directory)) : void(has_lost_some = true);
    work.raise();
  }

  static constexpr size_t kMostChanged = 1 << 16;

  bool is_listening = false;
  bool has_lost_some = false;
  std::set<uint64_t> changed;
  Tally work;
  Tally limits_changed;
};

}  // namespace wick::directory
