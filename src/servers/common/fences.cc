#include "servers/common/fences.h"

#include "platform/encoding.h"
#include "protocol/request_limits.h"
#include "protocol/revoked_lock.h"

namespace wick {

std::string fence_key(const proto::Fence& fence) {
  return std::string(kFenceKeys) + big_endian(fence.processor()) + big_endian(fence.slot());
}

std::string revoked_lock_key(uint64_t id) { return std::string(kRevokedLockKeys) + big_endian(id); }

bool is_fenced(View& view, const proto::Fence& fence) {
  return fence.epoch() < number_at(view, fence_key(fence));
}

Result<void> check_fences(View& view, const proto::CallersFences& callers) {
  for (const proto::Fence& fence : callers.fences()) {
    if (is_fenced(view, fence))
      return fail(Code::fenced, "this attempt or instance has been replaced, so it may change nothing more");
  }
  for (const uint64_t lock : callers.locks()) {
    if (view.get(revoked_lock_key(lock))) return fail(revoked_lock(lock));
  }
  return {};
}

proto::CallersFences fences_of(const proto::ChangeOrigin& origin) {
  proto::CallersFences callers;
  *callers.mutable_fences() = origin.instances();
  if (origin.has_fence()) *callers.add_fences() = origin.fence();
  *callers.mutable_locks() = origin.locks();
  return callers;
}

Result<proto::ChangeOrigin> origin_in(const Call& call) {
  WICK_TRY(check_request_size(call.message.body, {.bytes = 1 << 20, .fields = 1 << 16}));
  proto::ChangeOrigin origin;
  if (!origin.ParseFromString(call.message.body)) return fail(Code::invalid, "the request is malformed");
  return origin;
}

}  // namespace wick
