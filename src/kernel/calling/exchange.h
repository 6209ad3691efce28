// One copy of a call on one channel. It runs there at most once. Destroying it abandons the copy.
#pragma once

#include <memory>
#include <optional>

#include "kernel/bulk/assembly.h"
#include "kernel/endpoint.h"
#include "kernel/wire/envelope.h"
#include "wick/threads.h"

namespace wick::kernel {

class ClientChannel;

class Exchange : public ListHook {
 public:
  enum class Stage : uint8_t {
    held,       // In the channel's `HeldCalls`, with no ticket. Giving it up costs nothing.
    asking,     // In the channel's list of small requests, which are sent again until they are answered.
    entrusted,  // In no list: what remains travels as chunks, which their sender repairs.
    ended,      // It has a result.
  };

  // The request's body and bulk must outlive the exchange. `ended` is notified when there is a result.
  Exchange(std::shared_ptr<ClientChannel> channel, Operation operation, Urgency urgency,
           const Encoded& request, const CallOptions& options, Signal& ended, Instant called, Instant now);
  Exchange(const Exchange&) = delete;
  Exchange& operator=(const Exchange&) = delete;
  ~Exchange();

  ClientChannel& channel() const { return *channel_; }
  // Only once there is a result.
  std::shared_ptr<ClientChannel> release_channel() { return std::move(channel_); }
  // The reply; or, if the channel was lost first, `not_here` when the copy cannot have run and
  // `outcome_unknown` when it can.
  std::optional<Result<Message>>& result() { return result_; }
  // Stops waiting, with a result as if the channel had been lost.
  void abandon();

  Stage stage() const { return stage_; }
  Urgency urgency() const { return urgency_; }
  Instant deadline() const { return deadline_; }
  void postpone(Instant deadline) { deadline_ = deadline; }
  // When the channel last delivered bytes behind which this request, or its reply, may be waiting.
  Instant last_progress() const;
  std::optional<Duration> keep_alive() const { return keep_alive_; }
  bool is_bulk() const { return request_.size() > kMaxWholeMessage; }

 private:
  friend class ClientChannel;

  std::shared_ptr<ClientChannel> channel_;
  Operation operation_;
  Urgency urgency_;
  Encoded request_;
  Instant begun_;
  Instant deadline_;
  Instant first_deadline_;  // As it was before any `postpone`.
  std::optional<Duration> keep_alive_;
  bool is_transfer_;  // It is a step of a long one.
  Signal& ended_;
  Stage stage_ = Stage::held;
  Ticket ticket_;
  uint8_t demand_ = 0;  // See `RequestTerms`.

  // While it is asking.
  unsigned retries_ = 0;
  uint64_t packet_ = 0;  // The packet in which the request was last sent.
  Instant sent_at_;
  Instant retry_at_;

  std::unique_ptr<Assembly> assembly_;
  std::optional<Result<Message>> result_;
};

}  // namespace wick::kernel
