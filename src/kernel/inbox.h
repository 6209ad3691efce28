// The requests of one port, from their arrival to their reply.
//
// An inbox lives as long as the port's channels, which may be longer than its listener. Without a listener it
// answers `not_here`, so a client of a service that has stopped learns for certain that its call did not run.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "kernel/backlog.h"
#include "kernel/envelope.h"
#include "kernel/packet.h"
#include "wick/kernel.h"
#include "wick/threads.h"

namespace wick::kernel {

class Acceptor;

// Where a request came from, and so where its reply goes.
struct Origin {
  uint64_t channel = 0;  // Its serial number, because a replayed hello can bring back a forgotten id.
  Ticket ticket;
  size_t size = 0;
  Instant arrived;  // At the socket.
  bool favoured = false;
  Duration queued = {};
};

class Inbox {
 public:
  explicit Inbox(Acceptor& acceptor);

  void open(const PortKey& key);
  // Answers every request that has no reply yet.
  void close();
  // Null while nobody listens.
  const PortKey* key() const { return key_ ? &*key_ : nullptr; }

  uint64_t stamp() const { return stamp_; }
  void set_stamp(uint64_t stamp) { stamp_ = stamp + 1; }

  bool full() const;
  bool swamped(Instant now) { return backlog_.refuses(queue_.size(), now); }
  Result<void> push(Request&& request, const Origin& origin, Instant now);
  Request take();
  void reply(uint64_t handle, const Result<Message>& result);

 private:
  Acceptor& acceptor_;
  std::optional<PortKey> key_;
  uint64_t stamp_ = kNotDurable;
  std::deque<Request> queue_;
  ptrdiff_t favoured_ = 0;  // How many at the front of the queue are from favoured peers.
  Backlog backlog_;
  // A request's `reply_handle` is its place here.
  std::vector<std::optional<Origin>> origins_;
  std::vector<uint64_t> free_handles_;
  Signal arrived_;
  Instant clock_;  // When it last had reason to look, which under load is a moment ago.
  Instant slice_ends_;
  Instant gave_way_at_;
  Timer next_slice_;  // No request is handed out while it runs.
};

}  // namespace wick::kernel
