// Gives the room of erased chunks back, by moving what is left of wasteful volumes to new ones.
#pragma once

#include "servers/storage/holdings.h"

namespace wick::files {

class Compactor {
 public:
  // `is_whole` says whether this server has checked its holdings, and lacks nothing.
  Compactor(Loop& loop, Holdings& holdings, std::function<bool()> is_whole);

  // One round on each shelf, after any that has begun. Returns how many volumes it removed.
  Result<size_t> compact();

 private:
  Result<size_t> compact(Shelf& shelf);
  void attend(Shelf& shelf);

  Loop& loop_;
  Holdings& holdings_;
  std::function<bool()> is_whole_;
  Threads threads_{loop_};
};

}  // namespace wick::files
