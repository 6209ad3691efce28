// System threads for work that would stall the loop. Such work mostly waits, so each piece gets a thread at
// once.
#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>

#include "wick/detail/link.h"
#include "wick/loop.h"

namespace wick {

class OffloadPool {
 public:
  // `wake_loop` is called from other system threads, and must lead to a call of `collect`.
  explicit OffloadPool(std::function<void()> wake_loop) : wake_loop_(std::move(wake_loop)) {}
  ~OffloadPool();

  // Blocks the calling Wick thread.
  void run(Task work);
  // Wakes the threads whose work has ended.
  void collect();

 private:
  struct Job;
  struct Worker;

  void submit(Job& job);
  void withdraw(Job& job);
  void serve();

  std::function<void()> wake_loop_;
  std::mutex mutex_;
  std::condition_variable progress_;  // A job or a worker has ended.
  detail::Link queued_;
  detail::Link ended_;
  detail::Link idle_workers_;
  size_t workers_ = 0;
  bool stopping_ = false;
};

}  // namespace wick
