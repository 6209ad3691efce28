#include "servers/run/views.h"

#include <fmt/format.h>

#include <algorithm>

#include "servers/run/dependencies.h"
#include "servers/run/endings.h"
#include "servers/run/keys.h"
#include "servers/run/logs.h"

namespace wick::run {
namespace {

constexpr uint32_t kMaxJobsPerPage = 1000;
constexpr uint32_t kMaxTasksPerPage = 4096;
constexpr size_t kMaxPageBytes = 1 << 20;
constexpr size_t kAttemptsPerPage = 256;
constexpr size_t kMaxJobsPassedOver = 4096;

// Why the job's ready tasks have not started.
std::string why_unplaced(Farm& farm, const Job& job) {
  const stored::Job& record = job.record;
  if (farm.context.loop().now() < job.not_before) return "it keeps ending, and will be started again shortly";
  if (record.max_running() != 0 && job.tasks.count(proto::RUNNING) == record.max_running())
    return fmt::format("it has reached --max-running {}", record.max_running());
  if (!farm.pool.any_up([](const Processor&) { return true; })) return "no processor is taking work";
  const std::string tags =
      fmt::format("the {} {}", record.tags_size() == 1 ? "tag" : "tags", fmt::join(record.tags(), ", "));
  if (!farm.pool.any_up(
          [&](const Processor& each) { return std::ranges::includes(each.record.tags(), record.tags()); }))
    return "no processor that is taking work has " + tags;
  const std::string with_tags = record.tags().empty() ? "" : " on a processor with " + tags;
  if (!farm.pool.any_up([&](const Processor& each) { return each.can_run(record); }))
    return fmt::format("no processor that is taking work has enough {}cores and memory{}",
                       record.gpus() == 0 ? "" : "GPUs, ", record.tags().empty() ? "" : " and " + tags);
  if (const proto::LimitUse* use = lacking_limit(job, farm.pool, farm.limits)) {
    const Limits::Limit& limit = farm.limits.at(use->name());
    const uint64_t withheld = limit.withheld.total(limit.per_machine);
    return fmt::format(
        "waiting for {} of the limit {}: {} of {} are in use{}", use->units(), use->name(), limit.in_use(),
        limit.count.value_or(0),
        withheld == 0 ? "" : fmt::format(", {} by tasks that were lost and may still be running", withheld));
  }
  const auto any_with_room = [&](Need need) {
    return farm.pool.any_up([&](const Processor& each) {
      return each.can_run(record) && each.has_room(need) && farm.limits.admit(record.uses(), each.id());
    });
  };
  const auto is_barred = [&](const Processor& each) { return !farm.limits.admit(record.uses(), each.id()); };
  if (!any_with_room(need_of(job)) && farm.pool.any_up(is_barred))
    return "waiting for room on a processor that holds units of its limits";
  const auto has_gpus = [&](const Processor& each) {
    return each.can_run(record) && each.has_free_gpus(record);
  };
  if (record.gpus() != 0 && !farm.pool.any_up(has_gpus))
    return (record.gpus() == 1 ? "waiting for a free GPU"
                               : fmt::format("waiting for {} free GPUs", record.gpus())) +
           with_tags;
  if (!any_with_room({.kind = need_of(job).kind})) return "waiting for a free slot" + with_tags;
  if (!job.failed_on.empty()) return "waiting to retry on another processor";
  if (!record.uses().empty() && any_with_room(need_of(job)))
    return fmt::format("waiting for the limit {}, behind a job that needs more of it", record.uses(0).name());
  if (record.gpus() != 0 && any_with_room(need_of(job)))
    return "waiting behind a job that needs more GPUs, cores or memory";
  return "waiting for cores or memory" + with_tags;
}

std::string why_waiting(Farm& farm, const Job& job) {
  if (job.record.paused()) return "paused";
  if (!job.tasks.has_ready()) {
    for (const Job::Parent& parent : job.parents) {
      if (!parent.job->finished()) return fmt::format("waiting for job {}", parent.job->id());
    }
  }
  return why_unplaced(farm, job);
}

// For the tasks that have no attempt to explain their state.
void explain_tasks(Farm& farm, const Job& job, proto::TaskPage& page) {
  const Prerequisites prerequisites(job);
  const std::string unplaced = job.record.paused() ? "paused" : why_unplaced(farm, job);
  for (proto::TaskStatus& task : *page.mutable_tasks()) {
    if (task.state() == proto::KILLED || task.state() == proto::CANCELLED) task.set_why(job.record.why());
    if (task.state() != proto::WAITING) continue;
    const auto [verdict, parent] = prerequisites.of(task.index());
    task.set_why(verdict == Verdict::done ? unplaced : fmt::format("waiting for job {}", parent));
  }
}

void add_outcome(proto::TaskStatus& task, const proto::Attempt& attempt) {
  if (attempt.number() != task.attempts()) return;
  task.set_node(attempt.node());
  const proto::Ending& ending = attempt.ending();
  if (task.state() == proto::SUCCEEDED) task.set_why(ending.reason());
  if (task.state() != proto::FAILED) return;
  task.set_why(ending.reason().empty() ? fmt::format("exit status {}", ending.status()) : ending.reason());
}

bool keeps_ending(Farm& farm, const Job& job) {
  if (job.finished() || job.record.paused() || !job.has_kept_ending()) return false;
  if (job.running.empty()) return true;
  const int64_t placed = farm.attempts.find(job.running.begin()->second)->record.attempt().placed();
  return farm.context.loop().wall_time() - placed < kSoundRun.count();
}

bool matches(Farm& farm, const Job& job, const proto::JobQuery& query) {
  if (query.troubled() && job.tasks.count(proto::FAILED) == 0 && !keeps_ending(farm, job)) return false;
  const auto same_letter = [](unsigned char one, unsigned char other) {
    return std::tolower(one) == std::tolower(other);
  };
  return (query.show().empty() || job.record.show() == query.show()) &&
         (query.states().empty() || std::ranges::count(query.states(), job.state()) > 0) &&
         (query.name().empty() || !std::ranges::search(job.record.name(), query.name(), same_letter).empty());
}

proto::Attempt for_readers(const Farm& farm, proto::Attempt attempt, GrantId grant) {
  restrict_logs(farm.context.keys, *attempt.mutable_ending(), grant);
  return attempt;
}

proto::Attempt running_attempt(Farm& farm, const Placement& attempt, const Capability& held) {
  // A processor knows of no grants, so a lead must not get the right to signal from it.
  const Rights rights = held.rights & (held.grant == GrantId::none ? kRead | kWrite : kRead);
  proto::Attempt shown = attempt.record.attempt();
  shown.clear_ending();
  // The command may be running before this leader has heard so, and its process lasts until it is recorded.
  if (attempt.stage >= Placement::Stage::ordered && attempt.ending().cause() != proto::Ending::LOST) {
    const Processor& processor = farm.pool.at(attempt.record.fence().processor());
    const uint64_t generation = attempt.job->record.generation();
    shown.set_process(processor.capability(attempt.epoch(), rights, generation).wire());
    shown.set_address(processor.record.address());
  }
  return shown;
}

proto::TaskStatus task_status(const Job& job, uint32_t index) {
  proto::TaskStatus status;
  status.set_index(index);
  status.set_state(job.tasks[index].state);
  status.set_attempts(job.tasks[index].attempts);
  if (!job.chunks().empty()) {
    status.set_first_frame(job.chunks()[index].first);
    status.set_last_frame(job.chunks()[index].last);
  }
  return status;
}

// The last attempt up to that number which was lost since the task was last queued by hand, or 0.
Result<uint32_t> lost_attempt(Farm& farm, uint64_t job, uint32_t task, uint32_t last) {
  for (uint32_t number = last; number > 0; --number) {
    const auto attempt = WICK_TRY(farm.journal.get<proto::Attempt>(key(Table::attempt, job, task, number)));
    const bool requeued = attempt && attempt->requeued();
    if (requeued && attempt->ending().cause() == proto::Ending::LOST) return number;
    if (!requeued && number != last) break;
  }
  return 0;
}

// Up to `limit` ids, newest first, and where the next page starts.
Result<uint64_t> list_ids(Farm& farm, uint64_t account, const proto::JobQuery& query,
                          std::vector<uint64_t>& ids) {
  const bool searching =
      !query.name().empty() || !query.states().empty() || (!query.show().empty() && query.limit() != 1);
  const size_t limit = searching ? kMaxJobsPerPage : std::clamp(query.limit(), 1U, kMaxJobsPerPage);
  if (query.latest_failures()) {
    WICK_TRY(
        farm.journal.scan(key(Table::failure, account), key(Table::failure, account + 1), limit,
                          [&](std::string_view key, std::string_view) { ids.push_back(last_number(key)); }));
    return 0;
  }
  const uint64_t newest = query.before() - 1;  // 0 wraps round to the highest.
  const auto is_open = [](int state) { return !has_ended(static_cast<Progress>(state)); };
  if (!query.unfinished() && (query.states().empty() || !std::ranges::all_of(query.states(), is_open))) {
    WICK_TRY(
        farm.journal.scan(key(Table::listing, account, ~newest), key(Table::listing, account + 1), limit,
                          [&](std::string_view key, std::string_view) { ids.push_back(~last_number(key)); }));
    return ids.size() < limit ? 0 : ids.back();
  }
  const JobTable::Jobs& jobs = query.troubled() ? farm.jobs.troubled() : farm.jobs.unfinished();
  size_t seen = 0;
  for (auto each = std::reverse_iterator(jobs.upper_bound(newest)); each != jobs.rend(); ++each) {
    if (account == kEveryone || each->second->record.account() == account) ids.push_back(each->first);
    if (ids.size() == limit || ++seen == kMaxJobsPassedOver) return each->first;
  }
  return 0;
}

}  // namespace

Capability job_capability(const Farm& farm, const Job& job, Rights rights, GrantId grant) {
  return farm.context.keys.make(object_number(kRunGroup, ObjectKind::job, job.id()), job.record.generation(),
                                rights, grant);
}

proto::JobStatus job_status(Farm& farm, const Job& job) {
  const stored::Job& record = job.record;
  proto::JobStatus status;
  status.set_id(job.id());
  status.set_account(record.account());
  status.set_name(record.name());
  status.set_show(record.show());
  status.set_state(job.state());
  status.set_why(job.tasks.count(proto::WAITING) > 0 ? why_waiting(farm, job) : record.why());
  if (job.state() == proto::SUCCEEDED) status.clear_why();
  status.set_paused(record.paused());
  status.set_priority(record.priority());
  status.set_frames(record.frames());
  *status.mutable_tags() = record.tags();
  *status.mutable_uses() = record.uses();
  status.set_rushed(record.rushed_at() != 0);
  status.set_service(record.service());
  status.set_keeps_ending(keeps_ending(farm, job));
  status.set_cores(record.cores());
  status.set_memory(record.memory());
  status.set_gpus(record.gpus());
  status.set_tasks(job.tasks.size());
  for (int state = 0; state < proto::Progress_ARRAYSIZE; ++state) {
    status.add_counts(job.tasks.count(static_cast<Progress>(state)));
  }
  status.set_submitted(record.submitted());
  status.set_finished(record.finished());
  return status;
}

Result<proto::JobNews> job_news(Farm& farm, const Job& job, GrantId grant) {
  proto::JobNews news;
  *news.mutable_status() = job_status(farm, job);
  news.set_version(job.version);
  if (!job.finished()) return news;
  const uint32_t task = job.deciding_task();
  const uint32_t number = job.tasks[task].attempts;
  *news.mutable_deciding_task() = task_status(job, task);
  if (job.last_attempt && job.last_attempt->task() == task && job.last_attempt->number() == number) {
    *news.mutable_deciding() = for_readers(farm, *job.last_attempt, grant);
  } else if (number > 0) {
    const auto attempt =
        WICK_TRY(farm.journal.get<proto::Attempt>(key(Table::attempt, job.id(), task, number)));
    if (!attempt) return fail(Code::not_found, "the job has been forgotten");
    *news.mutable_deciding() = for_readers(farm, *attempt, grant);
  }
  if (job.record.has_outputs() && !job.record.service() && !is_done(news.deciding_task().state()))
    news.set_doubtful_attempt(WICK_TRY(lost_attempt(farm, job.id(), task, number)));
  return news;
}

proto::TaskPage running_tasks(Farm& farm, const Job& job, const Capability& held) {
  proto::TaskPage page;
  for (const auto& [task, epoch] : job.running) {
    const std::shared_ptr<Placement> attempt = farm.attempts.find(epoch);
    proto::Attempt shown = running_attempt(farm, *attempt, held);
    if (!held.allows(kRead)) {
      page.add_attempts()->set_process(shown.process());
      page.mutable_attempts()->rbegin()->set_address(shown.address());
      continue;
    }
    *page.add_tasks() = task_status(job, attempt->task());
    page.mutable_tasks()->rbegin()->set_node(shown.node());
    *page.add_attempts() = std::move(shown);
  }
  return page;
}

Result<proto::TaskPage> task_page(Farm& farm, const Job& job, const proto::TaskRange& range,
                                  const Capability& held) {
  farm.journal.budget().wait();
  proto::TaskPage page;
  const uint32_t first = std::min(range.first(), job.tasks.size());
  const uint32_t most =
      range.outcomes() ? std::max(kSlice / Prerequisites(job).cost(), 1U) : kMaxTasksPerPage;
  const uint32_t limit = std::min({range.limit(), most, job.tasks.size() - first});
  size_t attempts = 0;
  for (uint32_t task = first; task < first + limit; ++task) {
    const uint32_t more = range.attempts() || range.outcomes() ? job.tasks[task].attempts : 0;
    if (task > first && attempts + more > kAttemptsPerPage) break;
    *page.add_tasks() = task_status(job, task);
    attempts += more;
  }
  if (range.outcomes()) explain_tasks(farm, job, page);
  const uint32_t end = first + static_cast<uint32_t>(page.tasks_size());
  farm.journal.charge(uint64_t{end - first} * 4);

  std::map<std::pair<uint32_t, uint32_t>, proto::Attempt> found;
  for (auto each = job.running.lower_bound(first); each != job.running.lower_bound(end); ++each) {
    const std::shared_ptr<Placement> attempt = farm.attempts.find(each->second);
    page.mutable_tasks(static_cast<int>(attempt->task() - first))->set_node(attempt->record.attempt().node());
    found[{attempt->task(), attempt->record.attempt().number()}] = running_attempt(farm, *attempt, held);
  }
  if (attempts == 0) return page;
  // A task with too many attempts for one page gets a page to itself, with only the latest.
  const uint64_t oldest = attempts - std::min(attempts, kAttemptsPerPage) + 1;
  WICK_TRY(farm.journal.scan(key(Table::attempt, job.id(), first, oldest), key(Table::attempt, job.id(), end),
                             2 * kAttemptsPerPage, [&](std::string_view, std::string_view bytes) {
                               const auto attempt = parse_record<proto::Attempt>(bytes);
                               found[{attempt.task(), attempt.number()}] =
                                   for_readers(farm, attempt, held.grant);
                             }));
  for (auto& [order, attempt] : found) {
    if (range.outcomes()) add_outcome(*page.mutable_tasks(static_cast<int>(attempt.task() - first)), attempt);
    if (range.attempts()) *page.add_attempts() = std::move(attempt);
  }
  return page;
}

Result<proto::JobPage> job_page(Farm& farm, uint64_t account, const proto::JobQuery& query, Rights rights,
                                GrantId grant, const JobFilter& admits) {
  if (query.states_size() > proto::Progress_ARRAYSIZE) return fail(Code::invalid, "name each state once");
  proto::JobPage page;
  std::vector<uint64_t> ids;
  size_t bytes = 0;
  page.set_next(WICK_TRY(list_ids(farm, account, query, ids)));
  for (const uint64_t id : ids) {
    farm.journal.budget().wait();
    farm.journal.charge(kJobCost + farm.pool.all().size() / 8);
    const Result<std::shared_ptr<Job>> job = farm.jobs.find(id);
    if (!job && job.error().code == Code::not_found) continue;
    farm.steering.wait_until_settled(*WICK_TRY(job));
    if (!matches(farm, **job, query) || (admits && !WICK_TRY(admits(**job)))) continue;
    proto::JobStatus& status = *page.add_jobs() = job_status(farm, **job);
    // The founder's jobs have the whole name space, so no lead chooses when they run.
    const bool is_withheld = grant != GrantId::none && (*job)->record.account() == kFounderAccount;
    status.set_capability(job_capability(farm, **job, is_withheld ? rights & kRead : rights, grant).wire());
    bytes += status.ByteSizeLong();
    if (bytes < kMaxPageBytes && std::cmp_less(page.jobs_size(), query.limit())) continue;
    if (!query.latest_failures()) page.set_next(id);
    break;
  }
  return page;
}

proto::PoolStatus pool_status(Farm& farm) {
  proto::PoolStatus pool;
  pool.set_unfinished_jobs(farm.jobs.unfinished().size());
  for (const auto& [id, processor] : farm.pool.all()) {
    if (processor.record.expelled()) continue;
    proto::ProcessorStatus& status = *pool.add_processors();
    status.set_name(processor.boot().name());
    status.set_state(processor.state());
    status.set_address(processor.record.address());
    status.set_slots(processor.boot().slots());
    status.set_running(processor.slots_in_use());
    status.set_services(processor.services);
    *status.mutable_tags() = processor.record.tags();
    status.set_cores(processor.boot().cores());
    status.set_cores_reserved(processor.reserved.cores);
    status.set_memory(processor.boot().memory());
    status.set_has_cgroup(processor.boot().has_cgroup());
    status.set_memory_reserved(processor.reserved.memory);
    status.set_gpus(processor.boot().gpus());
    status.set_gpus_reserved(processor.reserved.gpus);
    status.set_succeeded(processor.succeeded);
    status.set_failed(processor.failed);
  }
  for (const auto& [name, limit] : farm.limits.all()) {
    if (!limit.count) continue;
    proto::LimitStatus& status = *pool.add_limits();
    status.set_name(name);
    status.set_count(*limit.count);
    status.set_in_use(limit.in_use());
    status.set_withheld(limit.withheld.total(limit.per_machine));
    status.set_per_machine(limit.per_machine);
  }
  for (const std::string& show : farm.backlog.weighted_shows())
    *pool.add_shares() = farm.backlog.status_of(show);
  *pool.add_shares() = farm.backlog.status_of("");
  return pool;
}

}  // namespace wick::run
