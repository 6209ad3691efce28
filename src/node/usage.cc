#include "node/usage.h"

#include <unistd.h>

#include <filesystem>
#include <fstream>

// Null in a program that does not use jemalloc.
extern "C" [[gnu::weak, gnu::visibility("default")]] int mallctl(const char* name, void* old,
                                                                 size_t* old_size, void* value, size_t size);

namespace wick {

void return_freed_memory_in_background() {
  if (mallctl == nullptr) return;
  size_t threads = 1;
  bool enabled = true;
  mallctl("max_background_threads", nullptr, nullptr, &threads, sizeof threads);
  mallctl("background_thread", nullptr, nullptr, &enabled, sizeof enabled);
}

void keep_usage_gauges(Loop& loop) {
  for (;; loop.sleep_for(10s)) {
    int64_t mapped = 0;
    int64_t resident = 0;
    int64_t descriptors = 0;
    loop.offload([&] {
      std::ifstream("/proc/self/statm") >> mapped >> resident;
      std::error_code error;
      for (std::filesystem::directory_iterator at("/proc/self/fd", error); at != decltype(at)();
           at.increment(error)) {
        ++descriptors;
      }
    });
    loop.counter("process_resident_bytes") = resident * ::sysconf(_SC_PAGESIZE);
    loop.counter("process_descriptors") = descriptors;
  }
}

}  // namespace wick
