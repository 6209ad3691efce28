// The answers to the threads that take an isolated job's names back from Linux: see freshness/linux_names.h.
// None asks the servers or waits for another request, since anything may be waiting for these.
#pragma once

#include "mount/fuse/open_directory.h"

namespace wick::mount {

// False if the lookup is not of a name that is being taken back.
bool answer_returner(Tree& tree, Request& request, const Inode& parent, const std::string& name);

// A directory with only the names that Linux still keeps there.
class ReturnListing final : public OpenDirectory {
 public:
  explicit ReturnListing(InodeRef directory) : directory_(std::move(directory)) {}

  Result<void> read(Tree& tree, Request& request, uint64_t offset, size_t size, bool plus) override;

 private:
  InodeRef directory_;
};

}  // namespace wick::mount
