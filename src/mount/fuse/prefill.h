// A directory as the sandbox's lister sees it: only the names that the job is about to use. Once Linux has
// those, it is given the small files' pages too.
#pragma once

#include "mount/fuse/open_directory.h"

namespace wick::mount {

class Prefill final : public OpenDirectory {
 public:
  // On a workstation the lister is a helper of `Renewals`, and the names are given here.
  Prefill(InodeRef directory, std::optional<Renewals::Names> renewed)
      : directory_(std::move(directory)), renewed_(std::move(renewed)) {}

  Result<void> read(Tree& tree, Request& request, uint64_t offset, size_t size, bool plus) override;
  void closed(Tree& tree) override;

 private:
  InodeRef directory_;
  std::optional<Renewals::Names> renewed_;
  std::vector<InodeRef> to_be_read_;
};

}  // namespace wick::mount
