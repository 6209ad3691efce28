// A signal that ends a job ends the inputs of its pipelines' later stages. One that ignores the signal takes
// that for the end of its work, and closes half a file. So the job's outcome decides about such a stage's
// files.
//
// That leaves out what it opens after the signal, which may be a checkpoint, and all that it syncs. A stage
// that goes on to remove another file's bytes may be removing its source, so its files then stand too.
#pragma once

#include <map>
#include <set>

#include "mount/fuse/inodes.h"

namespace wick::mount {

struct Tree;

class CutPipelines {
 public:
  explicit CutPipelines(Tree& tree) : tree_(tree) {}

  // Blocks, but not for long.
  void before_signal(int signal);
  // Before a name is removed or moved away. Blocks.
  void before_removal(const Place& place, pid_t thread);

 private:
  Tree& tree_;
  // The files that wait for the outcome, each with the processes that had the same input as its writers.
  std::map<InodeRef, std::set<pid_t>> files_;
};

}  // namespace wick::mount
