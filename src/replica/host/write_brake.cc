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
// Changes of this size, such as revocations, get twice the burst, and so go ahead of larger ones.
constexpr size_t kSmallChange = 256;
// What cannot be put off must not shut all else out for long after it has ended.
constexpr Duration kMostDebt = 2s;

}  // namespace

WriteBrake::WriteBrake(uint64_t usual_bytes)
    : usual_bytes_(usual_bytes),
      least_rate_(static_cast<double>(usual_bytes) / kLongestToLogUsualBytes.count()) {}

bool WriteBrake::admits(size_t bytes, Instant now) const {
  return rate_ == 0 || now >= engaged_until_ || paid_at_ <= now + (bytes <= kSmallChange ? 2 : 1) * kBurst;
}

void WriteBrake::on_logged(size_t bytes, uint64_t allowance, Instant now) {
  if (now >= engaged_until_) {
    rate_ = 0;
    counted_bytes_ = 0;
    counted_from_ = paid_at_ = now;
  }
  if (rate_ > 0) {
    const auto cost = std::chrono::duration_cast<Duration>(Seconds(static_cast<double>(bytes) / rate_));
    paid_at_ = std::min(std::max(paid_at_, now) + cost, now + kMostDebt);
  }
  if (allowance <= usual_bytes_) return;
  engaged_until_ = std::max(paid_at_, now) + kHoldTime;
  counted_bytes_ += bytes;
  if (counted_bytes_ <= allowance || now == counted_from_) return;
  rate_ =
      std::max(static_cast<double>(counted_bytes_) / Seconds(now - counted_from_).count() / 2, least_rate_);
  counted_bytes_ = 0;
  counted_from_ = now;
}

}  // namespace wick::replica
