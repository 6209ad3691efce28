// What the locate group's leader does about users' roots, which the name groups hold.
#pragma once

#include <set>

#include "servers/common/context.h"

namespace wick::locate {

// Accounts from before roots were recorded get what /users/NAME is now.
Result<void> adopt_roots(const ServerContext& context);

// Revokes the roots that removed users have left, wherever they have been moved. Their homes go on working.
// Each revocation waits out a lease, so they go on side by side.
class RootRevoker {
 public:
  explicit RootRevoker(const ServerContext& context) : context_(context), turn_ended_(context.loop()) {}

  Result<void> revoke_abandoned();

 private:
  Result<void> revoke_in_turn(uint64_t root);

  const ServerContext& context_;
  // A root has one thread at a time. Then each has revoked whatever an earlier one may still be about to.
  std::set<uint64_t> in_hand_;
  Signal turn_ended_;
};

}  // namespace wick::locate
