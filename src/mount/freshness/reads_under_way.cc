#include "mount/freshness/reads_under_way.h"

#include <algorithm>
#include <atomic>

#include "mount/files/handles.h"
#include "mount/fuse/detached.h"
#include "mount/fuse/proc_folder.h"

namespace wick::mount {
namespace {

constexpr size_t kMostAskers = 64;
constexpr Duration kFirstPause = 100us;
constexpr Duration kLongestPause = 10ms;
// Linux reports it in steps of 10 ms, for the program's time and its own.
constexpr Duration kEnoughRunTime = 30ms;

bool is_runnable_reader(const ProcFolder& proc, pid_t thread, uint64_t inode_number) {
  if (!proc.read(thread, "status").contains("\nState:\tR")) return false;
  return !proc.may_inspect(thread) ||
         std::ranges::any_of(proc.list(fmt::format("{}/fdinfo", thread)), [&](const std::string& each) {
           return field(proc.read(thread, "fdinfo/" + each), "ino") == inode_number;
         });
}

// A descriptor may have been inherited, and by any process if its opener has gone.
std::vector<pid_t> runnable_readers(const ProcFolder& proc, const std::set<pid_t>& openers,
                                    uint64_t inode_number, bool everywhere) {
  std::vector<pid_t> to_search;
  to_search.reserve(openers.size());
  for (const pid_t opener : openers)
    to_search.push_back(static_cast<pid_t>(field(proc.read(opener, "status"), "Tgid")));
  if (everywhere || std::ranges::count(to_search, 0) > 0) to_search = proc.numbers(".");
  std::vector<pid_t> found;
  for (std::set<pid_t> searched; !to_search.empty();) {
    const pid_t process = to_search.back();
    to_search.pop_back();
    if (!searched.insert(process).second) continue;
    for (const pid_t thread : proc.numbers(fmt::format("{}/task", process))) {
      if (is_runnable_reader(proc, thread, inode_number)) found.push_back(thread);
      std::ranges::copy(proc.children(process, thread), std::back_inserter(to_search));
    }
  }
  return found;
}

struct Progress {
  uint64_t reads = 0;
  std::optional<Duration> run_time;
};

Progress progress_of(const Processes& processes, pid_t thread) {
  const auto reads = std::make_shared<std::atomic<uint64_t>>();
  run_detached(processes.loop(), processes.loop().now() + kLongestPause, [=, proc = processes.folder()] {
    std::string counts = proc->read(thread, fmt::format("task/{}/io", thread));
    std::ranges::replace(counts, ' ', '\t');
    *reads = field(counts, "syscr");
  });
  return {*reads, processes.run_time(thread)};
}

// What could not be read at first is filled in.
bool has_moved_on(const Processes& processes, pid_t thread, Progress& first) {
  if (processes.state_of(thread) != ThreadState::runnable) return true;
  const Progress now = progress_of(processes, thread);
  if (first.reads == 0) first.reads = now.reads;
  if (!first.run_time) first.run_time = now.run_time;
  return now.reads > first.reads || (now.run_time && *now.run_time >= *first.run_time + kEnoughRunTime);
}

}  // namespace

void note_size_asker(Inode& file, pid_t thread) {
  std::erase(file.size_askers, thread);
  if (file.size_askers.size() == kMostAskers) file.size_askers.erase(file.size_askers.begin());
  if (thread != 0) file.size_askers.push_back(thread);
}

void outwait_reads(const Processes& processes, Inode& file, uint64_t old_size) {
  std::set<pid_t> openers;
  for (const uint64_t handle : file.readers) openers.insert(opener_in(handle));
  for (const uint64_t handle : file.write_handles) {
    if (access_in(handle) == Access::write && file.writing && file.writing->is_mappable)
      openers.insert(opener_in(handle));
  }
  openers.erase(0);
  if (openers.empty() || old_size % static_cast<uint64_t>(getpagesize()) == 0) return;
  const bool is_first = !std::exchange(file.has_grown, true);
  LinuxLoop& loop = processes.loop();
  const auto threads = std::make_shared<std::vector<pid_t>>();
  const auto search = [=, proc = processes.folder(), number = file.number, askers = file.size_askers] {
    *threads = runnable_readers(*proc, openers, number, is_first);
    std::ranges::copy_if(askers, std::back_inserter(*threads), [&](pid_t thread) {
      return std::ranges::count(*threads, thread) == 0 && is_runnable_reader(*proc, thread, number);
    });
  };
  while (!run_detached(loop, kNever, search)) loop.sleep_for(kLongestPause);
  std::map<pid_t, Progress> first;
  for (Duration pause = kFirstPause;; pause = std::min(2 * pause, kLongestPause)) {
    std::erase_if(*threads, [&](pid_t thread) { return has_moved_on(processes, thread, first[thread]); });
    if (threads->empty()) return;
    loop.sleep_for(pause);
  }
}

}  // namespace wick::mount
