#include "kernel/wire/envelope.h"

#include <algorithm>
#include <utility>

namespace wick::kernel {
namespace {

enum class IdKind : uint8_t { none, first, resent };

constexpr uint8_t kSuccess = 0;
constexpr uint8_t kSuccessWithPoint = 255;
constexpr uint8_t kHasPass = 1;
constexpr uint8_t kHasPoint = 2;
constexpr uint8_t kHasAttempt = 4;
constexpr size_t kMaxErrorText = 4096;
constexpr uint16_t kEndlessPatience = UINT16_MAX;
constexpr Duration kGapUnit = 64us;

uint16_t short_time(Duration time) { return std::min<int64_t>(time / 1us, UINT16_MAX); }

Point read_point(Reader& reader) {
  return {reader.number<uint64_t>(), reader.number<uint64_t>(), reader.number<uint64_t>(),
          static_cast<int64_t>(reader.number<uint64_t>()), reader.number<uint64_t>()};
}

bool read_message(Reader& reader, const Bytes* owner, Message& message) {
  message.body = reader.bytes(reader.number<uint32_t>());
  const std::string_view bulk = reader.rest();
  if (!bulk.empty()) {
    message.bulk = owner != nullptr ? owner->slice(owner->size() - bulk.size()) : Bytes(std::string(bulk));
  }
  return reader.ok();
}

}  // namespace

Encoded::Encoded(const Capability& capability, Operation operation, const std::optional<CallId>& id,
                 const Message& request, const Capability* pass, const std::optional<Point>& point,
                 uint64_t attempt)
    : bulk_(&request.bulk) {
  Writer out(envelope_.data());
  out.zeros(kRequestTermsSize);
  capability.write_wire(out.skip(Capability::kWireSize));
  out.number(operation);
  if (id) {
    out.number(std::to_underlying(id->resent ? IdKind::resent : IdKind::first));
    out.bytes(view_of(id->client)).number(id->sequence).number(id->floor).number(id->stamp);
  } else {
    out.number(std::to_underlying(IdKind::none));
  }
  out.number(static_cast<uint8_t>((pass != nullptr ? kHasPass : 0) | (point ? kHasPoint : 0) |
                                  (attempt != 0 ? kHasAttempt : 0)));
  if (pass != nullptr) pass->write_wire(out.skip(Capability::kWireSize));
  if (attempt != 0) out.number(attempt);
  finish(out, point, request.body);
}

Encoded::Encoded(const Result<Message>& reply, uint64_t stamp, TimeAtServer stay, Duration gap) {
  Writer out(envelope_.data());
  out.number(stamp).number(short_time(stay.queued)).number(short_time(stay.handled));
  out.number(static_cast<uint16_t>(std::min<int64_t>(gap / kGapUnit, UINT16_MAX)));
  if (reply) {
    bulk_ = &reply->bulk;
    finish(out.number(reply->point ? kSuccessWithPoint : kSuccess), reply->point, reply->body);
  } else {
    const Error& error = reply.error();
    out.number(std::to_underlying(error.code)).number(error.elsewhere.value_or(Address{}).packed());
    finish(out, std::nullopt, std::string_view(error.message).substr(0, kMaxErrorText));
  }
}

void Encoded::set_terms(Urgency urgency, uint8_t demand, Instant deadline, Instant now) {
  const int64_t patience = std::clamp<int64_t>((deadline - now) / 1ms + 1, 0, kEndlessPatience);
  Writer(envelope_.data())
      .number(static_cast<uint8_t>(demand * kUrgencies + std::to_underlying(urgency)))
      .number(static_cast<uint16_t>(patience));
}

void Encoded::finish(Writer& out, const std::optional<Point>& point, std::string_view body) {
  if (point) {
    out.number(point->era).number(point->term).number(point->index);
    out.number(static_cast<uint64_t>(point->wall_time)).number(point->seal);
  }
  body_ = body;
  envelope_size_ = out.number(static_cast<uint32_t>(body.size())).position() - envelope_.data();
}

void Encoded::write(Writer& out) const {
  out.bytes({envelope_.data(), envelope_size_}).bytes(body_);
  if (bulk_ != nullptr) out.bytes(bulk_->view());
}

std::string Encoded::head() const { return std::string(envelope_.data(), envelope_size_).append(body_); }

Result<RequestTerms> decode_request(std::string_view bytes, const Bytes* owner, Request& request) {
  Reader reader(bytes);
  static_assert((kMostDemand + 1) * kUrgencies == 256, "the demand and the class share a byte");
  const auto demand_and_class = reader.number<uint8_t>();
  request.urgency = static_cast<Urgency>(demand_and_class % kUrgencies);
  const auto patience = reader.number<uint16_t>();
  request.capability = WICK_TRY(Capability::from_wire(reader.bytes(Capability::kWireSize)));
  request.operation = reader.number<Operation>();
  const IdKind kind{reader.number<uint8_t>()};
  if (kind != IdKind::none) {
    CallId& id = request.id.emplace();
    copy_exactly(reader.bytes(id.client.size()), id.client);
    id.sequence = reader.number<uint64_t>();
    id.floor = reader.number<uint64_t>();
    id.stamp = reader.number<uint64_t>();
    id.resent = kind == IdKind::resent;
  }
  const auto shown = reader.number<uint8_t>();
  if ((shown & kHasPass) != 0)
    request.pass = WICK_TRY(Capability::from_wire(reader.bytes(Capability::kWireSize)));
  if ((shown & kHasAttempt) != 0) request.attempt = reader.number<uint64_t>();
  if ((shown & kHasPoint) != 0) request.point = read_point(reader);
  if (kind > IdKind::resent || shown > (kHasPass | kHasPoint | kHasAttempt) ||
      ((shown & kHasAttempt) != 0 && request.attempt == 0) || !read_message(reader, owner, request.message)) {
    return fail(Code::invalid, "the request is malformed");
  }
  return RequestTerms{patience == kEndlessPatience ? std::nullopt : std::optional<Duration>(patience * 1ms),
                      static_cast<uint8_t>(demand_and_class / kUrgencies)};
}

Reply decode_reply(std::string_view bytes, const Bytes* owner) {
  Reader reader(bytes);
  Reply reply;
  reply.stamp = reader.number<uint64_t>();
  reply.stay = {reader.number<uint16_t>() * 1us, reader.number<uint16_t>() * 1us};
  reply.gap = reader.number<uint16_t>() * kGapUnit;
  const auto status = reader.number<uint8_t>();
  const bool failed = status != kSuccess && status != kSuccessWithPoint;
  if (status == kSuccessWithPoint) reply.result->point = read_point(reader);
  const uint64_t elsewhere = failed ? reader.number<uint64_t>() : 0;
  if (!read_message(reader, owner, *reply.result)) {
    return {fail(Code::outcome_unknown, "the reply is malformed")};
  }
  if (failed) {
    const Code code{status};
    Error error{code <= Code::forgotten ? code : Code::outcome_unknown, std::move(reply.result->body)};
    if (elsewhere != 0) error.elsewhere = Address::unpack(elsewhere);
    reply.result = fail(std::move(error));
  }
  return reply;
}

}  // namespace wick::kernel
