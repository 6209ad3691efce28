// One claimant's locks of one kind on one file.
//
// The servers grant ranges to the claimant, often the whole file, and it shares those among its own owners
// with no call. A recall cuts the grant down to what the owners hold. So what they hold is always within the
// grant, and the grant within what the servers have on record.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <span>

#include "client/claims/claim.h"
#include "protocol/lock_ranges.h"

namespace wick {

class FileLock {
 public:
  using Owner = uint64_t;
  using Kind = proto::LockRequest::Kind;
  // Numbers of waits for locks, which are passed from holders to waiters so that those can find deadlocks.
  using Waits = std::set<uint64_t>;
  using GivesUp = std::function<bool(const Waits& ahead)>;

  struct Obstacle {
    LockRange range;
    std::optional<Owner> owner = std::nullopt;  // None if it is another claimant's.
  };

  struct Hooks {
    // Blocks until the unlocks that have been asked for already are done.
    std::function<void()> finish_unlocks = [] {};
    // These owners have lost their locks, and must be kept from changing anything. Never blocks.
    std::function<void(const std::vector<Owner>&)> lost = [](const auto&) {};
    // The owners who hold their locks through a share that has ended. It may block.
    std::function<std::vector<Owner>()> cut_off = [] { return std::vector<Owner>(); };
    // What to tell those who wait for this owner. Never blocks.
    std::function<Waits(Owner)> waits_ahead = [](Owner) { return Waits(); };
  };

  // The client must be a claimant's.
  FileLock(const Client& client, uint64_t serial, Kind kind, Hooks hooks);
  ~FileLock();

  // Gives the owner the range in its mode, unless another's lock is in the way and it does not wait. Blocks,
  // and may be cancelled. `copy` says which copy of the file the owner could write as memory, and is 0 for
  // none. While it waits, `gives_up` is asked again and again, and may block.
  //
  // An owner that fails to get an exclusive lock on a file that it could map, and then waits for a shared
  // one, trusts the holder to have kept the file valid, as LMDB does. So it fails if a holder is revoked in
  // between.
  Result<std::optional<Obstacle>> lock(Owner owner, const LockRange& range, bool wait, uint64_t copy = 0,
                                       const GivesUp& gives_up = nullptr);
  // Returns what would be in the way of that lock, without taking it. `ignored` is as in `LockRequest`.
  Result<std::optional<Obstacle>> test(Owner owner, const LockRange& range,
                                       std::span<const uint64_t> ignored = {});

  LockRanges held_by(Owner owner) const;
  // Cuts the owner's locks down to these ranges. Never blocks.
  void limit(Owner owner, const LockRanges& ranges);
  // Whether an owner's next call may still rest on a try that has failed.
  bool has_turned_away() const { return !turned_away_.empty(); }
  bool in_use() const { return !owners_.empty(); }
  uint64_t serial() const { return serial_; }
  Kind kind() const { return kind_; }

  // For a file that the owners share as memory, which no other machine can see. From now on the claimant has
  // all of the file to itself while any of them has a lock, and so has one copy among its owners. A claimant
  // that finds such a holder in its way does likewise, since it hears of its own owners' writes only much
  // later.
  void keep_whole() { whole_ = true; }
  bool is_kept_whole() const { return whole_; }

  // Others' changes may carry it, as in `Login::locks`.
  uint64_t claim() const { return claim_->id(); }
  // For a claim that others carry, and may for days. It is released as soon as no owner has a lock, since its
  // revocation would refuse their changes even then.
  void release_once_idle() { is_carried_ = true; }

  // Finds out in the background whether the locks in use still stand, if that is due. Never blocks.
  void check();
  // The same, but blocks until it is known or the deadline has passed.
  void check_by(Instant deadline);

 private:
  Result<std::optional<Obstacle>> take(Owner owner, const LockRange& range, bool wait, uint64_t copy,
                                       std::optional<uint64_t> trusts_since, const GivesUp& gives_up);
  Waits waits_ahead(std::optional<Owner> owner, const LockRange& range) const;
  LockRanges held() const;
  std::optional<Obstacle> local_obstacle(Owner owner, const LockRange& range, uint64_t copy = 0) const;
  Result<proto::LockReply> ask(const LockRange& range, proto::LockRequest::Patience patience, uint64_t place,
                               std::span<const uint64_t> ignored = {});
  proto::RecallReply recalled(const proto::RecallRequest& request);
  void take_new_claim();
  void lose();
  // False if no owner is left, and the claim has been lost.
  bool drop_those_cut_off();
  bool is_unsettled() const;
  Result<void> call_off_changes(Instant deadline);

  Client client_;
  uint64_t serial_;
  Kind kind_;
  Hooks hooks_;
  std::map<Owner, LockRanges> owners_;  // No owner in this map has an empty set of ranges.
  std::map<Owner, uint64_t> copies_;    // Only of those that have a lock and a copy.
  uint64_t last_revoked_ = 0;           // As in `LockReply`.
  // Those whose last call was a try for an exclusive lock that failed, with `last_revoked_` as it was then.
  std::map<Owner, uint64_t> turned_away_;
  LockRanges granted_;
  bool whole_ = false;
  bool is_carried_ = false;
  bool unlocked_in_doubt_ = false;
  // The lock has been recalled since the last grant, so ranges that no owner holds are given back.
  bool wanted_elsewhere_ = false;
  uint64_t recalled_through_ = 0;  // A grant with this ticket or an earlier one has been given back.
  uint64_t requests_ = 0;
  std::set<uint64_t> asking_;  // The numbers of the requests on their way.
  Signal changed_;
  std::unique_ptr<Claim> claim_;
};

}  // namespace wick
