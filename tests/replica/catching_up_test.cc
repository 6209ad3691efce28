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

// The kept log and the lowest rate are both a thousandth of the real ones, so the six minutes are the same.
// With no writer it catches up in under ten minutes.
TEST(CatchingUp, SoDoesOneWhoseCopyTakesOverSixMinutes) {
  constexpr GroupId kGroup = kFirstNameGroup;
  bool caught_up = false;
  Rig rig(1, {.log_file_bytes = 1 << 20, .kept_log_bytes = 32 << 10});
  rig.run(3, [&](Rig::Client& client) {
    for (int count = 0; count < 2000; ++count) must(client.add(kGroup, 40000));
    const ServerId victim = rig.leader(kGroup) % 3 + 1;
    rig.lose_power(victim);
    rig.machine(victim).wipe_disk();
    rig.world().network().link_bytes_per_second = 200'000;
    rig.world().network().link_queue_bytes = 20'000;
    Threads writers(rig.loop());
    writers.spawn([&] {
      for (;; rig.loop().sleep_for(500ms)) std::ignore = client.add(kGroup, 1000);
    });
    rig.start(victim);
    const auto applied = [&](ServerId server) {
      const Replicas* replicas = rig.node(server).replicas;
      return replicas == nullptr ? 0 : replicas->status(kGroup).applied;
    };
    caught_up = rig.await([&] { return applied(victim) + 50 > applied(victim % 3 + 1); }, 15min);
  });
  EXPECT_TRUE(caught_up);
}

class Absence : public testing::Test {
 protected:
  static constexpr GroupId kGroup = kFirstNameGroup;
  static constexpr uint64_t kArchived = 2 << 20;
  static constexpr int kChangeBytes = 4000;

  void add(Rig::Client& client, int count) {
    for (added_ += count; count > 0; --count) must(client.add(kGroup, kChangeBytes));
  }

  void leave_an_eighth_free(ServerId server) {
    constexpr uint64_t kCapacity = 128 << 20;
    sim::Machine& machine = rig_.machine(server);
    machine.set_disk_capacity(kCapacity);
    machine.start([&disk = machine.disk()] {
      const auto file = must(disk.open_file("filler"));
      const std::array piece{Bytes(std::string(1 << 20, 'f'))};
      while (must(disk.space("replica")).free > kCapacity / 8) must(file->write(file->size(), piece, true));
    });
    rig_.loop().sleep_for(5s);
  }

  // It is the preferred leader, so in the end it serves what it has.
  void expect_all_served(Rig::Client& client, ServerId away) {
    ASSERT_TRUE(rig_.await_settled());
    ASSERT_EQ(rig_.leader(kGroup), away);
    EXPECT_EQ(must(client.list(kGroup)).ids_size(), added_);
  }

  Rig rig_{1, {.log_file_bytes = 1 << 20, .kept_log_bytes = 256 << 10, .archived_log_bytes = kArchived}};
  int added_ = 0;
};

TEST_F(Absence, AServerCopiesOnlyWhatItMissed) {
  rig_.run(3, [&](Rig::Client& client) {
    add(client, 3000);
    for (int times = 1; times <= 3; ++times) {
      const ServerId away = rig_.leader(kGroup);
      rig_.lose_power(away);
      add(client, 400);
      const int64_t before = rig_.world().total("kernel_bytes_sent_total");
      rig_.start(away);
      ASSERT_TRUE(rig_.await([&] { return rig_.total("logs_replayed") == times; }));
      EXPECT_LT(rig_.world().total("kernel_bytes_sent_total") - before, 2 * 400 * kChangeBytes);
      expect_all_served(client, away);
    }
    EXPECT_EQ(rig_.total("snapshots_installed"), 0);
  });
}

TEST_F(Absence, FollowersKeepItToo) {
  rig_.run(5, [&](Rig::Client& client) {
    const ServerId away = rig_.leader(kGroup);
    rig_.kill(away);
    add(client, 200);
    const ServerId next = rig_.leader(kGroup);
    rig_.kill(next);
    add(client, 200);
    rig_.start(away);
    ASSERT_TRUE(rig_.await([&] { return rig_.total("logs_replayed") == 1; }));
    rig_.start(next);
    ASSERT_TRUE(rig_.await_settled());
    EXPECT_EQ(must(client.list(kGroup)).ids_size(), added_);
    EXPECT_EQ(rig_.total("logs_replayed"), 2);
    EXPECT_EQ(rig_.total("snapshots_installed"), 0);
  });
}

TEST_F(Absence, ALongOneEndsInASnapshotAndTheNextDoesNot) {
  rig_.run(3, [&](Rig::Client& client) {
    const ServerId away = rig_.leader(kGroup);
    rig_.kill(away);
    add(client, 3 * kArchived / kChangeBytes);
    EXPECT_EQ(rig_.total("archives_given_up"), 2);
    rig_.start(away);
    expect_all_served(client, away);
    EXPECT_EQ(rig_.total("snapshots_installed"), 1);

    rig_.kill(away);
    add(client, 200);
    rig_.start(away);
    expect_all_served(client, away);
    EXPECT_EQ(rig_.total("snapshots_installed"), 1);
    EXPECT_EQ(rig_.total("logs_replayed"), 1);
  });
}

TEST_F(Absence, AnArchiveIsGivenUpBeforeTheDiskRunsOut) {
  rig_.run(3, [&](Rig::Client& client) {
    const ServerId away = rig_.leader(kGroup);
    rig_.kill(away);
    add(client, 200);
    EXPECT_EQ(rig_.total("archives_given_up"), 0);
    leave_an_eighth_free(rig_.leader(kGroup));
    EXPECT_OK(rig_.node(rig_.leader(kGroup)).replicas->group(kGroup).require_room());
    EXPECT_EQ(rig_.total("archives_given_up"), 1);
  });
}

TEST_F(Absence, AServerWithLittleRoomCopiesTheStateAndNotTheLog) {
  rig_.run(3, [&](Rig::Client& client) {
    const ServerId away = rig_.leader(kGroup);
    add(client, 200);
    leave_an_eighth_free(away);
    rig_.kill(away);
    add(client, 200);
    rig_.start(away);
    expect_all_served(client, away);
    EXPECT_EQ(rig_.total("logs_replayed"), 0);
  });
}

TEST(CatchingUp, AMemberThatNeverDoesSoCannotStopTheWriters) {
  constexpr uint64_t kUsual = 32 << 20;
  constexpr size_t kChange = 64 << 10;
  replica::WriteBrake brake(kUsual);
  uint64_t in_last_minute = 0;
  for (Instant now; now < Instant(2h); now += 1ms) {
    if (!brake.admit(kChange, now)) continue;
    brake.on_logged(kChange, 13 * kUsual, now);
    if (now >= Instant(119min)) in_last_minute += kChange;
  }
  EXPECT_NEAR(in_last_minute / 60.0, 1 << 20, 1 << 15);
}

// Either the small changes or the upkeep would fill the whole rate.
TEST(CatchingUp, NoStreamOfOtherChangesShutsOutALargeOne) {
  constexpr uint64_t kUsual = 32 << 20;
  constexpr size_t kSmall = 200;
  constexpr size_t kLarge = 4000;
  for (const bool is_upkeep : {false, true}) {
    replica::WriteBrake brake(kUsual);
    Instant last_large;
    Duration longest_wait{};
    for (Instant now; now < Instant(10min); now += 50us) {
      if (is_upkeep || brake.admit(kSmall, now)) brake.on_logged(kSmall, 13 * kUsual, now);
      // A caller that is told `busy` tries again about five times a second.
      if (now.time_since_epoch() % 199ms != 0ns) continue;
      longest_wait = std::max(longest_wait, now - last_large);
      if (!brake.admit(kLarge, now)) continue;
      brake.on_logged(kLarge, 13 * kUsual, last_large = now);
    }
    EXPECT_LT(longest_wait, 5s) << (is_upkeep ? "behind upkeep" : "behind small changes");
  }
}

}  // namespace
}  // namespace wick::test
