#include "servers/run/views.h"

#include <fmt/format.h>

#include <algorithm>

#include "servers/run/keys.h"

namespace wick::run {
namespace {

constexpr uint32_t kMaxJobsPerPage = 1000;
constexpr uint32_t kMaxTasksPerPage = 4096;
constexpr size_t kAttemptsPerPage = 256;
constexpr size_t kMaxJobsPassedOver = 100'000;

std::string why_waiting(Farm& farm, const Job& job) {
  if (job.record.paused()) return "paused";
  if (!job.has_ready()) {
    for (const Job::Parent& parent : job.parents) {
      if (!parent.job->finished()) return fmt::format("waiting for job {}", parent.job->id());
    }
  }
  if (!farm.pool.any_up([](const Processor&) { return true; })) return "no processor is taking work";
  if (!farm.pool.any_up([&](const Processor& each) { return each.is_large_enough(need_of(job)); })) {
    return "no processor that is taking work has enough cores and memory";
  }
  if (!farm.pool.any_open()) return "waiting for a free slot";
  return job.failed_on.empty() ? "waiting for cores or memory" : "waiting to retry on another processor";
}

// The logs' files become read-only.
proto::Attempt for_readers(proto::Attempt attempt) {
  for (proto::Log* log : {attempt.mutable_ending()->mutable_out(), attempt.mutable_ending()->mutable_err()}) {
    const Result<Capability> file = Capability::from_wire(log->file());
    const std::optional<Capability> readable = file ? file->restricted(kRead) : std::nullopt;
    log->set_file(readable ? readable->wire() : "");
  }
  return attempt;
}

proto::Attempt running_attempt(Farm& farm, const Attempt& attempt, Rights rights) {
  proto::Attempt shown = attempt.record.attempt();
  shown.clear_ending();
  if (attempt.started && !attempt.ending) {
    const Processor& processor = farm.pool.at(attempt.record.fence().processor());
    const uint64_t generation = attempt.job->record.generation();
    shown.set_process(processor.capability(attempt.epoch(), rights & (kRead | kWrite), generation).wire());
    shown.set_address(processor.record.address());
  }
  return shown;
}

proto::TaskStatus task_status(const Job& job, uint32_t index) {
  proto::TaskStatus status;
  status.set_index(index);
  status.set_state(job.tasks()[index].state);
  status.set_attempts(job.tasks()[index].attempts);
  if (!job.chunks().empty()) {
    status.set_first_frame(job.chunks()[index].first);
    status.set_last_frame(job.chunks()[index].last);
  }
  return status;
}

// Up to `limit` ids, newest first, and where the next page starts.
Result<uint64_t> list_ids(Farm& farm, uint64_t account, const proto::JobQuery& query,
                          std::vector<uint64_t>& ids) {
  const size_t limit = std::clamp(query.limit(), 1U, kMaxJobsPerPage);
  const uint64_t newest = query.before() - 1;  // 0 wraps round to the highest.
  if (!query.unfinished()) {
    WICK_TRY(
        farm.journal.scan(key(Table::listing, account, ~newest), key(Table::listing, account + 1), limit,
                          [&](std::string_view key, std::string_view) { ids.push_back(~last_number(key)); }));
    return ids.size() < limit ? 0 : ids.back();
  }
  const JobTable::Jobs& jobs = farm.jobs.unfinished();
  size_t seen = 0;
  for (auto each = std::reverse_iterator(jobs.upper_bound(newest)); each != jobs.rend(); ++each) {
    if (account == kEveryone || each->second->record.account() == account) ids.push_back(each->first);
    if (ids.size() == limit || ++seen == kMaxJobsPassedOver) return each->first;
  }
  return 0;
}

}  // namespace

Capability job_capability(const Farm& farm, const Job& job, Rights rights) {
  return farm.context.keys.make(object_number(kRunGroup, ObjectKind::job, job.id()), job.record.generation(),
                                rights);
}

proto::JobStatus job_status(Farm& farm, const Job& job) {
  const stored::Job& record = job.record;
  proto::JobStatus status;
  status.set_id(job.id());
  status.set_account(record.account());
  status.set_name(record.name());
  status.set_state(job.state());
  status.set_why(job.count(proto::WAITING) > 0 ? why_waiting(farm, job) : record.why());
  if (job.state() == proto::SUCCEEDED) status.clear_why();
  status.set_paused(record.paused());
  status.set_priority(record.priority());
  status.set_frames(record.frames());
  status.set_tasks(job.size());
  for (int state = 0; state < proto::Progress_ARRAYSIZE; ++state) {
    status.add_counts(job.count(static_cast<Progress>(state)));
  }
  status.set_submitted(record.submitted());
  status.set_finished(record.finished());
  return status;
}

Result<proto::JobNews> job_news(Farm& farm, const Job& job) {
  proto::JobNews news;
  *news.mutable_status() = job_status(farm, job);
  news.set_version(job.version);
  if (!job.finished()) return news;
  const uint32_t task = job.deciding_task();
  const uint32_t number = job.tasks()[task].attempts;
  *news.mutable_deciding_task() = task_status(job, task);
  if (job.last_attempt && job.last_attempt->task() == task && job.last_attempt->number() == number) {
    *news.mutable_deciding() = for_readers(*job.last_attempt);
  } else if (number > 0) {
    const auto attempt =
        WICK_TRY(farm.journal.get<proto::Attempt>(key(Table::attempt, job.id(), task, number)));
    if (!attempt) return fail(Code::not_found, "the job has been forgotten");
    *news.mutable_deciding() = for_readers(*attempt);
  }
  return news;
}

proto::TaskPage running_tasks(Farm& farm, const Job& job, Rights rights) {
  proto::TaskPage page;
  for (const uint64_t epoch : job.epochs) {
    const std::shared_ptr<Attempt> attempt = farm.attempts.find(epoch);
    *page.add_tasks() = task_status(job, attempt->task());
    page.mutable_tasks()->rbegin()->set_node(attempt->record.attempt().node());
    *page.add_attempts() = running_attempt(farm, *attempt, rights);
  }
  return page;
}

Result<proto::TaskPage> task_page(Farm& farm, const Job& job, const proto::TaskRange& range, Rights rights) {
  proto::TaskPage page;
  const uint32_t first = std::min(range.first(), job.size());
  const uint32_t limit = std::min({range.limit(), kMaxTasksPerPage, job.size() - first});
  size_t attempts = 0;
  for (uint32_t task = first; task < first + limit && attempts < kAttemptsPerPage; ++task) {
    *page.add_tasks() = task_status(job, task);
    if (range.attempts()) attempts += job.tasks()[task].attempts;
  }
  const uint32_t end = first + static_cast<uint32_t>(page.tasks_size());

  std::map<std::pair<uint32_t, uint32_t>, proto::Attempt> found;
  for (const uint64_t epoch : job.epochs) {
    const std::shared_ptr<Attempt> attempt = farm.attempts.find(epoch);
    if (attempt->task() < first || attempt->task() >= end) continue;
    page.mutable_tasks(static_cast<int>(attempt->task() - first))->set_node(attempt->record.attempt().node());
    found[{attempt->task(), attempt->record.attempt().number()}] = running_attempt(farm, *attempt, rights);
  }
  if (attempts == 0) return page;
  WICK_TRY(farm.journal.scan(key(Table::attempt, job.id(), first), key(Table::attempt, job.id(), end),
                             SIZE_MAX, [&](std::string_view, std::string_view bytes) {
                               const auto attempt = parse_record<proto::Attempt>(bytes);
                               found[{attempt.task(), attempt.number()}] = for_readers(attempt);
                             }));
  for (auto& [order, attempt] : found) *page.add_attempts() = std::move(attempt);
  return page;
}

Result<proto::JobPage> job_page(Farm& farm, uint64_t account, const proto::JobQuery& query, Rights rights) {
  proto::JobPage page;
  std::vector<uint64_t> ids;
  page.set_next(WICK_TRY(list_ids(farm, account, query, ids)));
  for (const uint64_t id : ids) {
    const Result<std::shared_ptr<Job>> job = farm.jobs.find(id);
    if (!job && job.error().code == Code::not_found) continue;
    proto::JobStatus& status = *page.add_jobs() = job_status(farm, *WICK_TRY(job));
    status.set_capability(job_capability(farm, **job, rights).wire());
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
    status.set_running(static_cast<uint32_t>(processor.epochs.size()));
    status.set_cores(processor.boot().cores());
    status.set_cores_reserved(processor.reserved.cores);
    status.set_memory(processor.boot().memory());
    status.set_memory_reserved(processor.reserved.memory);
    status.set_succeeded(processor.succeeded);
    status.set_failed(processor.failed);
  }
  return pool;
}

}  // namespace wick::run
