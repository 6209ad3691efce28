// Whole servers whose disks are empty, old, damaged or full.
#include <gtest/gtest.h>

#include "replica/rig.h"

namespace wick::test {
namespace {

constexpr GroupId kGroup = kFirstNameGroup;
constexpr ReplicaLimits kSmallLogs{.log_file_bytes = 256 << 10, .kept_log_bytes = 64 << 10};

void add_many(Rig& rig, Rig::Client& client, size_t count, size_t padding) {
  must(parallel_for(rig.loop(), count, 8, [&](size_t) -> Result<void> {
    WICK_TRY(client.add(kGroup, padding));
    return {};
  }));
}

// The victim is the preferred leader, so in the end it serves what it has recovered.
void expect_recovery(const std::function<void(sim::Machine&)>& spoil, const std::string& event,
                     const ReplicaLimits& limits = kSmallLogs) {
  Rig rig(1, limits);
  rig.run(3, [&](Rig::Client& client) {
    const ServerId victim = rig.leader(kGroup);
    add_many(rig, client, 100, 4000);
    rig.machine(victim).remember_disk();
    add_many(rig, client, 200, 4000);
    rig.lose_power(victim);
    spoil(rig.machine(victim));
    rig.start(victim);
    rig.loop().sleep_for(3s);
    EXPECT_EQ(must(client.list(kGroup)).ids_size(), 300);
    ASSERT_TRUE(rig.await_settled());
    ASSERT_EQ(rig.leader(kGroup), victim);
    EXPECT_EQ(must(client.list(kGroup)).ids_size(), 300);
    EXPECT_GT(rig.total(event), 0);
  });
}

TEST(Disks, AnEmptyOneIsFilledAgain) { expect_recovery(&sim::Machine::wipe_disk, "snapshots_installed"); }

TEST(Disks, AnOldOneIsBroughtUpToDate) {
  expect_recovery(&sim::Machine::roll_back_disk, "recoveries_behind");
}

// Fills the group, and leaves a follower down with an empty disk.
ServerId wipe_a_follower(Rig& rig, Rig::Client& client, size_t count) {
  add_many(rig, client, count, 4000);
  const ServerId victim = rig.leader(kGroup) % 3 + 1;
  rig.lose_power(victim);
  rig.machine(victim).wipe_disk();
  rig.loop().sleep_for(2s);
  return victim;
}

bool votes(Rig& rig, ServerId server) {
  return rig.node(server).replicas != nullptr && rig.node(server).replicas->status(kGroup).voting;
}

TEST(Disks, AnEmptyOneCatchesUpThoughMoreIsLoggedDuringItsCopyThanIsUsuallyKept) {
  Rig rig(1, {.log_file_bytes = 1 << 20, .kept_log_bytes = 256 << 10});
  rig.run(3, [&](Rig::Client& client) {
    const ServerId victim = wipe_a_follower(rig, client, 2000);
    rig.world().network().link_bytes_per_second = 2'000'000;
    rig.world().network().link_queue_bytes = 50'000;
    Threads writer(rig.loop());
    writer.spawn([&] {
      for (;; rig.loop().sleep_for(40ms)) EXPECT_OK(client.add(kGroup, 4000));
    });
    rig.start(victim);
    EXPECT_TRUE(rig.await([&] { return votes(rig, victim); }, 20s)) << rig.describe();
  });
}

TEST(Disks, AMemberThatIsBehindIsSentTheLogAboutOnceOverASlowLink) {
  Rig rig;
  rig.run(3, [&](Rig::Client& client) {
    const ServerId victim = rig.leader(kGroup) % 3 + 1;
    rig.kill(victim);
    add_many(rig, client, 2000, 4000);
    rig.world().network().link_bytes_per_second = 2'000'000;
    rig.world().network().link_queue_bytes = 50'000;
    rig.start(victim);
    EXPECT_TRUE(rig.await([&] { return votes(rig, victim); }, 12s)) << rig.describe();
    EXPECT_EQ(rig.total("snapshots_installed"), 0);
  });
}

TEST(Disks, ADamagedLogIsSetAside) {
  // Just after a small log has turned to its other file, the flips could all miss the frames that are needed.
  expect_recovery([](sim::Machine& machine) { machine.flip_disk_bits("replica/log", 200); }, "damaged_logs",
                  {.kept_log_bytes = kSmallLogs.kept_log_bytes});
}

TEST(Disks, FlippedBitsInALogThatHasTurnedLoseNothing) {
  expect_recovery([](sim::Machine& machine) { machine.flip_disk_bits("replica/log", 200); }, "log_turns");
}

TEST(Disks, AStoreFoundDamagedWhileServingIsSetAside) {
  Rig rig;
  rig.run(3, [&](Rig::Client& client) {
    add_many(rig, client, 300, 100);
    rig.loop().sleep_for(1s);
    rig.machine(rig.leader(kGroup)).flip_disk_bits("replica/store", 20);
    EXPECT_EQ(must(client.list(kGroup)).ids_size(), 300);
    EXPECT_EQ(rig.total("damaged_stores"), 1);
    ASSERT_TRUE(rig.await_settled());
    EXPECT_EQ(must(client.list(kGroup)).ids_size(), 300);
  });
}

TEST(Disks, DamageThatNobodyReadsIsFoundByScrubbing) {
  Rig rig;
  rig.run(3, [&](Rig::Client& client) {
    add_many(rig, client, 300, 100);
    rig.loop().sleep_for(1s);
    rig.machine(rig.leader(kGroup) % 3 + 1).flip_disk_bits("replica/store", 20);
    rig.loop().sleep_for(30s);
    EXPECT_EQ(rig.total("damaged_stores"), 0);
    rig.loop().sleep_for(40s);
    EXPECT_EQ(rig.total("damaged_stores"), 1);
    EXPECT_TRUE(rig.settled());
  });
}

TEST(Disks, TheLogDoesNotGrowWithTheNumberOfChanges) {
  Rig rig(1, kSmallLogs);
  rig.run(3, [&](Rig::Client& client) {
    add_many(rig, client, 2000, 4000);
    uint64_t bytes = 0;
    rig.machine(1).start([&] {
      for (const char* name : {"replica/log/0", "replica/log/1"})
        bytes += must(rig.machine(1).disk().open_file(name))->size();
    });
    rig.loop().sleep_for(1s);
    EXPECT_GT(bytes, 0);
    EXPECT_LT(bytes, 8 * kSmallLogs.log_file_bytes);
  });
}

TEST(Disks, ChangesGoOnWhenSomethingElseHasFilledEveryDisk) {
  Rig rig;
  rig.run(3, [&](Rig::Client& client) {
    for (auto& node : rig.nodes()) node.machine->set_disk_capacity(64 << 20);
    rig.loop().sleep_for(2s);
    for (auto& node : rig.nodes()) {
      node.machine->start([&disk = node.machine->disk()] {
        const auto file = must(disk.open_file("filler"));
        const std::array piece{Bytes(std::string(32 << 10, 'f'))};
        while (file->write(file->size(), piece, false)) continue;
      });
    }
    rig.loop().sleep_for(2s);
    EXPECT_CODE(rig.node(rig.leader(kGroup)).replicas->group(kGroup).require_room(), Code::no_space);
    add_many(rig, client, 2000, 0);
    EXPECT_GT(rig.total("reserve_released"), 0);
    for (const ServerId server : {1, 2}) rig.machine(server).set_disk_capacity(128 << 20);
    rig.loop().sleep_for(2s);
    for (GroupId group = 0; group < kFoundedGroups; ++group)
      EXPECT_OK(rig.node(rig.leader(group)).replicas->group(group).require_room());
  });
}

TEST(Disks, AGroupThatCannotRecoverSaysWhyAndTheOperatorCanOverrule) {
  Rig rig;
  rig.run(3, [&](Rig::Client& client) {
    must(client.add(kGroup));
    rig.kill(3);
    rig.lose_power(2);
    rig.start(2);
    rig.loop().sleep_for(1s);
    EXPECT_CODE(client.get(kGroup, 2s), Code::unavailable);
    EXPECT_NE(rig.node(2).replicas->status(kGroup).waiting_for.find("s3"), std::string::npos);

    EXPECT_FALSE(must(rig.recover({1, 2})).groups[kGroup].whole);
    EXPECT_EQ(must(client.add(kGroup)), 2);
    rig.set_state(3, proto::ServerRecord::GONE);
    rig.add_server();
    EXPECT_TRUE(rig.await_settled());
  });
}

TEST(Disks, OneSurvivorOfThreeCanBeToldToGoOnAlone) {
  Rig rig;
  rig.run(3, [&](Rig::Client& client) {
    for (GroupId group = 0; group < kFoundedGroups; ++group) must(client.add(group));
    for (const ServerId lost : {2, 3}) rig.kill(lost);
    EXPECT_FALSE(must(rig.recover({1})).groups[kGroup].whole);
    for (GroupId group = 0; group < kFoundedGroups; ++group) EXPECT_EQ(must(client.add(group)), 2);
    for (const ServerId lost : {2, 3}) rig.set_state(lost, proto::ServerRecord::GONE);
    EXPECT_TRUE(rig.await_settled());
  });
}

}  // namespace
}  // namespace wick::test
