#include "servers/run/job_table.h"

#include "protocol/shared_limit.h"
#include "servers/run/dependencies.h"
#include "servers/run/keys.h"

namespace wick::run {
namespace {

// Finished jobs stay in memory up to about this many bytes.
constexpr uint64_t kRecentBytes = 64 << 20;
constexpr uint64_t kMaxUnfinishedJobs = 2'000'000;
constexpr uint64_t kMaxUnfinishedTasks = 20'000'000;
// With its reserve, this leaves a quarter of the port's places to other calls.
constexpr uint64_t kMostWaits = KernelLimits().calls_in_progress * 3 / 5;
constexpr size_t kJobsPerScan = 256;
constexpr int kMostEvictionsAtOnce = 16;

uint64_t weight(const Job& job) { return (16 << 10) + uint64_t{job.tasks.size()} * 24; }

std::set<uint64_t>& siblings(const Job::Parent& parent) {
  return parent.frame_by_frame ? parent.job->children.frame_by_frame : parent.job->children.whole;
}

std::array<std::string, 2> failure_keys(const Job& job) {
  const uint64_t when = ~job.record.finished_at();
  return {key(Table::failure, job.record.account(), when, job.id()),
          key(Table::failure, kEveryone, when, job.id())};
}

}  // namespace

std::unexpected<Error> no_such_job() {
  return fail(Code::not_found, "there is no such job: it has been destroyed or forgotten");
}

// The links are cleared first, or freeing the last job of a long chain would recurse through all of it.
JobTable::Queue::~Queue() {
  for (auto& [id, job] : jobs) job->parents.clear();
}

JobTable::JobTable(Loop& loop, Journal& journal, Backlog& backlog)
    : loop_(loop), journal_(journal), backlog_(backlog), reading_(loop, 1), unsettled_(loop) {}

Result<std::vector<std::shared_ptr<Job>>> JobTable::load() {
  last_version_ = journal_.reign() << 40;
  last_id_ = WICK_TRY(journal_.get_bytes(key(Table::last_job))).transform(last_number).value_or(0);
  last_id_ = std::max(last_id_, journal_.skipped());
  std::vector<std::shared_ptr<Job>> steered;
  const std::string end = prefix_end(key(Table::unfinished));
  // In order of id, so that parents come before their children.
  for (std::string next = key(Table::unfinished); next != end;) {
    std::vector<stored::Job> records;
    next = WICK_TRY(journal_.scan_committed(next, end, kJobsPerScan, [&](auto, std::string_view record) {
      records.push_back(parse_record<stored::Job>(record));
    }));
    for (stored::Job& record : records) {
      const std::shared_ptr<Job> job = WICK_TRY(load_job(std::move(record)));
      job->parents = WICK_TRY(find_parents(job->record));
      enter(job);
      review(*job, job->tasks.all());
      if (job->record.has_order()) steered.push_back(job);
    }
  }
  return steered;
}

Result<std::shared_ptr<Job>> JobTable::load_job(stored::Job record) {
  WICK_TRY(journal_.pace());
  std::shared_ptr<Job> job = make_job(loop_, std::move(record));
  journal_.charge(kJobCost + std::min(job->tasks.size(), kSlice));
  if (job->record.has_pages()) {
    WICK_TRY(journal_.scan_all(key(Table::tasks, job->id()), [&](std::string_view, std::string_view page) {
      job->tasks.load(parse_record<stored::TaskPage>(page));
    }));
  }
  job->announced = job->verdict();
  return job;
}

std::shared_ptr<Job> JobTable::in_memory(uint64_t id) const {
  for (const Jobs* jobs : {&queue_->jobs, &queue_->recent}) {
    if (const auto found = jobs->find(id); found != jobs->end()) return found->second;
  }
  return nullptr;
}

Result<std::shared_ptr<Job>> JobTable::find_remains(uint64_t id) {
  if (std::shared_ptr<Job> job = in_memory(id)) return job;
  const Semaphore::Held only_reader = reading_.acquire();
  if (std::shared_ptr<Job> job = in_memory(id)) return job;
  auto record = WICK_TRY(journal_.get_committed<stored::Job>(key(Table::finished, id)));
  if (!record) return nullptr;
  std::shared_ptr<Job> job = WICK_TRY(load_job(std::move(*record)));
  job->version = ++last_version_;
  keep_recent(job);
  return job;
}

Result<std::shared_ptr<Job>> JobTable::find(uint64_t id) {
  std::shared_ptr<Job> job = WICK_TRY(find_remains(id));
  if (!job || job->record.forgotten()) return no_such_job();
  return job;
}

Result<Job::Parents> JobTable::find_parents(const stored::Job& record) {
  Job::Parents parents;
  for (const stored::Parent& parent : record.parents()) {
    if (std::shared_ptr<Job> job = WICK_TRY(find_remains(parent.job())))
      parents.push_back({std::move(job), parent.frame_by_frame()});
  }
  return parents;
}

Result<void> JobTable::list_children(const Job& job, const std::function<void(uint64_t)>& visit) {
  if (!journal_.has_committed(job.linked_in)) WICK_TRY(journal_.flush());
  return journal_.scan_all(key(Table::child, job.id()),
                           [&](std::string_view key, std::string_view) { visit(last_number(key)); });
}

void JobTable::keep_recent(const std::shared_ptr<Job>& job) {
  Jobs& recent = queue_->recent;
  std::deque<uint64_t>& order = queue_->recent_order;
  recent.emplace(job->id(), job);
  order.push_back(job->id());
  recent_weight_ += weight(*job);
  for (int tries = 0; tries < kMostEvictionsAtOnce && recent_weight_ > kRecentBytes; ++tries) {
    const auto oldest = recent.find(order.front());
    order.pop_front();
    if (oldest == recent.end()) continue;
    const Job& candidate = *oldest->second;
    // A job that is in use or not yet committed stays, since dropping it would allow a second copy to be
    // loaded.
    if (oldest->second.use_count() > 1 ||
        !journal_.has_committed(std::max(candidate.saved_in, candidate.linked_in))) {
      order.push_back(oldest->first);
      continue;
    }
    recent_weight_ -= weight(candidate);
    recent.erase(oldest);
  }
}

void JobTable::count(uint64_t account, uint64_t Load::* what, int64_t change) {
  total_.*what += change;
  loads_[account].*what += change;
}

Result<void> JobTable::require_room(uint64_t account, uint64_t tasks) {
  const Load& own = loads_[account];
  if (SharedLimit{kMaxUnfinishedJobs, total_.jobs, own.jobs}.room() == 0 ||
      SharedLimit{kMaxUnfinishedTasks, total_.tasks, own.tasks}.room() < tasks) {
    return fail(Code::no_space, "the job queue is full; wait for some jobs to finish, or kill some");
  }
  return {};
}

void JobTable::enter(const std::shared_ptr<Job>& job) {
  queue_->jobs.emplace(job->id(), job);
  queue_->owners[job->record.run_pass()].insert(job->id());
  count(job->record.account(), &Load::jobs, 1);
  count(job->record.account(), &Load::tasks, job->tasks.size());
  for (const Job::Parent& parent : job->parents) siblings(parent).insert(job->id());
}

void JobTable::add(const std::shared_ptr<Job>& job, proto::Descriptor descriptor, Job::Parents parents) {
  job->record.set_id(++last_id_);
  journal_.put(key(Table::last_job), key(Table::last_job, last_id_));
  proto::Descriptor kept = descriptor;
  environments_.share(job->record, kept);
  journal_.put(key(Table::descriptor, last_id_), kept);
  for (const uint64_t account : {job->record.account(), kEveryone})
    journal_.put(key(Table::listing, account, ~last_id_));
  for (const Job::Parent& parent : parents) {
    journal_.put(key(Table::child, parent.job->id(), last_id_));
    parent.job->linked_in = journal_.staged_command();
  }
  job->descriptor_size = descriptor.ByteSizeLong();
  job->descriptor = std::make_shared<proto::Descriptor>(std::move(descriptor));
  job->parents = std::move(parents);
  job->record_changed = true;
  enter(job);
  review(*job, job->tasks.all());
}

void JobTable::amend(Job& job, const Job::Parents& parents, const std::function<void()>& change) {
  if (job.finished()) job.parents = parents;
  job.whole_parents.reset();
  change();
  changed(job);
  if (job.finished()) job.parents.clear();
}

void JobTable::review(Job& job, Span span) {
  if (job.finished()) return changed(job);
  // The propagator compares with this, so it may stand only for a review that will reach every task.
  const Verdict whole_parents = Prerequisites(job).of_whole_parents().verdict;
  if (std::exchange(job.whole_parents, whole_parents) != whole_parents) job.unreviewed = job.tasks.all();
  const uint32_t first = span.first;
  journal_.charge(review_slice(job, span));
  if (job.unreviewed.first >= first && !job.unreviewed.empty())
    job.unreviewed.first = std::clamp(span.first, job.unreviewed.first, job.unreviewed.end);
  job.unreviewed.cover(span);
  changed(job);
}

void JobTable::reopen(Job& job) {
  journal_.erase(key(Table::finished, job.id()));
  journal_.erase(key(Table::expiry, job.record.finished_at(), job.id()));
  for (const std::string& listed : failure_keys(job)) journal_.erase(listed);
  job.record.clear_finished();
  job.record.clear_finished_at();
  job.record_changed = true;
  job.last_attempt.reset();
  recent_weight_ -= weight(job);
  enter(queue_->recent.extract(job.id()).mapped());
}

void JobTable::finish(Job& job) {
  job.record.set_finished(loop_.wall_time());
  job.record.set_finished_at(static_cast<uint64_t>(journal_.time().count()) + 1);
  job.record_changed = true;
  for (const Job::Parent& parent : std::exchange(job.parents, {})) siblings(parent).erase(job.id());
  // A rush ends with its job, or the owner could jump the queue again with each retry.
  job.record.clear_rushed_at();
  job.record.clear_preempts();
  job.unreviewed = {};
  job.descriptor.reset();
  journal_.erase(key(Table::unfinished, job.id()));
  journal_.put(key(Table::expiry, job.record.finished_at(), job.id()));
  if (job.state() == proto::FAILED) {
    for (const std::string& listed : failure_keys(job)) journal_.put(listed);
  }

  count(job.record.account(), &Load::jobs, -1);
  count(job.record.account(), &Load::tasks, -int64_t{job.tasks.size()});
  const auto owner = queue_->owners.find(job.record.run_pass());
  owner->second.erase(job.id());
  if (owner->second.empty()) queue_->owners.erase(owner);
  keep_recent(queue_->jobs.extract(job.id()).mapped());
}

void JobTable::save(Job& job) {
  for (const stored::TaskPage& page : job.tasks.take_changed_pages()) {
    journal_.put(key(Table::tasks, job.id(), page.first()), page);
    job.record_changed |= !job.record.has_pages();
    job.record.set_has_pages(true);
    job.saved_in = journal_.staged_command();
  }
  if (std::exchange(job.record_changed, false)) {
    journal_.put(key(job.finished() ? Table::finished : Table::unfinished, job.id()), job.record);
    job.saved_in = journal_.staged_command();
  }
}

void JobTable::gather_news(Job& job) {
  const Span tasks = job.tasks.take_news();
  if (!job.children.frame_by_frame.empty()) job.news.tasks.cover(tasks);
  if (std::exchange(job.announced, job.verdict()) != job.verdict() && !job.children.whole.empty())
    job.news.verdict = true;
  if ((job.news.empty() && job.unreviewed.empty()) || std::exchange(job.propagating, true)) return;
  queue_->unsettled.push_back(in_memory(job.id()));
  unsettled_.notify_one();
}

void JobTable::changed(Job& job) {
  journal_.charge(kJobCost);
  const bool over = has_ended(job.state()) && !job.record.has_order();
  if (over != job.finished()) over ? finish(job) : reopen(job);
  if (!over && (job.tasks.count(proto::FAILED) > 0 || job.has_kept_ending())) {
    queue_->troubled.emplace(job.id(), queue_->jobs.at(job.id()));
  } else {
    queue_->troubled.erase(job.id());
  }
  save(job);
  backlog_.update(job);
  gather_news(job);
  wake(job);
}

void JobTable::forget(Job& job) {
  WICK_CHECK(job.finished());
  for (const uint64_t account : {job.record.account(), kEveryone})
    journal_.erase(key(Table::listing, account, ~job.id()));
  journal_.erase(key(Table::expiry, job.record.finished_at(), job.id()));
  journal_.put(key(Table::expiry, 0, job.id()));
  if (job.state() == proto::FAILED) {
    for (const std::string& listed : failure_keys(job)) journal_.erase(listed);
  }
  job.record.set_forgotten(true);
  job.record_changed = true;
  save(job);
}

std::shared_ptr<Job> JobTable::take_unsettled() {
  if (!has_unsettled()) return nullptr;
  std::shared_ptr<Job> job = std::move(queue_->unsettled.front());
  queue_->unsettled.pop_front();
  return job;
}

void JobTable::settled(Job& job) {
  job.propagating = false;
  if (const auto waiters = waiters_.find(job.id()); waiters != waiters_.end())
    waiters->second.signal.notify_all();
}

void JobTable::wait(const Job& job, const std::function<bool()>& holds, Instant deadline) {
  const auto waiters = waiters_.try_emplace(job.id(), loop_).first;
  ++waiters->second.count;
  const Finally leave([&] {
    if (--waiters->second.count == 0) waiters_.erase(waiters);
  });
  waiters->second.signal.wait_for([&] { return journal_.closed() || holds(); }, deadline);
}

void JobTable::wait_if_room(const Job& job, const std::function<bool()>& holds, Instant deadline) {
  const uint64_t account = job.record.account();
  if (SharedLimit{kMostWaits, total_.waits, loads_[account].waits}.room() == 0) return;
  count(account, &Load::waits, 1);
  const Finally leave([&] { count(account, &Load::waits, -1); });
  wait(job, holds, deadline);
}

void JobTable::wake(Job& job) {
  job.version = ++last_version_;
  if (const auto waiters = waiters_.find(job.id()); waiters != waiters_.end())
    waiters->second.signal.notify_all();
}

void JobTable::close() {
  for (auto& [id, waiters] : waiters_) waiters.signal.notify_all();
}

}  // namespace wick::run
