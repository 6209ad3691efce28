// How much the link from another server loses, going by the gaps in its packets' numbers. Only short packets
// count, since bulk may overflow a queue on a sound link.
#pragma once

#include <algorithm>
#include <array>

#include "kernel/wire/packet.h"

namespace wick::kernel {

class LinkLoss {
 public:
  void on_packet(std::string_view datagram, Instant now) {
    const std::optional<Prefix> prefix = read_prefix(datagram);
    if (!prefix || (prefix->type != PacketType::to_server && prefix->type != PacketType::to_client)) return;
    const auto number = Reader(datagram.substr(kPrefixSize)).number<uint64_t>();
    const bool is_short = datagram.size() < kMaxFrames;
    Last& last = last_[prefix->channel % last_.size()];
    if (last.channel != prefix->channel) last = {prefix->channel};
    const auto step = static_cast<int64_t>(number - std::exchange(last.number, number));
    const bool was_short = std::exchange(last.is_short, is_short);
    // Short packets overtake a burst that a helper thread is still sending.
    if (!is_short && number < last.gap_ends && last.gaps > 0) {
      --last.gaps;
      --sent_;
    }
    if (!is_short || !was_short) return;
    // A packet that comes late makes up for the gap that it left.
    sent_ += std::clamp(step, -kLongestRun, kLongestRun);
    if (step > 1) {
      last.gaps = std::min(last.gaps + std::min(step, kLongestRun) - 1, kMostGaps);
      last.gap_ends = number;
    }
    if (++heard_ < kEnough || now < period_began_ + kPeriod) return;
    shares_ = {1 - static_cast<double>(heard_) / static_cast<double>(std::max(sent_, heard_)), shares_[0]};
    sent_ = heard_ = 0;
    period_began_ = now;
  }

  // The shares that were lost in the better and in the worse of the last two periods.
  std::optional<double> least_share() const { return std::ranges::min(shares_); }
  std::optional<double> most_share() const { return shares_[1] ? std::ranges::max(shares_) : std::nullopt; }

 private:
  struct Last {
    ChannelId channel = 0;
    uint64_t number = 0;
    bool is_short = false;
    int64_t gaps = 0;  // Packets before `gap_ends` that have been counted as lost.
    uint64_t gap_ends = 0;
  };

  static constexpr Duration kPeriod = 500ms;
  static constexpr int64_t kEnough = 32;
  // A longer run of losses was an outage.
  static constexpr int64_t kLongestRun = 8;
  static constexpr int64_t kMostGaps = 64;

  std::array<Last, 64> last_{};
  int64_t sent_ = 0;
  int64_t heard_ = 0;
  Instant period_began_;
  std::array<std::optional<double>, 2> shares_{};
};

}  // namespace wick::kernel
