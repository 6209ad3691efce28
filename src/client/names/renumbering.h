// Mends the inode numbers and link counts that earlier releases have left, once, after an upgrade.
//
// Release 0.1.0 could give two files one number, so that they share their locks. Before the servers counted
// hard links, each name kept a count that could be too high. Only a walk of every name finds these. Nothing
// else may change names or hold locks meanwhile. It can be run again after an interruption.
#pragma once

#include "wick/names.h"

namespace wick {

struct Renumbering {
  uint64_t renumbered_files = 0;
  uint64_t recounted_files = 0;
};

// `root` must be the cluster's.
Result<Renumbering> renumber_files(const Client& client, const Capability& root);

}  // namespace wick
