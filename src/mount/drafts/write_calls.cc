#include "mount/drafts/write_calls.h"

#include <sys/syscall.h>

#include <algorithm>

#include "mount/fuse/callers.h"

namespace wick::mount {
namespace {

constexpr int kNoAppend = 0x20;  // `RWF_NOAPPEND`.

// The second is `pwritev2` in a 32-bit program.
constexpr std::array<long, 2> kCallsWithFlags = {SYS_pwritev2, 379};

}  // namespace

bool is_appending(const Processes& processes, pid_t thread, Instant deadline) {
  const std::optional<SystemCall> call = call_of(processes, thread, deadline);
  return !call || std::ranges::count(kCallsWithFlags, call->number) == 0 ||
         (call->arguments.back() & kNoAppend) == 0;
}

}  // namespace wick::mount
