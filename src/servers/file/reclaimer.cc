#include "servers/file/reclaimer.h"

#include <deque>

#include "client/files/holds.h"
#include "servers/file/debts.h"
#include "servers/file/file_table.h"

namespace wick::files {
namespace {

// A node first speaks of a file within two periods of opening it; the rest allows for a lost renewal.
constexpr Duration kGrace = 3 * kHoldPeriod + 5s;
constexpr Duration kStep = 5s;
constexpr int kFilesPerCommand = 128;

}  // namespace

void Reclaimer::hold(uint64_t orphan) { held_until_[orphan] = loop_.now() + kGrace; }

void Reclaimer::run() {
  // Counted in steps, not read from the clock, so that time spent paused is no part of the grace.
  std::deque<uint64_t> marks;
  while (true) {
    const Result<uint64_t> index = group_.latest_index();
    if (index) marks.push_back(*index);
    if (std::cmp_greater(marks.size(), kGrace / kStep)) {
      std::erase_if(held_until_, [&](const auto& hold) { return hold.second < loop_.now(); });
      std::ignore = reclaim(marks.front());
      marks.pop_front();
    }
    loop_.sleep_for(kStep);
  }
}

Result<void> Reclaimer::reclaim(uint64_t orphaned_by) {
  for (bool collected = false;; collected = true) {
    proto::CatalogueCommand command;
    proto::Reclaim& reclaim = *command.mutable_reclaim();
    reclaim.set_orphaned_by(orphaned_by);
    WICK_TRY(group_.read([&](View& view) -> Result<void> {
      visit_orphans(view, orphaned_by, [&](uint64_t file) {
        if (!held_until_.contains(file)) reclaim.add_files(file);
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
