// Answers a job's changes at once, and leaves their commits behind it. docs/internals/claims.md has the
// rules.
//
// Each call here is a shortcut. One that gives false or null has changed nothing, and its caller then waits
// for all that is behind and asks the servers. None blocks, except to take a claim, for room, or to
// commit a file that is about to go into the history.
#pragma once

#include "mount/behind/claimer.h"
#include "mount/behind/commit_queue.h"
#include "mount/behind/habits.h"
#include "mount/behind/queued_drafts.h"

namespace wick::mount {

class Behind {
 public:
  explicit Behind(Tree& tree);

  // Call it only for an isolated job, all of whose ways of telling others of a change wait for `flush`.
  void enable() { enabled_ = true; }
  bool enabled() const { return enabled_; }
  CommitQueue& queue() { return queue_; }
  Habits& habits() { return habits_; }
  // For each change, once it has been made or queued. The last is sent while the program ends.
  void count_change();
  QueuedDrafts& queued() { return drafts_; }

  // These three are as in `Claimer`.
  void expect_close(const InodeRef& inode);
  bool covers_close(const Inode& inode) { return claimer_.covers_close(inode); }
  Result<std::unique_ptr<Reservation>> reserve(const Place& place);

  // True if the job has removed the name, and nobody else can have made it since. Blocks.
  bool prepare_lookup(const Place& place);

  InodeRef make_directory(const Place& place, uint32_t mode);
  InodeRef make_symlink(const Place& place, const std::string& points_to);
  InodeRef link(Inode& inode, const Place& place);
  // The caller moves or unlinks the inodes.
  bool remove(const Place& place, Removal removal);
  bool move(const Place& from, const Place& to, bool may_replace);
  bool set_attributes(Inode& inode, const NameOptions& options);

  // For the job's end. Blocks until all is committed, and lets the claims go.
  void finish();

  // Whether the job's claims show a directory there that is not empty. Never blocks.
  bool has_names_in(const Place& place) const;

 private:
  using Change = Claimer::Change;
  ClaimedRef claimed_for_change(const Inode& directory, Change change = Change::makes_name);
  ClaimedNameRef guess_for(const Place& place, Habits::Write::Kind kind);
  Entry entry_for(const Place& place, const ClaimedDirectory& made, uint32_t mode);
  InodeRef make_guessed_directory(const Place& place, uint32_t mode);
  bool remove_guessed(const Place& place);
  bool may_remove_directory(const Entry& entry, const Place& place);
  bool move_entry(const Place& from, const Place& to, bool may_replace);
  bool amend_entry(Inode& inode, const NameOptions& options);

  Tree& tree_;
  CommitQueue queue_;
  Claimer claimer_;
  QueuedDrafts drafts_;
  Habits habits_;
  bool enabled_ = false;
  uint64_t last_version_ = kFirstOwnVersion;
};

}  // namespace wick::mount
