// Blocking calls from the threads of one loop of a set to another loop, where each runs as a thread too.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "platform/loop_set.h"
#include "wick/threads.h"

namespace wick {

// It must last until the set has stopped, and `end_all` must have been called on the far loop by then.
class Crossing {
 public:
  Crossing(LoopSet& loops, size_t from, size_t to) : loops_(loops), from_(from), to_(to) {}

  // Cancelling the caller cancels `work` a little later, so that must not use the caller's stack.
  template <typename Work>
  std::invoke_result_t<Work> call(Work work) {
    const auto result = std::make_shared<std::optional<std::invoke_result_t<Work>>>();
    run([result, work = std::move(work)]() mutable { result->emplace(work()); });
    return std::move(**result);
  }

  void end_all() { running_.clear(); }

 private:
  void run(Task work);
  void start(uint64_t call, Task work);

  LoopSet& loops_;
  const size_t from_;
  const size_t to_;

  // Only the near loop uses these.
  uint64_t last_call_ = 0;
  std::map<uint64_t, Signal*> waiting_;

  // Only the far loop uses these.
  std::vector<uint64_t> ended_;  // A thread cannot destroy its own `Threads`, so the next call does.
  std::map<uint64_t, Threads> running_;
};

}  // namespace wick
