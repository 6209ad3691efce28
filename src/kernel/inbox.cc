#include "kernel/inbox.h"

#include <algorithm>

#include "kernel/acceptor.h"

namespace wick::kernel {
namespace {

// Handlers that never block give way to the loop this often. Otherwise their replies would wait, and a
// backlog would build up unseen in the socket.
constexpr Duration kSlice = 500us;
// Up to this, they then get as long as the loop took. Otherwise a flood of packets would leave them almost no
// time.
constexpr Duration kLongestSlice = 8ms;

}  // namespace

Inbox::Inbox(Acceptor& acceptor)
    : acceptor_(acceptor), arrived_(acceptor.host().loop()), next_slice_(acceptor.host().loop(), [this] {
        const Instant now = acceptor_.host().loop().now();
        slice_ends_ = now + std::clamp<Duration>(now - gave_way_at_, kSlice, kLongestSlice);
        arrived_.notify_all();
      }) {}

void Inbox::open(const PortKey& key) {
  if (key_) panic("two listeners of one kernel serve the same port");
  key_ = key;
  stamp_ = kNotDurable;
}

void Inbox::close() {
  key_.reset();
  favoured_ = 0;
  for (const Request& request : std::exchange(queue_, {})) reply(request.reply_handle, fail(Code::not_here));
  for (uint64_t handle = 0; handle < origins_.size(); ++handle) {
    if (origins_[handle]) reply(handle, fail(Code::outcome_unknown, "the service stopped during the call"));
  }
}

bool Inbox::full() const {
  return origins_.size() - free_handles_.size() >= acceptor_.limits().calls_in_progress;
}

Result<void> Inbox::push(Request&& request, const Origin& origin, Instant now) {
  // Only a listener with durable replies can tell whether a resent call has run.
  if (!key_ || (request.id && request.id->resent && stamp_ == kNotDurable)) return fail(Code::not_here);
  if (free_handles_.empty()) {
    free_handles_.push_back(origins_.size());
    origins_.emplace_back();
  }
  request.reply_handle = free_handles_.back();
  free_handles_.pop_back();
  origins_[request.reply_handle] = origin;
  acceptor_.usage().requests += origin.size;
  clock_ = now;
  if (queue_.empty()) slice_ends_ = now + kSlice;
  if (origin.favoured) {
    queue_.insert(queue_.begin() + favoured_++, std::move(request));
  } else {
    queue_.push_back(std::move(request));
  }
  arrived_.notify_one();
  return {};
}

Request Inbox::take() {
  for (;;) {
    arrived_.wait_for([this] { return !queue_.empty() && !next_slice_.running(); });
    Request request = std::move(queue_.front());
    queue_.pop_front();
    Origin& origin = *origins_[request.reply_handle];
    if (origin.favoured) --favoured_;
    origin.queued = clock_ - origin.arrived;
    ServerChannel* channel = acceptor_.find(origin);
    if (channel != nullptr && channel->start(origin.ticket)) {
      ++acceptor_.host().counters().requests;
      backlog_.on_taken();
      return request;
    }
    reply(request.reply_handle, fail(Code::busy));
  }
}

void Inbox::reply(uint64_t handle, const Result<Message>& result) {
  WICK_CHECK(handle < origins_.size() && origins_[handle].has_value());
  const Origin origin = *std::exchange(origins_[handle], std::nullopt);
  free_handles_.push_back(handle);
  acceptor_.usage().requests -= origin.size;
  const Instant now = clock_ = acceptor_.host().loop().now();
  if (ServerChannel* channel = acceptor_.find(origin))
    channel->reply(origin.ticket, result, {origin.queued, now - origin.arrived - origin.queued}, now);
  if (!queue_.empty() && now > slice_ends_) next_slice_.start(gave_way_at_ = now);
}

}  // namespace wick::kernel
