// A message that is alone on a lossy path would wait a whole round trip for any one chunk to be sent again.
// So it is followed by parity, from which the receiver rebuilds a lost chunk at once. See journal/parity.md.
//
// The chunks are dealt in turn into stripes, so a run of losses falls into different ones. A stripe's parity
// is the exclusive or of its chunks, and travels as one more full chunk, numbered after the message's own.
#pragma once

#include <cstring>
#include <span>
#include <string_view>

#include "kernel/wire/packet.h"

namespace wick::kernel {

using Parity = std::array<char, kChunkSize>;

inline void add_to_parity(std::span<char> parity, std::string_view bytes) {
  size_t at = 0;
  using Words = uint64_t __attribute__((vector_size(16)));
  for (Words sum, more; at + sizeof sum <= bytes.size(); at += sizeof sum) {
    std::memcpy(&sum, &parity[at], sizeof sum);
    std::memcpy(&more, &bytes[at], sizeof more);
    sum ^= more;
    std::memcpy(&parity[at], &sum, sizeof sum);
  }
  for (; at < bytes.size(); ++at) parity[at] = static_cast<char>(parity[at] ^ bytes[at]);
}

// Whether packets have been going missing lately, on any channel of a kernel.
class LossGauge {
 public:
  void on_packet(bool after_gap) { share_ += ((after_gap ? 1 : 0) - share_) / kMemory; }
  bool lossy() const { return share_ > kLeastShare; }

 private:
  static constexpr double kMemory = 512;  // In packets.
  // A single loss stays below this.
  static constexpr double kLeastShare = 0.003;

  double share_ = 0;
};

}  // namespace wick::kernel
