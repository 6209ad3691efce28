#include "servers/run/sweeper.h"

#include "protocol/file.wick.h"
#include "servers/run/keys.h"

namespace wick::run {
namespace {

constexpr size_t kJobsPerSweep = 256;
constexpr size_t kRecordsPerStep = 128;
constexpr size_t kWidth = 16;
constexpr Duration kKeepTimeout = 2s;

std::optional<Capability> file_of(const proto::Log& log) {
  const Result<Capability> file = Capability::from_wire(log.file());
  if (!file || kind_of(file->object) != ObjectKind::file) return std::nullopt;
  return *file;
}

bool is_gone(const Error& error) {
  return error.code == Code::not_found || error.code == Code::bad_capability || error.code == Code::denied;
}

Result<void> destroy_logs(Kernel& kernel, const proto::Ending& ending) {
  for (const proto::Log* log : {&ending.out(), &ending.err()}) {
    const std::optional<Capability> file = file_of(*log);
    if (!file) continue;
    const Result<void> destroyed = object::destroy(kernel, *file, kernel.loop().now() + 10s);
    if (!destroyed && !is_gone(destroyed.error())) return destroyed;
  }
  return {};
}

Result<void> erase_remains(ServerContext& context, Journal& journal, uint64_t job) {
  for (const Table table : {Table::attempt, Table::logs, Table::tasks, Table::child}) {
    const std::string end = prefix_end(key(table, job));
    for (std::string next = key(table, job); next != end;) {
      std::vector<std::pair<std::string, std::string>> records;
      next = WICK_TRY(journal.scan(
          next, end, kRecordsPerStep,
          [&](std::string_view key, std::string_view value) { records.emplace_back(key, value); }));
      for (auto& [key, value] : records) {
        if (table == Table::attempt || table == Table::logs)
          WICK_TRY(destroy_logs(context.kernel(), parse_record<proto::Attempt>(value).ending()));
        journal.erase(std::move(key));
      }
    }
  }
  journal.erase(key(Table::descriptor, job));
  journal.erase(key(Table::expiry, 0, job));
  return journal.sync();
}

}  // namespace

Result<void> keep_logs(Kernel& kernel, Journal& journal, uint64_t job, uint64_t epoch,
                       proto::Ending& ending) {
  if (ending.out().file().empty() && ending.err().file().empty()) return {};
  proto::Attempt files;
  files.mutable_ending()->mutable_out()->set_file(ending.out().file());
  files.mutable_ending()->mutable_err()->set_file(ending.err().file());
  journal.put(key(Table::logs, job, epoch), files);
  WICK_TRY(journal.flush());
  for (proto::Log* log : {ending.mutable_out(), ending.mutable_err()}) {
    const std::optional<Capability> file = file_of(*log);
    if (!file || log->text().empty()) continue;
    const auto kept = proto::FileCatalogueStub(kernel).keep(*file, {}, {kernel.loop().now() + kKeepTimeout});
    if (!kept && !is_gone(kept.error())) return fail(Code::unavailable, kept.error().message);
    kept ? log->clear_text() : log->clear_file();
  }
  return {};
}

Result<size_t> sweep(ServerContext& context, Journal& journal, JobTable& jobs) {
  const auto cutoff =
      static_cast<uint64_t>(std::max(journal.time() - context.settings.job_memory, 1ns).count());
  std::vector<uint64_t> due;
  WICK_TRY(journal.scan(key(Table::expiry), key(Table::expiry, cutoff), kJobsPerSweep,
                        [&](std::string_view key, std::string_view) { due.push_back(last_number(key)); }));
  WICK_TRY(parallel_for(context.loop(), due.size(), kWidth, [&](size_t index) -> Result<void> {
    if (const Result<std::shared_ptr<Job>> job = jobs.find(due[index])) {
      // It may have been retried since the scan.
      if (!(*job)->finished() || (*job)->record.finished_at() >= cutoff) return {};
      jobs.forget(**job);
    } else if (job.error().code != Code::not_found) {
      return fail(job.error());
    }
    return erase_remains(context, journal, due[index]);
  }));
  return due.size();
}

}  // namespace wick::run
