// A job's closed files, while they wait in the open batch. Each stays a draft, which stands for its name on
// this mount, so it can still be moved or added to before it is committed. Its bytes are never dropped, since
// the history must have whatever is removed or replaced.
//
// As in `Behind`, a call that gives false or null has changed nothing.
#pragma once

#include "mount/behind/commit_queue.h"
#include "mount/files/writing.h"

namespace wick::mount {

// What a name stands for, as far as a shortcut needs to know.
struct Subject {
  bool plain = true;  // No change of it is in hand, and no rule of drafts or hard links concerns it.
  InodeRef queued;    // A closed draft in the open batch.
};

class QueuedDrafts {
 public:
  QueuedDrafts(Tree& tree, CommitQueue& queue) : tree_(tree), queue_(queue) {}

  Subject subject_at(const Place& place);

  // For a draft that Linux has released. The caller has the inode's turn.
  bool save(Inode& inode);
  // For the declared outputs of a job that has succeeded.
  bool save_outputs(std::span<const InodeRef> outputs);

  // For a queued draft that is opened for writing. One that was made only to keep its name, as by `mkstemp`,
  // is taken back, and its reservation goes on standing for it.
  bool reopen(Inode& inode);
  // Otherwise its bytes stay queued under another inode, until the new ones take their place or
  // replace them. The inode gets a copy. The caller must then open it without blocking.
  bool set_aside(Inode& inode, bool appends);

  // Whether the queued draft there can give its name to another in the same batch.
  bool may_pass_on(const Place& place);
  // These four are for a name whose subject is queued. The caller moves or unlinks the inodes.
  // The first is only for a file that has been linked to another name in the open batch.
  bool remove_first_name(const Place& place);
  // `is_hidden` says that its reservation hides the name.
  bool remove(const Place& place, bool is_hidden);
  bool move(const Place& from, const InodeRef& draft, const Place& to, bool may_replace);
  bool move_to_output(const Place& from, const Place& to);
  // Gives the inode of the new name, which is in the same directory.
  InodeRef link(Inode& inode, const Place& place, const ClaimedRef& claimed);

 private:
  Batch::Save& save_at(const Place& place);
  bool can_save(const Inode& inode) const;
  bool clear_for_save(const Place& place, const ClaimedRef& claimed, const Inode& inode);
  void add_save(const Place& place, const ClaimedRef& claimed, Inode& inode, Duration delay);
  bool rests_on_claim(const Place& place);
  void let_pass(const Place& place, Batch::Save::Fate fate);
  bool may_take_out(const Place& place);
  void take_out(const Place& place, Inode& draft);
  std::unique_ptr<Draft> copy_queued(Inode& inode);
  void give_draft(Inode& inode, std::unique_ptr<Draft> draft);

  Tree& tree_;
  CommitQueue& queue_;
  uint64_t closes_ = 0;
  uint64_t first_output_ = 0;  // The inode's id.
};

}  // namespace wick::mount
