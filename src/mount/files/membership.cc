#include "mount/files/membership.h"

#include "client/claims/claimant.h"
#include "client/leases/permits.h"
#include "protocol/safety_times.h"

namespace wick::mount {

void Membership::note(const Client& client, Inode& inode) {
  const Entry& entry = inode.entry;
  if (inode.directory && !entry.content.empty()) {
    if (!inode.membership) inode.membership = std::make_shared<Membership>(client);
    Membership& membership = *inode.membership;
    const Capability own = Capability::from_wire(entry.content).value_or(Capability());
    if (std::exchange(membership.own_, own) != own) {
      membership.trusted_until_ = client.session.loop().now() + kCacheLease / 2;
      client.session.permits().prefetch({&own, 1});
    }
  } else if (inode.parent && !inode.membership) {
    inode.membership = inode.parent->membership;
  }
  if (inode.directory && inode.membership)
    client.claimant->memberships[entry.capability.grant] = inode.membership->own_.grant;
}

Result<void> Membership::check() {
  Permits& permits = client_.session.permits();
  if (permits.removed.has_ended(own_.grant)) return grant_has_ended();
  if (client_.session.loop().now() < trusted_until_) return {};
  return permits.check(own_, ObjectKind::directory, kRead, client_.deadline());
}

}  // namespace wick::mount
