// A blocked thread is represented in a wait list by a record on its own stack, which leaves the list when
// the thread returns or is unwound.
#include "wick/threads.h"

#include <algorithm>

#include "platform/thread.h"

namespace wick {

struct Signal::Waiter : detail::Link {
  Thread& thread = Thread::current();
  Signal* chosen_by = nullptr;
  bool notified = false;

  void notify() {
    unlink();
    notified = true;
    thread.wake();
  }
};

Signal::~Signal() {
  while (chosen_.linked()) {
    auto& waiter = chosen_.front<Waiter>();
    waiter.chosen_by = nullptr;
    waiter.unlink();
  }
}

bool Signal::wait(Instant deadline) {
  Waiter waiter;
  waiting_.push_back(waiter);
  const Finally pass_on([&waiter] {
    if (waiter.chosen_by != nullptr) waiter.chosen_by->notify_one();
  });
  waiter.thread.block(deadline);
  waiter.chosen_by = nullptr;
  return waiter.notified;
}

void Signal::notify_one() {
  if (!waiting_.linked()) return;
  auto& waiter = waiting_.front<Waiter>();
  waiter.notify();
  waiter.chosen_by = this;
  chosen_.push_back(waiter);
}

void Signal::notify_all() {
  while (waiting_.linked()) waiting_.front<Waiter>().notify();
}

struct Semaphore::Waiter : detail::Link {
  Thread& thread = Thread::current();
  size_t units = 0;
  Held granted;
};

Semaphore::Held::Held(Held&& other) noexcept
    : semaphore_(std::exchange(other.semaphore_, nullptr)), units_(other.units_) {}

Semaphore::Held& Semaphore::Held::operator=(Held&& other) noexcept {
  Held taken(std::move(other));
  std::swap(semaphore_, taken.semaphore_);
  std::swap(units_, taken.units_);
  return *this;
}

Semaphore::Held::~Held() {
  if (semaphore_ != nullptr) semaphore_->give_back(units_);
}

Semaphore::Held Semaphore::try_acquire(size_t units) {
  units = std::min(units, total_);
  if (waiting_.linked() || units > free_) return {};
  free_ -= units;
  return {*this, units};
}

Semaphore::Held Semaphore::acquire(size_t units, Instant deadline) {
  if (Held held = try_acquire(units)) return held;
  Waiter waiter;
  waiter.units = std::min(units, total_);
  waiting_.push_back(waiter);
  // A waiter that gives up may have been holding back smaller requests, so those are woken.
  const Finally leave([&] {
    if (!waiter.linked()) return;
    waiter.unlink();
    give_back(0);
  });
  waiter.thread.block(deadline);
  return std::move(waiter.granted);
}

void Semaphore::give_back(size_t units) {
  free_ += units;
  while (waiting_.linked() && waiting_.front<Waiter>().units <= free_) {
    auto& waiter = waiting_.front<Waiter>();
    waiter.unlink();
    free_ -= waiter.units;
    waiter.granted = Held(*this, waiter.units);
    waiter.thread.wake();
  }
}

Threads::~Threads() { cancel(); }

void Threads::spawn(Task body) { new Thread(*this, std::move(body)); }

bool Threads::join(Instant deadline) {
  return ended_.wait_for([this] { return size_ == 0; }, deadline);
}

void Threads::cancel() {
  while (members_.linked()) static_cast<Thread&>(members_.back<GroupPlace>()).cancel();
}

Result<void> parallel_for(Loop& loop, size_t count, size_t width,
                          const std::function<Result<void>(size_t)>& body) {
  Result<void> outcome;
  size_t next = 0;
  const auto work = [&] {
    while (outcome && next < count) {
      Result<void> result = body(next++);
      if (!result && outcome) outcome = std::move(result);
    }
  };
  Threads others(loop);
  for (size_t i = 1; i < std::min(count, width); ++i) others.spawn(work);
  work();
  others.join();
  return outcome;
}

}  // namespace wick
