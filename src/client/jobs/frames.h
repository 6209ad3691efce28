// Frame ranges, and the chunks that they are cut into. A chunk is a run of frames that were all asked for.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "wick/error.h"

namespace wick {

inline constexpr size_t kMaxFrames = 100'000;

struct Chunk {
  int32_t first = 0;
  int32_t last = 0;

  bool operator==(const Chunk&) const = default;
};

// A list as it was typed or pasted, in the form that `parse_frames` reads. Spaces, semicolons and line ends
// separate as commas do.
Result<std::string> tidy_frames(std::string_view typed);

// Reads `N`, `A-B` and `A-BxSTEP`, joined by commas. The chunks rise, and hold each frame once.
Result<std::vector<Chunk>> parse_frames(std::string_view text, uint32_t chunk_size = 1,
                                        size_t most_frames = kMaxFrames);

// The indexes, from the first up to but not including the second, of the chunks that share a frame with
// `with`.
std::pair<uint32_t, uint32_t> overlapping(std::span<const Chunk> chunks, Chunk with);

// "7" or "7-12".
std::string chunk_text(Chunk chunk);

}  // namespace wick
