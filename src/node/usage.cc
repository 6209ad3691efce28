#include "node/usage.h"

#include <unistd.h>

#include <filesystem>
#include <fstream>

namespace wick {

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
