#include "mount/drafts/write_calls.h"

#include <sys/syscall.h>

#include <algorithm>

#include "mount/fuse/callers.h"

namespace wick::mount {
namespace {

constexpr int kNoAppend = 0x20;  // `RWF_NOAPPEND`.
constexpr size_t kMostStaleSizes = 64;
// If an opener takes longer to get a core, a plain append may be refused.
constexpr Duration kTimeForAnOpen = 1s;

// The second is `pwritev2` in a 32-bit program.
constexpr std::array<long, 2> kCallsWithFlags = {SYS_pwritev2, 379};

}  // namespace

std::optional<bool> is_appending(const Processes& processes, pid_t thread, Instant deadline) {
  const std::optional<SystemCall> call = call_of(processes, thread, deadline);
  if (!call || call->number == SYS_io_submit || call->number == SYS_io_uring_enter) return std::nullopt;
  return std::ranges::count(kCallsWithFlags, call->number) == 0 || (call->arguments.back() & kNoAppend) == 0;
}

void StaleSizes::note_truncation(uint64_t old_size, bool has_rivals, Instant now) {
  const Proof needed = old_size > 0 ? Proof::first_append : Proof::time;
  proof_ = has_rivals && proof_ != Proof::given ? Proof::none : needed;
  truncated_at_ = now;
  if (old_size > 0) note(old_size);
}

void StaleSizes::note(uint64_t size) {
  if (sizes_.size() == kMostStaleSizes) sizes_.erase(sizes_.begin());
  sizes_.push_back(size);
}

void StaleSizes::note_first_append(const Processes& processes, pid_t thread, Instant deadline) {
  const Instant settled_at = truncated_at_ + kTimeForAnOpen;
  if (proof_ == Proof::time && processes.loop().now() < settled_at) {
    if (is_appending(processes, thread, deadline).has_value()) return;
    processes.loop().sleep_until(settled_at);
  }
  if (proof_ != Proof::none) proof_ = Proof::given;
}

bool StaleSizes::includes(uint64_t size) const {
  return size == 0 ? proof_ != Proof::given : std::ranges::count(sizes_, size) > 0;
}

}  // namespace wick::mount
