// A signal that ends a job ends the inputs of its pipelines' later stages. One that ignores the signal takes
// that for the end of its work, and closes half a file. So the job's outcome decides about such a stage's
// files.
//
// That leaves out what it opens after the signal, which may be a checkpoint, and all that it syncs.
#pragma once

namespace wick::mount {

struct Tree;

class CutPipelines {
 public:
  explicit CutPipelines(Tree& tree) : tree_(tree) {}

  // Blocks, but not for long.
  void before_signal(int signal);

 private:
  Tree& tree_;
};

}  // namespace wick::mount
