#include "servers/process/sandbox/memory_meter.h"

#include <fcntl.h>
#include <linux/kcmp.h>
#include <sys/mman.h>
#include <sys/shm.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <filesystem>
#include <sstream>

#include "platform/linux/read_file.h"
#include "servers/process/sandbox/proc_folders.h"
#include "servers/process/sandbox/system.h"

namespace wick::process {
namespace {

namespace fs = std::filesystem;

// Reading every descriptor is slow, so open `memfd`s are looked for only once in this many measurements.
constexpr uint64_t kMeasurementsForEachSearch = 10;
constexpr uint64_t kBlock = 512;

struct LiveThread {
  fs::path folder;
  std::string status;
};

// One thread of each of the job's processes. A main thread that has exited shows no memory, though the
// others still have it.
std::vector<LiveThread> live_threads() {
  std::vector<LiveThread> threads;
  const auto add_if_live = [&](const fs::path& folder) {
    std::string status = read_file(AT_FDCWD, folder / "status");
    if (!status.contains("\nRssAnon:")) return false;
    threads.push_back({folder, std::move(status)});
    return true;
  };
  any_numbered_in("/proc", [&](const fs::path& process) {
    if (process.filename() != "1" && !add_if_live(process)) any_numbered_in(process / "task", add_if_live);
    return false;
  });
  return threads;
}

// True of a child between `vfork` and `exec`.
bool borrows_parents_memory(const LiveThread& thread) {
  const uint64_t parent = number_after(thread.status, "\nPPid:");
  return syscall(SYS_kcmp, std::stoi(thread.folder.filename()), parent, KCMP_VM, 0, 0) == 0;
}

uint64_t growth_of_segments(const proto::Plan& plan) {
  uint64_t growth = 0;
  for (const proto::Plan::Segment& segment : plan.segments()) {
    struct stat status{};
    if (!segment.writable() || stat(("/segments/" + segment.name()).c_str(), &status) != 0) continue;
    growth += std::max(status.st_blocks * kBlock, segment.size()) - segment.size();
  }
  return growth;
}

}  // namespace

MemoryMeter::MemoryMeter(proto::Plan plan) : plan_(std::move(plan)) {
  const Descriptor sample(memfd_create("sample", MFD_CLOEXEC));
  if (struct stat status{}; fstat(sample.get(), &status) == 0) nameless_device_ = status.st_dev;
}

void MemoryMeter::find_memory_files() {
  memory_files_.clear();
  for (const LiveThread& thread : live_threads()) {
    std::error_code error;
    for (fs::directory_iterator at(thread.folder / "fd", error), end; at != end; at.increment(error)) {
      // The name comes first, because `stat` on a file of the name space may wait for the servers.
      std::error_code closed;
      struct stat status{};
      if (fs::read_symlink(at->path(), closed).native().starts_with("/memfd:") &&
          stat(at->path().c_str(), &status) == 0 && status.st_dev == nameless_device_) {
        memory_files_[status.st_ino] = status.st_blocks * kBlock;
      }
    }
  }
}

// What takes memory whether it is mapped or not.
uint64_t MemoryMeter::outside_processes() const {
  struct statvfs temporary{};
  statvfs("/tmp", &temporary);
  shm_info system_v{};
  shmctl(0, SHM_INFO, reinterpret_cast<shmid_ds*>(&system_v));
  uint64_t used = growth_of_segments(plan_) + (temporary.f_blocks - temporary.f_bfree) * temporary.f_frsize +
                  (system_v.shm_rss + system_v.shm_swp) * sysconf(_SC_PAGESIZE);
  for (const auto& [inode, size] : memory_files_) used += size;
  return used;
}

// It errs upwards: a page counts once for each process that has it, and so do mapped files in memory.
uint64_t MemoryMeter::measure_roughly() const {
  uint64_t used = outside_processes();
  for (const LiveThread& thread : live_threads()) {
    for (const char* line : {"\nRssAnon:", "\nVmSwap:", "\nRssShmem:"})
      used += number_after(thread.status, line) * 1024;
  }
  return used;
}

// A process's part of the shared memory that only its mappings show.
uint64_t MemoryMeter::in_mappings(const std::string& maps) const {
  uint64_t used = 0;
  bool counts = false;
  std::istringstream lines(maps);
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with("Pss:") && counts) used += number_after(line, "Pss:") * 1024;
    if (line.empty() || std::isupper(static_cast<unsigned char>(line.front())) != 0) continue;
    std::string skipped;
    std::string rights;
    std::string name;
    unsigned device_major = 0;
    unsigned device_minor = 0;
    char colon = 0;
    ino_t inode = 0;
    std::istringstream(line) >> skipped >> rights >> skipped >> std::hex >> device_major >> colon >>
        device_minor >> std::dec >> inode >> name;
    counts = rights.ends_with('s') && makedev(device_major, device_minor) == nameless_device_ &&
             !name.starts_with("/SYSV") && !memory_files_.contains(inode);
  }
  return used;
}

// This walks page tables.
uint64_t MemoryMeter::measure_exactly() const {
  uint64_t used = outside_processes();
  for (const LiveThread& thread : live_threads()) {
    if (borrows_parents_memory(thread)) continue;
    const std::string sums = read_file(AT_FDCWD, thread.folder / "smaps_rollup");
    used += (number_after(sums, "\nPss_Anon:") + number_after(sums, "\nSwapPss:")) * 1024;
    if (number_after(sums, "\nPss_Shmem:") > 0)
      used += in_mappings(read_file(AT_FDCWD, thread.folder / "smaps"));
  }
  return used;
}

bool MemoryMeter::over_limit() {
  if (++measurements_ % kMeasurementsForEachSearch == 0) find_memory_files();
  uint64_t used = measure_roughly();
  if (used > plan_.memory()) {
    find_memory_files();
    used = measure_exactly();
  }
  peak_ = std::max(peak_, used);
  return used > plan_.memory();
}

}  // namespace wick::process
