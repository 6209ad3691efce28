#include "servers/run/farm.h"

#include <spdlog/spdlog.h>

#include "client/leases/passes.h"
#include "servers/run/keys.h"
#include "servers/run/records.schema.h"
#include "servers/run/shares.h"
#include "servers/run/sweeper.h"

namespace wick::run {
namespace {

constexpr Duration kChoreInterval = 1s;
// If a sweep erased this much, there is probably more, so the next one starts at once.
constexpr size_t kSweptInAHurry = 128;
constexpr Duration kDismantlePause = 100ms;

Result<bool> is_new_loss(Journal& journal, Table handled, uint64_t era) {
  return era != 0 && WICK_TRY(journal.get_bytes(key(handled))) != big_endian(era);
}

}  // namespace

Farm::Farm(ServerContext& server, const JournalMachine& machine)
    : context(server),
      journal(server.loop(), server.replicas.group(kRunGroup), machine),
      jobs(server.loop(), journal, backlog),
      pool(journal),
      limits(server.loop(), journal),
      attempts(server, journal, jobs, backlog, pool, limits),
      spawned(server, journal, pool, attempts),
      membership(server, journal, pool, limits, attempts, spawned),
      steering(server.loop(), journal, jobs, attempts),
      propagator_(journal, jobs, attempts),
      service_watch_(server, pool, attempts),
      threads_(server.loop()) {}

Result<void> Farm::open() {
  WICK_TRY(journal.begin_reign());
  WICK_TRY(pool.load());
  WICK_TRY(limits.load());
  WICK_TRY(load_shares(journal, backlog));
  const std::vector<std::shared_ptr<Job>> steered = WICK_TRY(jobs.load());
  WICK_TRY(attempts.load());
  WICK_TRY(hold_restored_jobs());
  WICK_TRY(lose_restored_attempts());
  steering.resume(steered);
  spawned.start();
  membership.start();
  service_watch_.start();
  threads_.spawn([this] { propagator_.run(); });
  threads_.spawn([this] {
    for (;; context.loop().sleep_for(kChoreInterval)) std::ignore = kill_jobs_of_removed_users();
  });
  threads_.spawn([this] {
    for (;;) {
      if (sweep(context, journal, jobs).value_or(0) < kSweptInAHurry)
        context.loop().sleep_for(kChoreInterval);
    }
  });
  return {};
}

// Their tasks may have run, or been killed, in what a recovery has given up. Only a person can tell.
Result<void> Farm::hold_restored_jobs() {
  const uint64_t era = context.replicas.era_of_last_loss(kRunGroup);
  if (!WICK_TRY(is_new_loss(journal, Table::held_in, era))) return {};
  for (auto next = jobs.unfinished().begin(); next != jobs.unfinished().end();) {
    const std::shared_ptr<Job> job = next->second;
    job->record.set_paused(true);
    job->record_changed = true;
    jobs.changed(*job);
    WICK_TRY(journal.pace());
    next = jobs.unfinished().upper_bound(job->id());
  }
  journal.put(key(Table::held_in), big_endian(era));
  return journal.flush();
}

// They could otherwise succeed without the files that they have saved.
Result<void> Farm::lose_restored_attempts() {
  uint64_t era = 0;
  for (GroupId group = kFirstNameGroup; group < kMostGroups; ++group)
    era = std::max(era, context.replicas.era_of_last_loss(group));
  if (!WICK_TRY(is_new_loss(journal, Table::lost_in, era))) return {};
  attempts.lose_all_to_recovery();
  journal.put(key(Table::lost_in), big_endian(era));
  return journal.flush();
}

void Farm::close() {
  journal.close();
  threads_.cancel();
  show_finders.cancel();
  steering.close();
  membership.close();
  spawned.close();
  service_watch_.close();
  attempts.close();
  jobs.close();
}

void Farm::dismantle() {
  context.loop().offload([queue = jobs.release(), lanes = std::exchange(backlog, {})]() mutable {
    lanes = {};
    queue.reset();
  });
}

Result<std::vector<std::string>> Farm::kill_jobs_of_removed_users() {
  std::vector<std::string> passes;
  for (const auto& [pass, theirs] : jobs.owners()) passes.push_back(pass);
  std::vector<std::string> removed;
  WICK_TRY(parallel_for(context.loop(), passes.size(), 64, [&](size_t index) -> Result<void> {
    const Result<void> checked = check_pass(context.session, passes[index], ObjectKind::run_pass);
    if (!is_revoked(checked)) return checked;
    removed.push_back(passes[index]);
    return kill_jobs_of(passes[index]);
  }));
  return removed;
}

Result<void> Farm::end_jobs_of_removed_users(Instant deadline) {
  for (const std::string& pass : WICK_TRY(kill_jobs_of_removed_users())) {
    while (jobs.owners().contains(pass)) {
      const std::shared_ptr<Job> job = jobs.unfinished().at(*jobs.owners().at(pass).begin());
      jobs.wait(*job, [&] { return job->finished(); }, deadline);
      if (!job->finished()) return fail(Code::busy, "a removed user's jobs are still ending");
    }
  }
  return journal.sync();
}

Result<void> Farm::kill_jobs_of(const std::string& run_pass) {
  for (uint64_t last = 0;;) {
    const auto owner = jobs.owners().find(run_pass);
    if (owner == jobs.owners().end()) break;
    const auto next = owner->second.upper_bound(last);
    if (next == owner->second.end()) break;
    const std::shared_ptr<Job> job = jobs.unfinished().at(last = *next);
    WICK_TRY(steering.kill(job, std::string(kOwnerRemoved)));
  }
  return journal.flush();
}

Reign::Reign(ServerContext& context)
    : context_(context),
      group_(context.replicas.group(kRunGroup)),
      changed_(context.loop()),
      dismantling_(context.loop()) {
  group_.add_machine(MachineId::run, machine_, schema_of<stored::Command>);
  group_.while_leading([this] {
    for (;; context_.loop().sleep_for(10ms)) lead();
  });
}

void Reign::lead() {
  const auto farm = std::make_shared<Farm>(context_, machine_);
  const Finally abdicate([&] {
    farm_.reset();
    farm->close();
    retire(farm);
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

void Reign::retire(std::shared_ptr<Farm> farm) {
  dismantling_.spawn([this, farm = std::move(farm)] {
    while (farm.use_count() > 1) context_.loop().sleep_for(kDismantlePause);
    farm->dismantle();
  });
}

Result<std::shared_ptr<Farm>> Reign::farm() {
  const auto ready = [&] { return farm_ && !farm_->journal.closed(); };
  changed_.wait_for([&] { return ready() || !group_.leading(); }, context_.loop().now() + 1s);
  if (!group_.leading()) return not_leading();
  if (!ready()) return fail(Code::busy, "the run service is loading its queue");
  return farm_;
}

}  // namespace wick::run
