// The shared index by itself: it grows, uses its room again, and never gives a reader a wrong answer.
#include <fcntl.h>
#include <fmt/format.h>
#include <gtest/gtest.h>
#include <sys/mman.h>

#include <random>
#include <thread>

#include "mount/prefetch/index_writer.h"
#include "preload/index_reader.h"

namespace wick::mount {
namespace {

using preload::Kind;

constexpr size_t kMapped = 128 << 20;
constexpr uint64_t kRoot = 100;

class Index {
 public:
  explicit Index(size_t most_bytes)
      : folder(open(testing::TempDir().c_str(), O_PATH | O_CLOEXEC)),
        writer(IndexFile::create(folder.get(), fmt::format("wick-index-{}", getpid()), most_bytes).value(),
               {.object = kRoot}),
        page_(writer.file().take_job_page()) {
    const Descriptor file(openat(folder.get(), writer.file().name().c_str(), O_RDONLY | O_CLOEXEC));
    bytes_ = static_cast<char*>(mmap(nullptr, kMapped, PROT_READ, MAP_SHARED, file.get(), 0));
    writer.set_lease_end(0, kNever);
  }
  ~Index() { munmap(bytes_, kMapped); }

  // Null if the index is full.
  IndexWriter::Directory* directory(uint64_t number) {
    const Entry entry{.name = std::to_string(number),
                      .capability = {.object = kRoot + 1 + number},
                      .kind = EntryKind::directory,
                      .mode = 0700};
    IndexWriter::Directory& root = *writer.root();
    writer.add(root, entry, entry.capability.object);
    return writer.enter(root, entry);
  }

  // A file's size is its name's number.
  void fill(uint64_t number, size_t files) {
    IndexWriter::Directory* filled = directory(number);
    if (filled == nullptr) return;
    writer.complete(*filled, files, [&] {
      for (size_t file = 0; file < files; ++file)
        writer.add(*filled, {.name = std::to_string(file), .kind = EntryKind::file, .size = file}, file);
    });
  }

  Kind ask(uint64_t directory, uint64_t file) const {
    preload::IndexReader reader(bytes_, kMapped, page_, [](std::string_view) { return preload::Origin(); });
    const Kind kind = reader.follow({preload::kRootInode}, fmt::format("{}/{}", directory, file),
                                    preload::LastLink::follow);
    if (!reader.holds_at(0)) return Kind::unknown;
    EXPECT_TRUE(kind != Kind::file || reader.found().size == file);
    return kind;
  }

  const Descriptor folder;
  IndexWriter writer;

 private:
  size_t page_;
  char* bytes_;
};

TEST(SharedIndex, GrowsToHoldManyNames) {
  Index index(64 << 20);
  for (uint64_t directory = 0; directory < 300; ++directory) index.fill(directory, 1000);
  for (uint64_t directory = 0; directory < 300; ++directory) {
    for (uint64_t file = 0; file < 1000; file += 37) ASSERT_EQ(index.ask(directory, file), Kind::file);
    ASSERT_EQ(index.ask(directory, 1000), Kind::absent);
  }
  EXPECT_LT(index.writer.file().heap_size(), 300'000 * 80);
}

TEST(SharedIndex, AChangedNameIsUnknownAndItsNeighboursAreNot) {
  Index index(1 << 20);
  index.fill(0, 1000);
  for (uint64_t file = 0; file < 1200; file += 2) index.writer.forget(kRoot + 1, std::to_string(file));
  for (uint64_t file = 0; file < 1200; ++file)
    ASSERT_EQ(index.ask(0, file), file % 2 == 0 ? Kind::unknown : file < 1000 ? Kind::file : Kind::absent);
}

TEST(SharedIndex, NamesThatComeAndGoTakeBoundedRoom) {
  Index index(64 << 20);
  index.fill(1, 100);
  for (uint64_t turn = 0; turn < 100'000; ++turn) {
    if (turn % 10'000 == 0) index.fill(0, 100);
    index.writer.forget(kRoot + 1, fmt::format("temporary{}", turn));
    index.writer.add_absence(*index.directory(0), fmt::format("missing{}", turn));
  }
  EXPECT_LT(index.writer.file().heap_size(), 512 << 10);
  EXPECT_EQ(index.ask(0, 99), Kind::file);
  EXPECT_EQ(index.ask(1, 100), Kind::absent);
}

TEST(SharedIndex, AFullOneDeniesNoNameAndStartsAfresh) {
  Index index(64 << 10);
  index.fill(0, 2000);
  for (uint64_t file = 0; file < 2000; ++file) ASSERT_NE(index.ask(0, file), Kind::absent);
  index.fill(1, 10);
  EXPECT_EQ(index.ask(1, 9), Kind::file);
  EXPECT_EQ(index.ask(0, 0), Kind::unknown);
}

// Directory N always has 10 N files, however often its records are wiped and their room is given to others.
TEST(SharedIndex, AReaderIsNeverMisledByRoomThatIsUsedAgain) {
  constexpr uint64_t kDirectories = 16;
  Index index(64 << 10);
  std::atomic<int> answers = 0;
  const std::jthread reader([&](const std::stop_token& stop) {
    for (std::minstd_rand random(1); !stop.stop_requested();) {
      const uint64_t directory = random() % kDirectories;
      const uint64_t file = random() % (10 * kDirectories);
      const Kind kind = index.ask(directory, file);
      if (kind == Kind::unknown) continue;
      EXPECT_EQ(kind, file < 10 * directory ? Kind::file : Kind::absent);
      ++answers;
    }
  });
  std::minstd_rand random(2);
  for (int turn = 0; (turn < 3000 || answers < 20'000) && !HasFailure(); ++turn) {
    const uint64_t directory = random() % kDirectories;
    index.fill(directory, 10 * directory);
    index.writer.forget(kRoot + 1 + random() % kDirectories, random() % 2 == 0 ? "" : "3");
    index.writer.forget(kRoot, std::to_string(random() % (4 * kDirectories)));
    std::this_thread::sleep_for(std::chrono::microseconds(random() % 20));
  }
}

}  // namespace
}  // namespace wick::mount
