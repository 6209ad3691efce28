#include "platform/thread.h"

#include <exception>
#include <optional>

#include "platform/fiber.h"
#include "platform/scheduler.h"

namespace wick {
namespace {

thread_local Thread* current_thread = nullptr;

}  // namespace

Thread::Thread(Threads& group, Task body) : loop_(group.loop_), group_(&group), body_(std::move(body)) {
  group.members_.push_back(static_cast<GroupPlace&>(*this));
  ++group.size_;
  if (current_thread != nullptr) urgency = current_thread->urgency;
  wake();
}

Thread& Thread::current() {
  if (current_thread == nullptr) panic("a blocking call was made outside a Wick thread");
  return *current_thread;
}

void Thread::block(Instant deadline) {
  unwind_if_cancelled();
  std::optional<Timer> alarm;
  if (deadline != kNever) alarm.emplace(loop_, [this] { wake(); }).start(deadline);
  fiber_->suspend();
  unwind_if_cancelled();
}

void Thread::yield() {
  loop_.scheduler().run_next_turn(*this);
  block();
}

void Thread::wake() {
  if (!QueuePlace::linked() && !running_) loop_.scheduler().run_soon(*this);
}

void Thread::run() {
  QueuePlace::unlink();
  if (fiber_ == nullptr) fiber_ = &Fiber::take(enter, this);
  Thread* const caller = std::exchange(current_thread, this);
  running_ = true;
  const bool ended = fiber_->resume();
  running_ = false;
  current_thread = caller;
  if (ended) delete this;
}

void Thread::cancel() {
  cancelled_ = true;
  if (running_) {
    leave_group();
  } else if (fiber_ == nullptr) {
    // The thread leaves its group first, because destroying what its body captured may cancel the group
    // again.
    leave_group();
    delete this;
  } else {
    run();
  }
}

void Thread::enter(void* argument) noexcept {
  try {
    Task body = std::move(static_cast<Thread*>(argument)->body_);
    body();
  } catch (const Cancelled&) {  // NOLINT(bugprone-empty-catch): the unwinding was the purpose.
  } catch (const std::exception& error) {
    panic(std::string("an exception left a Wick thread: ") + error.what());
  }
}

void Thread::leave_group() {
  Threads* const group = std::exchange(group_, nullptr);
  if (group == nullptr) return;
  GroupPlace::unlink();
  if (--group->size_ == 0) group->ended_.notify_all();
}

void Thread::unwind_if_cancelled() {
  if (!cancelled_) return;
  if (std::uncaught_exceptions() > 0) panic("a destructor blocked while its thread was being cancelled");
  throw Cancelled{};
}

}  // namespace wick
