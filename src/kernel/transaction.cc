#include "kernel/transaction.h"

#include <fmt/format.h>

#include <algorithm>

namespace wick::kernel {
namespace {

// A call that cannot be resent would end as `outcome_unknown` if its server had died since it was last
// heard. After this long, finding out first is worth a round trip.
constexpr Duration kFreshForOneTry = 200ms;
// A durable call needs only a recent stamp.
constexpr Duration kFreshForStamp = 5s;
// A service may be without a server for three seconds while it moves.
constexpr Duration kPatienceWithAbsence = 3500ms;
constexpr Duration kSilenceWithSuccessor = 1500ms;
constexpr Duration kLongestBackoff = 200ms;

}  // namespace

Transaction::Transaction(Host& host, Route& route, const Capability& capability, Operation operation,
                         const Message& request, const CallOptions& options)
    : host_(host),
      route_(route),
      capability_(capability),
      operation_(operation),
      request_(request),
      options_(options),
      started_(host.loop().now()),
      traveller_(host.loop()) {
  route_.join(traveller_);
}

Transaction::~Transaction() {
  if (id_) route_.retire(*id_);
  host_.counters().record_latency((answered_ ? *answered_ : host_.loop().now()) - started_);
}

Result<Message> Transaction::run() {
  for (Instant now = started_;; now = host_.loop().now()) {
    if (now >= options_.deadline) return give_up();
    const Instant next = advance(now);
    if (is_hopeless(now)) return give_up();
    traveller_.signal.wait(std::min(next, options_.deadline));
    for (Copy& copy : copies_) {
      if (!copy.attempt || !copy.attempt->result()) continue;
      if (Outcome outcome = judge(copy)) return std::move(*outcome);
    }
  }
}

// Sends a copy if one is needed and can be sent. Returns when to look again.
Instant Transaction::advance(Instant now) {
  if (!needs_another_copy()) return watch_for_successor(now);
  if (now < not_before_) return not_before_;
  const std::shared_ptr<ClientChannel>* channel = route_.channel(now);
  if (channel == nullptr) return route_.next_step(now);
  if (!is_fresh_enough(**channel, now)) {
    (*channel)->poke();
    return route_.next_step(now);
  }
  send_copy(*channel, now);
  return kNever;
}

// A copy that cannot go elsewhere need not wait out a silent server once another has taken its port over.
Instant Transaction::watch_for_successor(Instant now) {
  if (!copies_[0].attempt) return kNever;
  const ClientChannel& own = copies_[0].attempt->channel();
  // Every member of a group can prove its port, so there a second server shows nothing.
  if (options_.resend == Resend::harmless || !own.suspect() || own.stamp() != kNotDurable) return kNever;
  const std::shared_ptr<ClientChannel>* other = route_.channel(now);
  if (other != nullptr && own.silence() >= kSilenceWithSuccessor) copies_[0].attempt->abandon();
  return copies_[0].attempt->result() ? now : route_.next_step(now);
}

bool Transaction::needs_another_copy() const {
  return std::ranges::all_of(copies_, [this](const Copy& copy) {
    return !copy.attempt || (copy.attempt->channel().suspect() && may_send_again(copy.attempt->channel()));
  });
}

bool Transaction::may_send_again(const ClientChannel& earlier) const {
  return options_.resend == Resend::harmless ||
         (options_.resend == Resend::durable && (earlier.stamp() != kNotDurable || id_->resent));
}

bool Transaction::is_fresh_enough(const ClientChannel& channel, Instant now) const {
  if (options_.resend == Resend::harmless) return true;
  const bool durable = options_.resend == Resend::durable && channel.stamp() != kNotDurable;
  return now - channel.last_heard() <= (durable ? kFreshForStamp : kFreshForOneTry);
}

void Transaction::send_copy(const std::shared_ptr<ClientChannel>& channel, Instant now) {
  if (copies_[0].attempt && copies_[1].attempt) abandon(copies_[1]);
  if (options_.resend == Resend::durable) {
    if (!id_) id_ = route_.enrol();
    id_->resent = doubt_ || has_copies();
    if (!id_->resent) id_->stamp = std::max<uint64_t>(channel->stamp(), 1) - 1;
  }
  Copy& copy = copies_[copies_[0].attempt ? 1 : 0];
  copy.marked_resent = id_ && id_->resent;
  copy.attempt.emplace(channel, operation_, Encoded(capability_, operation_, id_, request_), options_,
                       traveller_.signal, now);
}

void Transaction::abandon(Copy& copy) {
  copy.attempt->abandon();
  const Result<Message>& result = *copy.attempt->result();
  if (options_.resend != Resend::harmless && (result || result.error().code != Code::not_here)) {
    doubt_ = result ? Error{Code::outcome_unknown, "the reply came too late"} : result.error();
    doubt_->code = Code::outcome_unknown;
  }
  copy.attempt.reset();
}

Transaction::Outcome Transaction::judge(Copy& copy) {
  Result<Message> result = std::move(*copy.attempt->result());
  const std::shared_ptr<ClientChannel> channel = copy.attempt->release_channel();
  copy.attempt.reset();
  const bool others_may_run = options_.resend != Resend::harmless && (doubt_ || has_copies());
  switch (result ? Code{} : result.error().code) {
    case Code::not_here:
      route_.on_refused(*channel, result.error().elsewhere);
      return std::nullopt;
    case Code::busy:
      back_off();
      return std::nullopt;
    case Code::forgotten:
      if (others_may_run) {
        return fail(Code::outcome_unknown, "the server no longer remembers whether the call took effect");
      }
      if (id_) route_.retire(*std::exchange(id_, std::nullopt));
      back_off();
      return std::nullopt;
    case Code::outcome_unknown:
      if (!may_send_again(*channel)) return result;
      if (options_.resend == Resend::durable) doubt_ = std::move(result).error();
      route_.on_refused(*channel, std::nullopt);
      return std::nullopt;
    default:
      route_.on_served(*channel);
      if (!others_may_run || copy.marked_resent) {
        answered_ = channel->last_heard();
        return result;
      }
      // The server did not know of the other copy, so it did not make sure that that one gets the same
      // answer.
      doubt_ =
          Error{Code::outcome_unknown, "the server failed over; the call took effect once or not at all"};
      return std::nullopt;
  }
}

void Transaction::back_off() {
  not_before_ = host_.loop().now() + jittered(host_.loop(), doubled(1ms, backoffs_++, kLongestBackoff));
}

bool Transaction::is_hopeless(Instant now) const {
  if (has_copies()) return false;
  const Route::Absence absence = route_.absence();
  return absence == Route::Absence::for_good ||
         (absence == Route::Absence::for_now && now - started_ >= kPatienceWithAbsence);
}

Result<Message> Transaction::give_up() {
  std::optional<Address> slow_server;
  for (Copy& copy : copies_) {
    if (!copy.attempt) continue;
    if (!copy.attempt->channel().suspect()) slow_server = copy.attempt->channel().peer();
    abandon(copy);
  }
  if (doubt_) return fail(*doubt_);
  if (slow_server) {
    return fail(Code::timeout, fmt::format("the server at {} did not answer in time", slow_server->text()));
  }
  if (backoffs_ > 0)
    return fail(Code::timeout, "the server stayed too busy to take the call; try again later");
  if (options_.deadline <= started_) return fail(Code::timeout, "the time allowed for the call had passed");
  return fail(Code::unavailable, route_.trouble());
}

}  // namespace wick::kernel
