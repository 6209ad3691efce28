#include "client/names/tree_progress.h"

#include <fmt/format.h>

namespace wick {
namespace {

// The path takes the place of a leading "it". Messages about local files have their paths already.
std::string line_for(std::string_view path, std::string_view message) {
  if (path.empty() || message.contains(fmt::format(" {}:", path))) return std::string(message);
  if (message.starts_with("it ")) return fmt::format("{}{}", path, message.substr(2));
  return fmt::format("{}: {}", path, message);
}

}  // namespace

bool spoils_one_name(const Error& error) {
  switch (error.code) {
    case Code::not_found:
    case Code::exists:
    case Code::version_conflict:
    case Code::bad_capability:
    case Code::denied:
    case Code::invalid:
    case Code::corrupt:
    case Code::not_directory:
    case Code::is_directory:
    case Code::not_empty:
    case Code::name_too_long:
    case Code::too_large:
    case Code::io:
      return true;
    default:
      return false;
  }
}

Result<void> TreeProgress::pass_over(std::string_view path, Error error) {
  if (!spoils_one_name(error)) return fail(std::move(error));
  error.message = line_for(path, error.message);
  if (report_) report_(error.message);
  if (passed_over_++ == 0) first_ = std::move(error);
  return {};
}

Error TreeProgress::omissions() const {
  std::string text = fmt::format("{} {} passed over, and the rest is done", passed_over_,
                                 passed_over_ == 1 ? "name was" : "names were");
  if (!report_) text.insert(0, first_.message + "; ");
  return {begun_ ? Code::incomplete : first_.code, std::move(text)};
}

}  // namespace wick
