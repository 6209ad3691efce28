#include "servers/run/logs.h"

#include "protocol/file.wick.h"
#include "protocol/process_objects.h"
#include "servers/run/keys.h"

namespace wick::run {
namespace {

// A repeat of a report waits for the first, and that of a call finds the file kept.
constexpr Duration kKeepTimeout = 30s;
constexpr Duration kDestroyTimeout = 10s;
constexpr size_t kPiecesPerPage = 64;

std::array<proto::Log*, 2> logs_of(proto::Ending& ending) {
  return {ending.mutable_out(), ending.mutable_err()};
}

std::optional<Capability> file_of(const proto::Log& log) {
  const Result<Capability> file = Capability::from_wire(log.file());
  if (!file || kind_of(file->object) != ObjectKind::file) return std::nullopt;
  return *file;
}

bool is_of_earlier_secret(const ClusterKeys& keys, const Capability& file) {
  const GroupId group = group_of(file.object);
  return keys.secret().is_changed() && group < kMostGroups && file.port != keys.group_key(group).port;
}

// A log outlasts a change of the cluster's secret. Nobody can revoke it, since its readers have only `r`.
std::optional<Capability> stored_file_of(const ClusterKeys& keys, const proto::Log& log) {
  const std::optional<Capability> file = file_of(log);
  return file && is_of_earlier_secret(keys, *file) ? keys.make(file->object, log.file_generation()) : file;
}

bool is_gone(const Error& error) {
  return error.code == Code::not_found || error.code == Code::bad_capability || error.code == Code::denied;
}

proto::Attempt record_of(const proto::Ending& ending) {
  proto::Attempt record;
  *record.mutable_ending()->mutable_out() = ending.out();
  *record.mutable_ending()->mutable_err() = ending.err();
  return record;
}

Result<void> keep_files(const ServerContext& context, Journal& journal, const std::string& noted_at,
                        proto::Ending& ending) {
  // An oversized log is cut and not refused, or the processor would send it for ever.
  for (proto::Log* log : logs_of(ending)) {
    for (std::string* text : {log->mutable_text(), log->mutable_file()})
      text->resize(std::min(text->size(), kInlineLog));
    if (const auto file = file_of(*log); file && is_of_earlier_secret(context.keys, *file)) log->clear_file();
  }
  if (ending.out().file().empty() && ending.err().file().empty()) return {};
  proto::Attempt files = record_of(ending);
  for (proto::Log* log : logs_of(*files.mutable_ending())) {
    if (!log->file().empty()) log->clear_text();
  }
  journal.put(noted_at, files);
  WICK_TRY(journal.flush());
  for (proto::Log* log : logs_of(ending)) {
    const std::optional<Capability> file = file_of(*log);
    if (!file || log->text().empty()) continue;
    const auto kept =
        proto::FileCatalogueStub(context.kernel()).keep(*file, {}, {context.loop().now() + kKeepTimeout});
    if (!kept && !is_gone(kept.error())) return fail(Code::unavailable, kept.error().message);
    kept ? log->clear_text() : log->clear_file();
    if (kept) log->set_file_generation(kept->generation());
  }
  return {};
}

}  // namespace

Result<void> keep_logs(const ServerContext& context, Journal& journal, const Placement& attempt,
                       proto::Ending& ending) {
  return keep_files(context, journal, key(Table::logs, attempt.job->id(), attempt.epoch()), ending);
}

Result<void> keep_piece(const ServerContext& context, Journal& journal, Placement& attempt,
                        const proto::LogPiece& piece) {
  proto::Ending logs;
  *logs.mutable_out() = piece.out();
  *logs.mutable_err() = piece.err();
  const uint64_t job = attempt.job->id();
  const std::string stored_at =
      key(Table::piece, job, attempt.epoch(), piece.out().size() + piece.err().size());
  attempt.may_have_pieces = true;
  WICK_TRY(keep_files(context, journal, stored_at, logs));
  journal.put(stored_at, record_of(logs));
  ++context.loop().counter("run_log_pieces_total");
  // The sweeper may have erased this attempt's pieces while the files were being kept, so they are marked
  // again.
  if (attempt.stage == Placement::Stage::gone && attempt.ending().cause() != proto::Ending::LOST)
    journal.put(key(Table::spent_pieces, job, attempt.epoch()));
  return {};
}

Result<proto::LogPiecePage> list_pieces(const ClusterKeys& keys, Journal& journal, const Job& job,
                                        const proto::LogPieceQuery& query, GrantId grant) {
  proto::LogPiecePage page;
  const auto add = [&](std::string_view, std::string_view bytes) {
    proto::Ending logs = parse_record<proto::Attempt>(bytes).ending();
    restrict_logs(keys, logs, grant);
    proto::LogPiece& piece = *page.add_pieces();
    *piece.mutable_out() = logs.out();
    *piece.mutable_err() = logs.err();
  };
  WICK_TRY(journal.pace());
  WICK_TRY(journal.scan(key(Table::piece, job.id(), query.epoch(), query.after()) + '\0',
                        prefix_end(key(Table::piece, job.id(), query.epoch())), kPiecesPerPage, add));
  return page;
}

void restrict_logs(const ClusterKeys& keys, proto::Ending& ending, GrantId grant) {
  for (proto::Log* log : logs_of(ending)) {
    const std::optional<Capability> file = stored_file_of(keys, *log);
    std::optional<Capability> readable = file ? file->restricted(kRead) : std::nullopt;
    if (readable && grant != GrantId::none) {
      // A processor has named the file, so only a genuine capability may be minted again.
      const bool is_genuine = keys.mint().verify(*readable, log->file_generation()).has_value();
      readable = is_genuine ? std::optional(keys.make(file->object, log->file_generation(), kRead, grant))
                            : std::nullopt;
    }
    log->set_file(readable ? readable->wire() : "");
  }
}

Result<void> destroy_logs(const ServerContext& context, const proto::Ending& ending) {
  for (const proto::Log* log : {&ending.out(), &ending.err()}) {
    const std::optional<Capability> file = stored_file_of(context.keys, *log);
    if (!file) continue;
    const Result<void> destroyed =
        object::destroy(context.kernel(), *file, context.loop().now() + kDestroyTimeout);
    if (!destroyed && !is_gone(destroyed.error())) return destroyed;
  }
  return {};
}

}  // namespace wick::run
