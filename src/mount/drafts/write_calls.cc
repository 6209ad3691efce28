#include "mount/drafts/write_calls.h"

#include <sys/syscall.h>

#include <algorithm>
#include <sstream>

#include "mount/drafts/proc_folder.h"
#include "mount/fuse/detached.h"

namespace wick::mount {
namespace {

constexpr int kNoAppend = 0x20;  // `RWF_NOAPPEND`.

// The second is `pwritev2` in a 32-bit program.
constexpr std::array<long, 2> kCallsWithFlags = {SYS_pwritev2, 379};

// The text has the call's number, its six arguments and the stack pointer.
bool has_no_append(const std::string& call) {
  std::istringstream text(call);
  long number = 0;
  std::array<uint64_t, 6> arguments = {};
  uint64_t stack = 0;
  text >> number >> std::hex;
  for (uint64_t& each : arguments) text >> each;
  // A worker of `io_uring` has no stack, and shows the call that its creator was in.
  return text >> stack && stack != 0 && std::ranges::count(kCallsWithFlags, number) > 0 &&
         (arguments.back() & kNoAppend) != 0;
}

}  // namespace

bool is_appending(const Processes& processes, pid_t thread, Instant deadline) {
  LinuxLoop& loop = processes.loop();
  // The thread may have sent its request and not yet gone to sleep.
  for (; loop.now() < deadline; loop.sleep_for(1ms)) {
    const auto call = std::make_shared<std::string>();
    const auto look = [=, proc = processes.folder()] { *call = proc->read(thread, "syscall"); };
    if (!run_detached(loop, deadline, look)) break;
    if (!call->starts_with("running")) return !has_no_append(*call);
  }
  return true;
}

}  // namespace wick::mount
