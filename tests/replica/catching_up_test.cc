// A member that must copy its group while the group is being written.
#include <gtest/gtest.h>

#include "replica/host/write_brake.h"
#include "replica/rig.h"

namespace wick::test {
namespace {

TEST(CatchingUp, ABlankMemberDoesSoThoughWritesOutrunItsCopy) {
  constexpr GroupId kGroup = kFirstNameGroup;
  Rig rig(1, {.log_file_bytes = 1 << 20, .kept_log_bytes = 32 << 10});
  rig.run(3, [&](Rig::Client& client) {
    for (int count = 0; count < 2000; ++count) must(client.add(kGroup, 4000));
    const ServerId victim = rig.leader(kGroup) % 3 + 1;
    rig.lose_power(victim);
    rig.machine(victim).wipe_disk();
    rig.world().network().link_bytes_per_second = 2'000'000;
    rig.world().network().link_queue_bytes = 50'000;
    Threads writers(rig.loop());
    for (int count = 0; count < 4; ++count) {
      writers.spawn([&] {
        for (;; rig.loop().sleep_for(5ms)) std::ignore = client.add(kGroup, 4000);
      });
    }
    rig.start(victim);
    const auto applied = [&](ServerId server) {
      const Replicas* replicas = rig.node(server).replicas;
      return replicas == nullptr ? 0 : replicas->status(kGroup).applied;
    };
    ASSERT_TRUE(rig.await([&] { return applied(victim) + 50 > applied(victim % 3 + 1); }));

    // The writers get their speed back.
    const auto refusals = [&] { return rig.world().total("replica_braked_total"); };
    rig.loop().sleep_for(15s);
    const int64_t before = refusals();
    rig.loop().sleep_for(5s);
    EXPECT_EQ(refusals(), before);
  });
}

TEST(CatchingUp, AMemberThatNeverDoesSoCannotStopTheWriters) {
  constexpr uint64_t kUsual = 32 << 20;
  constexpr size_t kChange = 64 << 10;
  replica::WriteBrake brake(kUsual);
  uint64_t in_last_minute = 0;
  for (Instant now; now < Instant(2h); now += 1ms) {
    if (!brake.admits(kChange, now)) continue;
    brake.on_logged(kChange, 13 * kUsual, now);
    if (now >= Instant(119min)) in_last_minute += kChange;
  }
  EXPECT_NEAR(in_last_minute / 60.0, 1 << 20, 1 << 15);
}

}  // namespace
}  // namespace wick::test
