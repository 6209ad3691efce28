// Amounts as people write them, in settings and on the command line.
#pragma once

#include <charconv>
#include <cmath>
#include <cstdint>
#include <string>
#include <string_view>

#include "wick/error.h"
#include "wick/time.h"

namespace wick {

// Without what pasting adds: a byte-order mark, typographic spaces and dashes, and blanks at the ends.
std::string tidy_text(std::string_view text);

template <typename Number>
Result<void> read_number(std::string_view text, Number& number) {
  std::string word = tidy_text(text);
  if (word.starts_with('+') && !word.starts_with("+-")) word.erase(0, 1);
  const auto [end, error] = std::from_chars(word.data(), word.data() + word.size(), number);
  if (error == std::errc{} && end == word.data() + word.size() && std::isfinite(number)) return {};
  return fail(Code::invalid, "'" + std::string(text) + "' is not a number in range");
}

// Such as `90s`, `10 min`, `1h30m`, `01:30:00` or `1-12:00:00`; a bare number is seconds. From 0 to 100
// years.
Result<Duration> parse_duration(std::string_view text);
// A number and K, M, G or T in either case, powers of 1024, with or without `iB` or `B`; a bare number is
// bytes.
Result<uint64_t> parse_size(std::string_view text);

std::string lower_case(std::string name);

// Such as "12.3 MiB".
std::string size_text(uint64_t bytes);

}  // namespace wick
