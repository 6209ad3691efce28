#include "client/jobs/starting_place.h"

#include <fmt/format.h>

#include "client/connect/target_text.h"
#include "client/jobs/full_paths.h"
#include "client/jobs/present_folder.h"
#include "client/jobs/shows.h"
#include "client/names/shown_links.h"

namespace wick {
namespace {

std::string path_of(const Target& target) { return fmt::format("/{}", fmt::join(target.names, "/")); }

Result<Target> find_root(const Client& client, const JobRequest& request) {
  const std::string text =
      WICK_TRY(from_full_path(client, request.submitter, *request.root)).value_or(*request.root);
  if (!is_relative(text)) return checked_target(client, client.login.root, text);
  const Target root = WICK_TRY(Target::parse(client.login.root, text));
  const std::optional<KnownFolder> here =
      WICK_TRY(present_folder(client, request.submitter, client.login.root));
  if (here) return checked_target(client, client.login.root, here->path + "/" + text);
  if (root.names.empty())
    return fail(Code::invalid,
                "outside a mount that root would be your whole name space; give its whole path");
  return checked_target(client, client.login.root, text);
}

// The present folder, under a root that was given. Nothing if it lies elsewhere.
Result<std::optional<KnownFolder>> present_folder_within(const Client& client, const Submitter& submitter,
                                                         const Target& root, const Capability& capability) {
  const bool within =
      is_within(WICK_TRY(present_path(client, submitter, root.start)).value_or(""), path_of(root));
  if (within) {
    std::optional<KnownFolder> here = WICK_TRY(present_folder(client, submitter, root.start));
    if (here) here->path = rebased(here->path, path_of(root), "/");
    return here;
  }
  // A folder that has lost its path may well lie within the root.
  if (submitter.directory.empty() || submitter.directory_under(capability))
    return present_folder(client, submitter, capability);
  return std::nullopt;
}

// The path under the job's root that a `cwd` which is not relative stands for.
Result<std::string> given_folder(const Client& client, const JobRequest& request,
                                 const std::optional<Target>& root) {
  const Capability& login = client.login.root;
  const std::optional<std::string> full = WICK_TRY(from_full_path(client, request.submitter, *request.cwd));
  if (!full) return without_hidden_names(client, request.process.root.value_or(login), *request.cwd);
  if (!root) return without_hidden_names(client, login, *full);
  const std::string path = path_of(WICK_TRY(checked_target(client, login, *full)));
  if (root->start != login || !is_within(path, path_of(*root)))
    return fail(Code::invalid, quoted_name(*request.cwd) + " lies outside the job's root");
  return rebased(path, path_of(*root), "/");
}

Result<void> choose_folder(const Client& client, JobRequest& request, const std::optional<Target>& root) {
  Command& process = request.process;
  process.cwd = request.cwd.value_or(".");
  if (!is_relative(process.cwd)) {
    process.cwd = WICK_TRY(given_folder(client, request, root));
    return {};
  }
  const Submitter& submitter = request.submitter;
  const Capability top = process.root.value_or(client.login.root);
  std::optional<KnownFolder> here;
  // The processor checks the origin too, and whoever waits for the job hears its answer as soon.
  if (const auto path = WICK_TRY(present_path(client, submitter, top));
      path && !root && !request.cwd && request.options.foreground) {
    here = KnownFolder{*path, submitter.directory_inode};
  } else {
    here = WICK_TRY(root ? present_folder_within(client, submitter, *root, top)
                         : present_folder(client, submitter, top));
  }
  process.cwd = WICK_TRY(without_hidden_names(client, top, (here ? here->path : "") + "/" + process.cwd));
  // The root needs no check, since the job has it by its capability.
  if (here && here->path != "/" && is_within(path_of(WICK_TRY(Target::parse({}, process.cwd))), here->path))
    process.origin = here;
  return {};
}

}  // namespace

Result<void> choose_starting_place(const Client& client, JobRequest& request) {
  Command& process = request.process;
  std::optional<Target> root;
  if (request.root) {
    root = WICK_TRY(find_root(client, request));
    process.root = WICK_TRY(capability_at(client, root->start.text() + path_of(*root)));
  }
  WICK_TRY(choose_folder(client, request, root));
  // A narrower root hides the part of the path that names the show.
  if (root && !root->names.empty() && request.options.show.empty()) {
    const Target start = WICK_TRY(Target::parse(*process.root, process.cwd));
    if (start.start == *process.root) request.options.show = show_at(path_of(*root) + path_of(start));
  }
  return {};
}

}  // namespace wick
