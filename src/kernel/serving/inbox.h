// The requests of one port, from their arrival to their reply.
//
// An inbox lives as long as the port's channels, which may be longer than its listener. Without a listener it
// answers `not_here`, so a client of a service that has stopped learns for certain that its call did not run.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "kernel/ranges/ranges.h"
#include "kernel/serving/request_queue.h"
#include "kernel/wire/envelope.h"
#include "kernel/wire/packet.h"
#include "wick/kernel.h"
#include "wick/threads.h"

namespace wick::kernel {

class Acceptor;

// Shards read a port's stamp as they need it, since telling them of every rise would keep them all awake.
using SharedStamp = std::shared_ptr<std::atomic<uint64_t>>;

// A shard's own name for a call that it has handed to the first loop.
struct RelayedCall {
  uint32_t port = 0;
  uint64_t handle = 0;
};

// Stands for a shard on the first loop.
class Relay {
 public:
  virtual void on_taken(RelayedCall call, Instant now) = 0;
  virtual void on_reply(RelayedCall call, Result<Message> result, std::shared_ptr<const Warrant> warrant) = 0;

 protected:
  ~Relay() = default;
};

// Where a request came from, and so where its reply goes.
struct Origin {
  // The channel's serial number and not its id, because a replayed hello can bring back a forgotten id.
  uint64_t channel = 0;
  Ticket ticket;
  size_t size = 0;
  Instant arrived;  // When the request reached the socket.
  Instant deadline = kNever;
  Urgency urgency = Urgency::background;
  bool favoured = false;
  Duration queued = {};
  uint32_t taken_by = 0;
  // For a call whose channel is on a shard. Of the fields above it has only the deadline.
  Relay* relay = nullptr;
  RelayedCall relayed = {};
};

class Inbox {
 public:
  explicit Inbox(Acceptor& acceptor);

  // Returns the new listener's number. It takes the requests from now on, until it closes or another opens.
  uint32_t open(const PortKey& key);
  // On a shard: requests are not queued here, but given to `forward` as they come.
  // It returns the reply if it has one already, and otherwise takes the request.
  using Forward = std::function<const Result<Message>*(Request& request, Instant deadline, Instant now)>;
  void open_as_relay(const PortKey& key, SharedStamp stamp, Forward forward);
  // For a request that `forward` took, and has since found the reply to.
  void reply_as_kept(uint64_t handle, const Result<Message>& kept, Instant now);
  void on_taken_elsewhere(uint64_t handle, Instant when, Instant now);
  // Answers every request that the listener has taken and not answered, and after the last listener all.
  void close(uint32_t listener);
  // Null while nobody listens.
  const PortKey* key() const { return key_ ? &*key_ : nullptr; }

  uint64_t stamp() const { return stamp_->load(std::memory_order_relaxed); }
  void set_stamp(uint64_t stamp) { stamp_->store(stamp + 1, std::memory_order_relaxed); }
  const SharedStamp& shared_stamp() const { return stamp_; }

  bool full() const;
  // Whether a request has been taken and not answered.
  bool owes_reply(uint32_t listener) const;
  size_t ahead_of(Urgency urgency) const { return queue_.ahead_of(urgency); }
  Result<void> push(Request&& request, const Origin& origin, Instant now);
  Request take(uint32_t listener);
  bool is_awaited(uint64_t handle);
  void reply(uint64_t handle, Result<Message> result, std::shared_ptr<const Warrant> warrant = nullptr);

  std::shared_ptr<RangeSource> ranges;  // Null if the port serves none.
  // The channel that was last invited to send at once, and when the next may be.
  std::pair<ChannelId, Instant> invitation = {0, Instant::min()};

 private:
  void relay(Request& request, const Origin& origin, Instant now);
  Origin release(uint64_t handle);
  bool start(Origin& origin);
  void tell_pacer_of_start(const Origin& origin, Instant now);

  Acceptor& acceptor_;
  std::optional<PortKey> key_;
  std::vector<uint32_t> listeners_;  // The newest is last.
  uint32_t last_listener_ = 0;
  Signal listener_closed_;
  SharedStamp stamp_ = std::make_shared<std::atomic<uint64_t>>(kNotDurable);
  Forward forward_;
  RequestQueue queue_;
  // A request's `reply_handle` is its place here.
  std::vector<std::optional<Origin>> origins_;
  std::vector<uint64_t> free_handles_;
  Signal arrived_;
  Instant clock_;  // The time of the last arrival or reply, which under load saves reading the clock.
  Instant slice_ends_;
  Instant gave_way_at_;
  Timer next_slice_;  // No request is handed out while it runs.
};

}  // namespace wick::kernel
