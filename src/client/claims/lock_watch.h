// Tells whether a job has kept every lock that it used while a handler ran. Only changes carry their locks,
// so a handler that merely reads could otherwise answer with the next holder's half-made changes.
#pragma once

#include <list>
#include <memory>
#include <set>

#include "wick/session.h"

namespace wick {

class LockWatch {
 public:
  // With no claimant there are no locks.
  LockWatch(Session& session, std::shared_ptr<Claimant> claimant);
  LockWatch(const LockWatch&) = delete;
  ~LockWatch();

  // `fenced` if one has been revoked. Blocks, but only if any was used.
  Result<void> confirm(Instant deadline) const;

 private:
  Session& session_;
  std::shared_ptr<Claimant> claimant_;
  std::list<std::set<uint64_t>>::iterator used_;
};

}  // namespace wick
