// Commits a job's batches in order, one at a time. While one is on its way the next fills, and its files are
// uploaded. Only the last batch is open to changes.
//
// A batch that fails after its changes have returned fails the job, and nothing after it is committed.
#pragma once

#include <deque>
#include <memory>

#include "mount/behind/batch.h"
#include "mount/behind/early_uploads.h"

namespace wick::mount {

struct Tree;

// Whoever looks at what a job has claimed has its changes committed first, so they need not hurry. A long
// wait makes large batches, and lets temporary files come and go unseen.
inline constexpr Duration kClaimedDelay = 250ms;
// What is probably a job's last change is best committed while the program ends. This leaves time for a
// `chmod` or a rename.
inline constexpr Duration kLastChangeDelay = 1ms;

inline const Capability& directory_of(const Place& place) { return place.parent->entry.capability; }

class CommitQueue {
 public:
  explicit CommitQueue(Tree& tree);

  // The open batch; null if there is none.
  Batch* open() { return open_.get(); }
  // The open batch's part for the directory. It begins a new batch if the open one is full or another
  // group's.
  Batch::Part& part_for(const InodeRef& directory, const ClaimedRef& claimed);
  // What the open batch does to the name; null if nothing.
  Batch::Change* open_change(const Place& place);
  // The change takes the place of any other to that name in the open batch, and is sent within the delay.
  void add(const Place& place, const ClaimedRef& claimed, Batch::Change change, Duration delay);
  // Makes the open batch rest on the claim, which is released with the last batch that does.
  void rest_on(const ClaimedNameRef& name);
  // Ends the open batch, for a change that must come after it.
  void seal();
  // The open batch is sent after this long at the latest.
  void send_within(Duration delay);
  // Keeps it open for a change that is waiting for a claim, unless somebody needs it sent.
  void put_off();
  EarlyUploads& uploads() { return uploads_; }
  // Keeps a reservation until all that is behind now has been committed.
  void release_later(const std::string& name, std::unique_ptr<Reservation> reservation);
  // With no name, whether it keeps any.
  bool keeps_reserved(const std::string& name) const;

  bool empty() const { return !open_ && sealed_.empty(); }
  bool has_room() const;
  // If so, a change in the queue can fail only if all that follow it fail too.
  bool has_only_claimed_changes() const;
  bool touches(uint64_t directory) const;
  // Adds a removal or a `mkdir` at a claimed name, in a directory that is not claimed.
  void add_under_name(const Place& place, const ClaimedNameRef& name, Batch::Change change);
  // Rises with those, but is 0 while any has yet to be committed.
  uint64_t changes_under_names() const { return done_ < last_under_name_ ? 0 : 1 + last_under_name_; }

  // These block until the batches have been committed, or have failed.
  void flush();
  // This one is for giving a claim back, and waits out any outage.
  void flush_through(uint64_t number);
  // Blocks while a batch is on its way that saves this name, or with no name any, in a directory that is not
  // claimed. Another machine's version may follow it, so its draft no longer answers for the name.
  void wait_for_sent(const Inode& directory, const std::string& name);
  // The claim on a name that the open batch leaves absent, if it rests on one.
  ClaimedNameRef claim_on_removed(const Place& place);
  // Blocks until a passing file at this name, or with no name any, has been committed, in a directory that is
  // not claimed. Until then the servers may show an entry that its removal takes away.
  void wait_for_removal(const Inode& directory, const std::string& name);
  // For the job's end: its claims are released with the last batch.
  void flush_for_good();
  void wait_for_room();

 private:
  void send_batches();
  std::vector<ClaimedNameRef> names_ending_with(const Batch& batch) const;
  Result<void> commit(Batch& batch);
  Result<void> commit_together(Batch& batch);
  Result<void> send_once(Batch& batch, const std::vector<InodeRef>& drafts);
  Result<void> publish_unclaimed(Batch& batch);
  void take_entry(const BatchCall::Place& place, Entry entry);
  void give_up(Batch& batch, const Error& cause);

  Tree& tree_;
  std::unique_ptr<Batch> open_;
  std::deque<std::unique_ptr<Batch>> sealed_;  // The first is on its way.
  uint64_t last_number_ = 0;
  uint64_t sent_ = 0;
  uint64_t done_ = 0;
  uint64_t last_under_name_ = 0;
  bool ending_ = false;
  std::optional<Error> failure_;
  Signal changed_;
  EarlyUploads uploads_;
  Threads sender_;
};

}  // namespace wick::mount
