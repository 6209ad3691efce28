#include "mount/fuse/busy_poll.h"

#include <fcntl.h>

#include <bit>
#include <cstdio>
#include <cstring>

#include "mount/fuse/idle_cores.h"
#include "platform/linux/descriptor.h"
#include "platform/linux/spare_cores.h"

namespace wick::mount {
namespace {

constexpr Duration kLongestGap = 2ms;
constexpr int kLeastShortGaps = 4;
constexpr Duration kLoadCheckPeriod = 2ms;

std::array<char, 128> read_afresh(const Descriptor& file) {
  std::array<char, 128> text = {};
  std::ignore = pread(file.get(), text.data(), text.size() - 1, 0);
  return text;
}

// The fourth field of /proc/loadavg counts the threads that are runnable at this moment.
size_t count_runnable(Instant now) {
  static const Descriptor load(open("/proc/loadavg", O_RDONLY | O_CLOEXEC));
  thread_local Instant checked;
  thread_local size_t runnable = 0;
  if (now >= checked + kLoadCheckPeriod) {
    checked = now;
    std::ignore = std::sscanf(read_afresh(load).data(), "%*s %*s %*s %zu", &runnable);
  }
  return runnable;
}

bool has_had_idle_cores(Instant now, size_t allowed) {
  static const Descriptor uptime(open("/proc/uptime", O_RDONLY | O_CLOEXEC));
  static const int64_t kOnline = sysconf(_SC_NPROCESSORS_ONLN);
  thread_local IdleCores idle;
  long seconds = 0;
  long hundredths = 0;
  if (idle.wants_reading(now) &&
      std::sscanf(read_afresh(uptime).data(), "%*s %ld.%ld", &seconds, &hundredths) == 2)
    idle.note(now, seconds * 1s + hundredths * 10ms);
  return idle.has_plenty(static_cast<int64_t>(allowed), kOnline);
}

// Linux may queue threads behind each other while other cores are idle. See journal/polling-at-the-peak.md.
bool has_core_to_spare(Instant now) {
  const size_t cores = SpareCores::allowed() + 1;
  const size_t runnable = count_runnable(now);
  return cores > 1 && runnable <= (has_had_idle_cores(now, cores) ? 2 * cores : cores - cores / 4);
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
