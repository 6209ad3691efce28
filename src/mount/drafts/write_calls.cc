#include "mount/drafts/write_calls.h"

#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <algorithm>
#include <sstream>

#include "mount/drafts/proc_folder.h"
#include "mount/fuse/detached.h"

namespace wick::mount {
namespace {

constexpr int kNoAppend = 0x20;  // `RWF_NOAPPEND`.

// The bare numbers are those of the same calls in a 32-bit program.
constexpr std::array<long, 8> kPlainCalls = {SYS_write, SYS_writev, SYS_pwrite64, SYS_pwritev,
                                             4,         146,        181,          334};
constexpr std::array<long, 2> kCallsWithFlags = {SYS_pwritev2, 379};

// Linux before 6.9 refuses the flag.
bool linux_lacks_flag() {
  const Descriptor file(memfd_create("flags", MFD_CLOEXEC));
  char byte = 0;
  const iovec part = {&byte, 1};
  return file && pwritev2(file.get(), &part, 1, 0, kNoAppend) < 0 && errno == EOPNOTSUPP;
}

// The text has the call's number, its six arguments and the stack pointer.
std::optional<bool> call_appends(const std::string& call) {
  std::istringstream text(call);
  long number = 0;
  std::array<uint64_t, 6> arguments = {};
  uint64_t stack = 0;
  text >> number >> std::hex;
  for (uint64_t& each : arguments) text >> each;
  // A worker of `io_uring` has no stack, and shows the call that its creator was in.
  if (!(text >> stack) || stack == 0) return std::nullopt;
  if (std::ranges::count(kPlainCalls, number) > 0) return true;
  if (std::ranges::count(kCallsWithFlags, number) > 0) return (arguments.back() & kNoAppend) == 0;
  return std::nullopt;
}

}  // namespace

std::optional<bool> is_appending(const Processes& processes, pid_t thread, Instant deadline) {
  if (linux_lacks_flag()) return true;
  LinuxLoop& loop = processes.loop();
  // The thread may have sent its request and not yet gone to sleep.
  for (; loop.now() < deadline; loop.sleep_for(1ms)) {
    const auto call = std::make_shared<std::string>();
    const auto look = [=, proc = processes.folder()] { *call = proc->read(thread, "syscall"); };
    if (!run_detached(loop, deadline, look)) break;
    if (!call->starts_with("running")) return call_appends(*call);
  }
  return std::nullopt;
}

}  // namespace wick::mount
