// Whether an entry may go from one directory to another. Servers and mounts apply the same rule.
#pragma once

#include "protocol/cluster.h"

namespace wick {

// An entry that left its grant would outlast it. One that came in from outside would give whoever had noted
// it a way to take other entries out, which only the founder has no use for.
inline Result<void> check_crossing(const Capability& from, const Capability& to, uint64_t account) {
  if (from.grant == to.grant || (from.grant == GrantId::none && account == kFounderAccount)) return {};
  return fail(
      Code::cross_grant,
      "the two folders are reached through different shares or links; copy it, and remove the original");
}

}  // namespace wick
