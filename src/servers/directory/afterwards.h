// What a mount is likely to ask just after a change, which the change's reply brings under a lease: the
// directory's time, the absence of all names in a new directory, and the verdict on a saved file.
#pragma once

#include "servers/directory/name_group.h"

namespace wick::directory {

// Fills `changed.afterwards`, if the caller has asked for that and it takes no wait. `first` is the call's
// first edit, if it has any.
void add_afterwards(NameGroup& names, const Call& call, const proto::ChangeOrigin& origin,
                    const proto::NameEdit& first, proto::Changed& changed);

}  // namespace wick::directory
