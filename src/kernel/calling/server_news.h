// What any of a kernel's channels has lately learnt of the server at an address, for the others to use. Most
// channels carry a few calls a second, and one that has just opened knows nothing. Each would send a server
// that is behind the same request five times, and together they would keep it behind.
#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "kernel/tuning.h"
#include "wick/address.h"

namespace wick::kernel {

class ServerNews {
 public:
  explicit ServerNews(const Tuning& tuning) : tuning_(tuning) {}

  // An answer has spent `delay` in queues, on a channel that opened at `opened`.
  void on_answer(Address server, std::optional<Address> via, Instant opened, Duration delay, Instant now) {
    Entry& entry = entry_of(server);
    if (entry.delay < tuning_.deep_queue || now - entry.answered_at >= tuning_.overload_memory)
      entry.deep_since = now;
    entry.via = via;
    entry.delay = delay;
    entry.answered_at = now;
    if (opened <= entry.forgotten_to) entry.forgotten_to = Instant::min();
  }

  // The server no longer knows a channel that it knew at `last_heard`, so it has probably restarted since.
  void on_disowned(Address server, Instant last_heard) {
    Entry& entry = entry_of(server);
    entry.forgotten_to = std::max(entry.forgotten_to, last_heard);
  }

  bool has_forgotten(Address server, Instant opened) const {
    const Entry& entry = entries_[bucket(server)];
    return entry.server == server && opened <= entry.forgotten_to;
  }

  // The server through which the last answer came, if it took a bypass.
  std::optional<Address> last_via(Address server) const {
    const Entry& entry = entries_[bucket(server)];
    return entry.server == server ? entry.via : std::nullopt;
  }

  bool has_answered_straight(Address server, Instant since) const {
    const Entry& entry = entries_[bucket(server)];
    return entry.server == server && !entry.via && entry.answered_at >= since;
  }

  // How long an answer may take before asking again is of any use. It is 0 unless the last met a long queue.
  Duration patience_with(Address server, Instant now) const {
    const Entry& entry = entries_[bucket(server)];
    const bool behind = entry.server == server && entry.delay >= tuning_.long_queue &&
                        now - entry.answered_at < tuning_.overload_memory;
    return behind ? std::min(2 * entry.delay, tuning_.most_for_backlog) : 0ns;
  }

  // The delay of a deep queue that every answer has met for some time, or else 0. It may lie in front of the
  // server's socket, where the server cannot see it and so asks for no gaps.
  Duration lasting_queue(Address server, Instant now) const {
    const Entry& entry = entries_[bucket(server)];
    const bool lasts = entry.server == server && entry.delay >= tuning_.deep_queue &&
                       entry.answered_at - entry.deep_since >= tuning_.passing_crowd &&
                       now - entry.answered_at < tuning_.overload_memory;
    return lasts ? entry.delay : 0ns;
  }

 private:
  struct Entry {
    Address server;
    std::optional<Address> via = std::nullopt;
    Duration delay{};
    Instant answered_at{};
    Instant deep_since{};
    Instant forgotten_to = Instant::min();
  };

  // Servers that collide push each other out, which costs only packets.
  static size_t bucket(Address server) { return server.packed() * 0x9e3779b97f4a7c15U >> 57; }

  Entry& entry_of(Address server) {
    Entry& entry = entries_[bucket(server)];
    if (entry.server != server) entry = {server};
    return entry;
  }

  const Tuning& tuning_;
  std::array<Entry, 128> entries_{};
};

}  // namespace wick::kernel
