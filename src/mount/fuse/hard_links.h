// Hard links. Each name is an entry of its own, with the same file and serial, and the servers count them.
//
// A mount is not told of the other names. So a file with several is never written in place, and its mode
// or time changes only if this mount has seen them all. An entry goes on saying that it has other names until
// a mount finds that the count has fallen to 1.
#pragma once

#include "mount/tree.h"

namespace wick::mount {

// Changes to a file's names during one request. Every call here blocks.
class HardLinks {
 public:
  explicit HardLinks(Tree& tree) : tree_(tree) {}

  // Gives the new name's entry.
  Result<Entry> add(const Inode& inode, const Place& place);
  // All the names change, or else none. Fails with `version_conflict` if another machine changes one
  // meanwhile.
  Result<bool> set_attributes(const Inode& inode, const NameOptions& options);
  // Makes it an ordinary file again if its other names have gone.
  Result<void> settle(const Inode& inode);
  // For a file whose name has just been removed or replaced. Settles the others, if this mount knows them. If
  // only one is left, the file's writers go on under that, as after a rename. False if they cannot.
  bool lost_name(const Place& from, const Entry& lost, std::span<const InodeRef> writers);

 private:
  struct Name {
    Place place;
    Entry entry;
  };

  // The file's present names, if this mount knows them all, and otherwise none.
  Result<std::vector<Name>> find_all(const Entry& file);
  Result<std::vector<Name>> find_names(const Entry& file, uint32_t count);
  Result<std::vector<Name>> lower_old_count(const Place& lost, uint64_t serial);
  Result<void> amend(std::span<Name> names, const NameOptions& options);
  void show(const Place& place, const Entry& entry);

  Tree& tree_;
};

// How many names the file has now, as this mount shows them. Blocks.
Result<uint32_t> count_names(Tree& tree, const Entry& entry);

}  // namespace wick::mount
