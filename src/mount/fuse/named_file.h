// The file or directory that a name stands for, while a call moves, replaces or removes it.
//
// Other inodes may hang at the name: those of files that another machine has taken from it. The call must
// leave them alone, or their writers' bytes would go to a name that they never had, or nowhere.
#pragma once

#include "mount/fuse/hard_links.h"
#include "mount/tree.h"

namespace wick::mount {

struct NameTurns {
  std::map<uint64_t, InodeRef> inodes;  // By id.
  std::vector<Semaphore::Held> held = {};
};

// Blocks until the changes in progress at both names have ended. No more start while the result lives.
//
// Linux does not keep such calls apart if they come by different paths, or one's process has been killed. So
// all the turns are taken together, and again if a file has come to either name meanwhile.
NameTurns take_turns_at(Tree& tree, const Place& first, const Place& second);

class NamedFile {
 public:
  // The turns must have just been taken, and must outlive it.
  NamedFile(Tree& tree, const Place& place, const NameTurns& turns);

  // Learns the name's entry if a writer is at stake, and forgets the inodes of other files. Blocks.
  Result<void> ask_servers();
  // The same, for an entry that the servers have given.
  void keep_only(const std::optional<Entry>& found);

  // Whether a stored file is being written. A change that ends it must then be conditional on `entry`.
  bool has_writers() const;
  // Runs such a change, and again whenever another machine's has come first.
  Result<void> end_by(const std::function<Result<void>()>& change);
  void unlink(HardLinks& links) const;

  bool has_drafts_inside() const;
  bool has_links() const { return !draft && !inodes.empty() && inodes.back()->entry.links > 1; }
  bool draft_never_saved() const { return draft && draft->entry.version == 0; }

  std::vector<InodeRef> inodes;
  InodeRef draft;
  std::optional<Entry> entry;  // Nothing also if the servers have not been asked.

 private:
  std::vector<InodeRef> hand_writers_on(HardLinks& links) const;

  Tree& tree_;
  const Place& place_;
  std::vector<InodeRef> all_;
};

}  // namespace wick::mount
