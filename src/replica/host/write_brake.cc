#include "replica/host/write_brake.h"

#include <algorithm>

namespace wick::replica {
namespace {

using Seconds = std::chrono::duration<double>;

// This makes the lowest rate 1 MiB a second, so a member that never catches up cannot stop the group.
constexpr Seconds kLongestToLogUsualBytes = 32s;
// The brake holds through the gap between one snapshot and the next.
constexpr Duration kHoldTime = 3s;
constexpr Duration kBurst = 100ms;
// Changes up to this size, such as revocations, have a lane of their own, so neither kind waits for the
// other.
constexpr size_t kSmallChange = 256;
// About what a log entry takes beside its change.
constexpr size_t kEntryOverhead = 64;
// One very large change must not shut the others out for long.
constexpr Duration kMostDebt = 2s;

}  // namespace

WriteBrake::WriteBrake(uint64_t usual_bytes)
    : usual_bytes_(usual_bytes),
      least_rate_(static_cast<double>(usual_bytes) / kLongestToLogUsualBytes.count()) {}

bool WriteBrake::admit(size_t bytes, Instant now) {
  if (rate_ == 0 || now >= engaged_until_) return true;
  Instant& paid_at = bytes <= kSmallChange ? small_paid_at_ : large_paid_at_;
  if (paid_at > now + kBurst) return false;
  const Seconds cost(static_cast<double>(bytes + kEntryOverhead) / rate_);
  paid_at = std::min(std::max(paid_at, now) + std::chrono::duration_cast<Duration>(cost), now + kMostDebt);
  return true;
}

void WriteBrake::on_logged(size_t bytes, uint64_t allowance, Instant now) {
  if (now >= engaged_until_) {
    rate_ = 0;
    counted_bytes_ = 0;
    counted_from_ = small_paid_at_ = large_paid_at_ = now;
  }
  if (allowance <= usual_bytes_) return;
  engaged_until_ = std::max(large_paid_at_, now) + kHoldTime;
  counted_bytes_ += bytes;
  if (counted_bytes_ <= allowance || now == counted_from_) return;
  const double logged = static_cast<double>(counted_bytes_) / Seconds(now - counted_from_).count();
  rate_ = std::max((rate_ > 0 ? std::min(rate_, logged) : logged) / 2, least_rate_);
  counted_bytes_ = 0;
  counted_from_ = now;
}

}  // namespace wick::replica
