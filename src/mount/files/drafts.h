// Files being written, and when they are published. docs/internals/drafts.md explains the rules.
//
// Any close publishes a file, unless it is private or a declared output. What cannot be published goes into
// its name's history.
#pragma once

#include <map>
#include <memory>
#include <optional>

#include "mount/files/call.h"
#include "mount/files/failures.h"
#include "mount/files/growing_logs.h"
#include "mount/files/privacy.h"
#include "mount/files/publisher.h"
#include "mount/files/releases.h"
#include "mount/files/sink.h"

namespace wick::mount {

// What the core needs of the machine on which it runs. All of it outlives the core.
struct Surroundings {
  Pages& pages;
  const ProcessFacts& processes;
  RequestQueue& requests;
  Sink& sink;
  LastResorts resorts;
};

class Drafts {
 public:
  Drafts(const Client& client, const Surroundings& around, Inodes& inodes, Publisher& publisher,
         Turns& turns);

  // Blocks until the earlier closes have been committed. An isolated job's changes of names wait here. The
  // caller must hold no inode's turn.
  void wait_for_releases();
  // The same, but it first reads the releases that Linux has queued. This is for events that do not come
  // through the mount, such as a job's output or another machine's lookup.
  void wait_for_closes();
  // These two wait for the same releases, but not for their batches to be committed.
  void wait_for_releases_in_hand();
  void collect_closes();
  // Blocks until the inode, or a new file, can be opened for writing.
  void wait_to_open(const Inode* inode);

  // Whether it is an open draft that answers for its name only until another machine changes that.
  bool may_be_overtaken(const Inode& inode) const;
  // Whether it is a draft that gives its directory a name, whatever the servers have there.
  bool adds_name(const Inode& inode) const;
  bool adds_any_name(const Inode& directory) const;
  // Settles whether it is overtaken, given the name's entry. That must be no older than the inode's last
  // save.
  void note_entry(Inode& inode, const std::optional<Entry>& current) const;

  // Whether a draft that is open may change the directory, or its time, without Linux asking.
  bool may_change(const Inode& directory) const;

  // Counts a handle for writing, which `release` ends.
  Writing& open(Inode& inode, pid_t thread, int flags, uint64_t handle);
  // Makes it a new, empty file.
  void create(Inode& inode);

  // For a request during which Linux holds the file's lock, so that no append is half done.
  static void note_lock_held(Inode& inode);

  // All of these block, and take the inode's turn.
  // `write` gives the offset at which the bytes are, or nothing for a call that was interrupted and has
  // left none. If it fails, it has changed nothing.
  Result<std::optional<uint64_t>> write(Inode& inode, Call& call, const Write& write);
  // False if the call was interrupted first. Without a handle, it can still be interrupted afterwards.
  // It cuts the file if either the draft or `saved_size` is longer.
  Result<bool> truncate(Inode& inode, Call& call, uint64_t size, uint64_t handle, uint64_t saved_size = 0);
  // The same for a caller that has the inode's turn.
  Result<void> truncate_in_turn(Inode& inode, pid_t thread, uint64_t size, uint64_t handle,
                                uint64_t saved_size = 0);
  // For a file that has been written. If it is a declared database's write-ahead log, that gets a draft too.
  Result<void> tie_to_database(const Inode& log);
  Result<void> sync(Inode& inode);
  // The same, for a request during which Linux holds the file's lock.
  Result<void> sync_under_lock(Inode& inode);
  // For `fsync` and `close`, which also tell the handle of an earlier draft that has been given up.
  Result<void> sync_handle(Inode& inode, uint64_t handle);
  Result<void> flush(Inode& inode, pid_t thread, uint64_t handle);
  // As `flush`, for a change that has no descriptor.
  Result<void> publish_as_closed(Inode& inode);
  Result<void> release(Inode& inode, uint64_t handle);
  // For a name that this mount has reserved, and that another machine is about to be refused.
  void show_reserved(const Capability& directory, const std::string& name);

  // The inode's turn, at a moment when no append is half done. For a save. Blocks.
  Result<Semaphore::Held> take_turn_to_save(Inode& inode);
  // The entry's file, if it is being edited at another name in that directory.
  InodeRef edit_under_other_name(const Inode& parent, const Entry& entry) const;
  // The logs at the name that are open, and have lines that the servers lack.
  std::vector<InodeRef> unsaved_logs(const Inode& parent, std::string_view name) const;
  // Blocks until the servers have those lines, or never will. An error if they may yet.
  Result<void> publish_so_far(const InodeRef& log);
  GrowingLogs& logs() { return logs_; }

  // For a claimed name that is being given back, or with no name for the directory. A close that relied on
  // the claim may not have been released yet, so its draft is published. The caller has no inode's turn.
  void uncover_closes(const Capability& directory, std::string_view name);

  // Has a closed draft wait for the job's outcome.
  void hold(Inode& inode);
  // Makes it a closed, empty file that waits likewise, and replaces whatever its name has.
  void hold_empty(Inode& inode);
  // For a queued draft whose commit has ended.
  void end_queued(Inode& inode, Result<void> outcome);

  // These are for locks. `publish_all` waits for closes, and then does as `sync` for the chosen open drafts.
  using Choice = std::function<bool(const Inode&)>;
  Result<void> publish_all(const Choice& chosen);
  // Keeps the chosen open drafts from ever being published. Never blocks.
  void fail_all(const Error& cause, const Choice& chosen);
  // Gives the history a draft that has been given up, and its handles the error. The inode is about to stand
  // for a stored version of this size, or with none for a new file. The caller has the inode's turn.
  void start_over(Inode& inode, std::optional<uint64_t> stored_size);
  std::vector<InodeRef> open_files() const;
  bool any_open() const { return !open_.empty(); }
  bool may_publish(const Inode& inode) const;

  // As `sync`, for a caller that has the inode's turn.
  Result<void> sync_in_turn(Inode& inode);
  // For these three the caller has the inode's turn. `adopt` makes a saved entry a draft, so that a change to
  // it can wait for the job's outcome. `moved` publishes a draft that has left a declared name, and
  // `stop_holding` any that waits for another reason than that it is a private output.
  void adopt(Inode& inode);
  void moved(Inode& inode);
  void stop_holding(Inode& inode);
  // Whether it is a declared output that an open for appending has made, and that has had nothing appended.
  // The task may yet rewrite it and fail, so it is published only once something needs that.
  bool awaits_first_line(const Inode& inode) const;

  // These three are for `Settlement`. The first blocks until only held drafts are left.
  void finish_open_files();
  std::vector<InodeRef> held_files() const;
  void forget_held() { held_.clear(); }
  Failures& failures() { return failures_; }
  // From now on no close publishes a private file.
  void stop() { stopped_ = true; }
  void connection_ended();

  // Checks what holds of all the drafts between any two steps. It takes time for each, so only tests call it.
  void check_invariants() const;

  // Called after each write or truncation, in the inode's turn. It may block.
  std::function<void(Inode&)> on_changed = [](Inode&) {};
  // Called now and then for an open draft that has been given up. It may block, and has no turn.
  std::function<void(Inode&)> on_given_up = [](Inode&) {};

 private:
  // Whether a draft stays as it is after this error from its save.
  using Outlasts = std::function<bool(const Error&)>;

  Result<void> check_servers_after_wait(const Inode& inode, Instant began);
  Result<void> wait_for_append(Inode& inode, Instant deadline);
  Result<Draft*> begin_change(Inode& inode);
  Result<void> admit(Inode& inode, uint64_t handle);
  void spoil_if_fenced(Inode& inode);
  Result<void> close_copy(Inode& inode, pid_t thread);
  Result<void> store(Inode& inode, const Write& write);
  Result<void> end_change(Inode& inode, Result<void> outcome);
  bool is_lasting_log(const Writing& writing) const;
  bool is_declared(const Inode& inode) const;
  void note_close(Inode& inode, pid_t thread);
  Result<void> save_at_close(Inode& inode, const Outlasts& outlasts);
  bool is_covered(const Inode& inode) const;
  void publish_covered();
  void commit_covered_closes();
  static void drop_if_saved(Inode& inode);
  Result<void> finish(Inode& inode, const Outlasts& outlasts = nullptr);
  void refuse_rivals();

  Client client_;
  Loop& loop_;
  const ProcessFacts& processes_;
  Inodes& inodes_;
  Publisher& publisher_;
  Pages& pages_;
  Sink& sink_;
  Releases releases_;
  // An isolated job's releases of changes that no close has covered, as after `munmap`. They may have to
  // recall another job's claim, so no recall of this job's may wait for them.
  Releases bare_releases_;
  Privacy privacy_{loop_, processes_};
  Failures failures_;
  std::map<uint64_t, InodeRef> open_;  // By id: those with handles for writing.
  std::map<uint64_t, InodeRef> held_;
  std::map<uint64_t, InodeRef> covered_;  // Open files whose closes may be covered.
  Signal released_;
  bool for_job_;
  bool stopped_ = false;
  bool connected_ = true;
  GrowingLogs logs_;
  Threads shows_{loop_};
};

}  // namespace wick::mount
