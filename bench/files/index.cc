// Measures the index of one disk, which is told of files of 2.25 MiB that are never written.
//
//   bench_index FOLDER GIGABYTES     (FOLDER must not exist; it is removed afterwards)
#include <fmt/core.h>

#include <ctime>

#include "platform/linux/disk.h"
#include "platform/random.h"
#include "servers/storage/chunk_index.h"
#include "wick/linux_loop.h"

namespace wick::files {
namespace {

constexpr size_t kChunksInAFile = 9;
constexpr size_t kFilesInAVolume = 114;
constexpr size_t kLookups = 100'000;

// The root is last.
std::vector<Record> records_of(uint64_t file) {
  Random random(file);
  BlobId blob;
  random.fill(blob);
  std::vector<Record> records(kChunksInAFile + 1, {blob, {}});
  for (uint64_t place = file % kFilesInAVolume * records.size(); Record & record : records) {
    random.fill(record.chunk.hash);
    record.location = {Random(file / kFilesInAVolume).next(), place++ * (kRecordHeaderSize + kChunkSize),
                       kChunkSize};
  }
  records.back().file_size = kChunksInAFile * kChunkSize;
  records.back().stamp = random.next();
  return records;
}

double core_seconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

void measure(Loop& loop, const std::filesystem::path& folder, uint64_t files) {
  const auto disk = open_linux_disk(loop, folder).value();
  ChunkIndex index(loop, *disk, disk->open_store("index").value());
  for (uint64_t file = 0; file < files; ++file) {
    const std::vector<Record> records = records_of(file);
    // A rebuild looks for each chunk before it adds it.
    for (const Record& record : records)
      WICK_CHECK(!index.location_of(record.blob, record.chunk.hash).value());
    WICK_CHECK(index.add(records.back().location.volume, 0, records));
  }
  WICK_CHECK(index.flush());
  fmt::print("{} files, built in {:.0f} core-seconds\n", files, core_seconds());
  // Compactions go on for a while.
  for (double before = 0; core_seconds() > before + 0.1; loop.sleep_for(2s)) before = core_seconds();
  WICK_CHECK(index.add(0, 0, {}));
  uint64_t bytes = 0;
  for (const auto& table : std::filesystem::directory_iterator(folder / "index")) bytes += table.file_size();
  fmt::print("{:.0f} MB on disk, {:.1f} MB in memory\n", static_cast<double>(bytes) / 1e6,
             static_cast<double>(loop.counter("store_index_bytes")) / 1e6);

  for (const bool present : {true, false}) {
    const double start = core_seconds();
    for (size_t count = 0; count < kLookups; ++count) {
      const Record record = records_of(loop.random_below(files) + (present ? 0 : files)).front();
      WICK_CHECK(index.location_of(record.blob, record.chunk.hash).value().has_value() == present);
    }
    fmt::print("a chunk that is {}: {:.1f} us\n", present ? "here" : "on another disk",
               (core_seconds() - start) * 1e6 / kLookups);
  }
}

}  // namespace
}  // namespace wick::files

int main(int argc, char** argv) {
  using namespace wick::files;
  const uint64_t gigabytes = argc == 3 ? std::strtoull(argv[2], nullptr, 10) : 0;
  if (gigabytes == 0 || std::filesystem::exists(argv[1])) {
    fmt::print(stderr, "usage: bench_index NEW_FOLDER GIGABYTES\n");
    return 2;
  }
  const auto loop = wick::LinuxLoop::create();
  loop->run([&] { measure(*loop, argv[1], gigabytes * 1'000'000'000 / (kChunksInAFile * kChunkSize)); });
  std::filesystem::remove_all(argv[1]);
}
