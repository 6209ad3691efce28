// Submitting, controlling and listing jobs. Their output is in jobs_output.cc.
#include "wick/jobs.h"

#include <fmt/format.h>

#include "client/connect/admin.h"
#include "client/jobs/each.h"
#include "client/jobs/frame_tokens.h"
#include "client/jobs/frames.h"
#include "client/jobs/jobs_calls.h"
#include "client/jobs/shows.h"
#include "client/names/path_checks.h"
#include "protocol/cluster.h"
#include "protocol/descriptor.h"
#include "wick/names.h"
#include "wick/processes.h"
#include "wick/shows.h"

namespace wick {
namespace {

proto::RunStub run_service(const Client& client) { return proto::RunStub(client.session.kernel()); }

Result<void> without_value(const auto& result) {
  if (!result) return fail(result.error());
  return {};
}

Result<void> visit_tasks(const Client& client, const Capability& job, proto::TaskRange range,
                         const std::function<Result<void>(const proto::TaskPage&)>& visit) {
  range.set_limit(UINT32_MAX);
  for (;;) {
    const proto::TaskPage page = WICK_TRY(list_tasks(client, job, range));
    if (page.tasks().empty()) return {};
    WICK_TRY(visit(page));
    range.set_first(page.tasks().rbegin()->index() + 1);
  }
}

// Only a definite answer refuses the job. If the path has a symlink, or a server is silent, the processor
// finds out later.
Result<void> check_directory(Client client, const Command& command) {
  constexpr Duration kPatience = 2s;
  const Target start = WICK_TRY(Target::parse(command.root.value_or(client.login.root), command.cwd));
  if (start.names.empty()) return {};
  client.timeout = std::min(client.timeout / 2, kPatience);
  const Result<Entry> entry = Names(client).lookup(start);
  const auto refuse = [&](Code code, std::string_view why) {
    return fail(code, fmt::format("cannot start in /{}: {}", fmt::join(start.names, "/"), why));
  };
  if (!entry && entry.error().code == Code::not_found) {
    return refuse(Code::not_found, entry.error().message + "; make it with `wick mkdir -p`");
  }
  if (entry && entry->kind == EntryKind::file) return refuse(Code::not_directory, "it is a file");
  return {};
}

}  // namespace

Result<proto::Descriptor> Command::describe(const Login& login) const {
  const Target start = WICK_TRY(Target::parse(root.value_or(login.root), cwd));
  proto::Descriptor process;
  process.mutable_arguments()->Add(arguments.begin(), arguments.end());
  process.mutable_environment()->Add(environment.begin(), environment.end());
  process.mutable_outputs()->Add(outputs.begin(), outputs.end());
  process.set_root(start.start.wire());
  process.set_directory(fmt::format("/{}", fmt::join(start.names, "/")));
  process.set_file_pass(login.file_pass.wire());
  if (login.locks) {
    for (const uint64_t claim : login.locks()) process.add_locks(claim);
  }
  process.set_cores(cores);
  process.set_memory(memory);
  process.set_gpus(gpus);
  process.set_time_limit_ms(
      static_cast<uint64_t>(std::chrono::ceil<std::chrono::milliseconds>(time_limit).count()));
  process.set_grace_ms(static_cast<uint64_t>(std::chrono::ceil<std::chrono::milliseconds>(grace).count()));
  process.set_network(network);
  for (const Capability& service : callable) process.add_callable(service.wire());
  process.set_input(input);
  process.set_input_open(input_open);
  process.set_whole_output(whole_output);
  process.set_one_stream(one_stream);
  process.set_umask(umask);
  process.set_intended_program(intended_program);
  if (owner) *process.mutable_owner() = *owner;
  process.mutable_resource_limits()->Add(resource_limits.begin(), resource_limits.end());
  process.set_real_identity(real_identity);
  process.set_licence_servers(licence_servers);
  if (origin) {
    process.mutable_origin()->set_path(origin->path);
    process.mutable_origin()->set_inode(origin->inode);
  }
  for (const MountedFolder& mount : mounts) {
    proto::MountedFolder& described = *process.add_mounts();
    described.set_folder(mount.folder);
    described.set_shows(mount.shows);
  }
  return process;
}

Result<Capability> Jobs::submit(const Command& command, const JobOptions& options) {
  proto::Submission submission;
  *submission.mutable_process() = WICK_TRY(command.describe(client_.login));
  WICK_TRY(check_descriptor(submission.process()));
  WICK_TRY(check_dots(client_, command.root.value_or(client_.login.root), command.cwd));
  if (!command.outputs.empty() && !options.frames.empty())
    WICK_TRY(check_own_outputs(command.outputs, WICK_TRY(parse_frames(options.frames, options.chunk))));
  submission.set_frames(options.frames);
  submission.set_chunk(options.chunk);
  submission.set_priority(options.priority);
  submission.set_retries(options.retries);
  submission.set_name(options.name);
  submission.set_paused(options.paused);
  submission.set_foreground(options.foreground);
  submission.set_service(options.service);
  submission.set_max_running(options.max_running);
  submission.set_max_failures(options.max_failures);
  submission.set_show(options.show.empty() ? show_at(submission.process().directory()) : options.show);
  submission.mutable_tags()->Add(options.tags.begin(), options.tags.end());
  for (const auto& [name, units] : options.uses) {
    proto::LimitUse& use = *submission.add_uses();
    use.set_name(name);
    use.set_units(units);
  }
  for (const bool frame_by_frame : {false, true}) {
    for (const Capability& parent : frame_by_frame ? options.after_frames : options.after) {
      proto::Dependency& dependency = *submission.add_after();
      dependency.set_job(parent.wire());
      dependency.set_frame_by_frame(frame_by_frame);
    }
  }
  const Via via = WICK_TRY(via_run_group(client_));
  if (!options.foreground && !options.paused && submission.after().empty())
    WICK_TRY(check_directory(client_, command));
  return Capability::from_wire(
      WICK_TRY(run_service(client_).submit(client_.login.run_pass, submission, via)).capability());
}

Result<proto::JobStatus> Jobs::status(const Capability& job) {
  return WICK_TRY(wait_for_news(client_, job, 0, kNever, 0s)).status();
}

Result<void> Jobs::tasks(const Capability& job, bool with_attempts,
                         const std::function<Result<void>(const proto::TaskPage&)>& visit) {
  proto::TaskRange range;
  range.set_attempts(with_attempts);
  return visit_tasks(client_, job, range, visit);
}

Result<void> Jobs::outcomes(const Capability& job,
                            const std::function<Result<void>(const proto::TaskPage&)>& visit) {
  proto::TaskRange range;
  range.set_outcomes(true);
  return visit_tasks(client_, job, range, visit);
}

Result<std::vector<Capability>> Jobs::processes(const Capability& job) {
  const proto::TaskPage running = WICK_TRY(run_service(client_).list_running(job, {}, {client_.deadline()}));
  std::vector<Capability> found;
  for (const proto::Attempt& attempt : running.attempts()) {
    if (!attempt.process().empty()) found.push_back(WICK_TRY(process_of(client_, attempt)));
  }
  return found;
}

Result<uint32_t> Jobs::change(const Capability& job, proto::JobChange::Action action,
                              proto::JobChange change) {
  if (kind_of(job.object) != ObjectKind::job) return fail(Code::invalid, "that capability is not for a job");
  change.set_action(action);
  return WICK_TRY(run_service(client_).change(job, change, {client_.deadline()})).tasks();
}

Result<void> Jobs::signal(const Capability& job, int number) {
  const std::vector<Capability> running = WICK_TRY(processes(job));
  size_t gone = 0;
  const Result<void> sent = change_each(client_.session.loop(), running.size(), [&](size_t index) {
    Result<void> signalled = Processes(client_).signal(running[index], number);
    // An attempt that has just ended, or has yet to start, is not running.
    if (signalled || signalled.error().code != Code::not_found) return signalled;
    ++gone;
    return Result<void>();
  });
  if (gone == running.size()) return fail(Code::not_found, "the job has nothing running");
  return sent;
}

Result<void> Jobs::kill(const Capability& job) {
  const Instant deadline = client_.deadline();
  WICK_TRY(change(job, proto::JobChange::KILL));
  proto::Patience patience;
  patience.set_wait_ms(2000);
  for (;;) {
    const Result<proto::EndState> state = run_service(client_).await_end(job, patience, {deadline});
    if (!state)
      return fail(Code::outcome_unknown, "the job is being killed, but has not been seen to end yet");
    if (state->ended()) return {};
    client_.session.loop().sleep_for(100ms);  // A run service with too many waiters answers at once.
  }
}

Result<void> Jobs::pause(const Capability& job) {
  return without_value(change(job, proto::JobChange::PAUSE));
}

Result<void> Jobs::resume(const Capability& job) {
  return without_value(change(job, proto::JobChange::RESUME));
}

Result<void> Jobs::set_priority(const Capability& job, int32_t priority) {
  proto::JobChange details;
  details.set_priority(priority);
  return without_value(change(job, proto::JobChange::SET_PRIORITY, details));
}

Result<uint32_t> Jobs::retry(const Capability& job, std::string_view frames, const RetryOptions& options) {
  proto::JobChange details;
  details.set_frames(std::string(frames));
  details.set_dependants(options.dependants);
  const bool is_lead = job.grant != GrantId::none;
  if (is_lead) details.set_leads_root(client_.login.root.wire());
  if (options.dependants || is_lead) details.set_run_pass(client_.login.run_pass.wire());
  if (options.dependants && client_.login.admin_pass)
    details.set_admin_pass(client_.login.admin_pass->wire());
  if (options.cores) details.set_cores(*options.cores);
  if (options.memory) details.set_memory(*options.memory);
  if (options.time_limit)
    details.set_time_limit_ms(
        static_cast<uint64_t>(std::chrono::ceil<std::chrono::milliseconds>(*options.time_limit).count()));
  return change(job, options.succeeded ? proto::JobChange::REDO : proto::JobChange::RETRY, details);
}

Result<uint32_t> Jobs::skip(const Capability& job, std::string_view frames) {
  proto::JobChange details;
  if (!frames.empty()) details.set_frames(WICK_TRY(tidy_frames(frames)));
  if (job.grant != GrantId::none) details.set_leads_root(client_.login.root.wire());
  return change(job, proto::JobChange::SKIP, details);
}

Result<proto::JobPage> Jobs::search(const proto::JobQuery& query, bool everyone) {
  const Capability pass = everyone ? WICK_TRY(admin_pass_of(client_)) : client_.login.run_pass;
  auto page = WICK_TRY(run_service(client_).list_jobs(pass, query, WICK_TRY(via_run_group(client_))));
  for (const proto::JobStatus& job : page.jobs()) WICK_TRY(check_status(job));
  return page;
}

Result<std::vector<proto::JobStatus>> Jobs::list(size_t limit, bool unfinished, bool everyone) {
  proto::JobQuery query;
  query.set_unfinished(unfinished);
  return list(limit, query, everyone);
}

Result<std::vector<proto::JobStatus>> Jobs::list(size_t limit, proto::JobQuery query, bool everyone) {
  std::vector<proto::JobStatus> jobs;
  while (jobs.size() < limit) {
    query.set_limit(static_cast<uint32_t>(std::min<size_t>(limit - jobs.size(), UINT32_MAX)));
    const proto::JobPage page = WICK_TRY(search(query, everyone));
    jobs.insert(jobs.end(), page.jobs().begin(), page.jobs().end());
    if (page.next() == 0) break;
    query.set_before(page.next());
  }
  return jobs;
}

Result<Capability> Jobs::find(uint64_t id) {
  proto::JobQuery query;
  query.set_before(id + 1);
  query.set_limit(1);
  const Capability pass = client_.login.admin_pass.value_or(client_.login.run_pass);
  const auto look = [&]() -> Result<std::optional<Capability>> {
    const auto page = WICK_TRY(run_service(client_).list_jobs(pass, query, WICK_TRY(via_run_group(client_))));
    if (page.jobs().empty() || page.jobs(0).id() != id) return std::nullopt;
    return WICK_TRY(Capability::from_wire(page.jobs(0).capability()));
  };
  if (const auto own = WICK_TRY(look())) return *own;
  // A root that cannot be listed has no shows either.
  for (const Show& show :
       client_.login.admin_pass ? std::vector<Show>() : Shows(client_).list().value_or(std::vector<Show>())) {
    if (show.role != ShowRole::lead) continue;
    query.set_lead(show.top.wire());
    if (const auto led = WICK_TRY(look())) return *led;
  }
  return fail(Code::not_found, fmt::format("you have no job {}; `wick jobs` lists them", id));
}

Result<proto::PoolStatus> Jobs::pool() {
  return run_service(client_).list_processors(client_.login.run_pass, {}, WICK_TRY(via_run_group(client_)));
}

Result<void> Jobs::drain(std::string_view processor, bool drain) {
  proto::Draining draining;
  draining.set_name(std::string(processor));
  draining.set_drain(drain);
  const Capability pass = WICK_TRY(admin_pass_of(client_));
  return without_value(run_service(client_).drain(pass, draining, WICK_TRY(via_run_group(client_))));
}

}  // namespace wick
