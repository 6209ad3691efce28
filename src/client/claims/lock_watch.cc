#include "client/claims/lock_watch.h"

#include "client/claims/claimant.h"
#include "client/locate/locator.h"
#include "protocol/claim.wick.h"
#include "protocol/revoked_lock.h"

namespace wick {
namespace {

constexpr int kMostAtOnce = 1024;

}  // namespace

LockWatch::LockWatch(Session& session, std::shared_ptr<Claimant> claimant)
    : session_(session), claimant_(std::move(claimant)) {
  if (claimant_) used_ = claimant_->watched_.insert(claimant_->watched_.end(), claimant_->locks_in_use_);
}

LockWatch::~LockWatch() {
  if (claimant_) claimant_->watched_.erase(used_);
}

// Every name group knows of a revocation before the lock goes to another, so any one can be asked. A lease
// would not do, since a lost attempt's locks go at once.
Result<void> confirm_locks(Session& session, const std::set<uint64_t>& claims, Instant deadline) {
  for (auto next = claims.begin(); next != claims.end();) {
    proto::ClaimIds request;
    while (next != claims.end() && request.ids_size() < kMostAtOnce) request.add_ids(*next++);
    const Port port = WICK_TRY(session.locator().group_port(kFirstNameGroup, deadline));
    const auto reply = WICK_TRY(proto::ClaimsStub(session.kernel()).confirm({port}, request, {deadline}));
    if (!reply.revoked().empty()) return fail(revoked_lock(reply.revoked(0)));
  }
  return {};
}

Result<void> LockWatch::confirm(Instant deadline) const {
  return claimant_ ? confirm_locks(session_, std::set(*used_), deadline) : Result<void>();
}

}  // namespace wick
