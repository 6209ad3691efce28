// What Linux is told about a name. It must ask again for each use, unless the answer is *final*: see
// sealed.h.
//
// Every reply that gives Linux a name goes through here, so each is counted as a lookup of its inode.
#pragma once

#include "mount/freshness/kernel_cache.h"
#include "mount/fuse/request.h"
#include "mount/fuse/twins.h"
#include "mount/outputs/declared_outputs.h"

namespace wick::mount {

class EntryReplies {
 public:
  EntryReplies(Session& session, Inodes& inodes, KernelCache& kernel_cache, const DeclaredOutputs& outputs);

  // The inode is null for an absent name. The reply must follow without blocking. If Linux does not take it,
  // `forget` the inode.
  fuse_entry_out describe(const InodeRef& inode, bool is_final = false);
  // Does all of that, and says whether Linux took it.
  bool answer(Request& request, const InodeRef& inode, bool is_final = false);
  // How many seconds Linux may keep the inode's attributes.
  uint64_t attributes_timeout(const Inode& inode) const;

  Twins& twins() { return twins_; }

 private:
  Inodes& inodes_;
  KernelCache& kernel_cache_;
  const DeclaredOutputs& outputs_;
  size_t most_inodes_;
  Twins twins_;
};

}  // namespace wick::mount
