// Others see a declared output's old version until its task ends, although a stamp or a lock may have passed
// the turn to them already. An update that is made from that version would undo the output. So a machine that
// has lately read an older version, and not the output, is refused once when it overwrites or removes that.
#pragma once

#include <unordered_map>

#include "mount/files/inodes.h"

namespace wick::mount {

struct Tree;

class OldReads {
 public:
  explicit OldReads(Tree& tree) : tree_(tree) {}

  // For an open that can read. If false, Linux must drop its pages, so that `note_read` hears of any read.
  bool note_open(const Inode& file, bool writes);
  void note_read(const Inode& file);
  // Before the name's file is emptied, replaced or removed, and before the close of a draft that replaces it.
  // These block only if it has been read here.
  Result<void> check_replacing(const Place& place);
  Result<void> check(const Place& place);

 private:
  struct Read {
    uint64_t object = 0;
    uint64_t version = 0;
    Instant when = {};
    bool is_replaced = false;  // By this mount, so only the close of that change is still checked.
  };
  using Reads = std::unordered_map<uint64_t, Read>;  // By a digest of the place.

  Read* find(const Place& place);
  void forget(const Place& place);

  Tree& tree_;
  // When the newer is full or old, it takes the place of the other.
  Reads newer_;
  Reads older_;
  Instant newer_since_ = {};
};

}  // namespace wick::mount
