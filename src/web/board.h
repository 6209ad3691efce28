// Where the sampling thread leaves its samples for the threads that answer browsers, so that more browsers
// cost the cluster no more.
#pragma once

#include <chrono>
#include <memory>
#include <mutex>

#include "watch/history.h"

namespace wick::web {

class Board {
 public:
  void post(watch::Sample sample) {
    const std::scoped_lock lock(mutex_);
    history_.add(sample);
    // A refused login stays refused until the servers accept it again, and not just until they fall silent.
    if (login_ || !sample.queue_error) login_ = sample.require_login();
    latest_ = std::make_shared<const watch::Sample>(std::move(sample));
    posted_ = std::chrono::steady_clock::now();
  }

  Duration age_of_latest() const {
    const std::scoped_lock lock(mutex_);
    return std::chrono::steady_clock::now() - posted_;
  }

  std::shared_ptr<const watch::Sample> latest() const {
    const std::scoped_lock lock(mutex_);
    return latest_;
  }

  std::vector<watch::History::Point> history(Duration span, int64_t steps) const {
    const std::scoped_lock lock(mutex_);
    return history_.last(span, steps);
  }

  Result<void> require_login() const {
    const std::scoped_lock lock(mutex_);
    return login_;
  }

 private:
  mutable std::mutex mutex_;
  std::shared_ptr<const watch::Sample> latest_;
  std::chrono::steady_clock::time_point posted_;
  watch::History history_;
  Result<void> login_;
};

}  // namespace wick::web
