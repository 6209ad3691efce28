#include "kernel/calling/transaction.h"

#include <fmt/format.h>

#include <algorithm>

#include "platform/urgency.h"

namespace wick::kernel {
namespace {

// A service may be without a server for three seconds while it moves.
constexpr Duration kPatienceWithAbsence = 3500ms;
constexpr int kLooksAtProgress = 8;

// A thread may lower the class of its calls, except those that keep leases and replicas going.
Urgency urgency_of(std::optional<Urgency> by_capability) {
  const std::optional<Urgency> by_thread = UrgencyScope::current();
  if (!by_capability) return by_thread.value_or(Urgency::background);
  return *by_capability == Urgency::upkeep ? Urgency::upkeep
                                           : std::max(*by_capability, by_thread.value_or(*by_capability));
}

}  // namespace

Transaction::Transaction(Endpoint& endpoint, Route& route, const Capability& capability, Operation operation,
                         const Message& request, const CallOptions& options)
    : endpoint_(endpoint),
      route_(route),
      capability_(capability),
      operation_(operation),
      request_(request),
      options_(options),
      urgency_(urgency_of(route.class_of(capability, operation))),
      started_(endpoint.loop().now()),
      deadline_(options.deadline),
      woken_(endpoint.loop()) {
  route_.join(waiter_);
}

Transaction::~Transaction() {
  route_.leave_line(place_in_line_);
  if (id_) route_.retire(*id_);
  endpoint_.counters().record_latency((answered_ ? *answered_ : endpoint_.loop().now()) - started_);
}

Result<Message> Transaction::run() {
  for (Instant now = started_;; now = endpoint_.loop().now()) {
    const Instant next_look = stretch_deadline(now);
    if (now >= deadline_) return give_up();
    const Instant next = advance(now);
    if (is_hopeless(now)) return give_up();
    woken_.wait(std::min(next, next_look));
    for (Copy& copy : copies_) {
      if (!copy.exchange || !copy.exchange->result()) continue;
      if (Outcome outcome = judge(copy)) return std::move(*outcome);
    }
  }
}

// Returns when to look again. That is well before the deadline, so that a request which arrives late still
// leaves the server most of the time allowed.
Instant Transaction::stretch_deadline(Instant now) {
  if (deadline_ >= options_.stretch_until || options_.deadline <= started_) return deadline_;
  const Duration allowed = options_.deadline - started_;
  for (Copy& copy : copies_) {
    if (!copy.exchange) continue;
    if (const Instant progress = copy.exchange->last_progress(); progress > started_)
      deadline_ = std::max(deadline_, progress + std::min(allowed, options_.stretch_until - progress));
    copy.exchange->postpone(deadline_);
  }
  return std::min(deadline_, now + std::max<Duration>(allowed / kLooksAtProgress, 1ms));
}

// Sends a copy if one is needed and can be sent. Returns when to look again.
Instant Transaction::advance(Instant now) {
  for (Copy& copy : copies_) {
    const bool held = copy.exchange && copy.exchange->stage() == Exchange::Stage::held;
    if (held && copy.exchange->channel().peer() != route_.address()) abandon(copy);
  }
  if (const bool needed = needs_another_copy(now); !needed || now < not_before_) {
    route_.leave_line(place_in_line_);
    return needed ? not_before_ : watch_for_successor(now);
  }
  const std::shared_ptr<ClientChannel>* channel = route_.channel(now);
  if (channel == nullptr) return wait_in_line(now);
  if (!is_fresh_enough(**channel, now)) {
    (*channel)->poke();
    return wait_in_line(now);
  }
  send_copy(*channel, now);
  route_.on_sent(now);
  route_.leave_line(place_in_line_);
  return kNever;
}

Instant Transaction::wait_in_line(Instant now) {
  const Instant hopeless_at = std::max(started_, not_before_) + kPatienceWithAbsence;
  return std::min(route_.wait_in_line(place_in_line_, now), now < hopeless_at ? hopeless_at : kNever);
}

// A copy that cannot go elsewhere need not wait out a silent server once another has taken its port over.
Instant Transaction::watch_for_successor(Instant now) {
  if (!copies_[0].exchange) return kNever;
  const ClientChannel& own = copies_[0].exchange->channel();
  // A port with durable replies has several servers at once, so finding another does not show that this one
  // has gone.
  if (goes_anywhere() || !own.suspect() || own.stamp() != kNotDurable) return kNever;
  const std::shared_ptr<ClientChannel>* other = route_.channel(now);
  if (other != nullptr && own.silence() >= endpoint_.tuning().superseded_after)
    copies_[0].exchange->abandon();
  return copies_[0].exchange->result() ? now : route_.next_step(now);
}

bool Transaction::needs_another_copy(Instant now) const {
  return std::ranges::all_of(copies_, [&](const Copy& copy) {
    if (!copy.exchange) return true;
    const ClientChannel& channel = copy.exchange->channel();
    return (channel.suspect() || route_.has_left(channel, now)) && may_send_again(channel);
  });
}

bool Transaction::goes_anywhere() const {
  return options_.resend == Resend::harmless || options_.resend == Resend::repeatable;
}

bool Transaction::may_send_again(const ClientChannel& earlier) const {
  return goes_anywhere() ||
         (options_.resend == Resend::durable && (earlier.stamp() != kNotDurable || id_->resent));
}

bool Transaction::is_fresh_enough(const ClientChannel& channel, Instant now) const {
  if (goes_anywhere()) return true;
  // A copy that is lost with a dead channel fixes the call's stamp, so it is sent blind only with a good one.
  const bool durable = options_.resend == Resend::durable && channel.stamp() != kNotDurable;
  if (durable && route_.served_stamp(now) != kNotDurable) return true;
  return now - channel.last_heard() <= endpoint_.tuning().fresh_for_one_try;
}

void Transaction::send_copy(const std::shared_ptr<ClientChannel>& channel, Instant now) {
  if (copies_[0].exchange && copies_[1].exchange) abandon(copies_[1]);
  if (options_.resend == Resend::durable) {
    if (!id_) id_ = route_.enrol();
    id_->resent = doubt_ || has_copies();
    if (!id_->resent) id_->stamp = std::max({channel->stamp(), route_.served_stamp(now), uint64_t{1}}) - 1;
  }
  Copy& copy = copies_[copies_[0].exchange ? 1 : 0];
  copy.marked_resent = id_ && id_->resent;
  copy.shown = route_.point();
  CallOptions options = options_;
  options.deadline = deadline_;
  copy.exchange.emplace(
      channel, operation_, urgency_,
      Encoded(capability_, operation_, id_, request_, route_.pass(), copy.shown, route_.attempt()), options,
      woken_, started_, now);
}

void Transaction::abandon(Copy& copy) {
  copy.exchange->abandon();
  const Result<Message>& result = *copy.exchange->result();
  if (options_.resend != Resend::harmless && (result || result.error().code != Code::not_here)) {
    doubt_ = result ? Error{Code::outcome_unknown, "the reply came too late"} : result.error();
    doubt_->code = Code::outcome_unknown;
  }
  copy.exchange.reset();
}

Transaction::Outcome Transaction::judge(Copy& copy) {
  Result<Message> result = std::move(*copy.exchange->result());
  const std::shared_ptr<ClientChannel> channel = copy.exchange->release_channel();
  copy.exchange.reset();
  const bool others_may_run = options_.resend != Resend::harmless && (doubt_ || has_copies());
  switch (result ? Code{} : result.error().code) {
    case Code::not_here:
      if (result.error().elsewhere == channel->peer()) {
        refusal_ = std::move(result.error().message);
        result.error().elsewhere.reset();
      }
      route_.on_refused(*channel, result.error().elsewhere);
      return std::nullopt;
    case Code::busy:
      busy_with_ = std::move(result.error().message);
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
      if (options_.resend != Resend::harmless) doubt_ = std::move(result).error();
      route_.on_refused(*channel, std::nullopt);
      return std::nullopt;
    default:
      route_.on_served(*channel);
      if (result && result->point) route_.on_point(copy.shown, *std::exchange(result->point, std::nullopt));
      if (!others_may_run || copy.marked_resent || (result && options_.resend == Resend::repeatable)) {
        answered_ = channel->last_heard();
        return result;
      }
      if (options_.resend == Resend::repeatable)
        return fail(Code::outcome_unknown, result.error().message + ", but an earlier copy may have run");
      // This copy was not marked as resent, so the server has not made sure that the other gets the same
      // answer.
      doubt_ =
          Error{Code::outcome_unknown, "the server failed over; the call took effect once or not at all"};
      return std::nullopt;
  }
}

void Transaction::back_off() {
  // A call that means to wait long is in no hurry, and every session has one for a server that is starting.
  const Duration first = options_.keep_alive ? endpoint_.tuning().longest_busy_pause : 1ms;
  not_before_ =
      endpoint_.loop().now() +
      jittered(endpoint_.loop(), doubled(first, backoffs_++, endpoint_.tuning().longest_busy_pause));
}

// A service that has been busy was there until then.
bool Transaction::is_hopeless(Instant now) const {
  if (has_copies()) return false;
  const Route::Absence absence = route_.absence();
  return absence == Route::Absence::for_good ||
         (absence == Route::Absence::for_now &&
          now - std::max(started_, not_before_) >= kPatienceWithAbsence);
}

Result<Message> Transaction::give_up() {
  std::optional<Address> slow_server;
  for (Copy& copy : copies_) {
    if (!copy.exchange) continue;
    if (!copy.exchange->channel().suspect()) slow_server = copy.exchange->channel().peer();
    abandon(copy);
  }
  if (doubt_) return fail(*doubt_);
  if (!refusal_.empty()) return fail(Code::unavailable, refusal_);
  if (slow_server) {
    return fail(Code::timeout, fmt::format("the server at {} did not answer in time", slow_server->text()));
  }
  if (!busy_with_.empty()) return fail(Code::timeout, busy_with_ + "; try again later");
  if (backoffs_ > 0)
    return fail(Code::timeout, "the server stayed too busy to take the call; try again later");
  if (options_.deadline <= started_) return fail(Code::timeout, "the time allowed for the call had passed");
  return fail(Code::unavailable, route_.trouble());
}

}  // namespace wick::kernel
