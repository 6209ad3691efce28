// What the locate group's leader does about users' roots, which the name groups hold.
#pragma once

#include "servers/common/context.h"

namespace wick::locate {

// Accounts from before roots were recorded get what /users/NAME is now.
Result<void> adopt_roots(const ServerContext& context);

// Revokes the roots that removed users have left, wherever they have been moved. Their homes go on working.
// Only one thread may do so at a time. Then each has revoked whatever an earlier one may still be about to.
Result<void> revoke_abandoned_roots(const ServerContext& context);

}  // namespace wick::locate
