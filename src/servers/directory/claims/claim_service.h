// The `Claims` service of one name group: grants locks, and confirms and releases claims of any kind.
#pragma once

#include <map>

#include "protocol/claim.wick.h"
#include "protocol/lock_ranges.h"
#include "servers/directory/name_group.h"

namespace wick::directory {

class ClaimService : public proto::ClaimsService {
 public:
  explicit ClaimService(NameGroup& names) : proto::ClaimsService(names.keys().mint()), names_(names) {}

 private:
  // Those who wait for one file's locks. It is only in the leader's memory, so a failover may reorder them.
  struct Queue {
    struct Waiter {
      LockRange wanted;
      Signal* turn;
    };
    std::multimap<uint64_t, Waiter> waiters;  // By place.
  };

  Result<void> verify(Call& call) override;
  Result<proto::LockReply> lock(Call& call, const proto::LockRequest& request) override;
  Result<proto::Nothing> release(Call& call, const proto::ClaimIds& request) override;
  Result<proto::Confirmation> confirm(Call& call, const proto::ClaimIds& request) override;
  Result<proto::Nothing> amend(Call& call, const proto::ClaimTerms& request) override;
  Result<proto::Nothing> call_off(Call& call, const proto::ClaimIds& request) override;

  // These three set `is_memory` if any holder says so.
  Result<proto::LockReply> wait_in_turn(const stored::Claim& claim, const proto::LockRequest& request,
                                        bool& is_memory);
  Result<proto::LockReply> try_lock(const stored::Claim& claim, const proto::LockRequest& request,
                                    bool& is_memory);
  // Asks each holder that is in the way which ranges it really uses. Returns the lock of one that is still in
  // the way.
  Result<std::optional<LockRange>> recall_holders(const stored::Claim& claim,
                                                  const proto::LockRequest& request,
                                                  stored::LockChange& change, bool& is_memory,
                                                  std::set<uint64_t>& waits_ahead);

  NameGroup& names_;
  std::map<std::pair<uint64_t, stored::Claim::Kind>, Queue> queues_;
};

}  // namespace wick::directory
