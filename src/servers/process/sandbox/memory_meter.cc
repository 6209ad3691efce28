#include "servers/process/sandbox/memory_meter.h"

#include <fcntl.h>
#include <linux/kcmp.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>

#include <algorithm>
#include <filesystem>

#include "platform/linux/read_file.h"
#include "servers/process/sandbox/system.h"

namespace wick::process {
namespace {

// A file under /proc/PID, and the lines in it that count.
struct Source {
  const char* file;
  const char* anonymous;
  const char* swapped;
  const char* shared;
};

// The first counts a page once for each process that has it. The second is exact, but walks page tables.
constexpr Source kQuick{"/status", "\nRssAnon:", "\nVmSwap:", "\nRssShmem:"};
constexpr Source kExact{"/smaps_rollup", "\nPss_Anon:", "\nSwapPss:", "\nPss_Shmem:"};

// True of a child between `vfork` and `exec`.
bool borrows_parents_memory(const std::filesystem::path& process) {
  const uint64_t parent = number_after(read_file(AT_FDCWD, process / "status"), "\nPPid:");
  return syscall(SYS_kcmp, std::stoi(process.filename()), parent, KCMP_VM, 0, 0) == 0;
}

uint64_t measure(const Source& source) {
  uint64_t own = 0;
  uint64_t shared = 0;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator("/proc", error)) {
    if (std::atoi(entry.path().filename().c_str()) <= 1) continue;
    if (&source == &kExact && borrows_parents_memory(entry.path())) continue;
    const std::string text = read_file(AT_FDCWD, entry.path().string() + source.file);
    own += (number_after(text, source.anonymous) + number_after(text, source.swapped)) * 1024;
    shared += number_after(text, source.shared) * 1024;
  }
  struct statvfs temporary{};
  statvfs("/tmp", &temporary);
  // The larger of the two counts, because shared memory is usually a mapped file in /tmp, which a sum would
  // count twice.
  return own + std::max(shared, (temporary.f_blocks - temporary.f_bfree) * temporary.f_frsize);
}

uint64_t growth_of_segments(const proto::Plan& plan) {
  constexpr uint64_t kBlock = 512;
  uint64_t growth = 0;
  for (const proto::Plan::Segment& segment : plan.segments()) {
    struct stat status{};
    if (!segment.writable() || stat(("/segments/" + segment.name()).c_str(), &status) != 0) continue;
    growth += std::max(status.st_blocks * kBlock, segment.size()) - segment.size();
  }
  return growth;
}

}  // namespace

bool MemoryMeter::over_limit() {
  const uint64_t growth = growth_of_segments(plan_);
  uint64_t used = growth + measure(kQuick);
  if (used > plan_.memory()) used = growth + measure(kExact);
  peak_ = std::max(peak_, used);
  return used > plan_.memory();
}

}  // namespace wick::process
