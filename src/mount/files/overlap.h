// What a task can use of its owner's root once a show's lead has queued it again: the folders that the lead
// has at the same path, with no fewer rights. The owner's own folders above those are *passages*, which can
// be neither listed nor changed. See journal/a-leads-retry.md.
#pragma once

#include <unordered_map>

#include "mount/files/failures.h"
#include "mount/files/inodes.h"

namespace wick::mount {

class Overlap {
 public:
  Overlap(const Client& client, Failures& failures);

  bool is_passage(const InodeRef& inode) const { return inode && leads_own_.contains(inode->id); }
  // For what a lookup has found in a passage, before Linux hears of it. May block.
  Result<bool> admits(const Inode& passage, const Inode& found);
  // It fails the task too, since a renderer that lacks a texture may go on and save a wrong frame.
  std::unexpected<Error> refuse(const Place& place);

 private:
  Result<std::optional<Entry>> leads_folder(const Inode& passage, const std::string& name) const;
  Result<bool> gives_all_of(const Entry& leads, const Entry& owners) const;

  Client client_;
  Failures& failures_;
  std::unordered_map<uint64_t, Capability> leads_own_;  // By a passage's inode: the lead's folder there.
};

}  // namespace wick::mount
