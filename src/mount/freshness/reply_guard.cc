#include "mount/freshness/reply_guard.h"

#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <ctime>

#include "platform/linux/clock.h"
#include "protocol/safety_times.h"

namespace wick::mount {
namespace {

constexpr Duration kLongestTimeout = 24h;

thread_local std::atomic<const ReplyGuard*> guarded = nullptr;

// One timer for each loop. It is left running, so that a burst of replies sets it once.
class Alarm {
 public:
  explicit Alarm(void (*handler)(int)) {
    const int signal = SIGRTMIN + 3;
    struct sigaction action = {};
    action.sa_handler = handler;
    action.sa_flags = SA_RESTART;
    sigset_t signals;
    sigemptyset(&signals);
    sigaddset(&signals, signal);
    sigevent event = {};
    event.sigev_notify = SIGEV_THREAD_ID;
    event.sigev_signo = signal;
    event._sigev_un._tid = gettid();
    works_ = sigaction(signal, &action, nullptr) == 0 &&
             pthread_sigmask(SIG_UNBLOCK, &signals, nullptr) == 0 &&
             timer_create(CLOCK_BOOTTIME, &event, &timer_) == 0;
  }
  Alarm(const Alarm&) = delete;
  ~Alarm() {
    if (works_) timer_delete(timer_);
  }

  // Makes sure that the alarm has not rung yet, and will ring by `latest`.
  bool ring_by(Instant latest) {
    if (pending) return true;
    const int64_t nanoseconds = latest.time_since_epoch().count();
    const itimerspec when = {.it_value = {nanoseconds / std::nano::den, nanoseconds % std::nano::den}};
    pending = true;
    if (!works_ || timer_settime(timer_, TIMER_ABSTIME, &when, nullptr) != 0) pending = false;
    return pending;
  }

  static thread_local std::atomic<bool> pending;

 private:
  timer_t timer_ = {};
  bool works_ = false;
};

thread_local std::atomic<bool> Alarm::pending = false;

Instant boot_time() { return Instant(read_clock(CLOCK_BOOTTIME)); }

}  // namespace

bool ReplyGuard::worth_caching(Instant fresh_until, Instant now) {
  return fresh_until >= now + kLeastLeaseForLinux;
}

Duration ReplyGuard::timeout_for(Instant fresh_until, Instant now) {
  return (std::min(fresh_until, now + 2 * kLongestTimeout) - now) / 2;
}

ReplyGuard::ReplyGuard(std::span<const TimeoutField> fields, Instant now) : fields_(fields) {
  bool leased = false;
  for (const TimeoutField& field : fields_) {
    if (!worth_caching(field.fresh_until, now)) continue;
    const Duration timeout = timeout_for(field.fresh_until, now);
    *field.seconds = timeout / 1s;
    *field.nanoseconds = (timeout % 1s).count();
    leased = leased || field.fresh_until != kNever;
  }
  if (!leased) return;
  thread_local Alarm alarm(on_timer);
  guarded = this;
  // A pause before this point shows on the clock, and one after it rings the alarm.
  if (!alarm.ring_by(now + kReplyWrittenWithin) || boot_time() >= now + kReplyWrittenWithin) withdraw();
}

ReplyGuard::~ReplyGuard() { guarded = nullptr; }

void ReplyGuard::on_timer(int /*signal*/) {
  Alarm::pending = false;
  if (const ReplyGuard* guard = guarded) guard->withdraw();
}

void ReplyGuard::withdraw() const {
  for (const TimeoutField& field : fields_) {
    if (field.fresh_until == kNever) continue;
    *field.seconds = 0;
    *field.nanoseconds = 0;
  }
}

}  // namespace wick::mount
