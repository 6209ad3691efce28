// An open directory. It holds one page of entries at a time, with this mount's drafts merged in.
//
// An offset is a count of entries, "." and ".." included, so seeking back reads from the start again. In a
// job, the offset after the last entry is `preload::kEndOfListing`.
#pragma once

#include <deque>
#include <string>
#include <vector>

#include "mount/fuse/open_directory.h"
#include "mount/tree.h"

namespace wick::mount {

class Listing final : public OpenDirectory {
 public:
  // Giving Linux an inode for each name saves later lookups, but takes most of a listing's time.
  Listing(InodeRef directory, bool gives_inodes)
      : directory_(std::move(directory)), gives_inodes_(gives_inodes) {}

  // With `plus`, entries come with their attributes, which saves Linux a lookup for each.
  Result<void> read(Tree& tree, Request& request, uint64_t offset, size_t size, bool plus) override;

 private:
  void rewind();
  Result<void> seek(Tree& tree, uint64_t offset);
  Result<void> fetch_page(Tree& tree);
  void look_for_end(Tree& tree, size_t room, bool plus);
  Found inode_for(Tree& tree, const Entry& entry) const;
  uint64_t number_of(const Tree& tree, const Entry& entry) const;

  InodeRef directory_;
  bool gives_inodes_;
  std::deque<Entry> entries_;  // From `offset_` on.
  uint64_t offset_ = 0;
  std::string after_;
  bool complete_ = false;
  Instant fresh_until_ = {};
  uint64_t changes_ = 0;
};

}  // namespace wick::mount
