// A measure of computing that is the same in every run. A test program adds to it, for each allocation say,
// and each machine remembers the most that one of its turns has added.
#pragma once

#include <cstdint>

namespace wick::sim {

inline thread_local uint64_t work_done = 0;

// Leaves out what would not hold up a real loop: offloaded work, and the simulator's own.
class Unmetered {
 public:
  Unmetered() = default;
  Unmetered(const Unmetered&) = delete;
  Unmetered& operator=(const Unmetered&) = delete;
  ~Unmetered() { work_done = before_; }

 private:
  uint64_t before_ = work_done;
};

}  // namespace wick::sim
