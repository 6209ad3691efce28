// Cached permission. Bytes never change, but capabilities get revoked, so whoever serves an object that is
// not its own asks here first. A verdict is reused only under the lease of the object's group, and `revoke`
// and `destroy` wait for that lease.
#pragma once

#include <functional>
#include <memory>
#include <span>

#include "client/leases/removed_accounts.h"
#include "protocol/cluster.h"
#include "wick/session.h"

namespace wick {

class Permits {
 public:
  static std::unique_ptr<Permits> create(Session& session);
  virtual ~Permits() = default;

  // Succeeds if the capability is valid now, is for a system object of that kind, and has the rights. Blocks
  // only when no verdict is cached; checks that wait at the same time share one call for each group.
  virtual Result<void> check(const Capability& capability, ObjectKind kind, Rights needed,
                             Instant deadline) = 0;
  // The same for a visitor pass that was shown at `port`.
  enum class Visitors : uint8_t { users, users_and_processors };
  virtual Result<void> check_visitor(const Capability& pass, const Port& port, Instant deadline,
                                     Visitors welcome = Visitors::users) = 0;
  // Starts fetching verdicts that `check` will soon need. Never blocks.
  virtual void prefetch(std::span<const Capability> capabilities) = 0;

  // Whether a verdict is cached. It counts only while its group's lease runs.
  virtual bool known(const Capability& capability) const = 0;
  // Caches a verdict that the present lease covers.
  virtual void remember(const Capability& capability) = 0;

  // On a server, after a `check` has succeeded, it has every account and grant that the object's group knows
  // to have ended. Any other node hears of those that end while it has a lease.
  RemovedAccounts removed;
  // Set on servers, so that one verdict does for all users. It gives a genuine capability's twin that has no
  // grant, or else the capability itself.
  std::function<Capability(const Capability&)> without_grant;
};

}  // namespace wick
