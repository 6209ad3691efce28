#include "servers/catalogue/reclaimer.h"

#include "client/files/holds.h"
#include "protocol/safety_times.h"
#include "servers/catalogue/catalogue_keys.h"
#include "servers/catalogue/debts.h"
#include "servers/catalogue/file_table.h"

namespace wick::files {
namespace {

constexpr Duration kStep = 5s;
constexpr int kMarksKept = kHoldGrace / kStep + 1;
constexpr int kMarksKeptByFirstRelease = 8;
constexpr size_t kFilesPerCommand = 128;
static_assert(kHoldGrace % kStep == 0s);

proto::Marks read_marks(View& view) { return parse_record<proto::Marks>(view.get(kMarksKey).value_or("")); }

// The log index up to which unreferenced files have had their grace period.
uint64_t ripe_through(const proto::Marks& marks, int kept) {
  return marks.indexes_size() < kept ? 0 : marks.indexes(0);
}

uint64_t held_at(View& view, uint64_t file) { return number_at(view, hold_key(file)); }

std::vector<uint64_t> without_held(View& view, std::vector<uint64_t> files) {
  std::erase_if(files, [&](uint64_t file) { return held_at(view, file) != 0; });
  return files;
}

proto::Marks add_mark(Transaction& transaction, int kept) {
  proto::Marks marks = read_marks(transaction);
  marks.add_indexes(transaction.index());
  if (marks.indexes_size() > kept) marks.mutable_indexes()->erase(marks.indexes().begin());
  transaction.put(kMarksKey, marks.SerializeAsString());
  return marks;
}

template <typename Files>
void end_holds(Transaction& transaction, const Files& files, uint64_t through) {
  for (const uint64_t file : files) {
    if (held_at(transaction, file) <= through) transaction.erase(hold_key(file));
  }
}

}  // namespace

void record_grace(Transaction& transaction, const proto::Reclaim& command) {
  for (const uint64_t file : command.held()) transaction.put(hold_key(file), big_endian(transaction.index()));
  if (command.mark_keeping() > 0) add_mark(transaction, static_cast<int>(command.mark_keeping()));
  end_holds(transaction, command.lapsed(), command.orphaned_by());
  if (command.mark_and_sweep()) {
    const proto::Marks marks = add_mark(transaction, kMarksKeptByFirstRelease);
    std::string cursor;
    end_holds(transaction, held_files(transaction, cursor, SIZE_MAX),
              ripe_through(marks, kMarksKeptByFirstRelease));
  }
}

Result<void> Reclaimer::hold(const std::vector<uint64_t>& orphans) {
  if (orphans.empty()) return {};
  proto::CatalogueCommand command;
  command.mutable_reclaim()->mutable_held()->Add(orphans.begin(), orphans.end());
  WICK_TRY(commit_to_catalogue(group_, command));
  return {};
}

Result<References> Reclaimer::search(std::span<const uint64_t> files) {
  if (files.empty()) return References();
  const Semaphore::Held turn = searching_.acquire();
  return search_names(context_, files);
}

Result<std::map<uint64_t, Reclaimer::Nameless>> Reclaimer::find_nameless(std::span<const uint64_t> files) {
  // The search may miss an entry that is made or ends meanwhile, so the counts are read before and after it.
  References counted;
  for (const uint64_t& file : files) {
    counted.merge(WICK_TRY(group_.query(
        [&](View& view) -> Result<References> { return counted_references(view, {&file, 1}); })));
    loop_.yield();
  }
  const References found = WICK_TRY(search(files));
  std::map<uint64_t, Nameless> nameless;
  for (const auto& reference : counted) {
    if (found.contains(reference)) continue;
    WICK_TRY(group_.read([&](View& view) -> Result<void> {
      const auto [file, number] = reference;
      const auto record = read_record(view, file);
      if (!record || !has_reference(view, file, *record, {group_.id(), number})) return {};
      nameless[file].record = *record;
      nameless[file].references.insert(number);
      return {};
    }));
    loop_.yield();
  }
  return nameless;
}

// Steps are counted, not read from the clock, so that time spent paused is no part of the grace.
void Reclaimer::run() {
  while (true) {
    loop_.sleep_for(kStep);
    if (mark()) std::ignore = reclaim();
    if (const Semaphore::Held turn = searching_.acquire(1, loop_.now()))
      std::ignore = recount_all(context_, group_);
  }
}

// Logs a mark only while some file is waiting to be reclaimed, so that an idle group stays idle.
Result<void> Reclaimer::mark() {
  const bool idle = WICK_TRY(group_.query([](View& view) -> Result<bool> {
    std::string cursor;
    return orphans(view, view.index(), cursor, 1).empty();
  }));
  if (idle) return {};
  proto::CatalogueCommand command;
  command.mutable_reclaim()->set_mark_keeping(kMarksKept);
  WICK_TRY(commit_to_catalogue(group_, command));
  return {};
}

Result<void> Reclaimer::reclaim() {
  const uint64_t ripe = WICK_TRY(group_.query(
      [](View& view) -> Result<uint64_t> { return ripe_through(read_marks(view), kMarksKept); }));
  WICK_TRY(end_lapsed_holds(ripe));
  bool collected = false;
  std::vector<uint64_t> doubted;
  std::string cursor;
  do {
    std::vector<uint64_t> files = WICK_TRY(group_.query([&](View& view) -> Result<std::vector<uint64_t>> {
      return without_held(view, orphans(view, ripe, cursor, kFilesPerCommand));
    }));
    loop_.yield();
    if (files.empty()) continue;
    // If collecting the debts gives a file a reference, it is no longer an orphan, and the command spares it.
    if (!std::exchange(collected, true)) {
      const uint64_t skipped = WICK_TRY(collect_debts(context_, group_.id()));
      WICK_TRY(raise_doubt(group_, skipped));
    }
    WICK_TRY(group_.read([&](View& view) -> Result<void> {
      const auto rest =
          std::ranges::stable_partition(files, [&](uint64_t file) { return !needs_search(view, file); });
      doubted.insert(doubted.end(), rest.begin(), rest.end());
      files.erase(rest.begin(), rest.end());
      return {};
    }));
    WICK_TRY(destroy(std::move(files), ripe));
  } while (!cursor.empty() && doubted.size() < kFilesPerSearch);
  return recount(std::move(doubted), ripe);
}

Result<void> Reclaimer::destroy(std::vector<uint64_t> files, uint64_t ripe) {
  files = WICK_TRY(group_.query(
      [&](View& view) -> Result<std::vector<uint64_t>> { return without_held(view, std::move(files)); }));
  if (files.empty()) return {};
  proto::CatalogueCommand command;
  command.mutable_reclaim()->set_orphaned_by(ripe);
  command.mutable_reclaim()->mutable_files()->Add(files.begin(), files.end());
  WICK_TRY(commit_to_catalogue(group_, command));
  loop_.counter("files_reclaimed_total") += std::ssize(files);
  return {};
}

Result<void> Reclaimer::recount(std::vector<uint64_t> files, uint64_t ripe) {
  const References found = WICK_TRY(search(files));
  std::vector<uint64_t> named;
  proto::CatalogueCommand adding;
  for (size_t left = found.size(); const auto& [file, number] : found) {
    if (named.empty() || named.back() != file) named.push_back(file);
    proto::FoundReference& reference = *adding.mutable_reclaim()->add_found();
    reference.set_file(file);
    reference.set_number(number);
    if (--left % kFilesPerCommand != 0) continue;
    WICK_TRY(commit_to_catalogue(group_, adding));
    adding.Clear();
  }
  loop_.counter("files_recounted_total") += std::ssize(named);
  std::erase_if(files, [&](uint64_t file) { return std::ranges::binary_search(named, file); });
  for (size_t first = 0; first < files.size(); first += kFilesPerCommand) {
    const auto page = std::span(files).subspan(first, std::min(kFilesPerCommand, files.size() - first));
    WICK_TRY(destroy({page.begin(), page.end()}, ripe));
  }

  // An entry that ended before its reference was added has not dropped it.
  const References still_there = WICK_TRY(search(named));
  for (const auto& reference : found) {
    if (still_there.contains(reference)) continue;
    proto::CatalogueCommand command;
    command.mutable_drop_reference()->set_file(reference.first);
    command.mutable_drop_reference()->set_group(group_.id());
    command.mutable_drop_reference()->set_number(reference.second);
    WICK_TRY(commit_to_catalogue(group_, command));
  }
  return {};
}

Result<void> Reclaimer::end_lapsed_holds(uint64_t ripe) {
  std::string cursor;
  do {
    proto::CatalogueCommand command;
    command.mutable_reclaim()->set_orphaned_by(ripe);
    WICK_TRY(group_.read([&](View& view) -> Result<void> {
      for (const uint64_t file : held_files(view, cursor, kFilesPerCommand)) {
        if (held_at(view, file) <= ripe) command.mutable_reclaim()->add_lapsed(file);
      }
      return {};
    }));
    loop_.yield();
    if (!command.reclaim().lapsed().empty()) WICK_TRY(commit_to_catalogue(group_, command));
  } while (!cursor.empty());
  return {};
}

}  // namespace wick::files
