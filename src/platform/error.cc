#include "wick/error.h"

#include <execinfo.h>
#include <fmt/core.h>
#include <unistd.h>

#include <array>
#include <cstdlib>

namespace wick {

std::string_view code_name(Code code) {
  // clang-format off
  switch (code) {
    case Code::outcome_unknown: return "outcome_unknown";
    case Code::not_found: return "not_found";
    case Code::exists: return "exists";
    case Code::version_conflict: return "version_conflict";
    case Code::bad_capability: return "bad_capability";
    case Code::denied: return "denied";
    case Code::unavailable: return "unavailable";
    case Code::timeout: return "timeout";
    case Code::invalid: return "invalid";
    case Code::no_space: return "no_space";
    case Code::corrupt: return "corrupt";
    case Code::handler_failed: return "handler_failed";
    case Code::not_directory: return "not_directory";
    case Code::is_directory: return "is_directory";
    case Code::not_empty: return "not_empty";
    case Code::name_too_long: return "name_too_long";
    case Code::too_large: return "too_large";
    case Code::fenced: return "fenced";
    case Code::io: return "io";
    case Code::incomplete: return "incomplete";
    case Code::cross_grant: return "cross_grant";
    case Code::over_quota: return "over_quota";
    case Code::busy: return "busy";
    case Code::not_here: return "not_here";
    case Code::forgotten: return "forgotten";
  }
  // clang-format on
  return "unknown_error";  // From a later release.
}

void panic(std::string_view what, std::source_location where) {
  fmt::print(stderr, "wick: internal error at {}:{}: {}\n", where.file_name(), where.line(), what);
  std::array<void*, 32> frames{};
  backtrace_symbols_fd(frames.data(), backtrace(frames.data(), frames.size()), STDERR_FILENO);
  std::abort();
}

}  // namespace wick
