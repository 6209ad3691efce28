// An open directory. It holds the next few thousand entries, with this mount's drafts merged in.
//
// An offset is a place in the list of the names that it has given, so a seek goes on after that name whatever
// has been removed meanwhile. In a job, the offset after the last entry is `preload::kEndOfListing`.
#pragma once

#include <deque>
#include <list>
#include <string>
#include <vector>

#include "mount/fuse/open_directory.h"
#include "mount/tree.h"

namespace wick::mount {

class Listing;

// What one mount's open directories hold. A program may open any number of them.
struct ListingMemory {
  size_t bytes = 0;
  std::list<Listing*> holders;  // The one that was read longest ago comes first.
};

class Listing final : public OpenDirectory {
 public:
  Listing(InodeRef directory, ListingMemory& memory) : directory_(std::move(directory)), memory_(memory) {}
  Listing(const Listing&) = delete;
  Listing& operator=(const Listing&) = delete;
  ~Listing() override;

  Result<void> read(Tree& tree, Request& request, uint64_t offset, size_t size, bool plus) override;

 private:
  uint64_t last_offset() const { return forgotten_ + given_.size(); }
  void start_after(std::string name);
  Result<void> seek(Tree& tree, uint64_t offset);
  Result<void> fetch_page(Tree& tree);
  void read_ahead(Tree& tree);
  uint64_t number_of(const Tree& tree, const Entry& entry) const;
  void give(const std::string& name);
  void count_memory();
  void shed();

  InodeRef directory_;
  std::deque<Entry> entries_;  // From `offset_` on.
  uint64_t offset_ = 0;
  std::string after_;
  size_t dots_ = 2;  // How many of "." and ".." come before the next page.
  bool complete_ = false;
  Instant began_ = kNever;  // When the program last sought, or started.

  std::deque<std::string> given_;  // The names before the offsets from `forgotten_ + 1` on.
  uint64_t forgotten_ = 0;
  uint64_t asked_ = 0;  // The offset of the last read. Linux goes on from there or later.
  bool is_shed_ = false;

  ListingMemory& memory_;
  std::optional<std::list<Listing*>::iterator> place_;  // Among the holders, except during a read.
  size_t bytes_ = 0;
  size_t given_bytes_ = 0;
};

}  // namespace wick::mount
