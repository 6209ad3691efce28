// What a name stands for on this machine, where a draft goes before what the servers have.
#pragma once

#include "mount/files/core.h"

namespace wick::mount {

// Both block. The first leaves the drafts out.
Result<std::optional<Entry>> find_entry(Core& core, const Inode& parent, const std::string& name);
// Also brings the name's open files up to date. Null if the name is absent.
Result<InodeRef> find_inode(Core& core, const InodeRef& parent, const std::string& name);

}  // namespace wick::mount
