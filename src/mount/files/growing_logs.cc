#include "mount/files/growing_logs.h"

#include "mount/files/drafts.h"
#include "mount/files/others_lines.h"

namespace wick::mount {
namespace {

// Half of the 2 s within which a log's new lines are promised. The rest is for the save.
constexpr Duration kLogPeriod = 1s;
// After this a reader gets the old size, and the other machines' lines at its next read.
constexpr Duration kPatienceWithShowing = 1s;

bool has_unshown_lines(const Inode& log) {
  return log.writing && log.writing->same_lines && !log.writing->same_lines->unshown.empty();
}

// A log that has been closed is its release's to save, or a batch's.
bool is_due(const Drafts& drafts, const Inode& log) {
  return drafts.may_publish(log) && log.writing->is(DraftState::changed) && !log.writing->closing &&
         !log.writing->lost_lock && !log.writing->is_private();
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
        if (writing && writing->is_given_up() && !std::exchange(writing->save_due, true))
          saves.spawn([this, inode, writing] {
            drafts_.on_given_up(*inode);
            writing->save_due = false;
          });
        if (!writing || !writing->is(DraftState::changed) || !drafts_.may_publish(*inode)) continue;
        // A job's file that has been opened again may be a mere copy of the version that waits for its
        // commit.
        const bool has_grown = writing->changes().only_grow() && !writing->changes().empty();
        const bool grows = writing->is_log || (!writing->is_private() && has_grown);
        if (grows && !std::exchange(writing->save_due, true))
          saves.spawn([this, inode, writing] {
            std::ignore = publish_so_far(inode);
            writing->save_due = false;
          });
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
    reached = publisher_.wait_for_servers(*inode, client_.deadline());
    drafts_.collect_closes();
    turn = drafts_.take_turn_to_save(*inode);
  }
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

// The lines count as saved, so any that the log has gained meanwhile are saved first.
void GrowingLogs::show_others_lines_soon(const InodeRef& log) {
  if (!has_unshown_lines(*log) || !showing_.insert(log->id).second) return;
  shows_.spawn([this, log] {
    const auto show = [&]() -> Result<std::optional<uint64_t>> {
      if (has_unshown_lines(*log)) WICK_TRY(publish_in_turn(*log));
      const bool may_show =
          has_unshown_lines(*log) && log->writing->is_merged() && log->writing->is(DraftState::saved);
      return may_show ? show_others_lines(*log) : fail(Code::busy);
    };
    while (has_unshown_lines(*log) && turns_.change_bytes(*log, client_.deadline(), show)) {
    }
    showing_.erase(log->id);
    shown_.notify_all();
  });
}

void GrowingLogs::wait_for_others_lines(const Inode& log) {
  shown_.wait_for([&] { return !showing_.contains(log.id); }, loop_.now() + kPatienceWithShowing);
}

}  // namespace wick::mount
