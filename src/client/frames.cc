#include "client/frames.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <optional>

namespace wick {
namespace {

constexpr int32_t kMaxPadding = 64;

bool take(std::string_view& text, std::string_view prefix) {
  if (!text.starts_with(prefix)) return false;
  text.remove_prefix(prefix.size());
  return true;
}

std::optional<int32_t> take_number(std::string_view& text) {
  int32_t number = 0;
  const auto [end, problem] = std::from_chars(text.data(), text.data() + text.size(), number);
  if (problem != std::errc{}) return std::nullopt;
  text.remove_prefix(static_cast<size_t>(end - text.data()));
  return number;
}

Result<void> take_range(std::string_view& text, std::vector<int32_t>& frames) {
  const std::optional<int32_t> first = take_number(text);
  const bool ranged = take(text, "-");
  const std::optional<int32_t> last = ranged ? take_number(text) : first;
  const std::optional<int32_t> step = ranged && take(text, "x") ? take_number(text) : 1;
  if (!first || !last || !step || !(text.empty() || text.starts_with(','))) {
    return fail(Code::invalid, "frames are written like 7, 1-240 or 1-240x2, joined by commas");
  }
  if (*last < *first) {
    return fail(Code::invalid, fmt::format("frames {}-{} run backwards; put the lower first", *first, *last));
  }
  if (*step < 1) return fail(Code::invalid, "the step of a frame range must be at least 1");
  for (int64_t frame = *first; frame <= *last; frame += *step) {
    if (frames.size() == kMaxFrames) {
      return fail(Code::too_large, fmt::format("a job takes at most {} frames; split it", kMaxFrames));
    }
    frames.push_back(static_cast<int32_t>(frame));
  }
  return {};
}

// `text` starts at a brace.
std::optional<std::string> take_placeholder(std::string_view& text, Chunk chunk) {
  std::string_view rest = text;
  if (!take(rest, "{frame")) return std::nullopt;
  const int32_t frame = take(rest, "_end") ? chunk.last : chunk.first;
  const std::optional<int32_t> width = take(rest, ":") ? take_number(rest) : 0;
  if (!width || *width < 0 || *width > kMaxPadding || !take(rest, "}")) return std::nullopt;
  text = rest;
  return fmt::format("{:0{}}", frame, std::max(*width, 1));
}

}  // namespace

Result<std::vector<Chunk>> parse_frames(std::string_view text, uint32_t chunk_size) {
  if (text.contains(':')) {
    return fail(Code::invalid, "farms disagree on what `:` means in a frame range; write 1-240 or 1-240x2");
  }
  if (chunk_size == 0) return fail(Code::invalid, "a chunk must have at least 1 frame");
  std::vector<int32_t> frames;
  do {
    WICK_TRY(take_range(text, frames));
  } while (take(text, ","));
  std::ranges::sort(frames);
  frames.erase(std::ranges::unique(frames).begin(), frames.end());

  std::vector<Chunk> chunks;
  for (const int64_t frame : frames) {
    if (!chunks.empty() && frame - chunks.back().last == 1 && frame - chunks.back().first < chunk_size) {
      ++chunks.back().last;
    } else {
      chunks.push_back({static_cast<int32_t>(frame), static_cast<int32_t>(frame)});
    }
  }
  return chunks;
}

std::pair<uint32_t, uint32_t> overlapping(std::span<const Chunk> chunks, Chunk with) {
  return {std::ranges::lower_bound(chunks, with.first, {}, &Chunk::last) - chunks.begin(),
          std::ranges::upper_bound(chunks, with.last, {}, &Chunk::first) - chunks.begin()};
}

std::string with_frames(std::string_view text, Chunk chunk) {
  std::string replaced;
  while (!text.empty()) {
    if (const std::optional<std::string> frame = take_placeholder(text, chunk)) {
      replaced += *frame;
    } else {
      replaced += text.front();
      text.remove_prefix(1);
    }
  }
  return replaced;
}

std::vector<std::string> outputs_of(std::string_view pattern, Chunk chunk) {
  constexpr std::string_view kEach = "{frame_each";
  std::string each = with_frames(pattern, chunk);
  if (!each.contains(kEach)) return {each};
  for (size_t at = 0; (at = each.find(kEach, at)) != std::string::npos; ++at)
    each.replace(at, kEach.size(), "{frame");
  std::vector<std::string> paths;
  for (int64_t frame = chunk.first; frame <= chunk.last; ++frame) {
    paths.push_back(with_frames(each, {static_cast<int32_t>(frame), static_cast<int32_t>(frame)}));
  }
  return paths;
}

std::string chunk_text(Chunk chunk) {
  return chunk.first == chunk.last ? fmt::format("{}", chunk.first)
                                   : fmt::format("{}-{}", chunk.first, chunk.last);
}

}  // namespace wick
