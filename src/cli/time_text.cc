#include "cli/time_text.h"

#include <cctype>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <memory>
#include <sstream>

#include "client/connect/text.h"
#include "wick/entry.h"

namespace wick::cli {
namespace {

bool is_letter(char each) { return std::isalpha(static_cast<unsigned char>(each)) != 0; }
bool is_digit(char each) { return std::isdigit(static_cast<unsigned char>(each)) != 0; }

// To `date`, a letter on its own is a time zone, so 1w is one o'clock somewhere. Only a time of day with its
// minutes may have one, as in 2027-01-10T09:30Z.
bool has_stray_letter(const std::string& text) {
  std::istringstream words(text);
  for (std::string word; words >> word;) {
    if (word.contains(':')) continue;
    for (size_t index = 0; index < word.size(); ++index) {
      const auto is_in_word = [&](size_t at) {
        return at < word.size() && (is_letter(word[at]) || word[at] == '/');
      };
      if (is_letter(word[index]) && !is_in_word(index - 1) && !is_in_word(index + 1)) return true;
    }
  }
  return false;
}

std::optional<int64_t> ask_date(const std::string& text) {
  // The text goes by the environment, so the shell never reads it.
  ::setenv("WICK_TIME", text.c_str(), 1);  // NOLINT(concurrency-mt-unsafe): no thread has been started.
  // NOLINTNEXTLINE(bugprone-command-processor)
  const std::unique_ptr<FILE, int (*)(FILE*)> date(::popen("date -d \"$WICK_TIME\" +%s%N 2>/dev/null", "r"),
                                                   ::pclose);
  std::string digits(32, '\0');
  digits.resize(date ? std::fread(digits.data(), 1, digits.size(), date.get()) : 0);
  int64_t time = 0;
  if (!digits.ends_with('\n') || !read_number(std::string_view(digits).substr(0, digits.size() - 1), time))
    return std::nullopt;
  return time;
}

}  // namespace

Result<GivenTime> read_time(const std::string& text) {
  constexpr size_t kDigitsOfADate = 8;
  const Error unreadable{Code::invalid,
                         quoted_name(text) + " is no time: give one such as 2h, 14:30 or 'yesterday 18:00'"};
  const size_t first = text.find_first_not_of(" \t");
  if (first == std::string::npos) return fail(unreadable);
  const std::string bare = text.substr(first, text.find_last_not_of(" \t") + 1 - first);
  std::string span = bare.ends_with(" ago") ? bare.substr(0, bare.size() - 4) : bare;
  span.erase(span.find_last_not_of(" \t") + 1);
  // A duration would take 20270110 for seconds.
  if (const auto ago = parse_duration(span); ago && is_letter(span.back())) return GivenTime{.ago = *ago};
  if (has_stray_letter(bare) || (std::ranges::all_of(bare, is_digit) && bare.size() < kDigitsOfADate))
    return fail(unreadable);
  const std::optional<int64_t> earlier = ask_date(bare);
  const std::optional<int64_t> time = ask_date(bare);
  if (!earlier || !time) return fail(unreadable);
  // Only a time such as '5 minutes ago' moves on with the clock.
  if (*time == *earlier) return GivenTime{.time = *time};
  return GivenTime{.ago = std::chrono::system_clock::now().time_since_epoch() - Duration(*time)};
}

}  // namespace wick::cli
