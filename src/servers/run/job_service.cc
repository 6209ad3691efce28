#include "servers/run/job_service.h"

#include <fmt/format.h>

#include "client/leases/passes.h"
#include "protocol/process_objects.h"
#include "protocol/request_limits.h"
#include "servers/common/callers.h"
#include "servers/common/pass_check.h"
#include "servers/run/job_changes.h"
#include "servers/run/keys.h"
#include "servers/run/leads.h"
#include "servers/run/logs.h"
#include "servers/run/shares.h"
#include "servers/run/submission.h"
#include "servers/run/views.h"
#include "servers/run/wranglers.h"

namespace wick::run {
namespace {

constexpr Duration kLongestWait = 20s;

template <typename Reply>
Result<Reply> once_committed(Farm& farm, Reply reply) {
  WICK_TRY(farm.journal.sync());
  return reply;
}

}  // namespace

Result<uint64_t> JobService::generation(uint64_t object) {
  return WICK_TRY(WICK_TRY(reign_.farm())->jobs.find(sequence_of(object)))->record.generation();
}

Result<void> JobService::verify(Call& call) {
  WICK_TRY(check_request_size(call.message.body, kJobRequestLimits));
  if (call.operation == kRequireVacancyCall || call.operation == kFindUnknownCall)
    return context_.keys.require_server(call.capability);
  const ObjectKind kind = kind_of(call.object());
  if (kind != ObjectKind::run_pass && kind != ObjectKind::admin_pass) {
    if (kind != ObjectKind::job || call.capability.port != call.server->port())
      return fail(Code::bad_capability, "that is neither a job nor a pass for the run service");
    call.generation = WICK_TRY(generation(call.object()));
    return verify_capability(context_, call.capability, call.generation);
  }
  return check_pass(context_, call.capability, kind, 0);
}

Result<JobService::Subject> JobService::subject(const Call& call) {
  if (!owns(call.object())) return fail(Code::invalid, "that capability is not for a job");
  std::shared_ptr<Farm> farm = WICK_TRY(reign_.farm());
  farm->membership.note_look(call.from);
  std::shared_ptr<Job> job = WICK_TRY(farm->jobs.find(sequence_of(call.object())));
  farm->steering.wait_until_settled(*job);
  if (job->record.forgotten()) return no_such_job();
  WICK_TRY(verify_capability(context_, call.capability, job->record.generation()));
  WICK_TRY(farm->attempts.admit_caller(call.attempt));
  return Subject{std::move(farm), std::move(job)};
}

Result<std::shared_ptr<Farm>> JobService::farm_for(const Call& call, ObjectKind pass) {
  if (kind_of(call.object()) != pass) {
    return fail(Code::denied, pass == ObjectKind::admin_pass ? "this needs an administrator's login"
                                                             : "this needs a login's run pass");
  }
  std::shared_ptr<Farm> farm = WICK_TRY(reign_.farm());
  farm->membership.note_look(call.from);
  // A service that asks about its caller would take the refusal for the answer.
  if (call.operation != kCheckAttemptCall) WICK_TRY(farm->attempts.admit_caller(call.attempt));
  return farm;
}

Result<proto::Info> JobService::info(Call& call) {
  const auto [farm, job] = WICK_TRY(subject(call));
  proto::Info info;
  info.set_kind("job");
  info.set_size(job->tasks.size());
  return once_committed(*farm, info);
}

Result<proto::Granted> JobService::revoke(Call& call) {
  const auto [farm, job] = WICK_TRY(subject(call));
  job->record.set_generation(next_generation(job->record.generation(), farm->journal.skipped()));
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
  const bool kills = !job->finished();
  if (kills) {
    WICK_TRY(farm->steering.kill(job, "destroyed", call.attempt));
    if (!farm->journal.sync()) return interrupted;
    farm->jobs.wait(*job, [&] { return job->finished(); }, context_.loop().now() + kLongestWait);
    if (!job->finished()) return interrupted;
  }
  if (!job->record.forgotten()) farm->jobs.forget(*job);
  Result<proto::Nothing> answered = farm->journal.answer(call, proto::Nothing{});
  // A refusal of this commit would tell the caller that the kill has not happened either.
  if (!answered && kills) return interrupted;
  return answered;
}

Result<proto::Granted> JobService::submit(Call& call, const proto::Submission& submission) {
  const std::shared_ptr<Farm> farm = WICK_TRY(farm_for(call, ObjectKind::run_pass));
  const std::shared_ptr<Job> job = WICK_TRY(run::submit(*farm, call, submission));
  find_show_soon(*farm, job);
  proto::Granted granted;
  granted.set_capability(job_capability(*farm, *job).wire());
  return farm->journal.answer(call, granted);
}

Result<proto::JobPage> JobService::list_jobs(Call& call, const proto::JobQuery& query) {
  const bool everyone = kind_of(call.object()) == ObjectKind::admin_pass;
  const auto farm = WICK_TRY(farm_for(call, everyone ? ObjectKind::admin_pass : ObjectKind::run_pass));
  if (!query.lead().empty())
    return once_committed(*farm, WICK_TRY(page_for_lead(*farm, query, call.capability.rights)));
  const uint64_t account = everyone ? query.account() : sequence_of(call.object());
  return once_committed(*farm, WICK_TRY(job_page(*farm, account, query, call.capability.rights)));
}

Result<proto::UsagePage> JobService::list_usage(Call& call, const proto::UsageQuery& query) {
  const bool everyone = kind_of(call.object()) == ObjectKind::admin_pass;
  const auto farm = WICK_TRY(farm_for(call, everyone ? ObjectKind::admin_pass : ObjectKind::run_pass));
  return usage_page(farm->journal, everyone ? kEveryone : sequence_of(call.object()), query,
                    context_.loop().wall_time());
}

Result<proto::PoolStatus> JobService::list_processors(Call& call, const proto::Nothing& /*nothing*/) {
  const std::shared_ptr<Farm> farm = WICK_TRY(farm_for(call, ObjectKind::run_pass));
  return once_committed(*farm, pool_status(*farm));
}

Result<proto::ProcessorAccess> JobService::find_processor(Call& call, const proto::ProcessorName& wanted) {
  const std::shared_ptr<Farm> farm = WICK_TRY(farm_for(call, ObjectKind::run_pass));
  const Processor& processor = *WICK_TRY(farm->pool.named(wanted.name()));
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

Result<proto::Nothing> JobService::check_attempt(Call& call, const proto::AttemptEpoch& asked) {
  const std::shared_ptr<Farm> farm = WICK_TRY(farm_for(call, ObjectKind::run_pass));
  const std::shared_ptr<Placement> attempt = farm->attempts.find(asked.epoch());
  const bool running = attempt && !attempt->has_ended();
  if (running) attempt->lease_ends = context_.loop().now() + kAttemptLease;
  WICK_TRY(farm->journal.sync());
  if (!running) return fail(Code::fenced, "the attempt has been given up");
  return proto::Nothing{};
}

Result<proto::Nothing> JobService::drain(Call& call, const proto::Draining& draining) {
  const std::shared_ptr<Farm> farm = WICK_TRY(farm_for(call, ObjectKind::admin_pass));
  farm->membership.drain(*WICK_TRY(farm->pool.named(draining.name())), draining.drain());
  return farm->journal.answer(call, proto::Nothing{});
}

Result<proto::Nothing> JobService::rush(Call& call, const proto::Rushing& rushing) {
  const bool administrator = kind_of(call.object()) == ObjectKind::admin_pass;
  const auto farm = WICK_TRY(farm_for(call, administrator ? ObjectKind::admin_pass : ObjectKind::run_pass));
  WICK_TRY(rush_job(*farm, call, rushing));
  return farm->journal.answer(call, proto::Nothing{});
}

Result<proto::Nothing> JobService::tag(Call& call, const proto::Tagging& tagging) {
  const std::shared_ptr<Farm> farm = WICK_TRY(farm_for(call, ObjectKind::admin_pass));
  WICK_TRY(check_label(tagging.tag()));
  WICK_TRY(farm->pool.tag(tagging));
  farm->attempts.dispatch();
  return farm->journal.answer(call, proto::Nothing{});
}

Result<proto::Nothing> JobService::set_limit(Call& call, const proto::LimitSetting& setting) {
  const std::shared_ptr<Farm> farm = WICK_TRY(farm_for(call, ObjectKind::admin_pass));
  WICK_TRY(check_label(setting.name()));
  WICK_TRY(farm->limits.set(setting));
  farm->attempts.dispatch();
  return farm->journal.answer(call, proto::Nothing{});
}

Result<proto::Nothing> JobService::set_share(Call& call, const proto::ShareSetting& setting) {
  const std::shared_ptr<Farm> farm = WICK_TRY(farm_for(call, ObjectKind::admin_pass));
  WICK_TRY(run::set_share(*farm, setting));
  WICK_TRY(farm->journal.answer(call, proto::Nothing{}));
  // It fails only if the reign ends, and the next one files every job afresh.
  std::ignore = refile_jobs(*farm, setting.show());
  return proto::Nothing{};
}

Result<proto::Wrangling> JobService::get_wrangler(Call& call, const proto::Wrangling& wrangling) {
  const std::shared_ptr<Farm> farm = WICK_TRY(farm_for(call, ObjectKind::admin_pass));
  proto::Wrangling found = wrangling;
  found.set_granted(WICK_TRY(is_wrangler(farm->journal, wrangling.account())));
  return once_committed(*farm, found);
}

Result<proto::Nothing> JobService::set_wrangler(Call& call, const proto::Wrangling& wrangling) {
  const std::shared_ptr<Farm> farm = WICK_TRY(farm_for(call, ObjectKind::admin_pass));
  run::set_wrangler(farm->journal, wrangling.account(), wrangling.granted());
  return farm->journal.answer(call, proto::Nothing{});
}

Result<proto::Nothing> JobService::end_removed(Call& call, const proto::Nothing& /*nothing*/) {
  const std::shared_ptr<Farm> farm = WICK_TRY(farm_for(call, ObjectKind::admin_pass));
  WICK_TRY(farm->end_jobs_of_removed_users(context_.loop().now() + kLongestWait));
  return proto::Nothing{};
}

Result<proto::Nothing> JobService::require_vacancy(Call& /*call*/, const proto::Newcomer& newcomer) {
  const std::shared_ptr<Farm> farm = WICK_TRY(reign_.farm());
  farm->membership.note_contact({.ip = newcomer.ip()});
  WICK_TRY(farm->membership.require_vacancy(newcomer));
  return once_committed(*farm, proto::Nothing{});
}

Result<proto::AttemptFences> JobService::find_unknown(Call& /*call*/, const proto::AttemptFences& attempts) {
  const std::shared_ptr<Farm> farm = WICK_TRY(reign_.farm());
  proto::AttemptFences unknown;
  for (const proto::Fence& fence : attempts.fences()) {
    if (!farm->attempts.find(fence.epoch()) && !farm->spawned.covers(fence)) *unknown.add_fences() = fence;
  }
  return once_committed(*farm, std::move(unknown));
}

Result<proto::JobNews> JobService::wait(Call& call, const proto::WaitRequest& request) {
  const auto [farm, job] = WICK_TRY(subject(call));
  if (request.wait_ms() != 0) farm->membership.note_contact(call.from);
  const auto revoked = [&] { return job->record.generation() != call.generation; };
  const auto has_news = [&] {
    return job->finished() || revoked() || (request.seen() != 0 && request.seen() != job->version);
  };
  farm->jobs.wait_if_room(*job, has_news,
                          context_.loop().now() + std::min<Duration>(request.wait_ms() * 1ms, kLongestWait));
  farm->steering.wait_until_settled(*job);
  if (revoked()) return fail(Code::bad_capability, "the job's capability has been revoked");
  return once_committed(*farm, WICK_TRY(job_news(*farm, *job, call.capability.grant)));
}

Result<proto::TaskPage> JobService::list_tasks(Call& call, const proto::TaskRange& range) {
  const auto [farm, job] = WICK_TRY(subject(call));
  return once_committed(*farm, WICK_TRY(task_page(*farm, *job, range, call.capability)));
}

Result<proto::TaskPage> JobService::list_running(Call& call, const proto::Nothing& /*nothing*/) {
  const auto [farm, job] = WICK_TRY(subject(call));
  if (!call.capability.allows(kWrite)) WICK_TRY(require_rights(call.capability, kRead));
  return once_committed(*farm, running_tasks(*farm, *job, call.capability));
}

Result<proto::EndState> JobService::await_end(Call& call, const proto::Patience& patience) {
  const auto [farm, job] = WICK_TRY(subject(call));
  farm->membership.note_contact(call.from);
  farm->jobs.wait_if_room(
      *job, [&] { return job->finished(); },
      context_.loop().now() + std::min<Duration>(patience.wait_ms() * 1ms, kLongestWait));
  proto::EndState state;
  state.set_ended(job->finished());
  return once_committed(*farm, state);
}

Result<proto::LogPiecePage> JobService::list_log_pieces(Call& call, const proto::LogPieceQuery& query) {
  const auto [farm, job] = WICK_TRY(subject(call));
  return list_pieces(context_.keys, farm->journal, *job, query, call.capability.grant);
}

Result<proto::TaskCount> JobService::change(Call& call, const proto::JobChange& change) {
  const auto [farm, job] = WICK_TRY(subject(call));
  proto::TaskCount count;
  const uint64_t caller = sequence_of(call.pass.value_or(call.capability).object);
  count.set_tasks(WICK_TRY(change_job(*farm, job, change, caller, call.capability.grant, call.attempt)));
  count = WICK_TRY(farm->journal.answer(call, count));
  // The call waits, so that the caller's next look also finds the effects on the job's children.
  farm->steering.wait_until_settled(*job);
  if (job->finished())
    farm->jobs.wait(*job, [&] { return !job->propagating; }, context_.loop().now() + kLongestWait);
  return count;
}

}  // namespace wick::run
