#include "platform/linux/poller.h"

#include <sys/timerfd.h>

namespace wick {

Poller::Listener::Listener(Poller& poller, int descriptor, uint32_t events, Task callback)
    : poller_(poller), descriptor_(descriptor), events_(events), callback_(std::move(callback)) {
  auto& listeners = poller_.listeners_[descriptor_];
  listeners.push_back(this);
  registered_ = poller_.update(descriptor_, listeners.size() == 1 ? EPOLL_CTL_ADD : EPOLL_CTL_MOD);
}

Poller::Listener::~Listener() {
  auto& listeners = poller_.listeners_[descriptor_];
  std::erase(listeners, this);
  poller_.update(descriptor_, listeners.empty() ? EPOLL_CTL_DEL : EPOLL_CTL_MOD);
  if (listeners.empty()) poller_.listeners_.erase(descriptor_);
}

Poller::Poller() : epoll_(epoll_create1(EPOLL_CLOEXEC)), alarm_(timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC)) {
  if (!epoll_ || !alarm_) panic(system_error("cannot make an event loop").error().message);
  // Edge-triggered, so that it need never be read.
  alarm_listener_.emplace(*this, alarm_.get(), EPOLLIN | EPOLLET, [this] { alarm_at_ = kNever; });
}

bool Poller::update(int descriptor, int operation) {
  epoll_event event{.events = 0, .data = {.fd = descriptor}};
  for (const Listener* listener : listeners_[descriptor]) event.events |= listener->events_;
  return epoll_ctl(epoll_.get(), operation, descriptor, &event) == 0;
}

// This uses an alarm and not epoll's own timeout. That would be cancelled each time the loop wakes, which on
// a virtual machine takes many microseconds. An alarm stays set, and is reused if it is only a little early.
void Poller::sleep(Instant until) {
  constexpr Duration kLittleEarly = 1ms;
  if (until < alarm_at_ || until - alarm_at_ > kLittleEarly) {
    alarm_at_ = until;
    const Duration time = until == kNever ? 0ns : until.time_since_epoch();
    const itimerspec setting{.it_value = {time / 1s, (time % 1s).count()}};
    timerfd_settime(alarm_.get(), TFD_TIMER_ABSTIME, &setting, nullptr);
  }
  wait(-1);
}

bool Poller::wait(int milliseconds) {
  const int count = epoll_wait(epoll_.get(), events_.data(), events_.size(), milliseconds);
  for (int i = 0; i < count; ++i) {
    // Each listener is looked up afresh, because callbacks change the table. If one is skipped, epoll reports
    // it again.
    for (size_t next = 0;; ++next) {
      const auto found = listeners_.find(int{events_[i].data.fd});
      if (found == listeners_.end() || next >= found->second.size()) break;
      Listener& listener = *found->second[next];
      if ((events_[i].events & (listener.events_ | EPOLLERR | EPOLLHUP)) != 0) listener.callback_();
    }
  }
  return count > 0;
}

}  // namespace wick
