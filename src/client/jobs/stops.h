// A caller that is stopped, as by Ctrl-Z, finds its call's deadline gone when it continues. That says nothing
// about the server.
#pragma once

#include "protocol/outage.h"
#include "wick/threads.h"

namespace wick {

// Notices if this process does not run for a while.
class StopWatcher {
 public:
  explicit StopWatcher(Loop& loop) : loop_(loop) { look(); }

  bool was_stopped() const { return stopped_ || loop_.now() > due_ + kTick; }

 private:
  static constexpr Duration kTick = 1s;

  void look() {
    stopped_ = was_stopped();
    due_ = loop_.now() + kTick;
    tick_.start(due_);
  }

  Loop& loop_;
  bool stopped_ = false;
  Instant due_ = loop_.now();
  Timer tick_{loop_, [this] { look(); }};
};

// For a call that only reads: makes it again if it got no answer and this process was stopped meanwhile.
template <typename Call>
auto despite_stops(Loop& loop, const Call& call) {
  for (;;) {
    const StopWatcher watcher(loop);
    auto result = call();
    if (result || !is_outage(result.error()) || !watcher.was_stopped()) return result;
  }
}

}  // namespace wick
