// What rules 3 and 4 need to know about the processes that hold one draft.
//
// A *writer* has opened or written the file. An *heir* has only inherited it: it may have been meant to
// write, as the command of `render > frame` is, or may be a helper that its parent ends in the ordinary
// course of things. A *helper* is a writer that has not opened it, and may be ended in that way too.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "mount/drafts/processes.h"
#include "mount/drafts/watched_process.h"
#include "wick/threads.h"

namespace wick::mount {

class Writers {
 public:
  // What a close of one copy of a descriptor shows.
  enum class Close : uint8_t {
    by_writer,  // The closer wrote the file, or may have.
    // The writer has yet to close it. Either the closer only inherited the file, or it keeps the file as its
    // standard output or error.
    not_last,
    writer_killed,
  };

  Writers(const Processes& processes, uint64_t inode_number) : processes_(processes), number_(inode_number) {}

  // The thread is waiting for the call, or is 0 if it is outside the mount's pid namespace.
  void opened_by(pid_t thread, int flags);
  void written_by(pid_t thread);
  void resized_by(pid_t thread, uint64_t size);
  void written_through_mapping();
  // For a write or a truncation that has been noted, once it has the file's turn.
  void changed_by(pid_t thread);
  // For when all changes so far have been saved.
  void forget_changes();
  // Blocks only if a process that inherited the file is dying, or if the closer may keep a mapping.
  // It `was_closed` if nothing has been written since a writer's close.
  Close closed_by(pid_t thread, bool empty, bool was_closed);
  // Finds out, once, whether a file that nobody has written is its opener's standard error. Blocks.
  void ask_opener();
  // Finds out which writer keeps a mapping whose changed pages have all been sent. Blocks.
  void look_for_mapper();
  void make_log() { is_log_ = true; }
  // Its writers share it through locks, and mend what a killed one leaves. So no death counts.
  void outlive_deaths() { outlives_deaths_ = true; }
  void renumber(uint64_t inode_number) { number_ = inode_number; }
  // For when Linux has released the file, and for when that has been dealt with. The first blocks if Linux
  // hid how a writer was ending.
  void released();
  void clear();

  bool is_log() const { return is_log_; }
  // It has been seen as a process's standard output, so its heirs are meant to write.
  bool is_redirected() const { return redirected_; }
  // Whether a process that inherited the file was killed, and nobody has written since.
  bool interrupted() const { return last_ == Event::heir_killed; }
  // It was still mapped after the last close, so no close will tell how its writer ends.
  bool outlived_by_mapping() const { return last_ == Event::mapped; }
  // After `released`: whether a writer was killed, although no close showed that.
  bool died_unannounced() const { return last_end_ == End::killed && !outlives_deaths_; }
  // Whether the last writer may have been killed without the mount's seeing it.
  bool is_end_unseen() const { return end_unseen_ && !is_log_; }
  // Whether only `released` will tell how a writer has ended.
  bool awaits_hidden_end() const { return !hidden_.empty(); }
  bool any_has_ended() const;
  // Whether the process is a writer that is dying, so that its close will judge the file.
  bool is_being_killed(pid_t process) const;
  // Whether a writer is seen to have it open or mapped still. One that is exiting shows no descriptors,
  // but its close may be yet to come. Both block.
  bool any_keeps_it() const { return outlived_by_mapping() || any_has_it_open() || any_is_in_exit(); }
  bool any_has_it_open() const;
  bool is_mappable() const { return mappable_; }
  bool includes(pid_t process) const;
  // Whether the thread's process or an ancestor is a writer, or may be. The second asks for one that has a
  // part in what is unsaved.
  bool may_include(pid_t thread) const;
  bool may_have_changed(pid_t thread) const;
  std::vector<pid_t> processes() const;
  // The processes whose changes are unsaved. Empty if they are not all known, or if it is a log.
  std::set<pid_t> changers() const;

 private:
  enum class Event : uint8_t { other, mapped, heir_killed };
  struct Thread {
    pid_t process = 0;
    uint64_t writes = 0;
    Instant checked = {};  // When its standard error was last looked at.
    bool has_changed_it = false;
  };

  struct Helper {
    pid_t parent = 0;
    bool is_dismissed = false;  // Its parent has closed the file since it was told to end.
  };

  Thread& note(pid_t thread);
  void note_helper(pid_t thread);
  bool ends_as_helper(const Closer& closer);
  void dismiss_helpers_of(pid_t parent);
  End look_for_ending_writer() const;
  bool any_is_in_exit() const;
  bool may_have_logged(pid_t thread) const;
  void watch_for_standard_error(pid_t process);
  bool heirs_death_counts(const Death& death, bool empty);

  const Processes& processes_;
  uint64_t number_;
  std::map<pid_t, Thread> threads_;
  std::map<pid_t, Thread> loggers_;  // The threads that first wrote after the file was known to be a log.
  std::map<pid_t, Helper> helpers_;  // By process.
  pid_t excused_by_ = 0;             // While `interrupted`: the process whose close undoes that, if any.
  pid_t parent_of_ended_ = 0;        // That of the last helper to be ended.
  pid_t opener_to_ask_ = 0;
  bool redirected_ = false;
  bool mappable_ = false;  // It has been opened for reading and writing.
  bool sized_ = false;     // It has been given a size in advance, as a file that is to be mapped must be.
  bool written_ = false;
  bool all_known_ = true;  // Every change came from a thread that has been noted.
  bool is_log_ = false;
  bool outlives_deaths_ = false;
  Event last_ = Event::other;
  End mappers_end_ = End::unknown;  // As it was seen when the last pages came.
  End last_end_ = End::unknown;
  uint64_t mapped_writes_ = 0;
  // A job's processes are not watched, since they have other numbers here, and its outcome decides instead.
  std::optional<WatchedProcess> idle_mapper_;  // It was seen with the mapping after the last pages had come.
  std::vector<WatchedProcess> hidden_;  // They closed the file as they ended, and Linux did not say why.
  bool end_unseen_ = false;             // It outlasts `clear`, since the draft may be saved later.
  std::unique_ptr<Threads> watch_;      // Once it is made, this object must not move.
};

}  // namespace wick::mount
