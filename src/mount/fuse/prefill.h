// A directory as the sandbox's lister sees it: only the files that the job is about to read. Once Linux has
// those, it is given the small files' pages too.
#pragma once

#include "mount/fuse/open_directory.h"

namespace wick::mount {

class Prefill final : public OpenDirectory {
 public:
  explicit Prefill(InodeRef directory) : directory_(std::move(directory)) {}

  Result<void> read(Tree& tree, Request& request, uint64_t offset, size_t size, bool plus) override;
  void closed(Tree& tree) override;

 private:
  InodeRef directory_;
  std::vector<InodeRef> to_be_read_;
};

}  // namespace wick::mount
