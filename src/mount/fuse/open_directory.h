// What answers the reads of an open directory, and the reply that it builds.
#pragma once

#include <string>
#include <vector>

#include "mount/tree.h"

namespace wick::mount {

class OpenDirectory {
 public:
  virtual ~OpenDirectory() = default;

  // With `plus`, Linux also takes each name as if it had looked it up.
  virtual Result<void> read(Tree& tree, Request& request, uint64_t offset, size_t size, bool plus) = 0;
  // May block.
  virtual void closed(Tree& /*tree*/) {}
};

// Its owner must not block between `add` and `send`.
class ListingReply {
 public:
  ListingReply(Tree& tree, Request& request, size_t size, bool plus);

  static size_t record_size(std::string_view name, bool plus);
  bool has_room_for(std::string_view name) const { return used_ + record_size(name, plus_) <= bytes_.size(); }
  // `inode` may be null. `next` is the offset from which Linux goes on after this entry.
  void add(const Entry& entry, uint64_t number, const InodeRef& inode, uint64_t next, bool is_final = false);
  void send();

 private:
  Tree& tree_;
  Request& request_;
  bool plus_;
  std::string bytes_;
  size_t used_ = 0;
  std::vector<uint64_t> given_;
};

}  // namespace wick::mount
