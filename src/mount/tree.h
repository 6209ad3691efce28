// What all of a mount's operations share.
#pragma once

#include "client/reserver.h"
#include "mount/drafts.h"
#include "mount/index_feeder.h"
#include "mount/inodes.h"
#include "mount/kernel_cache.h"
#include "mount/lock_holders.h"
#include "mount/mount.h"
#include "mount/open_changes.h"
#include "mount/processes.h"
#include "mount/request.h"
#include "mount/suspend_notice.h"
#include "protocol/outage.h"

namespace wick::mount {

// A name's inode, or none if it is absent, and how long Linux may believe that.
struct Found {
  InodeRef inode;
  Instant fresh_until = {};
};

struct Tree {
  Tree(LinuxLoop& loop, const Client& user, const MountOptions& options,
       std::shared_ptr<fuse_session> session);

  // Fills in what Linux is told about a name, counts the lookup, and records the name as cached. The reply
  // must follow without blocking; if Linux does not take it, `forget` the inode.
  std::array<TimeoutField, 2> describe(const Request& request, const InodeRef& parent,
                                       const std::string& name, const Found& found, fuse_entry_out& out);
  bool answer_entry(Request& request, const InodeRef& parent, const std::string& name, const Found& found);

  // What Linux may be given of a lease: nothing, if a suspend is about to stop its timeouts.
  Instant for_linux(Instant fresh_until);

  // Answers ESTALE, on which Linux looks the whole path up again and repeats the call, but only once.
  Result<void> ask_for_retry(Request& request);
  // Whether this is that one repeat. Ask once for each request.
  bool is_retry(const Request& request);

  // Runs a call that only reads. Linux queues processes behind each other's lookups, so once one has waited
  // in vain for the servers, the following ones give up sooner.
  template <typename Call>
  auto read(Call call) {
    Client reader = client;
    if (loop.now() < impatient_until) reader.timeout = std::min<Duration>(reader.timeout, 1s);
    auto result = call(reader);
    if (!result && is_silence(result.error())) impatient_until = loop.now() + 1s;
    return result;
  }

  LinuxLoop& loop;
  Processes processes;
  LockHolders lock_holders{processes};
  Inodes inodes;
  KernelCache kernel_cache;
  Client client;
  Reserver reserver{client};
  Drafts drafts;
  OpenChanges open_changes{loop};
  IndexFeeder index;
  bool for_job;
  bool foreseeing = false;  // Then better guesses are being fetched than a file's neighbours.
  SuspendNotice suspend_notice;
  Instant impatient_until = {};
  std::map<pid_t, Instant> retrying;  // Threads, each with the time by which its repeat is due.
};

}  // namespace wick::mount
