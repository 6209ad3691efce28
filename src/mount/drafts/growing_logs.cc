#include "mount/drafts/growing_logs.h"

#include "mount/drafts/drafts.h"

namespace wick::mount {
namespace {

// Half of the 2 s within which a log's new lines are promised. The rest is for the save.
constexpr Duration kLogPeriod = 1s;

// A log that has been closed is its release's to save, or a batch's.
bool is_due(const Drafts& drafts, const Inode& log) {
  return drafts.may_publish(log) && log.writing->is(DraftState::changed) && !log.writing->closing &&
         !log.writing->lost_lock;
}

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
  Result<Semaphore::Held> turn = drafts_.take_turn_to_save(*inode);
  Result<void> reached;
  // That close may have been the last, and its release must not wait out the outage behind this save.
  if (turn && writing->failed_close && inode->parent) {
    turn = Semaphore::Held();
    reached = publisher_.wait_for_servers(*inode);
    drafts_.collect_closes();
    turn = drafts_.take_turn_to_save(*inode);
  }
  writing->save_due = false;
  if (!turn) return fail(turn.error());
  if (inode->writing != writing || !is_due(drafts_, *inode)) return {};
  WICK_TRY(reached);
  return publish_in_turn(*inode);
}

Result<void> GrowingLogs::publish_in_turn(Inode& inode) {
  if (!is_due(drafts_, inode)) return {};
  Result<void> published = publisher_.publish(inode);
  if (published || may_pass(published.error())) return published;
  drafts_.failures().spoil(inode, DraftState::failed, std::move(published).error());
  return {};
}

}  // namespace wick::mount
