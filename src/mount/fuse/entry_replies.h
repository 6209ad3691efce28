// What Linux is told about a name, and for how long it may believe that.
//
// Every reply that gives Linux a name goes through here, so each is counted as a lookup of its inode, and is
// recorded for the change that must later take it back.
#pragma once

#include "mount/drafts/drafts.h"
#include "mount/freshness/kernel_cache.h"
#include "mount/freshness/suspend_notice.h"
#include "mount/fuse/request.h"
#include "mount/fuse/twins.h"

namespace wick::mount {

// A name's inode, or none if it is absent, and how long Linux may believe that.
struct Found {
  InodeRef inode;
  Instant fresh_until = {};
  bool claimed = false;  // The job has claimed its directory, so a rename can keep its timeout.
};

class EntryReplies {
 public:
  EntryReplies(Session& session, Inodes& inodes, KernelCache& kernel_cache, Committer& committer,
               const Drafts& drafts, const DeclaredOutputs& outputs);

  // Fills in the reply, which must follow without blocking. If Linux does not take it, `forget` the inode.
  std::array<TimeoutField, 2> describe(const Request& request, const InodeRef& parent,
                                       const std::string& name, const Found& found, fuse_entry_out& out);
  // Does all of that, and says whether Linux took it.
  bool answer(Request& request, const InodeRef& parent, const std::string& name, const Found& found);

  // What Linux may be given of a lease. That is nothing if a suspend is about to stop its timeouts, or if the
  // asking thread is outside the mount's pid namespace, where nothing tells when it has had the reply.
  Instant for_linux(const Request& request, Instant fresh_until);
  // How long Linux may keep the name.
  Instant name_for_linux(const Request& request, const Inode& parent, const std::string& name,
                         const Found& found);

  Twins& twins() { return twins_; }

 private:
  Loop& loop_;
  Inodes& inodes_;
  KernelCache& kernel_cache_;
  Committer& committer_;
  const Drafts& drafts_;
  const DeclaredOutputs& outputs_;
  size_t most_inodes_;
  SuspendNotice suspend_notice_;
  Twins twins_;
};

}  // namespace wick::mount
