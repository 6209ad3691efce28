#include "mount/fuse/lock_holders.h"

#include <algorithm>
#include <cerrno>
#include <csignal>
#include <map>
#include <sstream>

#include "mount/drafts/proc_folder.h"

namespace wick::mount {
namespace {

// This is well past a change of leader, which must not fail any call.
constexpr Duration kStalled = 2s;
constexpr Duration kSearchPeriod = 250ms;
// A mount that is never without a call forgets its callers once they are this many.
constexpr size_t kManyCallers = 256;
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

// For a thread that has asked this mount nothing. It can have come only by a whole path, or from a place
// inside.
bool may_be_inside(const ProcFolder& proc, pid_t thread, const MountRecord& place) {
  const auto is_inside = [&](const std::string& link) {
    return proc.device_of(thread, link) == place.device;
  };
  std::istringstream call(proc.read(thread, "syscall"));
  std::string number;
  std::array<uint64_t, 2> arguments = {};
  // Linux may show the call only to a tracer.
  if (!(call >> number >> std::hex >> arguments[0] >> arguments[1])) {
    return is_inside("cwd") ||
           std::ranges::any_of(proc.list(fmt::format("{}/fd", thread)),
                               [&](const std::string& each) { return is_inside("fd/" + each); });
  }
  // A call on a name begins with a path, or with a descriptor and then perhaps a path.
  const bool has_path_first = !proc.string_at(thread, arguments[0]).empty();
  const std::filesystem::path path = proc.string_at(thread, arguments[has_path_first ? 0 : 1]);
  if (path.is_absolute()) return is_within(path.lexically_normal(), place.folder);
  const auto descriptor = static_cast<int>(arguments[0]);
  return is_inside(has_path_first || descriptor == AT_FDCWD ? "cwd" : fmt::format("fd/{}", descriptor));
}

}  // namespace

void LockHolders::watch() {
  LinuxLoop& loop = processes_.loop();
  std::map<pid_t, int> sightings;
  do {
    loop.sleep_for(kSearchPeriod);
    const Duration stalled = holders_.empty() ? Duration() : loop.now() - holders_.front().since;
    if (stalled == Duration() || (stalled < kSearchPeriod && callers_.size() > kManyCallers))
      callers_.clear();
    if (stalled < kStalled) continue;
    std::vector<pid_t> sleepers;
    loop.offload([&, callers = callers_] {
      const ProcFolder& proc = *processes_.folder();
      sleepers = killed_sleepers(proc);
      std::erase_if(sleepers, [&](pid_t thread) {
        return place_ && !callers.contains(thread) && !may_be_inside(proc, thread, *place_);
      });
    });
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
