// Every name group has a copy of all fences and revoked locks, so any command of its own can check a
// caller's.
#pragma once

#include "protocol/directory.pb.h"
#include "replica/group.h"
#include "servers/common/fences.pb.h"
#include "wick/service.h"

namespace wick {

inline constexpr std::string_view kFenceKeys = "f";
inline constexpr std::string_view kRevokedLockKeys = "k";

std::string fence_key(const proto::Fence& fence);
std::string revoked_lock_key(uint64_t id);

// Whether the attempt's changes are refused.
bool is_fenced(View& view, const proto::Fence& fence);
// `fenced` if the caller may change nothing more.
Result<void> check_fences(View& view, const proto::CallersFences& callers);

proto::CallersFences fences_of(const proto::ChangeOrigin& origin);
// The body of a standard `revoke` or `destroy` that goes to a name group. It is empty from other callers.
Result<proto::ChangeOrigin> origin_in(const Call& call);

}  // namespace wick
