#include "client/names/path_checks.h"

#include <fmt/format.h>

#include "client/names/shown_links.h"

namespace wick {
namespace {

Result<void> require_directory(const Entry& entry, std::string_view follower) {
  if (entry.kind == EntryKind::directory) return {};
  if (entry.kind == EntryKind::symlink) {
    return fail(
        Code::not_directory,
        fmt::format("{} is a symlink to {}, which only a mount follows; give the path that it leads to",
                    quoted_name(entry.name), quoted_name(entry.content)));
  }
  return fail(Code::not_directory, fmt::format("{} is not a directory, so {} cannot follow it",
                                               quoted_name(entry.name), follower));
}

}  // namespace

Result<void> check_dots(const Client& client, const Capability& root, std::string_view text) {
  constexpr std::string_view kDots = "/..";
  for (size_t at = 0; (at = text.find(kDots, at)) != std::string_view::npos; at += kDots.size()) {
    const std::string_view rest = text.substr(at + kDots.size());
    if (!rest.empty() && !rest.starts_with('/')) continue;
    const Target left = WICK_TRY(Target::parse(root, text.substr(0, at + 1)));
    if (!left.names.empty()) WICK_TRY(require_directory(WICK_TRY(Names(client).lookup(left)), "`..`"));
  }
  return {};
}

Result<Target> checked_target(const Client& client, const Capability& root, std::string_view typed) {
  const std::string text = WICK_TRY(without_hidden_names(client, root, typed));
  Target target = WICK_TRY(Target::parse(root, text));
  WICK_TRY(check_dots(client, root, text));
  if (!must_be_directory(text) || target.names.empty()) return target;
  Result<Entry> entry = Names(client).lookup(target);
  // The caller may be about to make it, perhaps in a directory that it can only write.
  if (!entry && (entry.error().code == Code::not_found || entry.error().code == Code::denied)) return target;
  WICK_TRY(require_directory(WICK_TRY(std::move(entry)), "a slash"));
  return target;
}

}  // namespace wick
