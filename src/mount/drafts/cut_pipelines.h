// A signal that ends a job ends the inputs of its pipelines' later stages. One that outlives the signal takes
// that for the end of its work, and closes half a file. So the job's outcome decides about such a stage's
// files.
//
// That leaves out what a stage opens after it has caught the signal, which may be a checkpoint, and all that
// it syncs.
#pragma once

#include <set>

#include "mount/fuse/inodes.h"

namespace wick::mount {

struct Tree;

class CutPipelines {
 public:
  explicit CutPipelines(Tree& tree) : tree_(tree) {}

  // Blocks, but not for long.
  void before_signal(int signal);
  void note_write(Inode& file) const;

 private:
  Tree& tree_;
  std::set<pid_t> unaware_;  // The stages that ignored the signal.
};

}  // namespace wick::mount
