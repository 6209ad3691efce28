#include "mount/fuse/lock_holders.h"

#include <cerrno>
#include <csignal>
#include <map>

#include "mount/drafts/proc_folder.h"

namespace wick::mount {
namespace {

// This is well past a change of leader, which must not fail any call.
constexpr Duration kStalled = 2s;
constexpr Duration kSearchPeriod = 250ms;
// Linux does not show which lock a sleeping process waits for. If it is still asleep after this many attempts
// to free it, the lock must be another file system's.
constexpr int kMostSightings = 20;

// Only `status` and `wchan` are read, which take no lock.
std::vector<pid_t> killed_sleepers(const ProcFolder& proc) {
  std::vector<pid_t> found;
  for (const pid_t process : proc.numbers(".")) {
    const std::string whole = proc.read(process, "status");
    if (field(whole, "SigPnd", 16) == 0 && !whole.contains("\nState:\tZ")) continue;
    for (const pid_t thread : proc.numbers(fmt::format("{}/task", process))) {
      const std::string status = proc.read(thread, "status");
      const bool killed = (field(status, "SigPnd", 16) & 1 << (SIGKILL - 1)) != 0;
      // A thread that waits for a request of its own is left out, since that request will be interrupted.
      if (killed && status.contains("\nState:\tD") && !proc.read(thread, "wchan").contains("request"))
        found.push_back(thread);
    }
  }
  return found;
}

}  // namespace

void LockHolders::watch() {
  LinuxLoop& loop = processes_.loop();
  std::map<pid_t, int> sightings;
  do {
    loop.sleep_for(kSearchPeriod);
    if (holders_.empty() || loop.now() < holders_.front().since + kStalled) continue;
    std::vector<pid_t> sleepers;
    loop.offload([&] { sleepers = killed_sleepers(*processes_.folder()); });
    auto before = std::exchange(sightings, {});
    bool stuck = false;
    for (const pid_t thread : sleepers) {
      const int seen = sightings[thread] = before[thread] + 1;
      stuck = stuck || (seen > 1 && seen <= kMostSightings);
    }
    for (const Holder& holder : holders_) {
      if (stuck && loop.now() >= holder.since + kSearchPeriod) std::ignore = holder.request->refuse(EIO);
    }
  } while (!holders_.empty());
}

}  // namespace wick::mount
