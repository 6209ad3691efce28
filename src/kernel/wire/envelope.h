// Requests and replies as bytes: an envelope of fixed fields, then the body, then the bulk.
#pragma once

#include <array>
#include <optional>
#include <string_view>

#include "kernel/wire/wire.h"
#include "wick/kernel.h"

namespace wick::kernel {

inline constexpr size_t kMaxEnvelopeSize = 192;
inline constexpr size_t kRequestTermsSize = 3;
inline constexpr size_t kMaxEncodedSize = kMaxMessageSize + kMaxEnvelopeSize;

// On the wire a stamp is one more than the listener's, and this says that it has no durable replies.
inline constexpr uint64_t kNotDurable = 0;

// Where a request spent its time at the server. On the wire each part saturates at about 65 ms.
struct TimeAtServer {
  Duration queued{};
  Duration handled{};
};

// A message ready to send. It only refers to the body and the bulk.
class Encoded {
 public:
  Encoded(const Capability& capability, Operation operation, const std::optional<CallId>& id,
          const Message& request, const Capability* pass, const std::optional<Point>& point,
          uint64_t attempt);
  Encoded(const Result<Message>& reply, uint64_t stamp, TimeAtServer stay, Duration gap);

  // For a request, each time that it is sent: its class, and how long its caller will go on waiting.
  void set_terms(Urgency urgency, uint8_t demand, Instant deadline, Instant now);

  size_t size() const { return envelope_size_ + body_.size() + (bulk_ != nullptr ? bulk_->size() : 0); }
  void write(Writer& out) const;
  // The two parts of a copy that outlives the message.
  std::string head() const;
  Bytes bulk() const { return bulk_ != nullptr ? *bulk_ : Bytes(); }

 private:
  void finish(Writer& out, const std::optional<Point>& point, std::string_view body);

  std::array<char, kMaxEnvelopeSize> envelope_;
  size_t envelope_size_ = 0;
  std::string_view body_;
  const Bytes* bulk_ = nullptr;
};

struct RequestTerms {
  // How much longer its caller was willing to wait when it sent the request, unless it has no deadline.
  std::optional<Duration> patience;
  // How many calls of its class have begun on its channel since the last request. That is 1 unless calls are
  // being held, and tells the server what it would be offered without pacing.
  uint8_t demand = 1;
};

inline constexpr uint8_t kMostDemand = 63;

struct Reply {
  Result<Message> result;
  uint64_t stamp = kNotDurable;
  TimeAtServer stay = {};
  Duration gap = {};  // See `Pacer`.
};

// With an `owner`, which must hold the same bytes, the bulk is a slice of it and not a copy.
Result<RequestTerms> decode_request(std::string_view bytes, const Bytes* owner, Request& request);
// A malformed reply becomes `outcome_unknown`, since the call may have run.
Reply decode_reply(std::string_view bytes, const Bytes* owner);

}  // namespace wick::kernel
