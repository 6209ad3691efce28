#include "client/jobs/request.h"

#include <unistd.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "client/connect/target_text.h"
#include "client/connect/text.h"
#include "client/jobs/frame_tokens.h"
#include "client/jobs/starting_place.h"
#include "protocol/cluster.h"
#include "protocol/descriptor.h"
#include "wick/shows.h"

namespace wick {
namespace {

namespace fs = std::filesystem;

// The path in the name space of a path of this machine.
std::optional<std::string> name_of(const fs::path& local, std::span<const MountedFolder> mounts) {
  for (const MountedFolder& mount : mounts) {
    if (is_within(local, mount.folder)) return rebased(local, mount.folder, mount.shows);
  }
  return std::nullopt;
}

// Finds a local symlink by which a path enters a mount. The job needs it too, since the paths that are made
// from $PWD or $HOME lead through it.
std::optional<MountedFolder> way_into_mount(const fs::path& spelled, std::span<const MountedFolder> mounts) {
  if (mounts.empty() || mounts.size() >= kMaxMounts || name_of(spelled, mounts)) return std::nullopt;
  fs::path way;
  for (const fs::path& name : spelled) {
    std::error_code error;
    const std::optional<std::string> shows = name_of(fs::canonical(way /= name, error), mounts);
    if (shows && can_show_mount_at(way)) return MountedFolder{way, *shows};
  }
  return std::nullopt;
}

// Where the search path finds the command on this machine's own disks. Nothing once the search has reached
// the name space, which the job shares.
std::string find_local_program(std::string_view search_path, const Command& process) {
  const std::string& name = process.arguments.front();
  if (name.contains('/')) return {};
  for (const auto part : std::views::split(search_path, ':')) {
    const fs::path program = fs::path(part.begin(), part.end()) / name;
    if (program.is_relative() || name_of(program, process.mounts)) return {};
    if (access(program.c_str(), X_OK) == 0) return program;
  }
  return {};
}

// A shell keeps the symlinks by which it came in $PWD, and compilers record that spelling.
Result<std::string> spelled_directory(const JobRequest& request, const Login& login) {
  const Command& process = request.process;
  const proto::Descriptor described = WICK_TRY(process.describe(login));
  std::string real = path_in_job(described.directory(), described.mounts());
  const std::string spelled = request.submitter.variable("PWD").value_or(real);
  if (spelled == real || !name_of(spelled, process.mounts)) return real;
  std::error_code error;
  // The submitter's own path has the hidden names of links.
  if (real != request.submitter.directory && fs::canonical(real, error) != request.submitter.directory)
    return real;
  return fs::equivalent(spelled, real, error) ? spelled : real;
}

}  // namespace

Result<void> JobRequest::check() const {
  if (options.frames.empty()) {
    if (options.chunk != 1) return fail(Code::invalid, "--chunk needs --frames");
    return {};
  }
  std::vector<std::string> environment = process.environment;
  if (!clean_environment) std::ranges::copy(submitter.environment, std::back_inserter(environment));
  std::vector<std::string> fixed = process.environment;
  fixed.insert(fixed.end(), {cwd.value_or(""), root.value_or("")});
  return check_frame_tokens({process.arguments, process.outputs, environment, fixed},
                            WICK_TRY(parse_frames(options.frames, options.chunk)));
}

Result<void> JobRequest::resolve(const Client& client) {
  WICK_TRY(choose_starting_place(client, *this));
  // A `cwd` that starts with a capability replaces the root.
  const Target start = WICK_TRY(Target::parse(process.root.value_or(client.login.root), process.cwd));
  process.mounts = submitter.mounts_of(start.start);
  std::vector<std::string> folders =
      clean_environment ? std::vector<std::string>() : submitter.named_folders();
  if (name_of(submitter.directory, process.mounts)) folders.push_back(submitter.variable("PWD").value_or(""));
  for (const std::string& folder : folders) {
    if (const std::optional<MountedFolder> way = way_into_mount(folder, process.mounts))
      process.mounts.push_back(*way);
  }
  for (std::string& output : process.outputs) output = name_of(output, process.mounts).value_or(output);

  process.owner = submitter.owner(process.mounts);
  if (!clean_environment) {
    const bool own_path = std::ranges::any_of(
        process.environment, [](const std::string& each) { return each.starts_with("PATH="); });
    if (!own_path && !process.arguments.empty()) {
      process.intended_program = find_local_program(submitter.variable("PATH").value_or(""), process);
    }
    std::vector<std::string> environment = submitter.portable_environment(process.mounts);
    environment.push_back("PWD=" + WICK_TRY(spelled_directory(*this, client.login)));
    std::ranges::move(process.environment, std::back_inserter(environment));
    process.environment = std::move(environment);
    process.umask = submitter.umask;
    process.resource_limits = submitter.resource_limits;
  }
  for (const auto& [variable, target] : calls) {
    process.callable.push_back(WICK_TRY(capability_at(client, target)));
    process.environment.push_back(variable + "=" + process.callable.back().text());
  }
  for (const std::string& job : after) options.after.push_back(WICK_TRY(find_job(client, job)));
  for (const std::string& job : after_frames) options.after_frames.push_back(WICK_TRY(find_job(client, job)));
  return {};
}

Result<std::vector<proto::JobStatus>> JobSearch::find(const Client& client, size_t limit) const {
  proto::JobQuery query;
  query.set_unfinished(unfinished);
  query.set_name(name);
  if (user) query.set_account(WICK_TRY(Jobs(client).account_of(*user)));
  for (std::string word : std::set(states.begin(), states.end())) {
    std::ranges::transform(word, word.begin(), [](unsigned char letter) { return std::toupper(letter); });
    proto::Progress state{};
    if (!proto::Progress_Parse(word, &state))
      return fail(Code::invalid, "a job's state is waiting, running, succeeded, failed, killed or cancelled");
    query.add_states(state);
  }
  query.set_show(show);
  if (!show.empty() && !client.login.admin_pass) {
    const Result<Show> found = Shows(client).find(show);
    if (!found && found.error().code != Code::not_found) return fail(found.error());
    if (found && found->role == ShowRole::lead) query.set_lead(found->top.wire());
  }
  return Jobs(client).list(limit, query, everyone || user || (!show.empty() && client.login.admin_pass));
}

Result<Capability> find_job(const Client& client, std::string_view word) {
  if (uint64_t id = 0; read_number(word, id)) return Jobs(client).find(id);
  if (!word.contains('/')) return Capability::parse(tidy_text(word));
  return capability_at(client, word);
}

Result<uint64_t> checked_id(const Client& client, const Capability& job) {
  WICK_TRY(object::info(client.session.kernel(), job, client.deadline()));
  return sequence_of(job.object);
}

}  // namespace wick
