// One Wick thread. It is ready (in its scheduler's queue), running, or blocked, and it owns itself: it is
// deleted when its body returns or has been unwound.
#pragma once

#include <optional>

#include "wick/detail/link.h"
#include "wick/threads.h"
#include "wick/urgency.h"

namespace wick {

class Fiber;
class Thread;

// The two lists that a thread can be in.
struct QueuePlace : detail::Link {};
struct GroupPlace : detail::Link {};

class Thread : public QueuePlace, public GroupPlace {
 public:
  // Joins the group, and becomes ready.
  Thread(Threads& group, Task body);

  // Panics outside a thread.
  static Thread& current();

  // Suspends this, the current thread, until `wake` or the deadline. Throws if it is cancelled meanwhile.
  void block(Instant deadline = kNever);
  // As `block`, but wakes at the loop's next turn.
  void yield();
  // Harmless if it is already ready.
  void wake();

  // Runs it until it blocks or ends.
  void run();
  // Unwinds it now or, if it is itself among the callers, when it next blocks.
  void cancel();

  // Inherited from the thread that started this one. See `UrgencyScope`.
  std::optional<Urgency> urgency;

  // Not a `std::exception`, so that ordinary handlers let it pass.
  struct Cancelled {};

 private:
  ~Thread() { leave_group(); }
  static void enter(void* argument) noexcept;
  void leave_group();
  void unwind_if_cancelled();

  Loop& loop_;
  Threads* group_;
  Task body_;
  Fiber* fiber_ = nullptr;
  bool running_ = false;
  bool cancelled_ = false;
};

}  // namespace wick
