// Ends the capabilities that somebody may have noted for the directories of a tree.
#pragma once

#include <set>

#include "wick/names.h"

namespace wick {

// Revokes `top` and every directory that has its home below it, except sealed trees and those at `spared`.
// Their homes go on working, and so do the tree's own links to them. The result is the top's new capability.
Result<Capability> revoke_tree(const Client& administrator, const Capability& top,
                               const std::set<uint64_t>& spared);

}  // namespace wick
