#include "platform/sim/world.h"

#include <gmock/gmock.h>

#include <set>

#include "platform/encoding.h"
#include "platform/socket.h"
#include "wick/threads.h"

namespace wick::sim {
namespace {

constexpr uint16_t kPort = 7;

// Sends random bytes to `to` every millisecond, and counts what it hears.
void chatter(Machine& from, const Machine& to) {
  from.start([&from, &to] {
    Loop& loop = from.loop();
    const auto socket = loop.bind({0, kPort}).value();
    socket->set_receiver([&loop](Address, std::span<uint8_t>) { ++loop.counter("heard_total"); });
    for (std::array<uint8_t, 16> bytes{};; loop.sleep_for(1ms)) {
      loop.fill_random(bytes);
      socket->send({to.ip(), kPort}, bytes);
    }
  });
}

uint64_t digest_of_ring(uint64_t seed, size_t size) {
  const auto world = World::create(seed);
  world->network() = {.loss = 0.1, .duplicate = 0.1, .reorder = 0.1, .corrupt = 0.1};
  std::vector<Machine*> ring(size);
  for (Machine*& machine : ring) machine = &world->add_machine("link");
  for (size_t i = 0; i < size; ++i) chatter(*ring[i], *ring[(i + 1) % size]);
  world->run([&] { world->loop().sleep_for(10ms); });
  EXPECT_GT(world->total("heard_total"), size * 5);
  return world->digest();
}

TEST(WorldTest, ASeedReplaysExactly) {
  EXPECT_EQ(digest_of_ring(1, 50), digest_of_ring(1, 50));
  EXPECT_NE(digest_of_ring(1, 50), digest_of_ring(2, 50));
}

TEST(WorldTest, HoldsTenThousandMachines) { digest_of_ring(1, 10'000); }

TEST(WorldTest, PartitionsPausesKillsAndMovesSilenceTheRightSide) {
  const auto world = World::create(1);
  Machine& a = world->add_machine("a");
  Machine& b = world->add_machine("b");
  chatter(a, b);
  chatter(b, a);
  const auto who_hears = [&] {
    world->loop().sleep_for(5ms);
    a.loop().counter("heard_total") = b.loop().counter("heard_total") = 0;
    world->loop().sleep_for(5ms);
    return std::string(a.loop().counter("heard_total") > 0 ? "a" : "") +
           (b.loop().counter("heard_total") > 0 ? "b" : "");
  };
  world->run([&] {
    world->partition({&a});
    EXPECT_EQ(who_hears(), "");
    world->partition({&a}, true);
    EXPECT_EQ(who_hears(), "a");
    world->heal();
    a.pause();
    EXPECT_EQ(who_hears(), "");
    a.resume();
    EXPECT_EQ(who_hears(), "ab");
    a.move();
    EXPECT_EQ(who_hears(), "b");
    a.kill();
    EXPECT_EQ(who_hears(), "");
    chatter(a, b);
    EXPECT_EQ(who_hears(), "ab");
  });
}

TEST(WorldTest, AFullLinkDropsPackets) {
  const auto world = World::create(1);
  Machine& machine = world->add_machine("flooded");
  const auto socket = world->loop().bind({}).value();
  const std::vector<uint8_t> datagram(kSafeDatagram);
  for (int i = 0; i < 2000; ++i) socket->send({machine.ip(), kPort}, datagram);
  EXPECT_NEAR(world->total("link_drops_total"), 2000 - (2 << 20) / (kSafeDatagram + 66.0), 5);
}

TEST(WorldTest, LosingPowerKeepsWhatWasSyncedAndAnyPartOfTheRest) {
  std::set<std::string> outcomes;
  std::set<size_t> prefixes;
  for (uint64_t seed = 0; seed < 100; ++seed) {
    const auto world = World::create(seed);
    Machine& machine = world->add_machine("server");
    world->run([&] {
      const auto file = machine.disk().open_file("log").value();
      const auto store = machine.disk().open_store("store").value();
      ASSERT_TRUE(file->write(0, std::array{Bytes("safe")}, true));
      ASSERT_TRUE(file->write(4, std::array{Bytes("12")}, false));
      for (const char* key : {"a", "b", "c"}) {
        ASSERT_TRUE(store->write(std::array{StoreChange{key, ""}}));
        if (*key == 'a') store->flush().value();
      }
      machine.lose_power();
      outcomes.emplace(file->read(0, 100)->view());
      std::string keys;
      ASSERT_TRUE(store->scan("a", "z", [&](std::string_view key, auto) { return !(keys += key).empty(); }));
      EXPECT_TRUE(std::string_view("abc").starts_with(keys));
      prefixes.insert(keys.size());
    });
  }
  EXPECT_THAT(outcomes, testing::ElementsAre("safe", "safe1", "safe12"));
  EXPECT_THAT(prefixes, testing::ElementsAre(1, 2, 3));
}

TEST(WorldTest, DisksRollBackRotFillAndStall) {
  const auto world = World::create(1);
  Machine& machine = world->add_machine("server");
  Disk& disk = machine.disk();
  world->run([&] {
    const auto write = [&](const char* text) {
      return (*disk.open_file("f"))->write(0, std::array{Bytes(text)}, true);
    };
    const auto read = [&] { return std::string((*disk.open_file("f"))->read(0, 100)->view()); };
    ASSERT_TRUE(write("old"));
    machine.remember_disk();
    ASSERT_TRUE(write("new"));
    machine.roll_back_disk();
    EXPECT_EQ(read(), "old");
    machine.flip_disk_bits("f", 1);
    EXPECT_NE(read(), "old");

    const auto store = disk.open_store("store").value();
    ASSERT_TRUE(store->write(std::array{StoreChange{"key", "value"}}));
    machine.flip_disk_bits("store", 1);
    EXPECT_EQ(store->get("key").error().code, Code::corrupt);

    machine.set_disk_capacity(12);
    EXPECT_EQ(write("far too long").error().code, Code::no_space);
    const Instant before = world->loop().now();
    machine.stall_disk(3s);
    ASSERT_TRUE(write("ok"));
    EXPECT_GE(world->loop().now(), before + 3s);
  });
}

}  // namespace
}  // namespace wick::sim
