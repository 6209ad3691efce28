#include "cli/callers_locks.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/ioctl.h>
#include <sys/stat.h>

#include <algorithm>
#include <csignal>
#include <future>
#include <map>
#include <thread>

#include "cli/output.h"
#include "platform/linux/mount_table.h"
#include "protocol/safety_times.h"
#include "protocol/saving.h"

namespace wick::cli {
namespace {

// A script that has lost its lock must still be able to kill its jobs, and to unmount.
constexpr std::string_view kFenced[] = {"run", "submit", "retry",   "spawn",  "call",
                                        "put", "import", "mkdir",   "mv",     "rm",
                                        "ln",  "seal",   "restore", "forget", "cap revoke"};
constexpr Duration kPatience = 2 * kClaimSilence;

enum class Answer : uint8_t { kept, lost, none };

// One descriptor for each file. Nothing here asks a file system, which may be stuck.
std::vector<int> descriptors_on_mounts() {
  std::map<std::pair<std::string, uint64_t>, int> files;
  std::error_code error;
  for (const auto& each : std::filesystem::directory_iterator("/proc/self/fd", error)) {
    const int descriptor = std::stoi(each.path().filename());
    struct statx status = {};
    if (fcntl(descriptor, F_GETFD) == 0 &&
        statx(descriptor, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_TYPE | STATX_INO, &status) == 0 &&
        S_ISREG(status.stx_mode) && status.stx_dev_major == 0)
      files[{fmt::format("0:{}", status.stx_dev_minor), status.stx_ino}] = descriptor;
  }
  std::vector<int> found;
  if (files.empty()) return found;
  const std::vector<MountRecord> mounts = read_mount_table();
  for (const auto& [file, descriptor] : files) {
    const auto mount = std::ranges::find(mounts, file.first, &MountRecord::device);
    if (mount != mounts.end() && mount->type == kWickMountType) found.push_back(descriptor);
  }
  return found;
}

// A stopped mount cannot say whether there is any lock, so the question is left to a thread that may stay
// behind. That thread must take none of the command's signals.
Answer ask_mounts(const std::vector<int>& descriptors) {
  if (descriptors.empty()) return Answer::kept;
  std::packaged_task<bool()> ask([descriptors] {
    return std::ranges::any_of(
        descriptors, [](int each) { return ioctl(each, kConfirmLocks, 0) != 0 && errno == ENOLCK; });
  });
  std::future<bool> is_lost = ask.get_future();
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  std::thread asker(std::move(ask));
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
  if (is_lost.wait_for(kPatience) == std::future_status::timeout) {
    asker.detach();
    print_error("a mount does not answer, so any lock that the caller holds there may have been lost");
    return Answer::none;
  }
  asker.join();
  return is_lost.get() ? Answer::lost : Answer::kept;
}

}  // namespace

Result<void> run_under_callers_locks(std::string_view name, Command& command,
                                     Result<void> (*function)(Command&)) {
  if (std::ranges::count(kFenced, name) == 0) return function(command);
  command.carry_callers_locks();
  const std::vector<int> descriptors = descriptors_on_mounts();
  if (ask_mounts(descriptors) == Answer::lost) {
    if (name == "run") command.fail_with(kExitJobError);
    return fail(Code::fenced, "the caller has lost a lock on a mount, so nothing was done; take it again");
  }
  WICK_TRY(function(command));
  if (ask_mounts(descriptors) != Answer::lost) return {};
  command.begin_data();
  return fail(Code::outcome_unknown,
              "the caller lost a lock on a mount meanwhile; the command's changes stand, and `wick history` "
              "has any of the next holder's that they replaced");
}

}  // namespace wick::cli
