#include "mount/freshness/sleepers.h"

#include <algorithm>

namespace wick::mount {

void Sleepers::add(pid_t thread, uint64_t directory, Instant until) {
  if (thread == 0) {
    unknown_until_ = std::max(unknown_until_, until);
  } else {
    threads_[thread] = {directory, ++sequence_, until};
  }
}

void Sleepers::heard_from(pid_t thread) { threads_.erase(thread); }

void Sleepers::forget_ended() {
  std::erase_if(threads_, [now = loop_.now()](const auto& item) { return item.second.until <= now; });
}

bool Sleepers::wait_for(uint64_t directory, Instant deadline) {
  if (unknown_until_ > loop_.now()) return false;
  const auto awaited = [directory, last = sequence_](const auto& item) {
    return item.second.directory == directory && item.second.sequence <= last;
  };
  for (Duration pause = 100us;; pause = std::min<Duration>(2 * pause, 10ms)) {
    std::erase_if(threads_,
                  [&](const auto& item) { return awaited(item) && processes_.at_rest(item.first); });
    if (std::ranges::none_of(threads_, awaited)) return true;
    if (loop_.now() + pause >= deadline) return false;
    loop_.sleep_for(pause);
  }
}

}  // namespace wick::mount
