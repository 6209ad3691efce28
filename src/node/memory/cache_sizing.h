// A processor's file cache takes memory that nothing else wants, and gives it back when its jobs do.
#pragma once

#include <filesystem>
#include <functional>

#include "client/files/chunk_cache.h"

namespace wick {

struct MemorySupply {
  uint64_t total = 0;
  uint64_t available = 0;  // Free, or in Linux's own caches.
};

// The machine's, or less where a cgroup above this process has a limit.
MemorySupply read_memory_supply(const std::filesystem::path& proc = "/proc",
                                const std::filesystem::path& cgroups = "/sys/fs/cgroup");

// The most that a processor's cache may take when no setting says.
size_t usual_cache_ceiling(uint64_t total_memory, size_t nodes_on_machine);

// `measure` and `release` are called off the loop. The second returns freed memory to Linux.
[[noreturn]] void keep_cache_sized(Loop& loop, files::ChunkCache& cache, size_t ceiling,
                                   const std::function<MemorySupply()>& measure,
                                   const std::function<void()>& release);

}  // namespace wick
