#include "kernel/serving/inbox.h"

#include <algorithm>

#include "kernel/serving/acceptor.h"

namespace wick::kernel {

Inbox::Inbox(Acceptor& acceptor)
    : acceptor_(acceptor),
      listener_closed_(acceptor.endpoint().loop()),
      arrived_(acceptor.endpoint().loop()),
      next_slice_(acceptor.endpoint().loop(), [this] {
        const Instant now = acceptor_.endpoint().loop().now();
        const Tuning& tuning = acceptor_.endpoint().tuning();
        slice_ends_ =
            now + std::clamp<Duration>(now - gave_way_at_, tuning.shortest_slice, tuning.longest_slice);
        arrived_.notify_all();
      }) {}

uint32_t Inbox::open(const PortKey& key) {
  key_ = key;
  *stamp_ = kNotDurable;
  // An older listener's threads must stop waiting here, or they would use up the new one's wake-ups.
  arrived_.notify_all();
  return listeners_.emplace_back(++last_listener_);
}

void Inbox::open_as_relay(const PortKey& key, SharedStamp stamp, Forward forward) {
  open(key);
  stamp_ = std::move(stamp);
  forward_ = std::move(forward);
}

void Inbox::close(uint32_t listener) {
  std::erase(listeners_, listener);
  listener_closed_.notify_all();
  if (listeners_.empty()) key_.reset();
  while (!key_ && !queue_.empty()) reply(queue_.pop().reply_handle, fail(Code::not_here));
  for (uint64_t handle = 0; handle < origins_.size(); ++handle) {
    if (origins_[handle] && (!key_ || origins_[handle]->taken_by == listener))
      reply(handle, fail(Code::outcome_unknown, "the service stopped during the call"));
  }
}

bool Inbox::full() const {
  return origins_.size() - free_handles_.size() >= acceptor_.limits().calls_in_progress;
}

bool Inbox::owes_reply(uint32_t listener) const {
  return std::ranges::any_of(origins_,
                             [&](const auto& origin) { return origin && origin->taken_by == listener; });
}

Result<void> Inbox::push(Request&& request, const Origin& origin, Instant now) {
  // Only a listener with durable replies can tell whether a resent call has run.
  if (!key_ || (request.id && request.id->resent && stamp() == kNotDurable)) return fail(Code::not_here);
  if (free_handles_.empty()) {
    free_handles_.push_back(origins_.size());
    origins_.emplace_back();
  }
  request.reply_handle = free_handles_.back();
  free_handles_.pop_back();
  origins_[request.reply_handle] = origin;
  acceptor_.usage().requests += origin.size;
  if (forward_) {
    relay(request, origin, now);
    return {};
  }
  clock_ = now;
  if (queue_.empty()) slice_ends_ = now + acceptor_.endpoint().tuning().shortest_slice;
  queue_.push(std::move(request), origin.favoured);
  arrived_.notify_one();
  return {};
}

void Inbox::relay(Request& request, const Origin& origin, Instant now) {
  ServerChannel& channel = *acceptor_.find(origin);
  channel.hand_on(origin.ticket);
  const Result<Message>* kept = forward_(request, origin.deadline, now);
  if (kept == nullptr) return;
  release(request.reply_handle);
  ++acceptor_.endpoint().counters().requests;
  // A short wait is left out, since it would hide from the pacer how long other calls wait for the first
  // loop.
  const Duration queued = now - origin.arrived;
  const bool late = !origin.favoured && queued > acceptor_.endpoint().tuning().target_wait;
  acceptor_.pacer().on_taken(origin.urgency, origin.size, late ? std::optional(queued) : std::nullopt, now);
  channel.reply(origin.ticket, *kept, {queued, 0ns}, now);
}

// Its wait was for no handler, so holding other calls back would not shorten it, and the pacer is not told.
void Inbox::reply_as_kept(uint64_t handle, const Result<Message>& kept, Instant now) {
  const Origin origin = release(handle);
  ++acceptor_.endpoint().counters().requests;
  acceptor_.pacer().on_taken(origin.urgency, origin.size, std::nullopt, now);
  if (ServerChannel* channel = acceptor_.find(origin))
    channel->reply(origin.ticket, kept, {now - origin.arrived, 0ns}, now);
}

Request Inbox::take(uint32_t listener) {
  const auto is_newest = [&] { return listeners_.back() == listener; };
  for (;;) {
    listener_closed_.wait_for(is_newest);
    arrived_.wait_for([&] { return !is_newest() || (!queue_.empty() && !next_slice_.running()); });
    if (!is_newest()) continue;
    Request request = queue_.pop();
    origins_[request.reply_handle]->taken_by = listener;
    if (start(*origins_[request.reply_handle])) {
      ++acceptor_.endpoint().counters().requests;
      return request;
    }
    reply(request.reply_handle, fail(Code::busy));
  }
}

bool Inbox::is_awaited(uint64_t handle) {
  const Origin& origin = origins_.at(handle).value();
  if (acceptor_.endpoint().loop().now() >= origin.deadline) return false;
  if (origin.relay != nullptr) return true;
  const ServerChannel* channel = acceptor_.find(origin);
  return channel != nullptr && channel->awaits(origin.ticket);
}

// False for a call that must not run.
bool Inbox::start(Origin& origin) {
  const bool in_time = clock_ < origin.deadline;
  if (origin.relay != nullptr) {
    if (in_time) origin.relay->on_taken(origin.relayed, clock_);
    return in_time;
  }
  origin.queued = clock_ - origin.arrived;
  tell_pacer_of_start(origin, clock_);
  ServerChannel* channel = acceptor_.find(origin);
  return in_time && channel != nullptr && channel->start(origin.ticket);
}

// Tells a shard when its call was taken, so that it paces its clients by their whole wait, from its socket to
// the first loop's handler.
void Inbox::on_taken_elsewhere(uint64_t handle, Instant when, Instant now) {
  Origin& origin = origins_.at(handle).value();
  origin.queued = when - origin.arrived;
  if (ServerChannel* channel = acceptor_.find(origin)) channel->start(origin.ticket);
  tell_pacer_of_start(origin, now);
}

void Inbox::tell_pacer_of_start(const Origin& origin, Instant now) {
  const auto wait = origin.favoured ? std::nullopt : std::optional(origin.queued);
  acceptor_.pacer().on_taken(origin.urgency, origin.size, wait, now);
}

Origin Inbox::release(uint64_t handle) {
  WICK_CHECK(handle < origins_.size() && origins_[handle].has_value());
  const Origin origin = *std::exchange(origins_[handle], std::nullopt);
  free_handles_.push_back(handle);
  acceptor_.usage().requests -= origin.size;
  return origin;
}

void Inbox::reply(uint64_t handle, Result<Message> result, std::shared_ptr<const Warrant> warrant) {
  const Origin origin = release(handle);
  const Instant now = clock_ = acceptor_.endpoint().loop().now();
  if (origin.relay != nullptr) {
    origin.relay->on_reply(origin.relayed, std::move(result), std::move(warrant));
  } else if (ServerChannel* channel = acceptor_.find(origin)) {
    channel->reply(origin.ticket, result, {origin.queued, now - origin.arrived - origin.queued}, now);
  }
  if (!queue_.empty() && now > slice_ends_) next_slice_.start(gave_way_at_ = now);
}

}  // namespace wick::kernel
