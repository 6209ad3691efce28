#include "mount/fuse/busy_poll.h"

#include <fcntl.h>

#include <bit>
#include <cstdio>
#include <cstring>

#include "platform/linux/descriptor.h"
#include "platform/linux/spare_cores.h"

namespace wick::mount {
namespace {

constexpr Duration kLongestGap = 2ms;
constexpr int kLeastShortGaps = 4;
constexpr Duration kLoadCheckPeriod = 2ms;

// The fourth field of /proc/loadavg counts the threads that are runnable at this moment.
bool has_core_to_spare(Instant now) {
  static const Descriptor load(open("/proc/loadavg", O_RDONLY | O_CLOEXEC));
  thread_local Instant checked;
  thread_local size_t runnable = 0;
  if (now >= checked + kLoadCheckPeriod) {
    checked = now;
    std::array<char, 128> text = {};
    if (pread(load.get(), text.data(), text.size() - 1, 0) > 0)
      std::ignore = std::sscanf(text.data(), "%*s %*s %*s %zu", &runnable);
  }
  const size_t cores = SpareCores::allowed() + 1;
  return cores > 1 && runnable <= cores - cores / 4;
}

}  // namespace

void BusyPoll::on_request() {
  const Instant now = loop_.now();
  recent_ = recent_ << 1 | (now < until_ ? 1 : 0);
  until_ = now + kLongestGap;
  if (std::popcount(recent_) >= kLeastShortGaps) stay_awake();
}

void BusyPoll::stay_awake() {
  if (const Instant now = loop_.now(); now < until_ && has_core_to_spare(now)) timer_.start(now + 1ns);
}

}  // namespace wick::mount
