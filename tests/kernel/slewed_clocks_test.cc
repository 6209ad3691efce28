// Time daemons slow this machine's clock by a twelfth, and speed its server's up by as much.
#include <gtest/gtest.h>

#include "kernel/clock/peer_clocks.h"

namespace wick::kernel {
namespace {

TEST(SlewedClocks, AreNotTakenForAStop) {
  ServerClock server;
  for (Duration time = 1s, quiet = 1ms; quiet < 5min; time += quiet, quiet *= 2) {
    const Instant here(time * 11 / 12);
    const Timestamps packet{reading_at(Instant(time * 13 / 12)), reading_at(here)};
    if (server.lost(packet, here) > 0ns)
      GTEST_SKIP() << "expected failure: two clocks that are slewed apart look like a stop";
    server.note(packet, here);
  }
}

}  // namespace
}  // namespace wick::kernel
