#include "client/jobs/present_folder.h"

#include <fmt/format.h>

#include <ranges>

#include "client/connect/target_text.h"
#include "client/jobs/full_paths.h"
#include "client/names/shown_links.h"
#include "protocol/outage.h"

namespace wick {
namespace {

bool is_name(std::string_view part) { return !part.empty() && part != "." && part != ".."; }

}  // namespace

bool is_relative(std::string_view target) {
  return !target.starts_with('/') && !starts_with_capability(target);
}

Result<std::optional<std::string>> present_path(const Client& client, const Submitter& submitter,
                                                const Capability& root) {
  const std::optional<std::string> path = submitter.directory_under(root);
  if (!path) return std::nullopt;
  return WICK_TRY(without_hidden_names(client, root, *path));
}

Result<std::optional<KnownFolder>> present_folder(const Client& client, const Submitter& submitter,
                                                  const Capability& root) {
  if (!submitter.is_in_mount()) return std::nullopt;
  const auto refuse = [](std::string_view why) {
    return fail(Code::not_found,
                fmt::format("the present folder {}; go to it anew, or give whole paths", why));
  };
  const std::optional<std::string> path = WICK_TRY(present_path(client, submitter, root));
  if (!path && submitter.directory.empty()) return refuse("has been moved, removed or unmounted");
  if (!path) {
    return fail(Code::invalid,
                "the present folder is in a mount of another login or cluster; use that login, or "
                "give whole paths");
  }
  if (*path != "/") {
    const Result<Entry> entry = Names(client).lookup(WICK_TRY(Target::parse(root, *path)));
    if (!entry && is_outage(entry.error())) return fail(entry.error());
    // A mount gives a directory its object's number, less the sign bit, as its inode number.
    if (!entry || (entry->capability.object & INT64_MAX) != submitter.directory_inode)
      return refuse("is no longer at " + *path);
  }
  return KnownFolder{*path, submitter.directory_inode};
}

Result<Target> named_target(const Client& client, std::string_view text) {
  const Capability& root = client.login.root;
  if (may_be_full_path(text)) {
    if (const auto path = WICK_TRY(from_full_path(client, Submitter::whereabouts(), text)))
      return checked_target(client, root, *path);
  }
  if (!is_relative(text)) return checked_target(client, root, text);
  if (!may_have_hidden_names(text)) WICK_TRY(Target::parse(root, text));
  const std::optional<KnownFolder> here = WICK_TRY(present_folder(client, Submitter::whereabouts(), root));
  if (!here) return checked_target(client, root, text);
  bool has_name = false;
  for (const auto part : text | std::views::split('/')) {
    const std::string_view name(part);
    // The name before it may be a symlink, which other programs in this folder would follow.
    if (name == ".." && has_name)
      return fail(Code::invalid, "in a mount, `..` can only begin a relative target; give the whole path");
    has_name |= is_name(name);
  }
  return checked_target(client, root, fmt::format("{}/{}", here->path, text));
}

Result<Target> Names::target(std::string_view text) const {
  Target target = WICK_TRY(named_target(client_, text));
  const bool has_name = std::ranges::any_of(text | std::views::split('/'),
                                            [](const auto part) { return is_name(std::string_view(part)); });
  if (has_name || target.names.empty()) return target;
  // As in POSIX, dots lead to a directory, but are no name that can be removed or replaced.
  return Target{WICK_TRY(Names(client_).lookup(target)).capability};
}

}  // namespace wick
