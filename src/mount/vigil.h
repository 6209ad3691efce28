// Keeps the loop awake between the requests of a process that makes them in quick succession, such as one
// that writes through stdio. Waking the loop for each would cost that process more than answering does.
#pragma once

#include <sched.h>

#include <bit>
#include <cstdint>
#include <cstdio>

#include "platform/linux/read_file.h"
#include "wick/loop.h"

namespace wick::mount {

class Vigil {
 public:
  // A patient one also spans a compiler's pauses and a commit, while the machine is mostly idle.
  Vigil(Loop& loop, bool patient) : loop_(loop), patient_(patient), timer_(loop, [this] { stay_awake(); }) {}

  void on_request() {
    const Instant now = loop_.now();
    recent_ = recent_ << 1 | (now < until_ ? 1 : 0);
    until_ = now + (patient_ && mostly_idle(now) ? kPatientGap : kLongestGap);
    // On a machine with no core to spare the gaps grow long, and this stops.
    if (std::popcount(recent_) >= 6) stay_awake();
  }

 private:
  static constexpr Duration kLongestGap = 250us;
  static constexpr Duration kPatientGap = 2ms;
  static constexpr Duration kLoadCheckPeriod = 20ms;

  void stay_awake() {
    if (const Instant now = loop_.now(); now < until_) timer_.start(now + 1ns);
  }

  // Half, since the other half may be second threads of the same cores.
  bool mostly_idle(Instant now) {
    if (now < load_checked_ + kLoadCheckPeriod) return mostly_idle_;
    load_checked_ = now;
    cpu_set_t cores;
    int running = 0;
    return mostly_idle_ = sched_getaffinity(0, sizeof cores, &cores) == 0 &&
                          std::sscanf(wick::read_file(AT_FDCWD, "/proc/loadavg").c_str(), "%*s %*s %*s %d",
                                      &running) == 1 &&
                          running <= CPU_COUNT(&cores) / 2;
  }

  Loop& loop_;
  bool patient_;
  Timer timer_;
  Instant until_ = {};
  uint8_t recent_ = 0;  // A bit for each of the last eight gaps, set if it was short.
  Instant load_checked_ = {};
  bool mostly_idle_ = false;
};

}  // namespace wick::mount
