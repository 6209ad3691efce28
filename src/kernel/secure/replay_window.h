// The numbers of the packets that arrived lately. It refuses replays, and acknowledgements are copied from
// it.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>

#include "kernel/wire/packet.h"

namespace wick::kernel {

class ReplayWindow {
 public:
  // False for a packet that has been seen, or is too old to tell.
  bool is_new(uint64_t packet) const {
    if (packet > newest_) return true;
    return newest_ / 64 - packet / 64 < kWords && (words_[packet / 64 % kWords] >> packet % 64 & 1) == 0;
  }

  // Only for a new packet that has proved authentic.
  void add(uint64_t packet) {
    if (packet > newest_) {
      const uint64_t entered = std::min<uint64_t>(packet / 64 - newest_ / 64, kWords);
      for (uint64_t age = 0; age < entered; ++age) words_[(packet / 64 - age) % kWords] = 0;
      newest_ = packet;
    }
    words_[packet / 64 % kWords] |= uint64_t{1} << packet % 64;
  }

  uint64_t newest() const { return newest_; }

  // The share of packets that have not arrived, among those remembered before the newest word of the bitmap.
  double share_missing() const {
    const uint64_t words = std::min<uint64_t>(newest_ / 64, kWords - 1);
    int missing = 0;
    for (uint64_t age = 1; age <= words; ++age) {
      const uint64_t word = newest_ / 64 - age;
      missing += std::popcount(~(words_[word % kWords] | (word == 0 ? 1 : 0)));  // No packet is number 0.
    }
    return missing == 0 ? 0 : missing / (64.0 * static_cast<double>(words));
  }

  // The share of the `count` packets before `packet` that have not arrived.
  double share_missing_before(uint64_t packet, uint64_t count) const {
    count = std::min(count, std::max<uint64_t>(packet, 1) - 1);
    int missing = 0;
    for (uint64_t age = 1; age <= count; ++age) missing += is_new(packet - age) ? 1 : 0;
    return missing == 0 ? 0 : missing / static_cast<double>(count);
  }

  Ack ack() const {
    Ack ack{newest_};
    for (size_t age = 0; age < Ack::kWords; ++age) {
      ack.words[Ack::kWords - 1 - age] = words_[(newest_ / 64 - age) % kWords];
    }
    return ack;
  }

 private:
  static constexpr size_t kWords = 16;

  uint64_t newest_ = 0;
  std::array<uint64_t, kWords> words_{};
};

}  // namespace wick::kernel
