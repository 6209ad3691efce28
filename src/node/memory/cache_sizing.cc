#include "node/memory/cache_sizing.h"

#include <sstream>

#include "platform/linux/read_file.h"
#include "wick/session.h"

namespace wick {
namespace {

// Reading ahead needs this much, however short memory is.
constexpr size_t kLeastCapacity = 16 << 20;
// A cache this small is not worth watching, so an idle processor seldom wakes.
constexpr size_t kLeastWatched = 64 << 20;
constexpr Duration kIdlePeriod = 2s;
// A job cannot touch an eighth of a machine's memory in this time.
constexpr Duration kWatchPeriod = 100ms;
constexpr uint64_t kReserveShare = 8;
constexpr size_t kShrinkStep = 16 << 20;

// For files of lines that start with a name and a number.
uint64_t field_of(const std::string& text, std::string_view wanted) {
  std::istringstream lines(text);
  std::string name;
  for (uint64_t value = 0; lines >> name >> value; lines.ignore(INT32_MAX, '\n')) {
    if (name == wanted) return value;
  }
  return 0;
}

// 0 for "max", and for a file that is missing.
uint64_t number_in(const std::filesystem::path& file) {
  return std::strtoull(read_file(AT_FDCWD, file).c_str(), nullptr, 10);
}

void apply_limit(MemorySupply& supply, const std::filesystem::path& cgroup) {
  const uint64_t limit = number_in(cgroup / "memory.max");
  if (limit == 0) return;
  const std::string stat = read_file(AT_FDCWD, cgroup / "memory.stat");
  const uint64_t room = limit + field_of(stat, "active_file") + field_of(stat, "inactive_file");
  supply.total = std::min(supply.total, limit);
  supply.available = std::min(supply.available, room - std::min(room, number_in(cgroup / "memory.current")));
}

}  // namespace

MemorySupply read_memory_supply(const std::filesystem::path& proc, const std::filesystem::path& cgroups) {
  const std::string machine = read_file(AT_FDCWD, proc / "meminfo");
  MemorySupply supply{field_of(machine, "MemTotal:") << 10, field_of(machine, "MemAvailable:") << 10};
  constexpr std::string_view kUnified = "0::/";
  std::istringstream lines(read_file(AT_FDCWD, proc / "self/cgroup"));
  for (std::string line; std::getline(lines, line);) {
    if (!line.starts_with(kUnified)) continue;
    std::filesystem::path cgroup = cgroups;
    apply_limit(supply, cgroup);
    for (const auto& step : std::filesystem::path(line.substr(kUnified.size())))
      apply_limit(supply, cgroup /= step);
  }
  return supply;
}

size_t usual_cache_ceiling(uint64_t total_memory, size_t nodes_on_machine) {
  return std::max(total_memory / 4 / std::max<size_t>(nodes_on_machine, 1),
                  SessionOptions().file_cache_bytes);
}

void keep_cache_sized(Loop& loop, files::ChunkCache& cache, size_t ceiling,
                      const std::function<MemorySupply()>& measure, const std::function<void()>& release) {
  const size_t unwatched_capacity = std::min(ceiling, SessionOptions().file_cache_bytes);
  while (true) {
    if (cache.used() < kLeastWatched && cache.capacity() == unwatched_capacity) {
      loop.sleep_for(kIdlePeriod);
      continue;
    }
    MemorySupply supply;
    loop.offload([&] { supply = measure(); });
    const uint64_t room = cache.used() + supply.available;
    const size_t most = cache.used() < kLeastWatched ? unwatched_capacity : ceiling;
    const size_t capacity = std::clamp<size_t>(room - std::min(room, supply.total / kReserveShare),
                                               std::min(kLeastCapacity, most), most);
    const bool gives_way = capacity < cache.used();
    for (; cache.used() > capacity + kShrinkStep; loop.yield())
      cache.set_capacity(cache.used() - kShrinkStep);
    cache.set_capacity(capacity);
    if (gives_way) loop.offload(release);
    loop.sleep_for(kWatchPeriod);
  }
}

}  // namespace wick
