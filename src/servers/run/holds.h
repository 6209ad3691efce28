// Small tasks would keep a large one waiting for ever, so the first that waits has a processor left to empty
// for it. While it waits for GPUs there, only those are kept, so that the cores beside them do not idle.
#pragma once

#include "servers/run/pool.h"

namespace wick::run {

// Processors by their ids, or 0 for none.
struct Holds {
  uint64_t whole = 0;
  uint64_t gpus = 0;
  bool bars_old = false;  // The task in hand needs a processor of this release.

  bool has_place_for(const stored::Job& waiting) const {
    return (whole == 0 && Need::of(waiting).reserves_anything()) || (gpus == 0 && waiting.gpus() != 0);
  }
  void add(const stored::Job& waiting, const Processor& processor) {
    if (gpus == 0 && waiting.gpus() != 0) gpus = processor.id();
    if (whole == 0 && processor.has_free_gpus(waiting)) whole = processor.id();
  }
  bool admit(const stored::Job& later, const Processor& processor) const {
    return !(bars_old && processor.is_old) && processor.id() != whole &&
           (later.gpus() == 0 || processor.id() != gpus);
  }
};

}  // namespace wick::run
