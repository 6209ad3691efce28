#include "mount/drafts/output_claims.h"

#include <ranges>

#include "client/claims/claimant.h"
#include "client/claims/claims.h"
#include "client/claims/name_claim.h"
#include "mount/drafts/patience.h"
#include "mount/tree.h"

namespace wick::mount {
namespace {

// Two tasks' commits may each need a name that the other holds.
constexpr Duration kLongestHold = 10s;

}  // namespace

void OutputClaims::add(const Target& name) {
  if (const auto [at, is_new] = names_.try_emplace(key_of(name), name); is_new)
    std::ignore = claim(at->second, kPatienceWithClaims);
}

Moment OutputClaims::unseen_since(const PlaceKey& name) const {
  const auto found = names_.find(name);
  return found != names_.end() && found->second.stands ? found->second.granted_at : UINT64_MAX;
}

Result<void> OutputClaims::claim(Name& name, Duration timeout) {
  const auto recalled = [this, &name](const proto::RecallRequest& request) {
    if (!request.for_change() && !name.is_held && tree_.brackets.are_free(key_of(name.target)))
      return Claim::answer(proto::RecallReply::KEPT);
    const auto is_let_go = [&] { return !name.is_held; };
    changed_.wait_for(is_let_go, tree_.loop.now() + trial_hold_);
    // The servers give up a recall sooner than this, and begin another.
    if (is_committing_ && name.is_held) hold_ends_ = std::min(hold_ends_, tree_.loop.now() + kLongestHold);
    const bool is_free = !is_committing_ || changed_.wait_for(is_let_go, hold_ends_);
    name.stands = false;
    // The servers refuse the changes that carry a claim whose holder disowns it.
    return Claim::answer(is_free ? proto::RecallReply::RELEASED : proto::RecallReply::UNKNOWN);
  };
  Client client = tree_.client;
  client.timeout = timeout;
  name.claim = std::make_unique<Claim>(client, Claim::Handlers{recalled, [&name] { name.stands = false; }});
  name.granted_at = UINT64_MAX;
  name.stands = true;
  Result<void> taken = claim_name(client, *name.claim, name.target.start, name.target.names.front(),
                                  std::nullopt, proto::ClaimTerms::GUARD);
  name.stands &= taken.has_value();
  name.granted_at = tree_.output_looks.now();
  changed_.notify_all();
  return taken;
}

Result<void> OutputClaims::hold(const Target& target) {
  Name& name = names_.try_emplace(key_of(target), target).first->second;
  // A directory that is being given back may be asking for it just now.
  changed_.wait_for([&] { return !name.claim || name.granted_at != UINT64_MAX; });
  if (name.stands)
    std::ignore = tree_.client.session.claims().confirm_held(name.claim->id(), tree_.client.deadline());
  name.is_held = true;
  if (name.stands) return {};
  Result<void> taken = outlast_outage(tree_.loop, [&] { return claim(name, tree_.client.timeout); });
  if (taken || !cannot_be_changed(taken.error())) return taken;
  name.stands = true;
  return {};
}

// All tasks go in one order, so none waits for one that is waiting for it.
Result<void> OutputClaims::hold_all() {
  for (const Name& name : names_ | std::views::values) WICK_TRY(hold(name.target));
  return {};
}

bool OutputClaims::rest_on_held() {
  if (!std::ranges::all_of(names_ | std::views::values, &Name::stands)) {
    trial_hold_ = std::min(2 * trial_hold_, kLongestHold);
    return false;
  }
  is_committing_ = true;
  for (const Name& name : names_ | std::views::values)
    tree_.client.claimant->use_lock(name.claim->id(), true);
  return true;
}

void OutputClaims::let_go() {
  for (Name& name : names_ | std::views::values) name.is_held = false;
  changed_.notify_all();
}

void OutputClaims::end() {
  Claimant& claimant = *tree_.client.claimant;
  for (const Name& name : names_ | std::views::values) {
    claimant.use_lock(name.claim->id(), false);
    claimant.is_in_doubt(name.claim->id()) ? name.claim->abandon() : name.claim->release_soon();
  }
  let_go();
}

}  // namespace wick::mount
