#include "servers/run/job_service.h"

#include <fmt/format.h>

#include "client/passes.h"
#include "client/permits.h"
#include "protocol/process_objects.h"
#include "servers/run/keys.h"
#include "servers/run/submission.h"
#include "servers/run/views.h"

namespace wick::run {
namespace {

constexpr Duration kLongestWait = 20s;
constexpr Duration kPassCheckTime = 5s;

template <typename Reply>
Result<Reply> once_committed(Farm& farm, Reply reply) {
  WICK_TRY(farm.journal.sync());
  return reply;
}

// No later leader would run it again, so its success is a fact whether or not the record of it commits.
bool has_succeeded_for_good(const Job& job) {
  return job.foreground && job.size() == 1 && job.record.retries() == 0 && job.count(proto::SUCCEEDED) == 1;
}

Result<Processor*> named(Farm& farm, const std::string& name) {
  Processor* processor = farm.pool.find(name);
  if (processor == nullptr) {
    return fail(Code::not_found, fmt::format("no processor is called {}; `wick pool` lists them", name));
  }
  return processor;
}

Result<uint32_t> apply(Farm& farm, const std::shared_ptr<Job>& job, const proto::JobChange& change) {
  std::vector<Chunk> frames;
  if (!change.frames().empty()) {
    if (job->chunks().empty()) return fail(Code::invalid, "the job has no frames");
    frames = WICK_TRY(parse_frames(change.frames()));
  }
  switch (change.action()) {
    case proto::JobChange::KILL:
      return farm.kill(*job, "killed");
    case proto::JobChange::SKIP:
      return farm.skip(job, frames);
    case proto::JobChange::RETRY:
      return farm.retry(job, frames);
    case proto::JobChange::PAUSE:
    case proto::JobChange::RESUME:
      job->record.set_paused(change.action() == proto::JobChange::PAUSE);
      break;
    case proto::JobChange::SET_PRIORITY:
      job->record.set_priority(change.priority());
      break;
    default:
      return fail(Code::invalid, "this run service does not know that change; upgrade the servers");
  }
  job->record_changed = true;
  farm.jobs.changed(*job);
  farm.attempts.dispatch();
  return job->count(proto::WAITING);
}

}  // namespace

Result<uint64_t> JobService::generation(uint64_t object) {
  return WICK_TRY(WICK_TRY(reign_.farm())->jobs.find(sequence_of(object)))->record.generation();
}

Result<void> JobService::verify(Call& call) {
  const ObjectKind kind = kind_of(call.object());
  if (kind != ObjectKind::run_pass && kind != ObjectKind::admin_pass) {
    if (kind == ObjectKind::job) return RunService::verify(call);
    return fail(Code::bad_capability, "that is neither a job nor a pass for the run service");
  }
  return context_.session.permits().check(call.capability, kind, 0, context_.loop().now() + kPassCheckTime);
}

Result<JobService::Subject> JobService::subject(const Call& call) {
  if (!owns(call.object())) return fail(Code::invalid, "that capability is not for a job");
  std::shared_ptr<Farm> farm = WICK_TRY(reign_.farm());
  std::shared_ptr<Job> job = WICK_TRY(farm->jobs.find(sequence_of(call.object())));
  WICK_TRY(mint().verify(call.capability, job->record.generation()));
  return Subject{std::move(farm), std::move(job)};
}

Result<std::shared_ptr<Farm>> JobService::farm_for(const Call& call, ObjectKind pass) {
  if (kind_of(call.object()) != pass) {
    return fail(Code::denied, pass == ObjectKind::admin_pass ? "this needs an administrator's login"
                                                             : "this needs a login's run pass");
  }
  return reign_.farm();
}

Result<proto::Info> JobService::info(Call& call) {
  const auto [farm, job] = WICK_TRY(subject(call));
  proto::Info info;
  info.set_kind("job");
  info.set_size(job->size());
  return once_committed(*farm, info);
}

Result<proto::Granted> JobService::revoke(Call& call) {
  const auto [farm, job] = WICK_TRY(subject(call));
  job->record.set_generation(job->record.generation() + 1);
  job->record_changed = true;
  farm->jobs.changed(*job);
  proto::Granted granted;
  granted.set_capability(job_capability(*farm, *job, call.capability.rights).wire());
  granted = WICK_TRY(farm->journal.answer(call, granted));
  // The next leader starts every attempt again, which tells the processors too.
  if (!farm->attempts.revoke_processes(*job))
    return fail(Code::outcome_unknown, not_leading().error().message);
  return granted;
}

Result<proto::Nothing> JobService::destroy(Call& call) {
  const auto [farm, job] = WICK_TRY(subject(call));
  const auto interrupted =
      fail(Code::outcome_unknown, "the job is being killed, but has not been destroyed yet");
  if (!job->finished()) {
    farm->kill(*job, "destroyed");
    if (!farm->journal.sync()) return interrupted;
    farm->jobs.wait(*job, [&] { return job->finished(); }, context_.loop().now() + kLongestWait);
    if (!job->finished()) return interrupted;
  }
  if (!job->forgotten) farm->jobs.forget(*job);
  return farm->journal.answer(call, proto::Nothing{});
}

Result<proto::Granted> JobService::submit(Call& call, const proto::Submission& submission) {
  const std::shared_ptr<Farm> farm = WICK_TRY(farm_for(call, ObjectKind::run_pass));
  const std::shared_ptr<Job> job = WICK_TRY(run::submit(*farm, call.capability, submission));
  proto::Granted granted;
  granted.set_capability(job_capability(*farm, *job).wire());
  return farm->journal.answer(call, granted);
}

Result<proto::JobPage> JobService::list_jobs(Call& call, const proto::JobQuery& query) {
  const bool everyone = kind_of(call.object()) == ObjectKind::admin_pass;
  const auto farm = WICK_TRY(farm_for(call, everyone ? ObjectKind::admin_pass : ObjectKind::run_pass));
  const uint64_t account = everyone ? kEveryone : sequence_of(call.object());
  return once_committed(*farm, WICK_TRY(job_page(*farm, account, query, call.capability.rights)));
}

Result<proto::PoolStatus> JobService::list_processors(Call& call, const proto::Nothing& /*nothing*/) {
  const std::shared_ptr<Farm> farm = WICK_TRY(farm_for(call, ObjectKind::run_pass));
  return once_committed(*farm, pool_status(*farm));
}

Result<proto::ProcessorAccess> JobService::find_processor(Call& call, const proto::ProcessorName& wanted) {
  const std::shared_ptr<Farm> farm = WICK_TRY(farm_for(call, ObjectKind::run_pass));
  const Processor& processor = *WICK_TRY(named(*farm, wanted.name()));
  if (processor.record.down() ||
      is_revoked(check_pass(context_.session, processor.record.pool_pass(), ObjectKind::pool_pass))) {
    return fail(Code::unavailable,
                fmt::format("processor {} is down; start it or choose another", wanted.name()));
  }
  proto::ProcessorAccess access;
  access.set_capability(processor.capability(kSpawnObject, kWrite).wire());
  access.set_address(processor.record.address());
  return once_committed(*farm, access);
}

Result<proto::Nothing> JobService::drain(Call& call, const proto::Draining& draining) {
  const std::shared_ptr<Farm> farm = WICK_TRY(farm_for(call, ObjectKind::admin_pass));
  farm->membership.drain(*WICK_TRY(named(*farm, draining.name())), draining.drain());
  return farm->journal.answer(call, proto::Nothing{});
}

Result<proto::JobNews> JobService::wait(Call& call, const proto::WaitRequest& request) {
  const auto [farm, job] = WICK_TRY(subject(call));
  const auto revoked = [&] { return job->record.generation() != call.generation; };
  farm->jobs.wait(
      *job,
      [&] { return job->finished() || revoked() || (request.seen() != 0 && request.seen() != job->version); },
      context_.loop().now() + std::min<Duration>(request.wait_ms() * 1ms, kLongestWait));
  if (revoked()) return fail(Code::bad_capability, "the job's capability has been revoked");
  if (has_succeeded_for_good(*job) && context_.replicas.group(kRunGroup).leading())
    return job_news(*farm, *job);
  return once_committed(*farm, WICK_TRY(job_news(*farm, *job)));
}

Result<proto::TaskPage> JobService::list_tasks(Call& call, const proto::TaskRange& range) {
  const auto [farm, job] = WICK_TRY(subject(call));
  return once_committed(*farm, WICK_TRY(task_page(*farm, *job, range, call.capability.rights)));
}

Result<proto::TaskPage> JobService::list_running(Call& call, const proto::Nothing& /*nothing*/) {
  const auto [farm, job] = WICK_TRY(subject(call));
  return once_committed(*farm, running_tasks(*farm, *job, call.capability.rights));
}

Result<proto::TaskCount> JobService::change(Call& call, const proto::JobChange& change) {
  const auto [farm, job] = WICK_TRY(subject(call));
  proto::TaskCount count;
  count.set_tasks(WICK_TRY(apply(*farm, job, change)));
  return farm->journal.answer(call, count);
}

}  // namespace wick::run
