// Linux as the holder of an isolated job's `KeptNames`: which answers get a timeout, and how they are taken
// back. docs/internals/mount-freshness.md has the argument.
//
// A name has been returned once Linux has applied an answer without a timeout, after every answer with one.
// A thread applies an answer only when it runs again, so each step waits for proof that it has.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <unordered_map>
#include <vector>

#include "client/leases/kept_names.h"
#include "mount/files/inodes.h"
#include "mount/fuse/fuse.h"
#include "mount/fuse/processes.h"
#include "mount/outputs/declared_outputs.h"
#include "platform/linux/descriptor.h"

namespace wick::mount {

class LinuxNames {
 public:
  // `returners` is the socket of protocol/name_returns.h.
  LinuxNames(const Processes& processes, const DeclaredOutputs& outputs, Descriptor returners);
  ~LinuxNames();

  // For an isolated job, before it has looked anything up.
  void begin(const Client& client);

  // Whether Linux may keep this answer to the thread, which must follow without blocking.
  bool lets_keep(pid_t thread, const Place& place, const InodeRef& shown);
  // Blocks until Linux keeps no name, and the job is known to have read no stale one.
  Result<void> settle();
  bool is_settled() const { return !kept_ || kept_->is_sound(); }
  // Until then, a change must `settle` first unless this allows it, so none of its code ever meets a name
  // that was not looked up. A name that is allowed is never kept.
  bool may_change(const Place& place);
  // Call it for every request, before anything else.
  void note_request(const fuse_in_header& header);

  // The rest are for the requests of the threads that return the names. None blocks.
  bool is_returner(pid_t thread) const { return returners_.contains(thread); }
  // What Linux was given at that name, if it was to keep it. The caller must answer with that.
  InodeRef take_back(pid_t returner, const Inode& parent, const std::string& name);
  // The first name in the directory that is still to be taken back, of those after `after`.
  std::optional<std::string> next_in(const Inode& directory, const std::string& after) const;

 private:
  struct Kept {
    InodeRef inode;
    bool returned = false;

    // Linux has no name for an inode that it has forgotten.
    bool is_in_linux() const { return !returned && inode->lookups > 0; }
  };
  struct Folder {
    InodeRef inode;
    std::string path;
    std::map<std::string, Kept> names = {};
    uint32_t listings = 0;  // That have been ordered.
  };

  bool keep(const Place& place, const InodeRef& shown);
  void return_all();
  bool outwait_answers(Instant deadline);
  void send_orders();
  void hear_returners();
  void note_applied(pid_t returner);

  const Processes& processes_;
  LinuxLoop& loop_ = processes_.loop();
  const DeclaredOutputs& outputs_;
  Descriptor socket_;
  std::shared_ptr<KeptNames> kept_;     // Null unless it has begun.
  std::map<uint64_t, Folder> folders_;  // By id, so a folder comes before those below it.
  std::set<pid_t> applying_;            // The threads whose last answer had a timeout.
  std::unordered_map<pid_t, std::vector<Kept*>> returners_;  // With the names in each one's last answer.
  size_t returners_due_ = 0;                                 // The orders that have not ended.
  size_t returned_ = 0;
  std::set<PlaceKey> changed_names_;
  Signal changed_{loop_};
  std::unique_ptr<LinuxLoop::Watch> watch_;
  Threads threads_{loop_};
};

}  // namespace wick::mount
