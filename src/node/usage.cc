#include "node/usage.h"

#include <unistd.h>

#include <filesystem>
#include <fstream>

// Null in a program that does not use jemalloc.
extern "C" [[gnu::weak, gnu::visibility("default")]] int mallctl(const char* name, void* old,
                                                                 size_t* old_size, void* value, size_t size);

namespace wick {
namespace {

// jemalloc does this for a thread only while it allocates, so each idle one would keep its largest burst. Its
// own background thread is no cure: that sleeps by the wall clock, and a jump can stop it for good.
void release_old_free_pages() {
  if (mallctl != nullptr) mallctl("arena.4096.decay", nullptr, nullptr, nullptr, 0);  // 4096 means all.
}

}  // namespace

void tend_usage(Loop& loop) {
  for (;; loop.sleep_for(10s)) {
    int64_t mapped = 0;
    int64_t resident = 0;
    int64_t descriptors = 0;
    loop.offload([&] {
      release_old_free_pages();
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
