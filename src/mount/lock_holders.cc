#include "mount/lock_holders.h"

#include <cerrno>
#include <csignal>
#include <map>

#include "mount/proc_folder.h"

namespace wick::mount {
namespace {

// Well past a change of leader, which must fail no call.
constexpr Duration kStalled = 2s;
constexpr Duration kSearchPeriod = 250ms;
// Nothing shows whose lock a sleeper wants. One that all this giving way has not freed wants another file
// system's.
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
      // One that waits for a request of its own is answered by that request.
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
