#include "client/jobs/frames.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <optional>

#include "client/connect/text.h"

namespace wick {
namespace {

constexpr std::string_view kDigits = "0123456789";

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

Result<void> take_range(std::string_view& text, std::vector<int32_t>& frames, size_t most) {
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
    if (frames.size() == most) {
      return fail(Code::too_large, fmt::format("a job takes at most {} frames; split it", most));
    }
    frames.push_back(static_cast<int32_t>(frame));
  }
  return {};
}

// Such as "1,001" or "1 001", which is more likely one frame than two.
bool groups_thousands(std::string_view text, char separator) {
  for (size_t at = 0; (at = text.find(std::string{separator, '0'}, at)) != std::string_view::npos; ++at) {
    const std::string_view before =
        text.substr(0, at).substr(text.substr(0, at).find_last_not_of(kDigits) + 1);
    const std::string_view after = text.substr(at + 1, text.find_first_not_of(kDigits, at + 1) - at - 1);
    if (after.size() == 3 && !before.empty() && before.size() <= 3 && !before.starts_with('0')) return true;
  }
  return false;
}

}  // namespace

Result<std::string> tidy_frames(std::string_view typed) {
  const std::string whole = lower_case(tidy_text(typed));
  if (groups_thousands(whole, ' '))
    return fail(Code::invalid,
                "a space separates frames, so write 1001 and not 1 001; or put a comma before it");
  if (groups_thousands(whole, ',')) {
    return fail(Code::invalid,
                "a comma separates frames, so write 1001 and not 1,001; or put a space after it");
  }
  std::string tidy;
  for (std::string_view text = whole; !text.empty();) {
    const std::string_view gap = text.substr(0, text.find_first_not_of(" \t\r\n,;"));
    text.remove_prefix(gap.size());
    if (text.empty()) break;
    if (!gap.empty() && !tidy.empty()) {
      const bool only_spaces = gap.find_first_not_of(' ') == std::string_view::npos;
      const bool after_number = kDigits.contains(tidy.back());
      if (only_spaces && after_number && text.size() > 1 && text[0] == '-' && kDigits.contains(text[1])) {
        return fail(Code::invalid, "frames such as `1 -5` may be a range or two frames; write 1-5 or 1,-5");
      }
      if (!only_spaces || (after_number && kDigits.contains(text[0]))) tidy += ',';
    }
    tidy += text.front();
    text.remove_prefix(1);
  }
  WICK_TRY(parse_frames(tidy));
  return tidy;
}

Result<std::vector<Chunk>> parse_frames(std::string_view text, uint32_t chunk_size, size_t most_frames) {
  if (text.contains(':')) {
    return fail(Code::invalid, "farms disagree on what `:` means in a frame range; write 1-240 or 1-240x2");
  }
  if (chunk_size == 0) return fail(Code::invalid, "a chunk must have at least 1 frame");
  std::vector<int32_t> frames;
  do {
    WICK_TRY(take_range(text, frames, most_frames));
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

std::string chunk_text(Chunk chunk) {
  return chunk.first == chunk.last ? fmt::format("{}", chunk.first)
                                   : fmt::format("{}-{}", chunk.first, chunk.last);
}

}  // namespace wick
