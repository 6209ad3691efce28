// The socket that spoke last, which is the likeliest to speak next. A spinning loop asks it directly, and
// while the loop stays awake for it, takes it out of epoll, which would otherwise cost each of its senders.
#pragma once

namespace wick {

class Pollable {
 public:
  // Delivers what has arrived, if anything has.
  virtual bool poll() = 0;
  virtual void set_watched(bool watched) = 0;

 protected:
  ~Pollable() = default;
};

class HotSocket {
 public:
  void on_received(Pollable& socket) {
    if (socket_ != &socket) cool();
    socket_ = &socket;
    if (streak_ < kLongStreak) ++streak_;
  }

  void on_destroyed(const Pollable& socket) {
    if (socket_ == &socket) *this = {};
  }

  bool poll() {
    if (streak_ == kLongStreak && !unwatched_) {
      unwatched_ = true;
      socket_->set_watched(false);
    }
    return socket_ != nullptr && socket_->poll();
  }

  // Whether the socket has been taken out of epoll, which would then miss its datagrams.
  bool unwatched() const { return unwatched_; }

  // Puts the socket back in epoll. Call it before the loop sleeps.
  void cool() {
    if (unwatched_) socket_->set_watched(true);
    unwatched_ = false;
    streak_ = 0;
  }

 private:
  // A socket leaves epoll only after a streak that is long enough to repay the two system calls.
  static constexpr int kLongStreak = 64;

  Pollable* socket_ = nullptr;
  int streak_ = 0;
  bool unwatched_ = false;
};

}  // namespace wick
