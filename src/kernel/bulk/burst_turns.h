// Bounds the bulk that all a loop's channels send in one of its turns. A short call needs several turns, and
// would otherwise wait in each for a burst of every channel. Channels that must wait are served in order.
#pragma once

#include <boost/intrusive/list.hpp>
#include <functional>

#include "wick/loop.h"

namespace wick::kernel {

class BurstTurns {
 public:
  struct Sender
      : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    explicit Sender(std::function<void()> retry) : retry(std::move(retry)) {}

    std::function<void()> retry;
  };

  explicit BurstTurns(Loop& loop) : timer_(loop, [this] { begin_turn(); }) {}

  // If not, it is told to retry once its turn has come.
  bool admits(Sender& sender) {
    if (packets_ < kPacketsInTurn && (waiting_.empty() || serving_)) return true;
    if (!sender.is_linked()) waiting_.push_back(sender);
    return false;
  }

  void on_sent(size_t packets, Instant now) {
    packets_ += packets;
    if (!timer_.running()) timer_.start(now);
  }

 private:
  // Without offload, these take about 0.2 ms.
  static constexpr size_t kPacketsInTurn = 64;

  void begin_turn() {
    packets_ = 0;
    serving_ = true;
    while (packets_ < kPacketsInTurn && !waiting_.empty()) {
      const Sender& next = waiting_.front();
      waiting_.pop_front();
      next.retry();
    }
    serving_ = false;
  }

  boost::intrusive::list<Sender, boost::intrusive::constant_time_size<false>> waiting_;
  size_t packets_ = 0;
  bool serving_ = false;
  Timer timer_;
};

}  // namespace wick::kernel
