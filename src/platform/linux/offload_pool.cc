#include "platform/linux/offload_pool.h"

#include "platform/linux/helper_thread.h"
#include "platform/thread.h"

namespace wick {
namespace {

constexpr size_t kMostWorkers = 1024;

}  // namespace

struct OffloadPool::Job : detail::Link {
  void perform() try { work(); } catch (...) {
    thrown = std::current_exception();
  }

  Task work;
  std::exception_ptr thrown;
  Thread& caller = Thread::current();
  bool running = false;
};

struct OffloadPool::Worker : detail::Link {
  std::condition_variable called;
};

OffloadPool::~OffloadPool() {
  std::unique_lock lock(mutex_);
  stopping_ = true;
  while (idle_workers_.linked()) {
    auto& worker = idle_workers_.front<Worker>();
    worker.unlink();
    worker.called.notify_one();
  }
  progress_.wait(lock, [this] { return workers_ == 0; });
}

void OffloadPool::run(Task work) {
  Job job;
  job.work = std::move(work);
  const Finally finish([&] { withdraw(job); });
  submit(job);
  job.caller.block();
  if (job.thrown) std::rethrow_exception(job.thrown);
}

void OffloadPool::collect() {
  const std::scoped_lock lock(mutex_);
  while (ended_.linked()) {
    auto& job = ended_.front<Job>();
    job.unlink();
    job.caller.wake();
  }
}

void OffloadPool::submit(Job& job) {
  std::unique_lock lock(mutex_);
  queued_.push_back(job);
  if (idle_workers_.linked()) {
    // The most recently used worker is woken, so that spare ones stay idle for long enough to end.
    auto& worker = idle_workers_.back<Worker>();
    worker.unlink();
    worker.called.notify_one();
  } else if (workers_ < kMostWorkers && start_helper_thread([this] { serve(); })) {
    ++workers_;
  } else if (workers_ == 0) {
    // Linux has no thread to give, and stalling the loop is better than waiting for ever.
    ended_.push_back(job);
    lock.unlock();
    job.perform();
    wake_loop_();
  }
}

void OffloadPool::withdraw(Job& job) {
  std::unique_lock lock(mutex_);
  progress_.wait(lock, [&job] { return !job.running; });
  job.unlink();
}

void OffloadPool::serve() {
  Worker self;
  std::unique_lock lock(mutex_);
  while (!stopping_) {
    if (!queued_.linked()) {
      idle_workers_.push_back(self);
      if (!self.called.wait_for(lock, kHelperIdleLife, [&self] { return !self.linked(); })) break;
      continue;
    }
    auto& job = queued_.front<Job>();
    job.unlink();
    job.running = true;
    lock.unlock();
    job.perform();
    lock.lock();
    job.running = false;
    const bool first = !ended_.linked();
    ended_.push_back(job);
    progress_.notify_all();
    if (!first) continue;
    lock.unlock();
    wake_loop_();
    lock.lock();
  }
  self.unlink();
  --workers_;
  progress_.notify_all();
}

}  // namespace wick
