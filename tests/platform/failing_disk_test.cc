// This program's own `write`, `fdatasync`, `open`, `stat` and `pread` stand in for the C library's, so that a
// store's disk can fail.
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cstdarg>

#include "platform/bad_sectors.h"
#include "platform/both_forms.h"

namespace {

// How many more writes succeed. From then on all fail.
constexpr int kAll = INT32_MAX;
std::atomic<int> good_writes = kAll;
std::atomic<bool> syncs_fail = false;
// How many more opens, stats and reads succeed before one fails. Negative once it has.
std::atomic<int> good_reads = -1;

bool read_fails() {
  if (good_reads < 0) return false;
  if (good_reads-- > 0) return false;
  errno = EIO;
  return true;
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" [[gnu::visibility("default")]] ssize_t write(int descriptor, const void* bytes, size_t size) {
  struct stat status = {};
  if (good_writes == kAll || descriptor <= STDERR_FILENO || fstat(descriptor, &status) != 0 ||
      !S_ISREG(status.st_mode))
    return syscall(SYS_write, descriptor, bytes, size);
  // The last that succeeds is cut short.
  if (const int left = good_writes--; left > 0)
    return syscall(SYS_write, descriptor, bytes, left == 1 ? (size + 1) / 2 : size);
  errno = ENOSPC;
  return -1;
}

extern "C" [[gnu::visibility("default")]] int fdatasync(int descriptor) {
  if (!syncs_fail) return static_cast<int>(syscall(SYS_fdatasync, descriptor));
  errno = EIO;
  return -1;
}

extern "C" [[gnu::visibility("default")]] int open(const char* path, int flags, ...) {
  va_list rest;
  va_start(rest, flags);
  const mode_t mode = va_arg(rest, mode_t);
  va_end(rest);
  return (flags & O_ACCMODE) == O_RDONLY && read_fails() ? -1 : openat(AT_FDCWD, path, flags, mode);
}

extern "C" [[gnu::visibility("default")]] int stat(const char* path, struct stat* status) noexcept {
  return read_fails() ? -1 : fstatat(AT_FDCWD, path, status, 0);
}

extern "C" [[gnu::visibility("default")]] ssize_t pread(int descriptor, void* out, size_t size,
                                                        off_t offset) {
  return read_fails() ? -1 : syscall(SYS_pread64, descriptor, out, size, offset);
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)

namespace wick {
namespace {

constexpr int kBatches = 8;  // Enough flushes to start a compaction.

void with_store(const std::filesystem::path& folder, const std::function<void(Loop&, Store&)>& body) {
  const auto loop = LinuxLoop::create();
  loop->run([&] {
    const auto disk = open_linux_disk(*loop, folder).value();
    body(*loop, *disk->open_store("store").value());
  });
}

Result<void> save(Store& store, int batch) {
  const std::array<StoreChange, 2> changes{
      {{std::to_string(batch), "kept"}, {"last", std::to_string(batch)}}};
  WICK_TRY(store.write(changes));
  return store.flush();
}

int batches_kept(const std::filesystem::path& folder) {
  int kept = 0;
  with_store(folder, [&](Loop&, Store& store) {
    while (store.get(std::to_string(kept)).value()) ++kept;
    EXPECT_EQ(store.get("last").value(), std::to_string(kept - 1));
  });
  return kept;
}

// A flush writes its table once and the manifest twice, and the fourth flush starts a compaction.
using FullDisk = testing::TestWithParam<int>;
INSTANTIATE_TEST_SUITE_P(, FullDisk, testing::Range(0, 18));

TEST_P(FullDisk, AStoreSaysSoAndThenGoesOnAndKeepsWhatItFlushed) {
  const ScratchFolder folder;
  with_store(folder.path(), [](Loop& loop, Store& store) {
    good_writes = GetParam();
    int refusals = 0;
    for (int batch = 0; batch < kBatches; ++batch) {
      for (Result<void> saved; !(saved = save(store, batch)); loop.sleep_for(100ms)) {
        ASSERT_EQ(saved.error().code, Code::no_space);
        ASSERT_LT(++refusals, 300);
        if (refusals == 3) good_writes = kAll;
      }
    }
    EXPECT_GE(refusals, 3);
  });
  EXPECT_EQ(batches_kept(folder.path()), kBatches);
}

TEST(FailingDisk, AStoreWhoseBuffersAreFullRefusesWritesAndCanStillClose) {
  const ScratchFolder folder;
  with_store(folder.path(), [](Loop&, Store& store) {
    ASSERT_TRUE(save(store, 0));
    good_writes = 0;
    Result<void> written;
    for (int key = 0; key < 200 && written; ++key)
      written = store.write({{{"k" + std::to_string(key), std::string(1 << 20, 'x')}}});
    ASSERT_FALSE(written);
    EXPECT_EQ(written.error().code, Code::no_space);
  });
  good_writes = kAll;
  EXPECT_EQ(batches_kept(folder.path()), 1);
}

TEST(FailingDisk, NoSingleFailedReadPassesForDamage) {
  const ScratchFolder folder;
  with_store(folder.path(), [](Loop&, Store& store) {
    for (int batch = 0; batch < 3; ++batch) ASSERT_TRUE(save(store, batch));
  });
  const auto loop = LinuxLoop::create();
  loop->run([&] {
    const auto disk = open_linux_disk(*loop, folder.path()).value();
    for (int first = 0; good_reads < 0; ++first) {
      const std::string copy = std::to_string(first);
      std::filesystem::copy(folder.path() / "store", folder.path() / copy);
      good_reads = first;
      const auto store = disk->open_store(copy);
      const Result<void> read = store ? (*store)->verify() : fail(store.error());
      EXPECT_TRUE(read || (read.error().code == Code::io && is_disk_failure(read.error().message)))
          << read.error().message;
    }
    good_reads = -1;
  });
}

TEST(FailingDisk, AFailedSyncEndsTheProcessAndWhatWasFlushedIsKept) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  // The dying process runs this test from its start, and must use the first one's folder.
  const ScratchFolder folder;
  setenv("WICK_TEST_FOLDER", folder.path().c_str(), /*replace=*/0);
  const auto fail_a_sync = [&](Loop&, Store& store) {
    std::filesystem::remove(folder.path());
    ASSERT_TRUE(save(store, 0));
    syncs_fail = true;
    std::ignore = save(store, 1);
  };
  EXPECT_EXIT(with_store(std::getenv("WICK_TEST_FOLDER"), fail_a_sync), testing::ExitedWithCode(EXIT_FAILURE),
              "");
  EXPECT_EQ(batches_kept(folder.path()), 1);
}

}  // namespace
}  // namespace wick
