// The end of a mount or a job: every draft is published or goes into the history.
#pragma once

#include "mount/tree.h"

namespace wick::mount {

class Settlement {
 public:
  explicit Settlement(Tree& tree) : tree_(tree), failures_(tree.drafts.failures()) {}

  // As `Mount::settle`. Blocks.
  SettledFiles run(bool command_succeeded, const Verdict& verdict);

 private:
  Result<void> publish(bool command_succeeded, const Verdict& verdict);
  Result<HeldOutputs> held_outputs() const;
  std::vector<InodeRef> empty_removed_journals();
  void remove_emptied(const Inode& journal);
  Result<void> publish_held();
  Result<void> publish_in_steps(std::vector<InodeRef> inodes);
  Result<void> finish_behind();

  Tree& tree_;
  Failures& failures_;
  bool published_ = false;
  bool replaces_folder_ = false;
};

}  // namespace wick::mount
