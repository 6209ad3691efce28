// One party that holds claims, such as a mount. Its own calls never recall them, and its changes rest on the
// locks that its programs hold.
#pragma once

#include <cstdint>
#include <functional>
#include <list>
#include <map>
#include <optional>
#include <set>

#include "protocol/directory.pb.h"
#include "wick/session.h"

namespace wick {

class Thread;

// Whoever knows a claim's id can use the claim, so the id comes from the secure source of randomness.
uint64_t random_claim_id(Loop& loop);

// The part of a claimant's id that other nodes may be told.
constexpr uint64_t mark_of(uint64_t claimant) { return claimant << 16; }

class Claimant {
 public:
  // What the present thread is doing for one program. It may wait many times between being allowed and
  // sending its change, and a lock that is lost meanwhile is no longer among those that the change carries.
  class Operation {
   public:
    // `is_fenced` must not block.
    Operation(Claimant& claimant, std::function<bool()> is_fenced);
    Operation(const Operation&) = delete;
    ~Operation() { claimant_.operations_.erase(place_); }

   private:
    friend class Claimant;

    Claimant& claimant_;
    std::multimap<const Thread*, Operation*>::iterator place_;
    std::function<bool()> is_fenced_;
    std::optional<Error> refusal_;
  };

  // A copy of the client that belongs to a new claimant.
  static Client for_client(Client client);
  explicit Claimant(Session& session);

  bool is_in_operation() const;

  uint64_t id() const { return id_; }

  // Each change carries the claims behind the locks in use, and is refused if one has been revoked. That
  // lock is then lost, and the change is sent again without it unless its operation has been fenced.
  void use_lock(uint64_t claim, bool in_use);
  Result<void> send_change(const proto::ChangeOrigin& origin,
                           const std::function<Result<void>(const proto::ChangeOrigin&)>& send);
  // Blocks until the changes that were sent under locks before now have ended.
  void wait_for_changes();
  // Whether a change that carried the claim is on its way.
  bool is_sending_under(uint64_t claim) const;
  // Whether a change was refused because this claim had been revoked.
  bool was_refused_under(uint64_t claim) const { return refused_.contains(claim); }
  // The same, or a change under it has an unknown outcome. Nobody else may have the lock until that change
  // has been called off, or the claim revoked.
  bool is_in_doubt(uint64_t claim) const { return in_doubt_.contains(claim) || was_refused_under(claim); }
  // Has the servers refuse, from now on, changes under this claim whose outcome is unknown. `send` asks them.
  Result<void> call_off_changes(uint64_t claim,
                                const std::function<Result<void>(const proto::ClaimIds&)>& send);
  // `notice` has the locks that were refused give themselves up. It must not block.
  void on_refusal(std::function<void()> notice) { notice_refusal_ = std::move(notice); }

  // The further changes of each operation that is fenced now fail with this.
  void fence_operations(const Error& cause);
  // Every change fails with this from now on.
  void refuse_changes(Error cause) { refusal_ = std::move(cause); }
  const std::optional<Error>& refusal() const { return refusal_; }

  // Counts the changes that have ended, other than taking claims.
  void note_stored() { ++stored_; }
  uint64_t stored() const { return stored_; }

  // Called before another is refused a name that this party has reserved, if it is set. It may block.
  std::function<void(const Capability& directory, const std::string& name)> on_name_wanted;
  // For a job: by each grant that it has in common with a show's other members, that of its own user. A
  // change under the first is refused once the second has ended.
  std::map<GrantId, GrantId> memberships;

 private:
  friend class LockWatch;

  Result<void> check_not_fenced() const;
  Result<void> send_under(const std::set<uint64_t>& locks, proto::ChangeOrigin origin,
                          const std::function<Result<void>(const proto::ChangeOrigin&)>& send);
  Result<void> send_in_present_era(const std::set<uint64_t>& locks, proto::ChangeOrigin& origin,
                                   const std::function<Result<void>(const proto::ChangeOrigin&)>& send);

  Session& session_;
  Loop& loop_;
  uint64_t id_;
  std::set<uint64_t> locks_in_use_;
  std::list<std::set<uint64_t>> watched_;  // For each `LockWatch`, the locks that have been in use during it.
  std::map<uint64_t, std::set<uint64_t>> in_doubt_;  // By lock: the marks of the changes in doubt.
  std::set<uint64_t> refused_;
  std::function<void()> notice_refusal_;
  std::map<uint64_t, std::set<uint64_t>> sending_;  // The locks of each change, by its number.
  std::multimap<const Thread*, Operation*> operations_;
  uint64_t stored_ = 0;
  uint64_t changes_ = 0;
  Signal change_ended_;
  std::optional<Error> refusal_;
};

// The claimant's id that a request carries, or 0 if the client has none.
inline uint64_t claimant_of(const Client& client) { return client.claimant ? client.claimant->id() : 0; }

}  // namespace wick
