// A processor's one read-only FUSE connection, from which sealed trees are bound into its isolated jobs.
//
// Nothing in it expires and Linux sends no opens, so a job uses the names and pages that any earlier one has
// fetched as it would a local disk's. Each inode stands for one entry for ever. A tree is known by its
// capability, and so is shared only among jobs that could each read all of it.
//
// Linux checks the modes itself. So a revocation need only outdate an inode's attributes, which takes no
// lock, and show it with no permissions from then on.
#pragma once

#include <unordered_set>

#include "mount/drafts/processes.h"
#include "mount/freshness/page_fills.h"
#include "mount/fuse/connection.h"
#include "mount/fuse/patient_reads.h"
#include "mount/fuse/request.h"
#include "mount/prefetch/linux_guesses.h"
#include "mount/sealed/sealed_tree.h"

namespace wick::mount {

class SealedTrees {
 public:
  // `proc` is that of the pid namespace in which the connection was mounted.
  SealedTrees(LinuxLoop& loop, Session& session, int proc, uint32_t uid, uint32_t gid);
  // Takes the descriptor over.
  Result<void> serve(int fuse);

  // It can be looked up by its top's id for as long as the result lives. Null if there are too many.
  std::shared_ptr<SealedTree> tree_for(const Entry& top);
  // Whether Linux should be made to forget what is not in use. It is true only now and then.
  bool is_due_for_shedding();
  // Whether Linux has names or pages of the entry, whose use by a job nobody would see.
  bool is_in_linux(const Entry& entry) const;

 private:
  using Place = std::pair<uint64_t, std::string>;  // In a listing: an offset, and the name that it follows.
  struct Known {
    std::shared_ptr<SealedTree> tree;
    std::set<Place> pages = {};  // Where each of a directory's starts.
    bool was_read = false;
  };
  struct Call {
    Request& request;
    InodeRef inode;
    std::shared_ptr<SealedTree> tree;
  };

  static const fuse_lowlevel_ops& operations();
  template <typename... Arguments>
  static void start(fuse_req_t raw, fuse_ino_t id,
                    Result<void> (SealedTrees::*operation)(const Call&, Arguments...),
                    std::decay_t<Arguments>... arguments);

  Result<void> look_up(const Call& call, const std::string& name);
  Result<void> look_up_tree(Request& request, const std::string& name);
  void give(Request& request, const InodeRef& inode, const std::shared_ptr<SealedTree>& tree,
            bool is_permitted = true);
  Result<void> give_again(const Call& call, const InodeRef& inode);
  void forget(uint64_t id, uint64_t lookups);
  Result<void> describe(const Call& call);
  Result<void> list(const Call& call, uint64_t offset, size_t size);
  Result<void> read(const Call& call, files::Extent read, bool is_direct);
  std::optional<LinuxGuesses::Wider> judge_read(const Call& call, files::Extent read);
  void lock(fuse_req_t raw, uint64_t id, uint64_t owner, int how);
  void note_read(const Inode& inode);
  Result<void> check(const Inode& inode);
  TreeUser* user_of(const Call& call);

  Client client_;
  PatientReads read_names_{client_};
  PatientReads read_bytes_{client_};
  Processes processes_;
  std::unique_ptr<Connection> connection_;
  std::optional<PageFills> fills_;
  LinuxGuesses guesses_;
  Inodes inodes_;
  std::map<uint64_t, std::weak_ptr<SealedTree>> trees_;  // By the id of the top.
  std::unordered_map<uint64_t, Known> known_;
  std::unordered_multiset<uint64_t> objects_read_;
  std::unordered_map<pid_t, pid_t> own_ids_;
  Instant own_ids_until_ = {};
  Instant next_shedding_ = {};
  Threads threads_;
};

}  // namespace wick::mount
