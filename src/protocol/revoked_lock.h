// The refusal of a change that rests on a revoked lock. It names the lock, so that its holder keeps the
// others.
#pragma once

#include <fmt/format.h>

#include "wick/error.h"

namespace wick {

inline Error revoked_lock(uint64_t claim) {
  return {Code::fenced,
          fmt::format("file lock {:x} was lost while the servers could not reach this machine", claim)};
}

// A recovery may have lost a lock's record, and then nothing revokes it. So a change is refused until its
// locks have been confirmed in the present era.
inline constexpr std::string_view kLocksOfAnEarlierEra =
    "a file lock is from before the cluster was recovered";

inline bool is_refusal_for(const Error& error, uint64_t claim) {
  return error.code == Code::fenced && error.message.contains(revoked_lock(claim).message);
}

}  // namespace wick
