// Tells whether a job has kept every lock that it used while a handler ran. Only changes carry their locks,
// so a handler that merely reads could otherwise answer with the next holder's half-made changes.
#pragma once

#include <list>
#include <memory>
#include <set>

#include "wick/session.h"

namespace wick {

// `fenced` if one of those claims has been revoked. Blocks, unless there are none.
Result<void> confirm_locks(Session& session, const std::set<uint64_t>& claims, Instant deadline);

class LockWatch {
 public:
  // With no claimant there are no locks.
  LockWatch(Session& session, std::shared_ptr<Claimant> claimant);
  LockWatch(const LockWatch&) = delete;
  ~LockWatch();

  Result<void> confirm(Instant deadline) const;

 private:
  Session& session_;
  std::shared_ptr<Claimant> claimant_;
  std::list<std::set<uint64_t>>::iterator used_;
};

}  // namespace wick
