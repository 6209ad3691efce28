#include <fmt/core.h>
#include <gmock/gmock.h>

#include <fstream>

#include "platform/both_forms.h"

namespace wick {
namespace {

using testing::ElementsAre;

WICK_ON_BOTH_FORMS(DiskTest);

std::string key_of(int i) { return fmt::format("key{:07}", i); }

void fill(Store& store, int count) {
  std::vector<StoreChange> batch;
  batch.reserve(count);
  for (int i = 0; i < count; ++i) batch.push_back({key_of(i), std::to_string(i)});
  ASSERT_TRUE(store.write(batch));
  ASSERT_TRUE(store.flush());
}

Result<int> count_keys(StoreReader& reader) {
  int count = 0;
  WICK_TRY(reader.scan("key", "kez", [&](std::string_view key, std::string_view) {
    EXPECT_EQ(key, key_of(count));
    return ++count > 0;
  }));
  return count;
}

TEST_P(DiskTest, AFileThatHasLostItsNameCannotBeSynced) {
  run_with_disk([](Loop&, Disk& disk) {
    const auto file = disk.open_file("folder/file").value();
    const std::array piece{Bytes("bytes")};
    EXPECT_TRUE(file->write(0, piece, true));
    EXPECT_EQ(file->has_its_name(), true);
    ASSERT_TRUE(disk.remove("folder"));
    EXPECT_EQ(file->has_its_name(), false);
    EXPECT_FALSE(file->write(0, piece, true));
    ASSERT_TRUE(disk.open_file("folder/file"));
    EXPECT_EQ(file->has_its_name(), false);
    EXPECT_FALSE(file->sync());
  });
}

TEST(LinuxStore, ItsCacheFollowsWhatIsStoredAndNotWhatWasWritten) {
  const ScratchFolder folder;
  const auto loop = LinuxLoop::create();
  loop->run([&] {
    const auto disk = open_linux_disk(*loop, folder.path()).value();
    const auto store = disk->open_store("store").value();
    const auto write = [&](int first) {
      std::vector<StoreChange> megabyte(256);
      for (StoreChange& change : megabyte) {
        change = {key_of(first++), std::string(4096, 0)};
        for (char& byte : *change.value) byte = static_cast<char>(loop->random_below(256));
      }
      ASSERT_TRUE(store->write(megabyte) && store->flush());
    };
    const auto cached = [&] {
      loop->sleep_for(1s);
      EXPECT_TRUE(store->write({}));
      return loop->counter("store_cache_bytes");
    };
    for (int round = 0; round < 48; ++round) write(0);
    EXPECT_LT(cached(), 32 << 20);
    for (int round = 0; round < 48; ++round) write(256 * round);
    EXPECT_GT(cached(), 40 << 20);
  });
}

TEST(LinuxStore, ErasedKeysLeaveTheLoopAndAreSoonDropped) {
  constexpr int kErased = 100'000;
  const ScratchFolder folder;
  const auto loop = LinuxLoop::create();
  loop->run([&] {
    const auto disk = open_linux_disk(*loop, folder.path()).value();
    const auto store = disk->open_store("store").value();
    const auto scan_leaves_loop = [&] {
      const int64_t before = loop->counter("store_read_misses_total");
      std::vector<std::string> keys;
      EXPECT_TRUE(store->scan("key", "kez", [&](std::string_view key, std::string_view) {
        keys.emplace_back(key);
        return true;
      }));
      EXPECT_THAT(keys, ElementsAre(key_of(0), key_of(kErased + 1)));
      return loop->counter("store_read_misses_total") > before;
    };
    fill(*store, kErased + 2);
    std::vector<StoreChange> erasures;
    for (int key = 1; key <= kErased; ++key) erasures.push_back({key_of(key), std::nullopt});
    ASSERT_TRUE(store->write(erasures));
    EXPECT_TRUE(scan_leaves_loop());
    ASSERT_TRUE(store->flush());
    for (const Instant deadline = loop->now() + 1min; scan_leaves_loop(); loop->sleep_for(20ms))
      ASSERT_LT(loop->now(), deadline);
  });
}

// Tables that do not overlap end up side by side in one level.
TEST(LinuxStore, AScanGoesOnFromACachedTableIntoAColdOne) {
  constexpr int kTables = 12;
  constexpr int kKeysInEach = 100;
  const ScratchFolder folder;
  const auto loop = LinuxLoop::create();
  loop->run([&] {
    for (const bool reopened : {false, true}) {
      const auto disk = open_linux_disk(*loop, folder.path()).value();
      const auto store = disk->open_store("store").value();
      for (int key = 0; key < kTables * kKeysInEach && !reopened; ++key) {
        const StoreChange change{key_of(key), "value"};
        ASSERT_TRUE(store->write({&change, 1}));
        ASSERT_TRUE((key + 1) % kKeysInEach != 0 || store->flush());
      }
      loop->sleep_for(200ms);
      ASSERT_TRUE(store->get(key_of(0)));
      // The newest tables may not have been moved down yet, and a cold one there would be noticed.
      for (int table = 4; table < kTables; ++table) ASSERT_TRUE(store->get(key_of(table * kKeysInEach)));
      EXPECT_EQ(count_keys(*store).value(), kTables * kKeysInEach);
    }
  });
}

TEST_P(DiskTest, AFileKeepsWhatWasWritten) {
  run_with_disk([](Loop&, Disk& disk) {
    auto file = disk.open_file("a/b/log").value();
    const std::vector<Bytes> pieces(2000, Bytes("xy"));
    ASSERT_TRUE(file->write(2, pieces, true));
    EXPECT_EQ(file->size(), 4002);
    ASSERT_TRUE(file->truncate(4001));
    file = disk.open_file("a/b/log").value();
    EXPECT_EQ(file->read(0, 4)->view(), std::string_view("\0\0xy", 4));
    EXPECT_EQ(file->read(3998, 100)->view(), "xyx");
    EXPECT_TRUE(file->read(5000, 1)->empty());
  });
}

TEST_P(DiskTest, TheDeviceGivesAnyRange) {
  run_with_disk([](Loop&, Disk& disk) {
    std::string text;
    for (int i = 0; i < 3000; ++i) text += key_of(i);
    const auto file = disk.open_file("file").value();
    ASSERT_TRUE(file->write(0, std::array{Bytes(text)}, true));
    for (const size_t offset : {0, 1, 4095, 4096, 28'672, 29'999, 30'000}) {
      for (const size_t size : {1, 4096, 9000, 1 << 20})
        EXPECT_EQ(file->read_device(offset, size, DiskPriority::scrub)->view(), text.substr(offset, size));
    }
    EXPECT_TRUE(file->read_device(50'000, 1, DiskPriority::scrub)->empty());
  });
}

TEST_P(DiskTest, NamesAreListedRenamedAndRemoved) {
  run_with_disk([](Loop&, Disk& disk) {
    for (const char* name : {"a/1", "a/2", "a.txt", "b/3"}) ASSERT_TRUE(disk.open_file(name));
    EXPECT_THAT(*disk.list(""), ElementsAre("a", "a.txt", "b"));
    ASSERT_TRUE(disk.rename("a", "b"));
    EXPECT_THAT(*disk.list("b"), ElementsAre("1", "2"));
    EXPECT_TRUE(disk.list("a")->empty());
    EXPECT_EQ(disk.rename("a", "c").error().code, Code::not_found);
    ASSERT_TRUE(disk.remove("b"));
    ASSERT_TRUE(disk.remove("never"));
    EXPECT_THAT(*disk.list(""), ElementsAre("a.txt"));
    EXPECT_GT(disk.space("absent")->free, 0);
  });
}

TEST_P(DiskTest, AReopenedStoreAnswersFromColdTables) {
  run_with_disk([](Loop& loop, Disk& disk) {
    constexpr int kCount = 100'000;
    fill(*disk.open_store("store").value(), kCount);
    // A compaction's tables are not cached as a flush's are, and neither are those of a renamed store.
    for (int round = 0; round < 5; ++round) fill(*disk.open_store("store").value(), kCount / 10);
    ASSERT_TRUE(disk.rename("store", "moved"));
    const auto store = disk.open_store("moved").value();
    for (int probe = 0; probe < 300; ++probe) {
      const int i = static_cast<int>(loop.random_below(kCount));
      ASSERT_EQ(store->get(key_of(i)).value(), std::to_string(i));
      ASSERT_EQ(store->get(key_of(i) + "x").value(), std::nullopt);
    }
    EXPECT_EQ(count_keys(*store).value(), kCount);
  });
}

TEST_P(DiskTest, ASnapshotIgnoresLaterWrites) {
  run_with_disk([](Loop&, Disk& disk) {
    const auto store = disk.open_store("store").value();
    fill(*store, 3);
    const auto snapshot = store->snapshot();
    const std::vector<StoreChange> batch{{key_of(2), std::nullopt}, {key_of(0), ""}};
    ASSERT_TRUE(store->write(batch));
    EXPECT_EQ(count_keys(*store).value(), 2);
    EXPECT_EQ(store->get(key_of(0)).value(), "");
    EXPECT_EQ(count_keys(*snapshot).value(), 3);
    EXPECT_EQ(snapshot->get(key_of(0)).value(), "0");
  });
}

void flip_byte(const std::filesystem::path& path, uint64_t offset) {
  std::fstream file(path, std::ios::in | std::ios::out | std::ios::binary);
  const int byte = file.seekg(offset).get();
  file.seekp(offset).put(static_cast<char>(byte ^ 0x10));
}

// Calls `damage` on the folder of a closed store, then expects every answer to be right or `corrupt`.
void expect_noticed(const std::function<void(const std::filesystem::path&)>& damage) {
  constexpr int kCount = 5000;
  const ScratchFolder folder;
  const auto loop = LinuxLoop::create();
  loop->run([&] {
    fill(*open_linux_disk(*loop, folder.path()).value()->open_store("store").value(), kCount);
    damage(folder.path() / "store");
    const auto disk = open_linux_disk(*loop, folder.path()).value();
    const auto read_all = [&]() -> Result<void> {
      const auto store = WICK_TRY(disk->open_store("store"));
      for (int i = 0; i < kCount; ++i) {
        const auto value = WICK_TRY(store->get(key_of(i)));
        if (value != std::to_string(i)) return fail(Code::invalid, "a wrong answer for " + key_of(i));
      }
      return {};
    };
    const Result<void> result = read_all();
    ASSERT_FALSE(result);
    EXPECT_EQ(result.error().code, Code::corrupt) << result.error().message;
  });
}

std::filesystem::path file_in(const std::filesystem::path& folder, std::string_view part) {
  for (const auto& entry : std::filesystem::directory_iterator(folder)) {
    if (entry.path().filename().string().contains(part)) return entry.path();
  }
  return {};
}

TEST(RocksStoreTest, DamageIsCorruptionAndNeverAbsence) {
  for (const char* part : {".sst", "MANIFEST", "CURRENT"}) {
    SCOPED_TRACE(part);
    expect_noticed([&](const auto& folder) { std::filesystem::remove(file_in(folder, part)); });
    for (const int tenths : {1, 5, 8}) {
      SCOPED_TRACE(tenths);
      expect_noticed([&](const auto& folder) {
        flip_byte(file_in(folder, part), std::filesystem::file_size(file_in(folder, part)) * tenths / 10);
      });
    }
  }
}

}  // namespace
}  // namespace wick
