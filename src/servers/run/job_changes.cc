#include "servers/run/job_changes.h"

#include <fmt/format.h>

#include "client/leases/passes.h"
#include "servers/common/pass_check.h"
#include "servers/run/leads.h"
#include "servers/run/submission.h"
#include "servers/run/wranglers.h"

namespace wick::run {
namespace {

Steerer steerer_of(const Job& job, const proto::JobChange& change, uint64_t caller, GrantId lead) {
  return {caller, caller == job.record.account() ? GrantId::none : lead, change.leads_root()};
}

Result<stored::Order> order_to_run_again(Farm& farm, Job& job, const proto::JobChange& change,
                                         uint64_t caller, GrantId lead) {
  if (job.finished()) WICK_TRY(farm.jobs.require_room(job.record.account(), job.tasks.size()));
  stored::Order order;
  order.set_action(change.action() == proto::JobChange::REDO ? stored::Order::REDO : stored::Order::RETRY);
  order.set_frames(change.frames());
  order.set_dependants(change.dependants());
  const bool everyone = !change.admin_pass().empty();
  if (!everyone && change.run_pass().empty()) {
    // A workstation that is one release behind sends no pass but that of the call itself.
    order.set_account(caller);
  } else {
    const Capability pass =
        WICK_TRY(Capability::from_wire(everyone ? change.admin_pass() : change.run_pass()));
    WICK_TRY(
        check_pass(farm.context, pass, everyone ? ObjectKind::admin_pass : ObjectKind::run_pass, kWrite));
    if (!everyone) order.set_account(sequence_of(pass.object));
  }
  const bool is_owner = !change.run_pass().empty() && order.account() == job.record.account();
  if (lead != GrantId::none && !everyone && !is_owner)
    order.set_leads_root(WICK_TRY(bound_for_retry(farm, job, lead, change.leads_root())));
  if (change.has_time_limit_ms()) order.set_time_limit_ms(change.time_limit_ms());
  if (change.has_cores() || change.has_memory()) {
    order.set_cores(change.has_cores() ? change.cores() : job.record.cores());
    order.set_memory(change.has_memory() ? change.memory() : job.record.memory());
    WICK_TRY(check_fit(farm.pool, {order.cores(), order.memory(), job.record.gpus()}));
  }
  WICK_TRY(bound_cancelled_tasks(farm, job, steerer_of(job, change, caller, lead)));
  return order;
}

}  // namespace

Result<uint32_t> change_job(Farm& farm, const std::shared_ptr<Job>& job, const proto::JobChange& change,
                            uint64_t caller, GrantId lead, uint64_t by_attempt) {
  // Anyone may stop a removed user's job, but nothing may set it going.
  if (change.action() != proto::JobChange::KILL && change.action() != proto::JobChange::PAUSE) {
    const Result<void> owner = check_pass(farm.context.session, job->record.run_pass(), ObjectKind::run_pass);
    if (is_revoked(owner))
      return fail(Code::denied, fmt::format("job {} cannot be steered: {}", job->id(), kOwnerRemoved));
    WICK_TRY(owner);
    if (job->record.forgotten()) return no_such_job();
    WICK_TRY(farm.attempts.admit_caller(by_attempt));
  }
  if (change.frames().size() > kMaxFramesText) return frames_too_long();
  stored::Order order;
  order.set_frames(change.frames());
  switch (change.action()) {
    case proto::JobChange::KILL:
      return farm.steering.kill(job, "killed", by_attempt);
    case proto::JobChange::SKIP:
      order.set_action(stored::Order::SKIP);
      WICK_TRY(bound_cancelled_tasks(farm, *job, steerer_of(*job, change, caller, lead)));
      return farm.steering.begin(job, order, by_attempt);
    case proto::JobChange::RETRY:
    case proto::JobChange::REDO:
      return farm.steering.begin(job, WICK_TRY(order_to_run_again(farm, *job, change, caller, lead)),
                                 by_attempt);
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
  return job->tasks.count(proto::WAITING);
}

Result<void> rush_job(Farm& farm, const Call& call, const proto::Rushing& rushing) {
  const Capability& pass = call.capability;
  if (kind_of(pass.object) != ObjectKind::admin_pass &&
      !WICK_TRY(is_wrangler(farm.journal, sequence_of(pass.object))))
    return fail(Code::denied, "only an administrator or a wrangler can rush a job; see `wick wrangler`");
  const std::shared_ptr<Job> job = WICK_TRY(farm.jobs.find(rushing.job()));
  if (job->finished() && rushing.ahead())
    return fail(Code::invalid, fmt::format("job {} has ended; retry it first", job->id()));
  WICK_TRY(farm.attempts.admit_caller(call.attempt));
  job->record.set_rushed_at(rushing.ahead() ? static_cast<uint64_t>(farm.journal.time().count()) + 1 : 0);
  job->record.set_preempts(rushing.ahead() && rushing.preempt());
  job->record_changed = true;
  farm.jobs.changed(*job);
  farm.attempts.dispatch();
  farm.attempts.preempt();
  return {};
}

}  // namespace wick::run
