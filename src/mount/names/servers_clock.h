// The time for a file that changes now. `make` compares the times that different machines gave, so a machine
// whose clock is wrong uses the servers' instead.
#pragma once

#include "client/names/name_calls.h"

namespace wick::mount {

class ServersClock {
 public:
  int64_t now(Loop& loop) const {
    const int64_t own = loop.wall_time();
    if (!reading_) return own;
    const Duration age = loop.now() - reading_->at;
    const int64_t theirs = reading_->time + age.count();
    return Duration(std::abs(own - theirs)) <= reading_->error + age / kDriftDivisor ? own : theirs;
  }

  bool is_due(Loop& loop) const { return loop.now() >= next_reading_; }
  bool has_been_read() const { return reading_.has_value(); }

  // Both block. The second leaves the reading due until it has come, so that no change goes without one.
  void read(const Client& client) {
    next_reading_ = client.session.loop().now() + kRetryPause;
    read_ahead(client);
  }
  void read_ahead(const Client& client) {
    Loop& loop = client.session.loop();
    const Instant asked = loop.now();
    const auto info = name_calls::describe({client.session, client.login, kPatience}, client.login.root);
    if (!info) return;
    const Duration half = (loop.now() - asked) / 2;
    reading_ = {info->server_time(), asked + half, half + kTolerated};
    next_reading_ = asked + kPeriod;
  }

 private:
  static constexpr Duration kPeriod = 1min;
  static constexpr Duration kRetryPause = 5s;
  static constexpr Duration kPatience = 2s;
  // Clocks that NTP keeps differ by less.
  static constexpr Duration kTolerated = 20ms;
  static constexpr int kDriftDivisor = 5000;

  struct Reading {
    int64_t time = 0;
    Instant at;
    Duration error;
  };

  std::optional<Reading> reading_;
  Instant next_reading_ = {};
};

}  // namespace wick::mount
