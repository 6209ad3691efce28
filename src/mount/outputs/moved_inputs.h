// A file that a job moves onto a declared output loses its old name at once, so that no other task takes it
// too, but gets the new one only if the job succeeds. So the removal has the servers record the way back,
// which they take if the attempt is fenced before a save has settled the move.
#pragma once

#include <set>
#include <span>
#include <vector>

#include "mount/files/inodes.h"
#include "wick/names.h"

namespace wick::mount {

struct Tree;

class MovedInputs {
 public:
  explicit MovedInputs(Tree& tree) : tree_(tree) {}

  // A file that the job has made or written afresh is part of its output, and is dropped with that.
  void note_made(const Inode& file);
  // Whether a rename would move any other file onto an output.
  bool is_moved_by(const Place& from, const Place& to) const;
  // For such a rename: the options with which its draft's old name is to be removed. Blocks.
  Result<NameOptions> begin_move(const Place& from, const InodeRef& file);
  // After a rename from an output. The output keeps its old version, so a copy of that is no input.
  void note_move_away(const Inode& file);
  // Has the outputs' commit settle every move, also those of files that the job has since overwritten.
  void settle_with(std::span<const InodeRef> outputs);

 private:
  struct Move {
    MoveId id;
    InodeRef file;
  };

  Tree& tree_;
  std::set<uint64_t> made_;  // By serial.
  std::vector<Move> moves_;
};

}  // namespace wick::mount
