#include "replica/storage/write_ahead_log.h"

#include <gtest/gtest.h>

#include "platform/sim/memory_disk.h"
#include "platform/sim/world.h"
#include "support/expect.h"

namespace wick::test {
namespace {

using replica::WriteAheadLog;

constexpr uint64_t kSector = 4096;

class LogOnDisk : public testing::Test {
 protected:
  void run(const std::function<void()>& body) {
    world_->run([&] {
      bool done = false;
      machine_.start([&] {
        body();
        done = true;
      });
      while (!done) world_->loop().sleep_for(1s);
    });
  }

  // One frame for each letter; a capital starts the other file.
  void write(std::string_view letters) {
    WriteAheadLog log = must(WriteAheadLog::open(machine_.loop(), machine_.disk(), [](std::string_view) {}));
    for (const char letter : letters)
      must(log.append(Bytes(std::string(100, letter)), std::isupper(letter) != 0));
  }

  std::string read() {
    std::string letters;
    must(WriteAheadLog::open(machine_.loop(), machine_.disk(),
                             [&](std::string_view frame) { letters += frame[0]; }));
    return letters;
  }

  std::unique_ptr<DiskFile> file(int number) {
    return must(machine_.disk().open_file("replica/log/" + std::to_string(number)));
  }
  void spoil(int number, uint64_t frame) {
    must(file(number)->write(frame * kSector + 40, std::array{Bytes("?")}, true));
  }
  void fail_to_append(WriteAheadLog& log, char letter) {
    auto& disk = dynamic_cast<sim::MemoryDisk&>(machine_.disk());
    disk.set_pool_full(true);
    EXPECT_CODE(log.append(Bytes(std::string(10 * kSector, letter)), std::isupper(letter) != 0),
                Code::no_space);
    disk.set_pool_full(false);
  }
  void forget_cache() { dynamic_cast<sim::MemoryDisk&>(machine_.disk()).lose_power(); }
  bool set_aside() { return !must(machine_.disk().list("replica/log.damaged")).empty(); }

  std::unique_ptr<sim::World> world_ = sim::World::create(1);
  sim::Machine& machine_ = world_->add_machine("s1");
};

TEST_F(LogOnDisk, KeepsTheFramesOfItsLastTwoTurns) {
  run([&] {
    write("abcdEf");
    EXPECT_EQ(read(), "abcdEf");
    write("gHi");
    EXPECT_EQ(read(), "EfgHi");
    EXPECT_FALSE(set_aside());
  });
}

TEST_F(LogOnDisk, AFrameWhoseSyncFailedLeavesNoHoleBeforeLaterOnes) {
  run([&] {
    write("ab");
    for (const char letter : std::string_view("cdefGHIJ")) {
      WriteAheadLog log =
          must(WriteAheadLog::open(machine_.loop(), machine_.disk(), [](std::string_view) {}));
      fail_to_append(log, letter);
      write("z");
      const std::string acknowledged = read();
      forget_cache();
      EXPECT_EQ(read(), acknowledged);
      EXPECT_TRUE(acknowledged.ends_with('z'));
    }
    EXPECT_FALSE(set_aside());
  });
}

TEST_F(LogOnDisk, AHoleThatTheCacheStillHidesIsFilledFromIt) {
  run([&] {
    write("abc");
    ASSERT_EQ(dynamic_cast<sim::MemoryDisk&>(machine_.disk()).rot(std::string(100, 'b')), 1);
    EXPECT_EQ(read(), "abc");
    forget_cache();
    EXPECT_EQ(read(), "abc");
  });
}

TEST_F(LogOnDisk, ATornLastFrameIsDropped) {
  run([&] {
    write("abc");
    spoil(0, 2);
    write("d");
    EXPECT_EQ(read(), "abd");
    write("E");
    spoil(1, 0);
    EXPECT_EQ(read(), "abd");
    EXPECT_FALSE(set_aside());
  });
}

TEST_F(LogOnDisk, ATornSectorTakesNoEarlierFrame) {
  run([&] {
    write("abc");
    const size_t last = must(file(0)->read(0, file(0)->size())).view().find(std::string(100, 'c'));
    must(file(0)->write(last - last % kSector, std::array{Bytes(std::string(kSector, '?'))}, true));
    EXPECT_EQ(read(), "ab");
    EXPECT_FALSE(set_aside());
  });
}

TEST_F(LogOnDisk, GoesOnInANewSectorAfterTheCloserFramesOfTheFirstRelease) {
  run([&] {
    write("abc");
    std::string packed;
    for (int frame = 0; frame < 3; ++frame) packed += must(file(0)->read(frame * kSector, 512)).view();
    must(file(0)->truncate(0));
    must(file(0)->write(0, std::array{Bytes(packed + std::string(512, '\0'))}, true));
    write("de");
    EXPECT_EQ(read(), "abcde");
    EXPECT_EQ(must(file(0)->read(0, kSector)).view(), packed + std::string(kSector - packed.size(), '\0'));
  });
}

TEST_F(LogOnDisk, ABadFrameBeforeAGoodOneIsDamage) {
  run([&] {
    for (const auto& [number, frame] : {std::pair(1, 0), std::pair(1, 1)}) {
      write("abCde");
      spoil(number, frame);
      EXPECT_EQ(read(), "");
      EXPECT_TRUE(set_aside());
    }
  });
}

TEST_F(LogOnDisk, DataThatLooksLikeAFrameIsNotOne) {
  run([&] {
    write("abcdef");
    const Bytes foreign = must(file(0)->read(5 * kSector, kSector));
    must(machine_.disk().remove("replica"));
    write("ab");
    must(file(0)->write(3 * kSector, std::array{foreign}, true));
    EXPECT_EQ(read(), "ab");
  });
}

}  // namespace
}  // namespace wick::test
