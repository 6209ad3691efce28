#include "mount/drafts/growing_logs.h"

#include "mount/drafts/drafts.h"

namespace wick::mount {
namespace {

// Half of the 2 s within which a log's new lines are promised. The rest is for the save.
constexpr Duration kLogPeriod = 1s;

}  // namespace

void GrowingLogs::watch() {
  if (watch_.size() > 0) return;
  watch_.spawn([this] {
    Threads saves(loop_);
    while (drafts_.any_open() || saves.size() > 0) {
      loop_.sleep_for(kLogPeriod);
      for (const InodeRef& inode : drafts_.open_files()) {
        const std::shared_ptr<Writing> writing = inode->writing;
        if (!writing || !writing->is(DraftState::changed) || !drafts_.may_publish(*inode)) continue;
        writing->writers.ask_opener();
        if (writing->writers.is_log() && !std::exchange(writing->save_due, true))
          saves.spawn([this, inode] { std::ignore = publish_so_far(inode); });
      }
    }
  });
}

// An outage or a full disk that ends before the log is closed must not fail a long render, so those only put
// the save off.
Result<void> GrowingLogs::publish_so_far(const InodeRef& inode) {
  const std::shared_ptr<Writing> writing = inode->writing;
  if (!writing) return {};
  drafts_.wait_for_releases();
  auto turn = take_turn(loop_, *inode);
  Result<void> reached;
  // That close may have been the last, and its release must not wait out the outage behind this save.
  if (writing->failed_close && inode->parent) {
    turn = {};
    reached = publisher_.wait_for_servers(*inode);
    drafts_.collect_closes();
    turn = take_turn(loop_, *inode);
  }
  writing->save_due = false;
  // It may have been closed meanwhile, and then be a batch's to save.
  if (writing->closing || inode->writing != writing || !writing->is(DraftState::changed) ||
      !drafts_.may_publish(*inode) || writing->lost_lock) {
    return {};
  }
  WICK_TRY(reached);
  Result<void> published = publisher_.publish(*inode);
  if (published) return {};
  if (may_pass(published.error())) return published;
  drafts_.failures().spoil(*inode, DraftState::failed, std::move(published).error());
  return {};
}

}  // namespace wick::mount
