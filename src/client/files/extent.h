// A run of a file's bytes.
#pragma once

#include <algorithm>
#include <bit>
#include <ranges>

#include "client/files/leaves.h"

namespace wick::files {

// How much of a file's start `Files::prefetch` takes. It covers a typical scene file.
inline constexpr uint64_t kBytesPrefetched = 4 << 20;

struct Extent {
  uint64_t begin = 0;
  uint64_t end = 0;

  static Extent of_chunk(uint64_t chunk) { return {chunk * kChunkSize, (chunk + 1) * kChunkSize}; }
  // From the first of these leaves to the last. There must be one.
  static Extent of_leaves(uint64_t chunk, Leaves leaves) {
    return {chunk * kChunkSize + std::countr_zero(leaves) * kLeafSize,
            chunk * kChunkSize + std::bit_width(leaves) * kLeafSize};
  }

  uint64_t size() const { return end - begin; }
  Extent within(Extent bounds) const {
    return {std::clamp(begin, bounds.begin, bounds.end), std::clamp(end, bounds.begin, bounds.end)};
  }
  // The numbers of the chunks that it touches.
  auto chunks() const {
    return std::views::iota(begin / kChunkSize, size() == 0 ? begin / kChunkSize : TreeShape(end).count(0));
  }
  Leaves leaves_in(uint64_t chunk) const {
    const Extent part = within(of_chunk(chunk));
    return part.size() == 0 ? 0 : leaves_of(part.begin % kChunkSize, part.size());
  }
};

}  // namespace wick::files
