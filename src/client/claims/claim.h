// The holder's side of one claim: a lease on a name, a directory or a lock, which lasts until it is released
// or until its holder fails to answer a recall. Holding one commits nothing.
#pragma once

#include <functional>
#include <map>
#include <memory>

#include "protocol/claim.pb.h"
#include "protocol/cluster.h"
#include "wick/session.h"

namespace wick {

class Claim {
 public:
  struct Handlers {
    // Runs on a thread of the claim's, and may block. It must not destroy the claim.
    std::function<proto::RecallReply(const proto::RecallRequest&)> recalled;
    // Called when the servers are found to have revoked it. Never blocks, nor destroys any claim.
    std::function<void()> lost = {};
  };

  Claim(const Client& client, Handlers handlers);
  Claim(const Claim&) = delete;
  Claim& operator=(const Claim&) = delete;
  // Has it released in the background.
  ~Claim();

  uint64_t id() const { return id_; }
  // For a call that may take the claim.
  proto::ClaimTerms terms() const;
  // Notes that this group has been asked for the claim, and so may have it on record.
  void asked_of(GroupId group) { group_ = group; }
  // The servers have granted it, and will not revoke it for this long after it was asked for.
  void granted(Instant asked, Duration good_for);
  // The servers have it on record no longer, or never will.
  void ended();
  // Ends the claim without releasing it, for a holder whose changes may still be on their way. The servers
  // then revoke it for whoever wants it next, and so refuse those changes.
  void abandon();

  // Blocks until the servers have dropped it.
  Result<void> release();
  // Releases it in the background.
  void release_soon();

  // The time until which the claim cannot have been revoked. If that is soon, this asks the servers again in
  // the background.
  Instant safe_until();

  // Asks the servers, and blocks.
  Result<bool> is_on_record();

  static proto::RecallReply answer(proto::RecallReply::Answer answer);

 private:
  friend class Claims;

  struct Round;

  void extend(Instant asked, Duration good_for);

  Session& session_;
  Duration timeout_;
  uint64_t id_;
  uint64_t claimant_;
  Handlers handlers_;
  std::optional<GroupId> group_;       // Set while the servers may have it on record.
  std::optional<Instant> safe_until_;  // Set while it is held, as far as this node knows.
  uint64_t grants_ = 0;
  uint64_t era_;  // No recovery up to this era can have lost it.
  bool abandoned_ = false;
  bool quiet_ = false;  // It has not been confirmed since the last round of upkeep.
  std::map<uint64_t, std::shared_ptr<Round>> rounds_;  // The recalls that are being answered.
  Threads threads_;
};

}  // namespace wick
