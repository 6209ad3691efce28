// Lets go of the cuts that have ended, and of the copies that no snapshot needs.
//
// A cut needs a copy if it shows it, and the copy's directory was in the cut's tree at that instant. Whatever
// is in doubt is kept.
#pragma once

#include "servers/directory/name_group.h"

namespace wick::directory {

// These two are the leader's duties. They sleep while the group has no cuts.
void release_cuts(NameGroup& names);
void release_copies(NameGroup& names);

}  // namespace wick::directory
