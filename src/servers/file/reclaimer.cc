#include "servers/file/reclaimer.h"

#include <map>

#include "client/files/holds.h"
#include "servers/file/catalogue_keys.h"
#include "servers/file/debts.h"
#include "servers/file/file_table.h"

namespace wick::files {
namespace {

// A node first speaks of a file within two periods of opening it; the rest allows for a lost renewal.
constexpr Duration kGrace = 3 * kHoldPeriod + 5s;
constexpr Duration kStep = 5s;
constexpr int kMarksKept = kGrace / kStep + 1;
constexpr int kFilesPerCommand = 128;

proto::Marks read_marks(View& view) { return parse_record<proto::Marks>(view.get(kMarksKey).value_or("")); }

// Whatever was logged up to this index has had its grace.
uint64_t ripe_through(const proto::Marks& marks) {
  return marks.indexes_size() < kMarksKept ? 0 : marks.indexes(0);
}

// Each file with the index of its latest hold.
std::map<uint64_t, uint64_t> read_holds(View& view) {
  std::map<uint64_t, uint64_t> holds;
  view.scan(hold_key(0), hold_key(UINT64_MAX), [&](std::string_view key, std::string_view value) {
    holds[file_ending(key)] = get_big_endian<uint64_t>(value.data());
    return true;
  });
  return holds;
}

}  // namespace

void record_grace(Transaction& transaction, const proto::Reclaim& command) {
  for (const uint64_t file : command.held()) transaction.put(hold_key(file), big_endian(transaction.index()));
  if (!command.mark()) return;
  proto::Marks marks = read_marks(transaction);
  marks.add_indexes(transaction.index());
  if (marks.indexes_size() > kMarksKept) marks.mutable_indexes()->erase(marks.indexes().begin());
  transaction.put(kMarksKey, marks.SerializeAsString());
  for (const auto& [file, index] : read_holds(transaction)) {
    if (index <= ripe_through(marks)) transaction.erase(hold_key(file));
  }
}

Result<void> Reclaimer::hold(const std::vector<uint64_t>& orphans) {
  if (orphans.empty()) return {};
  proto::CatalogueCommand command;
  command.mutable_reclaim()->mutable_held()->Add(orphans.begin(), orphans.end());
  WICK_TRY(commit_to_catalogue(group_, command));
  return {};
}

// Steps are counted, not read from the clock, so that time spent paused is no part of the grace.
void Reclaimer::run() {
  while (true) {
    loop_.sleep_for(kStep);
    if (mark()) std::ignore = reclaim();
  }
}

// Only while some file waits, so that an idle group stays idle.
Result<void> Reclaimer::mark() {
  proto::CatalogueCommand command;
  WICK_TRY(group_.read([&](View& view) -> Result<void> {
    visit_orphans(view, view.index(), [&](uint64_t /*file*/) {
      command.mutable_reclaim()->set_mark(true);
      return false;
    });
    return {};
  }));
  if (command.has_reclaim()) WICK_TRY(commit_to_catalogue(group_, command));
  return {};
}

Result<void> Reclaimer::reclaim() {
  const uint64_t orphaned_by =
      WICK_TRY(group_.query([](View& view) -> Result<uint64_t> { return ripe_through(read_marks(view)); }));
  for (bool collected = false;; collected = true) {
    proto::CatalogueCommand command;
    proto::Reclaim& reclaim = *command.mutable_reclaim();
    reclaim.set_orphaned_by(orphaned_by);
    WICK_TRY(group_.read([&](View& view) -> Result<void> {
      const auto holds = read_holds(view);
      visit_orphans(view, orphaned_by, [&](uint64_t file) {
        if (!holds.contains(file)) reclaim.add_files(file);
        return reclaim.files_size() < kFilesPerCommand;
      });
      return {};
    }));
    if (reclaim.files().empty()) return {};
    // A file that this brings a reference is no orphan any more, and the command spares it.
    if (!collected) WICK_TRY(collect_debts(context_, group_.id()));
    WICK_TRY(commit_to_catalogue(group_, command));
    loop_.counter("files_reclaimed_total") += reclaim.files_size();
  }
}

}  // namespace wick::files
