#include "servers/run/sweeper.h"

#include "servers/common/shared_settings.h"
#include "servers/run/keys.h"
#include "servers/run/logs.h"

namespace wick::run {
namespace {

constexpr size_t kJobsPerSweep = 256;
constexpr size_t kRecordsPerStep = 128;
constexpr size_t kWidth = 16;

Result<void> erase_all(ServerContext& context, Journal& journal, const std::string& prefix) {
  const auto table = static_cast<Table>(prefix.front());
  const std::string end = prefix_end(prefix);
  for (std::string next = prefix; next != end;) {
    WICK_TRY(journal.pace());
    std::vector<std::pair<std::string, std::string>> records;
    next = WICK_TRY(journal.scan_committed(
        next, end, kRecordsPerStep,
        [&](std::string_view key, std::string_view value) { records.emplace_back(key, value); }));
    for (auto& [key, value] : records) {
      if (table == Table::attempt || table == Table::logs || table == Table::piece)
        WICK_TRY(destroy_logs(context, parse_record<proto::Attempt>(value).ending()));
      journal.erase(std::move(key));
    }
  }
  return {};
}

// A missing parent counts as one that succeeded, so any other outcome must last as long as a child does.
Result<bool> is_outcome_needed(Journal& journal, JobTable& jobs, const Job& job) {
  if (job.verdict() == Verdict::done) return false;
  std::deque<uint64_t> children;
  WICK_TRY(jobs.list_children(job, [&](uint64_t child) { children.push_front(child); }));
  for (const uint64_t child : children) {
    WICK_TRY(journal.pace());
    if (WICK_TRY(journal.get_bytes(key(Table::listing, kEveryone, ~child)))) return true;
  }
  return false;
}

// The job is null if its record has gone already.
Result<void> erase_remains(ServerContext& context, Journal& journal, JobTable& jobs, uint64_t id,
                           const Job* job) {
  for (const Table table : {Table::attempt, Table::logs, Table::piece})
    WICK_TRY(erase_all(context, journal, key(table, id)));
  journal.erase(key(Table::descriptor, id));
  if (job != nullptr) WICK_TRY(jobs.environments().release(job->record));
  if (job != nullptr && WICK_TRY(is_outcome_needed(journal, jobs, *job))) {
    journal.put(key(Table::expiry, journal.time().count(), id));
  } else {
    journal.erase(key(Table::finished, id));
    for (const Table table : {Table::tasks, Table::child})
      WICK_TRY(erase_all(context, journal, key(table, id)));
  }
  return {};
}

Result<size_t> sweep_pieces(ServerContext& context, Journal& journal) {
  std::vector<std::string> due;
  WICK_TRY(journal.scan(key(Table::spent_pieces), prefix_end(key(Table::spent_pieces)), kJobsPerSweep,
                        [&](std::string_view key, std::string_view) { due.emplace_back(key); }));
  WICK_TRY(parallel_for(context.loop(), due.size(), kWidth, [&](size_t index) -> Result<void> {
    WICK_TRY(
        erase_all(context, journal, key(Table::piece, first_number(due[index]), last_number(due[index]))));
    journal.erase(due[index]);
    return {};
  }));
  return due.size();
}

uint64_t cutoff_for(const Journal& journal, const ServerSettings& settings) {
  return static_cast<uint64_t>(std::max(journal.time() - settings.job_memory, 1ns).count());
}

Result<std::vector<std::string>> expiring_before(Journal& journal, uint64_t cutoff) {
  std::vector<std::string> due;
  WICK_TRY(journal.scan(key(Table::expiry), key(Table::expiry, cutoff), kJobsPerSweep,
                        [&](std::string_view key, std::string_view) { due.emplace_back(key); }));
  return due;
}

Result<size_t> sweep_jobs(ServerContext& context, Journal& journal, JobTable& jobs) {
  if (WICK_TRY(expiring_before(journal, cutoff_for(journal, known_settings(context)))).empty()) return 0;
  const ServerSettings settings = WICK_TRY(committed_settings(context));
  const uint64_t cutoff = cutoff_for(journal, settings);
  const std::vector<std::string> due = WICK_TRY(expiring_before(journal, cutoff));
  WICK_TRY(parallel_for(context.loop(), due.size(), kWidth, [&](size_t index) -> Result<void> {
    const uint64_t id = last_number(due[index]);
    const std::shared_ptr<Job> job = WICK_TRY(jobs.find_remains(id));
    if (job && !job->record.forgotten()) {
      // It may have been retried since the scan. Once it is forgotten, the next sweep finds its remains.
      if (job->finished() && job->record.finished_at() < cutoff) jobs.forget(*job);
      return {};
    }
    WICK_TRY(erase_remains(context, journal, jobs, id, job.get()));
    journal.erase(due[index]);
    return journal.sync();
  }));
  return due.size();
}

}  // namespace

Result<size_t> sweep(ServerContext& context, Journal& journal, JobTable& jobs) {
  return sweep_pieces(context, journal).value_or(0) + WICK_TRY(sweep_jobs(context, journal, jobs));
}

}  // namespace wick::run
