#include "servers/directory/claims/intents.h"

#include <algorithm>

#include "protocol/claim_limits.h"
#include "wick/entry.h"

namespace wick::directory {
namespace {

using stored::Claim;

const Claim* own_intent(const ClaimTable& claims, const stored::Step& step) {
  if (step.put().has_intent()) return &step.put().intent();
  const Claim* claim = claims.find(step.put().output().intent());
  const bool is_for_it = claim != nullptr && is_intent(*claim) && claim->object() == step.object() &&
                         claim->name() == step.name();
  return is_for_it ? claim : nullptr;
}

bool gives_other_bytes(const stored::Step& step) {
  const stored::Step::Put& put = step.put();
  return step.has_remove() ||
         (step.has_put() && !step.has_claim() && !put.unfinished() && !put.amends() && !put.set_attributes());
}

}  // namespace

bool was_written_under(const Claim& claim, const google::protobuf::RepeatedField<uint64_t>& locks) {
  const auto has = [&](uint64_t lock) { return std::ranges::binary_search(claim.locks(), lock); };
  return std::ranges::any_of(locks, [&](uint64_t lock) {
    return lock == kAnyLock ? !claim.locks().empty() : has(lock) || has(kAnyLock);
  });
}

void renew_intent(const ClaimTable& claims, Claim& claim) {
  const Claim* old = claims.find(claim.id());
  if (old == nullptr || !is_intent(*old)) return;
  const bool is_same_write = old->number() == claim.number();
  if (is_same_write) claim.set_ticket(old->ticket());
  // The new write may only have added to the one that was overtaken.
  claim.set_fate(is_same_write || old->fate() >= Claim::REFUSED ? old->fate() : Claim::STANDS);
}

Result<void> check_intent(const ClaimTable& claims, const stored::Step& put) {
  const proto::OutputWrite& write = put.put().output();
  if (write.intent() == 0) return {};
  const Claim* own = own_intent(claims, put);
  if (own == nullptr || own->fate() == Claim::REVOKED)
    return fail(Code::io, "others have gone on without it while its processor was silent");
  // Any other write has a condition of its own, or only appends.
  if (write.is_blind() && own->fate() == Claim::REFUSED)
    return fail(Code::version_conflict, "it was changed elsewhere after this task had written it");
  return {};
}

void copy_intent(const ClaimTable& claims, stored::Step& step) {
  if (const Claim* own = own_intent(claims, step)) *step.mutable_put()->mutable_intent() = *own;
}

bool take_place(ClaimTable& claims, Transaction& transaction, const stored::Step& step) {
  if (!gives_other_bytes(step)) return true;
  const proto::OutputWrite& write = step.put().output();
  Claim own;
  if (const Claim* found = own_intent(claims, step)) own = *found;
  claims.erase(transaction, own.id());
  const bool is_past = own.id() != 0 && !write.is_newer();
  if (is_past && write.is_blind() && own.fate() == Claim::SUPERSEDED) return false;
  for (const Claim* other : claims.in_directory(step.object(), step.name())) {
    if (!is_intent(*other) || other->claimant() == step.claimant()) continue;
    if (is_past && own.ticket() < other->ticket()) continue;
    const bool is_blind = write.is_blind() && !(own.has_looked() && was_written_under(*other, own.locks()));
    const Claim::Fate fate = is_blind ? Claim::SUPERSEDED : Claim::REFUSED;
    if (fate <= other->fate()) continue;
    Claim overtaken = *other;
    overtaken.set_fate(fate);
    WICK_CHECK(claims.put(transaction, std::move(overtaken)).has_value());
  }
  return true;
}

}  // namespace wick::directory
