// A task that holds a lock is not shown the old version of what another has written under it, as a declared
// output. Its look waits for that task's end, and after the timeout it is this task that fails.
// Its listings have the new names at once, and a name that it has listed has a *preview*, which only `stat`
// can use. Tasks that list each other's outputs would otherwise wait for each other.
//
// Its own outputs are the exception, since the lookup of a name that it only overwrites or adds to cannot be
// told from a look. Their versions are checked before they are published.
//
// The other task must find the lock free before it publishes. So each waiter keeps telling it that it is one.
#pragma once

#include <map>
#include <set>
#include <span>

#include "client/names/name_cache.h"
#include "mount/drafts/output_looks.h"
#include "protocol/claim.pb.h"
#include "protocol/directory_cache.pb.h"

namespace wick::mount {

class ComingOutputs {
 public:
  ComingOutputs(Tree& tree, Loop& loop) : tree_(tree), heard_(loop) {}

  // For an answer that lacks these outputs. True if it has waited, so that the answer is outdated. Blocks.
  Result<bool> await(const Capability& folder, std::span<const ComingOutput> outputs);
  // For a listing: what others have written there under a lock which this task holds. Blocks.
  Result<std::vector<Entry>> entries_in(const Inode& folder);
  // An inode with no name and no bytes, if the place has only such an entry. Blocks.
  Result<InodeRef> preview(const Place& place);
  // For a call that needs more than attributes. If it is a preview, the name's next lookup waits.
  bool end_preview(const Inode& inode);
  // The task's processes have ended.
  void stop_waiting() { has_stopped_ = true; }
  // Whether another task has been found to have an output coming under one of these locks.
  bool has_met(std::span<const uint64_t> locks) const;
  // Fails if the task was shown an outdated version of an output of its own, which is not among these drafts.
  Result<void> check_own(std::span<const InodeRef> drafts) const;

  // The rest is for the task that is waited for.
  void heard_from(const proto::OutputWaiter& waiter);
  // The claimants' marks of the tasks that have lately waited under one of these locks.
  std::vector<uint64_t> waiters_under(std::span<const uint64_t> locks) const;
  // Whether one of them has that lock at some time during this call. Blocks, but not for long.
  bool is_held_by_waiter(std::span<const uint64_t> locks);

 private:
  struct Waiter {
    proto::OutputWaiter said;
    Instant heard = {};
    Moment last_call = 0;
    Moment held_at = 0;  // It has had its locks at some time since.
  };

  Result<proto::FetchReply> fetch(const Capability& folder, proto::FetchRequest request);
  Result<bool> is_own(const Capability& folder, const std::string& name);
  Result<void> await_one(const Capability& folder, const ComingOutput& output, Instant deadline);
  bool waits_under(const Waiter& waiter, std::span<const uint64_t> locks) const;

  Tree& tree_;
  bool has_stopped_ = false;
  std::set<uint64_t> met_;
  std::map<PlaceKey, uint64_t> listed_;  // The serials of those that may have previews.
  std::set<PlaceKey> outdated_;          // Its own outputs, of which it was shown an outdated version.
  std::map<uint64_t, Waiter> waiters_;   // By the wait's id.
  Signal heard_;
};

}  // namespace wick::mount
