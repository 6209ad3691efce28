#include "node/memory/usage.h"

#include <unistd.h>

#include <filesystem>
#include <fstream>

#include "platform/fiber.h"

// Null in a program that does not use jemalloc.
extern "C" [[gnu::weak, gnu::visibility("default")]] int mallctl(const char* name, void* old,
                                                                 size_t* old_size, void* value, size_t size);

namespace wick {
namespace {

// Returns unused pages to Linux. jemalloc does that for a thread only while it allocates, so an idle one
// would keep its largest burst. Its own background thread does not help, because it sleeps by the wall clock,
// and a jump can stop it for good.
void release_old_free_pages() {
  if (mallctl != nullptr) mallctl("arena.4096.decay", nullptr, nullptr, nullptr, 0);  // 4096 means all.
}

int64_t heap_in_use() {
  if (mallctl == nullptr) return 0;
  uint64_t refresh = 1;
  mallctl("epoch", nullptr, nullptr, &refresh, sizeof refresh);
  size_t bytes = 0;
  size_t size = sizeof bytes;
  mallctl("stats.allocated", &bytes, &size, nullptr, 0);
  return static_cast<int64_t>(bytes);
}

}  // namespace

void release_free_pages() {
  if (mallctl != nullptr) mallctl("arena.4096.purge", nullptr, nullptr, nullptr, 0);
}

void tend_usage(Loop& loop, Duration period) {
  for (;; loop.sleep_for(period)) {
    auto spare_fibers = Fiber::take_spare();
    int64_t heap = 0;
    int64_t mapped = 0;
    int64_t resident = 0;
    int64_t descriptors = 0;
    loop.offload([&] {
      spare_fibers.clear();
      release_old_free_pages();
      heap = heap_in_use();
      std::ifstream("/proc/self/statm") >> mapped >> resident;
      std::error_code error;
      for (std::filesystem::directory_iterator at("/proc/self/fd", error); at != decltype(at)();
           at.increment(error)) {
        ++descriptors;
      }
    });
    loop.counter("process_resident_bytes") = resident * ::sysconf(_SC_PAGESIZE);
    loop.counter("process_heap_bytes") = heap;
    loop.counter("process_stacks") = Fiber::count();
    loop.counter("process_descriptors") = descriptors;
  }
}

}  // namespace wick
