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
    EXPECT_EQ(server.lost(packet, here, time / 12), 0ns);
    server.note(packet, here, time / 12);
  }
}

TEST(SlewedClocks, TheSameLeapIsAStopIfThisClockHasNotBeenSlowed) {
  ServerClock server;
  server.note({reading_at(Instant(1s)), reading_at(Instant(1s))}, Instant(1s), 1h);
  EXPECT_EQ(server.lost({reading_at(Instant(14s)), reading_at(Instant(12s))}, Instant(12s), 1h), 2s);
}

}  // namespace
}  // namespace wick::kernel
