// Only a server whose clock was compared lately can vouch for this machine's.
#include "kernel/clock/clock_check.h"

#include "support/sim_cluster.h"

namespace wick::test {
namespace {

TEST(ClockCheck, ALongQuietChannelSettlesNoDoubt) {
  SimCluster cluster(1);
  cluster.run([&] {
    Loop& loop = cluster.loop();
    kernel::ClockCheck check(loop, [](const Port&) {});
    kernel::ServerClock quiet;
    kernel::ServerClock witness;
    const auto hear = [&](kernel::ServerClock& clock, Duration ahead) {
      loop.sleep_for(50ms);
      const Instant now = loop.now();
      check.compare(clock, {kernel::reading_at(now + ahead), kernel::reading_at(now)}, true, now);
    };
    hear(quiet, 0s);
    for (int renewal = 0; renewal < 200; ++renewal) {
      hear(witness, 0s);
      check.rely(loop.now(), loop.now() + 330ms);
    }
    loop.sleep_for(1ms);
    const Instant doubted = loop.now();
    for (int packet = 0; packet < 2; ++packet) hear(quiet, 500ms);
    EXPECT_FALSE(check.is_settled(doubted));
    hear(witness, 0s);
    EXPECT_TRUE(check.is_settled(doubted));
  });
}

}  // namespace
}  // namespace wick::test
