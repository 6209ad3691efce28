// A file that a job moves onto a declared output loses its old name at once, so that no other task takes it
// too, but gets the new one only if the job succeeds. Otherwise it is given the old one back.
#pragma once

#include <set>
#include <vector>

#include "mount/fuse/inodes.h"

namespace wick::mount {

struct Tree;

class MovedInputs {
 public:
  explicit MovedInputs(Tree& tree) : tree_(tree) {}

  // A file that the job has made or written afresh is part of its output, and is dropped with that.
  void note_made(const Inode& file);
  // Whether a rename would move any other file onto an output.
  bool is_moved_by(const Place& from, const Place& to) const;
  // After such a rename. `saved` is the entry that the old name had.
  void note_move(const Place& from, Entry saved, InodeRef file);
  // After a rename from an output. The output keeps its old version, so a copy of that is no input.
  void note_move_away(const Inode& file);
  // For a job whose outputs have not been named. Blocks.
  void put_back();

 private:
  struct Folder {
    std::string name;
    uint32_t mode = 0;
  };
  struct Move {
    Place from;
    Entry saved;
    InodeRef file;
    std::vector<Folder> folders;  // Those that led to the old name, from the root down.
  };

  Result<Capability> remake_folders(const Move& move, Instant deadline);
  Result<void> name_in(const Capability& directory, const Move& move, Instant deadline);

  Tree& tree_;
  std::set<uint64_t> made_;  // By serial.
  std::vector<Move> moves_;
};

}  // namespace wick::mount
