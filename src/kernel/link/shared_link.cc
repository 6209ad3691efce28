#include "kernel/link/shared_link.h"

#include <algorithm>

namespace wick::kernel {
namespace {

// Fewer channels than this share a link as well by their own windows, which costs no tracers.
constexpr size_t kCrowd = 16;
constexpr int64_t kMostExpected = 2 * kLargestOpening;
// Senders that were set free while this many still wait would fill the way in again.
constexpr size_t kLeastWaitingToComeIn = 3;
// The way out starts small, since a first window that overflowed a short queue would pass for the path's own
// loss. That of the way in also sizes the openings.
constexpr int64_t kFirstWindowOut = 32 << 10;
constexpr int64_t kFirstWindowIn = 512 << 10;
constexpr Duration kPeriod = 200ms;
constexpr Duration kLull = 1s;
// A way in is slow if an opening takes it longer than this.
constexpr Duration kTimeForOpening = 60ms;
constexpr Duration kSlownessMemory = 10min;
constexpr Duration kLongestSlowQueue = 20ms;
constexpr Duration kHeartbeatsApart = 80ms;
constexpr Duration kDelayOfAQueue = 4ms;
constexpr int64_t kTurnsInWindow = 16;
// If the room is another loop's, this one looks again after so long.
constexpr Duration kPauseForOthers = 500us;

bool is_fast(int64_t carried, Duration took) {
  return static_cast<double>(carried) / kLargestOpening >=
         std::chrono::duration<double>(took) / kTimeForOpening;
}

}  // namespace

SharedLink::SharedLink(Way way) : way_(way), window_(way == Way::out ? kFirstWindowOut : kFirstWindowIn) {}

// A lone channel's own window bounds it as well. Requests get their turns from their servers.
bool SharedLink::is_bounded() const {
  return window_.is_tight() || (period_ < answers_until_ && std::max(channels_, channels_before_) > 1);
}

size_t SharedLink::join(std::function<void()> call) {
  const std::scoped_lock lock(mutex_);
  seats_.push_back({std::move(call)});
  return seats_.size() - 1;
}

void SharedLink::leave(size_t seat) {
  const std::scoped_lock lock(mutex_);
  seats_[seat] = {};
}

SharedLink::Turn SharedLink::ask_for_turn(size_t seat, Tag first, Tag second, Instant now) {
  const std::scoped_lock lock(mutex_);
  Seat& own = seats_[seat];
  own.first = first;
  const bool was_called = std::exchange(own.is_called, false);
  if (first == kNobody || (is_bounded() && !was_called)) {
    const bool is_due = reaches(own, now);
    if (first == kNobody) return {};
    if (!is_due) {
      window_.on_held();
      last_held_ = now;
      size_turns();
      const Instant next = window_.next_room();
      return {.ask_again_at = next > now ? next : now + kPauseForOthers};
    }
  }
  tag_in_service_ = std::max(tag_in_service(), std::ranges::min_element(seats_, {}, &Seat::first)->first);
  own.first = second;
  return {.is_given = true};
}

void SharedLink::size_turns() {
  turn_size_ =
      window_.is_stalled() ? 1 : std::clamp<size_t>(window_.limit() / kTurnsInWindow, 1, kMaxBurstBytes);
}

// A loop that has been called is passed over until it comes, so one that has lost its core holds nobody up.
bool SharedLink::reaches(const Seat& own, Instant now) {
  const int64_t kept = std::min(usual_burst_, window_.limit() / std::ssize(seats_));
  for (int64_t room = window_.room(now) - kept * std::ranges::count(seats_, true, &Seat::is_called); room > 0;
       room -= kept) {
    const auto next = std::ranges::min_element(seats_, {}, [&](const Seat& seat) {
      return std::pair(seat.is_called ? kNobody : seat.first, &seat != &own);
    });
    if (&*next == &own) return true;
    next->is_called = true;
    next->call();
  }
  return false;
}

bool SharedLink::has_headroom() {
  const std::scoped_lock lock(mutex_);
  return !window_.is_tight() || window_.has_headroom();
}

Duration SharedLink::wait() {
  const int64_t waiting = waiting_.load(std::memory_order_relaxed);
  if (waiting == 0) return {};
  const std::scoped_lock lock(mutex_);
  return is_bounded() ? window_.time_for(waiting * usual_burst_) : 0ns;
}

Duration SharedLink::round_trip() {
  const std::scoped_lock lock(mutex_);
  return window_.round_trip();
}

void SharedLink::count_channel(uint32_t* period, Instant now) {
  if (now >= period_ends_) {
    channels_before_ = now < period_ends_ + kLull ? channels_ : 0;
    const auto waiting = static_cast<size_t>(waiting_.load(std::memory_order_relaxed));
    const bool is_lull = now > last_held_ + kLull;
    if (now < slow_until_ && !is_lull) slow_until_ = now + kSlownessMemory;
    if (channels_before_ < kCrowd && now >= slow_until_ &&
        (way_ == Way::out ? is_lull : waiting < kLeastWaitingToComeIn))
      window_.loosen();
    window_.age();
    // Nothing was sent in the periods between.
    if (now > period_ends_ + kPeriod) window_.age();
    if (waiting == 0 && now >= slow_until_) turn_size_ = kMaxBurstBytes;
    channels_ = 0;
    expected_ = 0;
    ++period_;
    period_ends_ = now + kPeriod;
  }
  if (period != nullptr && std::exchange(*period, period_) != period_ && ++channels_ >= kCrowd)
    window_.tighten();
}

bool SharedLink::is_crowded(uint32_t* period, Instant now) {
  const std::scoped_lock lock(mutex_);
  count_channel(period, now);
  return window_.is_tight();
}

void SharedLink::expect(int64_t bytes, Instant now) {
  const std::scoped_lock lock(mutex_);
  count_channel(nullptr, now);
  expected_ += bytes;
  if (expected_ > kMostExpected) window_.tighten();
}

void SharedLink::on_arrived(int64_t bytes) {
  const std::scoped_lock lock(mutex_);
  expected_ = std::max<int64_t>(expected_ - bytes, 0);
}

void SharedLink::on_full(int64_t carried, Duration took, Duration path, bool overflowed, Instant now) {
  if (is_fast(carried, took)) return;
  const std::scoped_lock lock(mutex_);
  // The queue is the sender's own, if other servers' packets get by it.
  if (now < server_was_prompt_ + kHeartbeatsApart && now > server_was_late_ + kHeartbeatsApart) return;
  count_channel(nullptr, now);
  slow_until_ = now + kSlownessMemory;
  if (overflowed || !window_.is_tight()) window_.on_full(carried, took, path);
}

void SharedLink::on_server_heard(Duration delay, Instant now) {
  const std::scoped_lock lock(mutex_);
  (delay < kDelayOfAQueue ? server_was_prompt_ : server_was_late_) = now;
}

bool SharedLink::is_only_slow(Instant now) {
  const std::scoped_lock lock(mutex_);
  return now < slow_until_ && std::max(channels_, channels_before_) < kCrowd;
}

// If they all begin at once, the link takes about as many round trips over it as the least crowd has
// channels.
size_t SharedLink::opening() {
  const auto openers = static_cast<size_t>(openers_.load(std::memory_order_relaxed));
  if (openers < kCrowd) return kLargestOpening;
  const std::scoped_lock lock(mutex_);
  return std::min(kCrowd * window_.size() / openers, kLargestOpening);
}

void SharedLink::note_answer(Instant now) {
  const std::scoped_lock lock(mutex_);
  count_channel(nullptr, now);
  answers_until_ = period_ + 2;
}

// A crowd has near receivers enough.
std::optional<uint32_t> SharedLink::probe(ChannelId channel, Duration path, Instant now) {
  const std::scoped_lock lock(mutex_);
  if (!is_bounded() || std::max(channels_, channels_before_) >= kCrowd) return std::nullopt;
  return window_.probe(channel, path, now);
}

std::optional<uint32_t> SharedLink::before_burst(ChannelId channel, Instant now) {
  const std::scoped_lock lock(mutex_);
  return is_bounded() ? window_.before_burst(channel, now) : std::nullopt;
}

std::optional<uint32_t> SharedLink::on_sent(ChannelId channel, uint32_t* period, size_t bytes, Instant now) {
  const std::scoped_lock lock(mutex_);
  count_channel(period, now);
  usual_burst_ += (static_cast<int64_t>(bytes) - usual_burst_) / 16;
  if (is_bounded()) return window_.on_sent(channel, bytes, now);
  if (period_ < answers_until_) window_.on_untraced(bytes);
  return std::nullopt;
}

void SharedLink::on_receipt(const Receipt& receipt, Instant now) {
  const std::scoped_lock lock(mutex_);
  const bool was_stalled = window_.is_stalled();
  const bool was_tight = window_.is_tight();
  window_.on_receipt(receipt, now);
  if (window_.is_tight() && !was_tight) last_held_ = now;
  if (was_stalled || !window_.is_tight()) size_turns();
  if (now >= slow_until_) return;
  // The span is short, so that a link which is fast after all shows that within one save.
  const Duration span = 2 * std::min(receipt.path, kLull) + kLongestSlowQueue;
  const int64_t carried = count_carried(0) - carried_before_;
  if (const Duration took = now - span_began_; took >= span) {
    carried_in_span_ =
        static_cast<int64_t>(static_cast<double>(carried) * (std::chrono::duration<double>(span) / took));
    carried_before_ += carried;
    span_began_ = now;
    if (is_fast(carried, took)) slow_until_ = Instant::min();
  }
  // A turn that its sender no longer needs comes back at once, and would pass for room on the link.
  window_.keep_under(std::max(carried_in_span_, count_carried(0) - carried_before_));
}

}  // namespace wick::kernel
