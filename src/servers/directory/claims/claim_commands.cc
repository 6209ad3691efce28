#include "servers/directory/claims/claim_commands.h"

#include <algorithm>

#include "protocol/gates.h"
#include "protocol/lock_ranges.h"
#include "protocol/revoked_lock.h"
#include "servers/directory/keys.h"
#include "servers/directory/reading.h"
#include "servers/directory/steps.h"

namespace wick::directory {
namespace {

constexpr uint32_t kFirstFormatWithLapsedReservations = 4;

// The holder may yet use such a claim, unless its name has been used meanwhile. A pending version's writer
// may not have begun or finished, so nobody else may name it.
bool only_lapses(const stored::Claim& claim, uint32_t format) {
  if (format < kFirstFormatWithLapsedReservations) return claim.has_pending() && !claim.lapsed();
  return claim.has_pending() || (claim.kind() == stored::Claim::RESERVATION && !reserves_all(claim));
}

void shrink(ClaimTable& claims, Transaction& transaction, const stored::LockChange::Shrink& shrink) {
  const stored::Claim* found = claims.find(shrink.id());
  // The holder's answer applies only to the grant that it was asked about, and not to a later one.
  if (found == nullptr || found->ticket() != shrink.ticket()) return;
  LockRanges ranges = LockRanges::from_wire(found->ranges());
  ranges.limit_to(LockRanges::from_wire(shrink.ranges()));
  if (ranges.empty()) return claims.erase(transaction, shrink.id());
  stored::Claim claim = *found;
  *claim.mutable_ranges() = ranges.wire();
  WICK_CHECK(claims.put(transaction, std::move(claim)).has_value());
}

}  // namespace

void drop_pending(NameGroup& names, Transaction& transaction, const stored::Step& pending) {
  const stored::Entry& entry = pending.put().entry();
  names.catalogue().drop_reference(transaction, entry.object(), reference_of(entry));
}

void release_claim(NameGroup& names, Transaction& transaction, uint64_t id) {
  const stored::Claim* claim = names.claims().find(id);
  if (claim == nullptr) return;
  // A step that is held may be about to name it, and must not fail.
  if (claim->staged()) {
    const auto directory = find_directory(transaction, claim->object());
    if (directory && is_held(*directory, claim->name())) return;
  }
  if (claim->has_pending()) drop_pending(names, transaction, claim->pending());
  names.claims().erase(transaction, id);
  names.released();
}

Result<void> revoke_claims(NameGroup& names, Transaction& transaction, const proto::ClaimIds& claims,
                           uint32_t format, bool is_silent) {
  // Pending versions are named first, since they may use the reservations.
  for (const uint64_t id : claims.ids()) {
    const stored::Claim* claim = names.claims().find(id);
    if (claim != nullptr && is_silent && is_lock(*claim))
      transaction.put(key::last_revoked_lock(claim->object()), big_endian(id));
    if (claim == nullptr || !claim->has_pending() || claim->lapsed() || claim->lapses()) continue;
    if (!is_silent && claim->pending().put().entry().size() == 0) continue;
    stored::Step step = claim->pending();
    names.claims().erase(transaction, id);
    Steps steps(names, transaction, format);
    Result<void> named = steps.run(step);
    if (!named && named.error().code != Code::busy) {
      // The name has changed since, or its directory has been revoked, so the version can only go into its
      // history.
      const auto directory = find_directory(transaction, step.object());
      if (directory && is_open(Gate::versions_outlast_revocations, transaction.version()))
        step.set_generation(directory->generation());
      step.clear_if_version();
      step.mutable_put()->set_unfinished(true);
      named = steps.run(step);
    }
    if (!named && named.error().code == Code::busy) return named;
    if (!named) drop_pending(names, transaction, step);
  }
  for (const uint64_t id : claims.ids()) {
    const stored::Claim* claim = names.claims().find(id);
    if (claim == nullptr || !only_lapses(*claim, format)) {
      release_claim(names, transaction, id);
      continue;
    }
    stored::Claim lapsed = *claim;
    lapsed.set_lapsed(true);
    lapsed.clear_hides();
    lapsed.clear_silence();
    WICK_TRY(names.claims().put(transaction, std::move(lapsed)));
  }
  return {};
}

void amend_claim(ClaimTable& claims, Transaction& transaction, const proto::ClaimTerms& terms) {
  const stored::Claim* found = claims.find(terms.id());
  if (found == nullptr || !found->has_pending() || found->number() >= terms.number()) return;
  stored::Claim claim = *found;
  claim.set_number(terms.number());
  claim.set_lapses(terms.lapses());
  WICK_CHECK(claims.put(transaction, std::move(claim)).has_value());
}

void note_silence(ClaimTable& claims, Transaction& transaction, const stored::Silence& silence) {
  const stored::Claim* found = claims.find(silence.id());
  if (found == nullptr || found->ticket() != silence.ticket()) return;
  stored::Claim claim = *found;
  *claim.mutable_silence() = silence;
  if (silence.nanoseconds() == 0) claim.clear_silence();
  WICK_CHECK(claims.put(transaction, std::move(claim)).has_value());
}

void end_lapsed_claims(NameGroup& names, Transaction& transaction, const stored::Step& change) {
  for (const stored::Claim* claim : names.claims().in_directory(change.object(), change.name())) {
    if (claim->lapsed() && !claim->staged()) release_claim(names, transaction, claim->id());
  }
}

void end_lapsed_reservations(ClaimTable& claims, Transaction& transaction, const stored::Step& take) {
  if (take.claim().kind() != stored::Claim::RESERVATION && take.claim().kind() != stored::Claim::DIRECTORY)
    return;
  for (const stored::Claim* claim : claims.in_directory(take.object(), take.name())) {
    const bool is_rival = claim->claimant() != take.claimant() || !take.name().empty();
    if (claim->lapsed() && claim->kind() == stored::Claim::RESERVATION && is_rival)
      claims.erase(transaction, claim->id());
  }
}

void end_watches(NameGroup& names, Transaction& transaction, const stored::Step& change) {
  if (change.name().empty() || change.put().unfinished()) return;
  for (const stored::Claim* claim : names.claims().in_directory(change.object(), change.name())) {
    if (is_watch(*claim) && claim->claimant() != change.claimant())
      names.claims().erase(transaction, claim->id());
  }
}

void fence_locks(Transaction& transaction, const proto::ClaimIds& locks) {
  for (const uint64_t id : locks.ids()) transaction.put(key::revoked_lock(id), {});
}

Result<void> check_lock(View& view, uint64_t id) {
  if (!view.get(key::revoked_lock(id))) return {};
  return fail(revoked_lock(id));
}

Result<std::string> change_lock(ClaimTable& claims, Transaction& transaction,
                                const stored::LockChange& change) {
  for (const auto& each : change.shrinks()) shrink(claims, transaction, each);
  proto::LockReply reply;
  if (!change.has_grant()) return reply.SerializeAsString();
  stored::Claim claim = change.grant();
  WICK_TRY(check_lock(transaction, claim.id()));

  const LockRange wanted = LockRange::from_wire(claim.ranges(0));
  LockRanges own;
  // The whole file is granted as far as nobody else has it, so that the holder's next locks need no call.
  LockMode spare = wanted.mode;
  for (const stored::Claim* other : claims.on_lock(claim.kind(), claim.object())) {
    LockRanges ranges = LockRanges::from_wire(other->ranges());
    if (other->id() == claim.id()) {
      own = std::move(ranges);
    } else if (ranges.obstacle_to(wanted)) {
      return reply.SerializeAsString();
    } else {
      spare =
          std::min(spare, ranges.obstacle_to({.mode = LockMode::shared}) ? LockMode::none : LockMode::shared);
    }
  }
  LockRanges granted({.mode = spare});
  granted.set(wanted);
  own.add(granted);
  if (own.size() > 2 * LockRanges::kMost) return fail(Code::no_space, "the file has too many locks");
  *claim.mutable_ranges() = own.wire();
  WICK_TRY(claims.put(transaction, std::move(claim)));
  *reply.mutable_granted() = granted.wire();
  reply.set_ticket(transaction.index());
  return reply.SerializeAsString();
}

}  // namespace wick::directory
