#include "servers/run/farm.h"

#include <spdlog/spdlog.h>

#include "client/passes.h"
#include "servers/run/keys.h"
#include "servers/run/sweeper.h"

namespace wick::run {
namespace {

constexpr Duration kChoreInterval = 1s;

// The tasks that `frames` touches, in order; all of them if there are no frames.
std::vector<uint32_t> select(const Job& job, std::span<const Chunk> frames) {
  std::vector<uint32_t> tasks;
  const auto add = [&](std::pair<uint32_t, uint32_t> range) {
    for (uint32_t task = range.first; task < range.second; ++task) {
      if (tasks.empty() || tasks.back() < task) tasks.push_back(task);
    }
  };
  if (frames.empty()) add({0, job.size()});
  for (const Chunk chunk : frames) add(overlapping(job.chunks(), chunk));
  return tasks;
}

}  // namespace

Farm::Farm(ServerContext& server, const JournalMachine& machine)
    : context(server),
      journal(server.loop(), server.replicas.group(kRunGroup), machine),
      jobs(server.loop(), journal, backlog),
      pool(journal),
      attempts(server, journal, jobs, backlog, pool),
      membership(server, journal, backlog, pool, attempts),
      threads_(server.loop()) {}

Result<void> Farm::open() {
  WICK_TRY(journal.begin_reign());
  WICK_TRY(pool.load());
  WICK_TRY(jobs.load());
  WICK_TRY(attempts.load());
  membership.start();
  threads_.spawn([this] {
    for (;; context.loop().sleep_for(kChoreInterval)) kill_jobs_of_removed_users();
  });
  threads_.spawn([this] {
    for (;;) {
      if (sweep(context, journal, jobs).value_or(0) == 0) context.loop().sleep_for(kChoreInterval);
    }
  });
  return {};
}

void Farm::close() {
  journal.close();
  threads_.cancel();
  membership.close();
  attempts.close();
  jobs.close();
}

uint32_t Farm::end_tasks(Job& job, Progress as, std::span<const Chunk> frames) {
  const std::vector<uint32_t> chosen = select(job, frames);
  uint32_t count = 0;
  for (const uint32_t task : chosen) {
    const Progress state = job.tasks()[task].state;
    if (state == proto::WAITING || (as == proto::SKIPPED && has_ended(state) && !is_done(state))) {
      job.set_state(task, as);
      ++count;
    }
  }
  jobs.changed(job);
  for (const uint64_t epoch : std::set(job.epochs)) {
    const std::shared_ptr<Attempt> attempt = attempts.find(epoch);
    if (!std::ranges::binary_search(chosen, attempt->task())) continue;
    attempts.stop(attempt, as);
    ++count;
  }
  attempts.dispatch();
  return count;
}

uint32_t Farm::kill(Job& job, std::string why) {
  if (job.finished()) return 0;
  job.record.set_why(std::move(why));
  job.record_changed = true;
  return end_tasks(job, proto::KILLED);
}

Result<Farm::Revivals> Farm::cancelled_descendants(const Job& job) {
  Revivals found;
  for (std::vector<uint64_t> pending = {job.id()}; !pending.empty();) {
    std::vector<uint64_t> children;
    WICK_TRY(journal.scan_all(key(Table::child, pending.back()), [&](std::string_view key, std::string_view) {
      children.push_back(last_number(key));
    }));
    pending.pop_back();
    for (const uint64_t id : children) {
      const Result<std::shared_ptr<Job>> child = jobs.find(id);
      if (found.contains(id) || (!child && child.error().code == Code::not_found)) continue;
      if (WICK_TRY(child)->count(proto::CANCELLED) == 0 || (*child)->count(proto::KILLED) > 0) continue;
      // A removed user's jobs stay as they are.
      if (!check_pass((*child)->record.run_pass())) continue;
      found[id] = {*child, WICK_TRY(jobs.find_parents((*child)->record))};
      pending.push_back(id);
    }
  }
  return found;
}

uint32_t Farm::revive(Revival revival, std::span<const Chunk> frames, bool only_cancelled) {
  Job& job = *revival.job;
  if (job.forgotten) return 0;
  uint32_t count = 0;
  for (const uint32_t task : select(job, frames)) {
    const Progress state = job.tasks()[task].state;
    if (only_cancelled ? state != proto::CANCELLED : !has_ended(state) || is_done(state)) continue;
    job.set_state(task, proto::WAITING).retries = 0;
    ++count;
  }
  if (count > 0) jobs.revive(revival.job, std::move(revival.parents));
  attempts.dispatch();
  return count;
}

Result<uint32_t> Farm::retry(const std::shared_ptr<Job>& job, std::span<const Chunk> frames) {
  WICK_TRY(check_pass(job->record.run_pass()));
  Revival revival{job, WICK_TRY(jobs.find_parents(job->record))};
  Revivals descendants = WICK_TRY(cancelled_descendants(*job));
  const uint32_t count = revive(std::move(revival), frames, false);
  for (auto& [id, descendant] : descendants) revive(std::move(descendant), {}, true);
  return count;
}

Result<uint32_t> Farm::skip(const std::shared_ptr<Job>& job, std::span<const Chunk> frames) {
  Revivals descendants = WICK_TRY(cancelled_descendants(*job));
  if (job->forgotten) return 0;
  const uint32_t count = end_tasks(*job, proto::SKIPPED, frames);
  for (auto& [id, descendant] : descendants) revive(std::move(descendant), {}, true);
  return count;
}

Result<void> Farm::check_pass(const std::string& run_pass) {
  return wick::check_pass(context.session, run_pass, ObjectKind::run_pass);
}

void Farm::kill_jobs_of_removed_users() {
  std::vector<std::string> passes;
  for (const auto& [pass, count] : jobs.passes()) passes.push_back(pass);
  std::ignore = parallel_for(context.loop(), passes.size(), 64, [&](size_t index) -> Result<void> {
    if (!is_revoked(check_pass(passes[index]))) return {};
    std::vector<std::shared_ptr<Job>> theirs;
    for (const auto& [id, job] : jobs.unfinished()) {
      if (job->record.run_pass() == passes[index]) theirs.push_back(job);
    }
    for (const std::shared_ptr<Job>& job : theirs) {
      kill(*job, "its owner's login was revoked");
      WICK_TRY(journal.sync());
    }
    return {};
  });
}

Reign::Reign(ServerContext& context)
    : context_(context), group_(context.replicas.group(kRunGroup)), changed_(context.loop()) {
  group_.add_machine(MachineId::run, machine_);
  group_.while_leading([this] {
    for (;; context_.loop().sleep_for(10ms)) lead();
  });
}

void Reign::lead() {
  const auto farm = std::make_shared<Farm>(context_, machine_);
  const Finally abdicate([&] {
    farm_.reset();
    farm->close();
    changed_.notify_all();
  });
  if (const Result<void> opened = farm->open(); !opened) {
    return spdlog::debug("cannot load the job queue yet: {}", opened.error().message);
  }
  ++context_.loop().counter("run_reigns_total");
  farm_ = farm;
  changed_.notify_all();
  farm->journal.wait_until_closed();
}

Result<std::shared_ptr<Farm>> Reign::farm() {
  const auto ready = [&] { return farm_ && !farm_->journal.closed(); };
  changed_.wait_for([&] { return ready() || !group_.leading(); }, context_.loop().now() + 1s);
  if (!group_.leading()) return not_leading();
  if (!ready()) return fail(Code::busy, "the run service is loading its queue");
  farm_->membership.note_contact();
  return farm_;
}

}  // namespace wick::run
