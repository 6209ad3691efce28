// A message that is alone on a lossy path would wait a whole round trip for any one chunk to be sent again.
// So it is followed by parity, from which the receiver rebuilds what is lost at once. See journal/parity.md.
//
// The message is divided into cells where its packets ended, and those are dealt in turn into stripes. A
// stripe has up to three rows of a Reed-Solomon code, as in RAID-Z3, and any n of them rebuild any n cells.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace wick::kernel {

inline constexpr size_t kMostParityRows = 3;

struct Extent {
  uint32_t offset = 0;
  uint32_t size = 0;

  uint32_t end() const { return offset + size; }
};

struct Grid {
  static constexpr uint32_t kWidestStripe = 48;

  uint32_t total = 0;
  uint32_t stride = 0;  // The size of a full cell, and of a row of parity.
  uint32_t first = 0;   // The size of the first cell, which may have shared its packet.

  bool operator==(const Grid&) const = default;

  uint32_t cells() const { return 1 + (total - first + stride - 1) / stride; }
  Extent cell(uint32_t index) const {
    const uint32_t offset = index == 0 ? 0 : first + (index - 1) * stride;
    return {offset, std::min(first + index * stride, total) - offset};
  }
  uint32_t stripes() const { return (cells() + kWidestStripe - 1) / kWidestStripe; }
  // At 2% loss, these fall short for under 2% of stripes.
  uint32_t rows() const { return 1 + (cells() > 8 ? 1 : 0) + (cells() > 24 ? 1 : 0); }
};

// The parity of one stripe.
class Parity {
 public:
  using Rows = std::array<std::string, kMostParityRows>;

  explicit Parity(const Grid& grid);

  // Takes the stripe's cells in order. A lost one is given as empty.
  void add(std::string_view cell);
  std::string_view row(size_t index) const { return std::string_view(rows_[index]).substr(0, stride_); }
  // The lost cells, padded with zeros. `received` has a row for each, and its other rows are empty.
  std::vector<std::string> rebuild(const Rows& received) const;

 private:
  size_t stride_;
  Rows rows_;
  std::vector<uint8_t> lost_;  // For each lost cell, its factor in row 1.
};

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
