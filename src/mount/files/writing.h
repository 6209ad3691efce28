// A file that this mount is writing, or has written and not published.
//
//   saved, changed, queued, held -> changed | queued | held    `become`
//   changed, queued, held        -> saved                      `was_saved`, `forget_emptying`
//   any but failed               -> unfinished | failed        `spoil`
//   saved, unfinished, failed    -> saved                      `start_from`
//
// Each transition checks the new state, and whoever takes the inode's turn checks what the last step has
// left.
#pragma once

#include <memory>
#include <optional>

#include "mount/files/changes.h"
#include "mount/files/inodes.h"
#include "mount/files/losses.h"
#include "mount/files/savers.h"
#include "protocol/outage.h"
#include "wick/names.h"

namespace wick::mount {

enum class DraftState : uint8_t {
  saved,       // The servers have all that was written.
  changed,     // It is open, and has bytes that the servers lack.
  queued,      // It is closed, and waits to be committed behind the job.
  held,        // It is closed, and waits for the job's outcome.
  unfinished,  // Its opener has crashed. It still takes writes, but will only go into the name's history.
  failed,      // A write or a save failed. It takes no more writes, and will only go into the history.
};

// What a death has decided for a private file, in order of gravity. No close publishes it after one.
enum class Fate : uint8_t {
  none,
  held,     // It waits for the job's outcome.
  dropped,  // It becomes `unfinished` as soon as its turn comes.
};

// The version of a file that is stored, but whose entry this mount has not seen. No name has it.
inline constexpr uint64_t kSomeVersion = 1;

// How Linux came by a write's bytes. For `appended`, the descriptor has `O_APPEND`.
enum class WriteKind : uint8_t { placed, appended, mapped };

struct Write {
  uint64_t offset = 0;
  std::string_view data;
  WriteKind kind = WriteKind::placed;
  uint64_t handle = 0;  // It means nothing for a mapping's pages.
};

// Whether the error is temporary, so that the same save may succeed later.
inline bool may_pass(const Error& error) {
  return is_outage(error) || error.code == Code::no_space || error.code == Code::over_quota;
}

class Writing {
 public:
  explicit Writing(uint64_t size) : changes_(size) {}

  bool is(DraftState wanted) const { return state_ == wanted; }
  bool unpublished() const { return !is(DraftState::saved) && !spoiled(); }
  bool spoiled() const { return is(DraftState::unfinished) || is(DraftState::failed); }
  // It is spoiled, or will be as soon as its turn comes.
  bool is_given_up() const { return spoiled() || (lost_lock && unpublished()); }
  bool is_private() const { return is_unseen && !is_log; }

  const Changes& changes() const { return changes_; }
  bool only_appended() const { return changes_.only_append(); }
  // Its changes have been replayed on another machine's version. The draft is still what Linux's pages show,
  // so it equals no saved file, and its later changes are replayed likewise.
  bool is_merged() const { return is_merged_; }
  bool merges() const { return is_merged_ && !hides_entry; }
  bool replaces() const { return changes_.replace() || hides_entry; }
  // Whether it replaces even another file, because a call that named the path has yet to be published.
  bool takes_name() const { return emptied_by_path_ || hides_entry; }
  // Whether it began from whatever its name had, or would have if there had been anything.
  bool builds_on_name() const { return !replaces() && !reservation; }
  // Whether nothing is left of the version that it began from, or that had no bytes.
  bool is_all_new() const { return changes_.replace() || (!is_merged_ && changes_.base_size() == 0); }

  // These two are for a spoiled draft. The place is where it was then, since its name may be removed later.
  const Error& failure() const { return *failure_; }
  const Place& spoiled_at() const { return spoiled_at_; }

  // Checks the invariants that hold between any two steps, given the entry of its inode.
  void check(const Entry& own) const;

  // Calls `note` with each record of its changes: all that is unsaved, and what follows each unheard try.
  template <typename Note>
  void record(Note note) {
    note(changes_);
    if (!unheard) return;
    for (UnheardSave::Try& each : unheard->tries) note(each.since);
  }
  // For a truncation to no bytes, once it has been recorded.
  void emptied();
  // For a file that takes its name whatever that has by then.
  void replace_any_version();
  // A held file replaces only the version that its inode has.
  void meet(Fate next, const Entry& own);
  void forget_fate();
  void merge() { is_merged_ = true; }
  // For a merged draft: none of it, at this size, is left to save.
  void settle_at(uint64_t size) { changes_ = Changes(size); }
  // Takes a draft that its changes have been replayed into, on a base of this size.
  void move_onto(uint64_t base_size, std::unique_ptr<Draft> replayed);
  // That try of the unheard save has taken effect, so only what has been done since is left to save.
  void has_taken_effect(const UnheardSave::Try& done);

  void become(DraftState next);
  void was_saved(uint64_t size);
  // For a draft that was only emptied, and must not be saved after all.
  void forget_emptying();
  // The first cause stays.
  void spoil(DraftState next, Error cause, Place place);
  // Gives up the reservation. Blocks, so that the name can be used again at once.
  void let_go_of_name();
  // A living process has been given this error. Only an outage leaves open whether the save may yet happen.
  void was_refused(const Error& error) { may_be_named_late = may_be_named_late && is_outage(error); }
  // Drops the draft, for an inode that has come to stand for another saved version of this size.
  void start_from(uint64_t size);
  // For a draft that went on from a closed one, when that is saved as this entry or else is dropped.
  void go_on_from(const Entry& saved, Entry& own);
  void take_place_of(const Writing& dropped);

  uint32_t handles = 0;
  bool closing = false;  // Linux has released the last handle, and that is being dealt with.
  Openers openers;
  Losses losses;
  bool has_lost_emptying = false;  // It has been revived with the very bytes that were emptied.
  bool is_kept = false;            // It is spoiled, and the history has been given it as it is.
  // These three say what has happened since it last had no handle, and the first since it was emptied.
  bool is_log = false;       // It has been opened for appending, or may be a writer's standard error.
  bool is_mappable = false;  // It has been opened for reading and writing.
  bool has_been_saved = false;
  bool is_unseen = false;  // It has been made or emptied, and nothing has made it public since.
  bool is_wanted = false;  // A lock, a link or another machine's file has ended `awaits_first_line`.
  Fate fate = Fate::none;
  struct Look {
    pid_t thread = 0;
    uint64_t writes = 0;
    Instant time = {};
  } last_look;  // At a writer's standard error.

  // A close has returned, and only a claim on its name keeps other machines from missing that.
  bool close_covered = false;
  // The error of a close that has left it as it was, if it has been neither written nor saved since.
  std::optional<Error> failed_close;
  bool close_expected = false;        // A claim for its close was asked for when it was opened.
  uint64_t closed_as = 0;             // While it is queued: its place among the closes.
  std::weak_ptr<Inode> continued_by;  // While it is queued: the inode under which it is being written again.
  bool save_due = false;              // Its periodic save has begun and not ended.
  // The thread that appended last, until its call is known to have ended. Linux may cut a call anywhere, and
  // if a save came between the parts, another machine's line would go there.
  std::optional<pid_t> appender;
  // It has been opened with `O_APPEND`, and not been changed in place since.
  bool has_appender = false;

  // Made at the first change. Without it, the bytes are those of the inode's entry.
  std::shared_ptr<Draft> draft;
  // Some bytes come from the entry's file, so reading needs that file's capability.
  bool has_saved_bytes = true;
  std::shared_ptr<void> hold;  // Keeps that file from being reclaimed while it has no name.
  bool mapped = false;         // It has been written through a mapping.
  // What Linux's pages were read from, from an update of a mappable file until they have been dropped.
  std::shared_ptr<Draft> old_pages;

  std::optional<UnheardSave> unheard;
  // For a merged log: a saved file that has its saved lines and the unshown ones, though in another order.
  struct SameLines {
    File file;
    std::shared_ptr<void> hold = nullptr;
    std::string unshown = {};  // Other machines' lines, which the draft lacks.
  };
  std::optional<SameLines> same_lines;

  // It was written under a lock that has been lost, so it is never published.
  std::optional<Error> lost_lock;

  std::unique_ptr<Reservation> reservation;
  bool hides_entry = false;  // The servers still have another entry at its name.
  // Another machine has changed its name in a way that it does not show, so lookups pass it over.
  bool overtaken = false;
  std::optional<uint64_t> replaces_only;  // Its next save must meet this version.
  // It has been moved from a declared output, whose old version may stay and keep its serial.
  std::optional<uint64_t> own_serial;
  bool is_output = false;       // As in `NameOptions`.
  std::vector<MoveId> settles;  // As in `NameOptions`, for its next save.

  // An upload that was made while earlier releases were being waited for. Any change drops it.
  std::optional<Upload> upload;
  Instant uploaded_at;

  // Whether a log that could not be saved may be named later. It may not if its writer was given a definite
  // error, or if it has been locked, since the lock will have gone by then.
  bool may_be_named_late = true;

 private:
  void enter(DraftState next);
  void check_state() const;
  void forget_changes(uint64_t size);

  DraftState state_ = DraftState::saved;
  Changes changes_;
  bool is_merged_ = false;
  bool emptied_by_path_ = false;
  std::optional<Error> failure_;  // Set if and only if it is spoiled.
  Place spoiled_at_;
};

}  // namespace wick::mount
