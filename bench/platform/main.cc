// Measures the platform layer by itself.
//
//   bench_platform threads
//   bench_platform store FOLDER NAMES     (FOLDER must not exist; it is removed afterwards)
#include <fmt/core.h>
#include <sys/resource.h>

#include <deque>

#include "platform/encoding.h"
#include "platform/linux/disk.h"
#include "platform/random.h"
#include "wick/linux_loop.h"
#include "wick/threads.h"

namespace wick {
namespace {

constexpr size_t kRepeats = 2'000'000;
constexpr size_t kStores = 12;
constexpr size_t kBatch = 100;
constexpr size_t kValueBytes = 120;
constexpr size_t kLookups = 200'000;

template <typename Step>
void time_each(Loop& loop, std::string_view what, size_t count, Step step) {
  const Instant start = loop.now();
  for (size_t i = 0; i < count; ++i) step(i);
  fmt::print("{:<44}{:>10.0f} ns\n", what, (loop.now() - start) / 1.0ns / count);
}

void measure_threads(Loop& loop) {
  Threads threads(loop);
  time_each(loop, "spawn, run and join a thread", kRepeats, [&](size_t) {
    threads.spawn([] {});
    threads.join();
  });

  Signal never(loop);
  time_each(loop, "spawn, block and cancel a thread", kRepeats / 20, [&](size_t) {
    threads.spawn([&] { never.wait(); });
    loop.yield();
    threads.cancel();
  });

  std::deque<Timer> timers;
  const Instant later = loop.now() + 1h;
  for (size_t i = 0; i < 100'000; ++i) timers.emplace_back(loop, [] {}).start(later);
  time_each(loop, "restart one of 100,000 timers", kRepeats, [&](size_t) {
    timers[loop.random_below(timers.size())].start(later + Duration(loop.random_below(1'000'000'000)));
  });
  time_each(loop, "offload and come back", kRepeats / 100, [&](size_t) { loop.offload([] {}); });
}

// Like a directory's entry: a hundred to a folder, with a value that does not compress.
StoreChange name_number(uint64_t number) {
  std::array<uint8_t, kValueBytes> value{};
  Random(number).fill(value);
  return {big_endian(Random(number / kBatch).next()) + fmt::format("frame.{:04}.exr", number % kBatch),
          std::string(view_of(value))};
}

void measure_store(Loop& loop, const std::filesystem::path& folder, size_t names) {
  const auto disk = open_linux_disk(loop, folder).value();
  std::array<std::unique_ptr<Store>, kStores> stores;
  const auto open = [&](size_t i) {
    stores[i].reset();
    stores[i] = disk->open_store(std::to_string(i)).value();
  };
  time_each(loop, "create a store", kStores, open);
  time_each(loop, "write a batch of 100 names", names / kBatch, [&](size_t i) {
    std::vector<StoreChange> batch(kBatch);
    for (size_t j = 0; j < kBatch; ++j) batch[j] = name_number(i * kBatch + j);
    stores[i % kStores]->write(batch).value();
  });
  for (const auto& store : stores) store->flush().value();
  time_each(loop, "close and reopen a full store", kStores, open);

  const auto look_up = [&](uint64_t number, bool present) {
    const StoreChange name = name_number(number);
    const auto found = stores[number / kBatch % kStores]->get(present ? name.key : name.key + "~").value();
    WICK_CHECK(present ? found == name.value : !found);
  };
  const size_t written = names / kBatch * kBatch;
  time_each(loop, "look up any name", kLookups, [&](size_t) { look_up(loop.random_below(written), true); });
  time_each(loop, "look up a missing name", kLookups,
            [&](size_t) { look_up(loop.random_below(written), false); });
  time_each(loop, "look up one of 1,000 busy names", kLookups,
            [&](size_t i) { look_up(i % 1000 * (written / 1000), true); });

  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  fmt::print("{:<44}{:>10} MiB\n", "peak memory", usage.ru_maxrss >> 10);
}

}  // namespace
}  // namespace wick

int main(int count, char** words) {
  const std::vector<std::string> arguments(words + 1, words + count);
  const auto loop = wick::LinuxLoop::create();
  if (arguments == std::vector<std::string>{"threads"}) {
    loop->run([&] { wick::measure_threads(*loop); });
  } else if (count == 4 && arguments[0] == "store" && !std::filesystem::exists(arguments[1]) &&
             std::atoll(words[3]) >= 1000) {
    loop->run([&] { wick::measure_store(*loop, arguments[1], std::atoll(words[3])); });
    std::filesystem::remove_all(arguments[1]);
  } else {
    fmt::print(stderr, "usage: bench_platform threads | store NEW_FOLDER NAMES (at least 1000)\n");
    return 2;
  }
}
