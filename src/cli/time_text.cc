#include "cli/time_text.h"

#include <cctype>
#include <cstdio>
#include <cstdlib>
#include <memory>

#include "client/connect/text.h"
#include "wick/entry.h"

namespace wick::cli {

Result<int64_t> read_time(const std::string& text, int64_t now) {
  const Error unreadable{Code::invalid,
                         quoted_name(text) + " is no time: give one such as 2h, 14:30 or 'yesterday 18:00'"};
  if (text.find_first_not_of(" \t") == std::string::npos) return fail(unreadable);
  // `date` would take 2h for two o'clock in some zone, and a duration would take 20270110 for seconds.
  if (const auto ago = parse_duration(text);
      ago && std::isalpha(static_cast<unsigned char>(text.back())) != 0)
    return now - ago->count();
  // The text goes by the environment, so the shell never reads it.
  ::setenv("WICK_TIME", text.c_str(), 1);  // NOLINT(concurrency-mt-unsafe): no thread has been started.
  // NOLINTNEXTLINE(bugprone-command-processor)
  const std::unique_ptr<FILE, int (*)(FILE*)> date(::popen("date -d \"$WICK_TIME\" +%s%N 2>/dev/null", "r"),
                                                   ::pclose);
  std::string digits(32, '\0');
  digits.resize(date ? std::fread(digits.data(), 1, digits.size(), date.get()) : 0);
  int64_t time = 0;
  if (!digits.ends_with('\n') || !read_number(std::string_view(digits).substr(0, digits.size() - 1), time))
    return fail(unreadable);
  return time;
}

}  // namespace wick::cli
