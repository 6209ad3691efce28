#include "client/claims/claims.h"

#include <algorithm>
#include <ranges>

#include "capability/random_secret.h"
#include "client/locate/locator.h"
#include "protocol/safety_times.h"

namespace wick {
namespace {

using proto::RecallReply;

constexpr size_t kReleasesAtOnce = 1024;
constexpr size_t kMostRounds = 1024;
constexpr Duration kReleasePatience = 30s;
constexpr Duration kLeavingPatience = 200ms;
constexpr Duration kRetryPause = 20ms;
// A claim is confirmed after one to two of these, which leaves a recall the time to follow its holder.
constexpr Duration kUpkeepPeriod = kClaimSilence / 4;
// The servers refuse a confirmation of many more claims than one claimant can hold.
constexpr size_t kMostMentioned = 4096;

}  // namespace

struct Claim::Round {
  explicit Round(Loop& loop) : ended(loop) {}

  Signal ended;
  std::optional<RecallReply> reply;
};

Claims::Claims(Session& session)
    : ClaimHolderService(Mint({})),
      session_(session),
      confirmed_(session.loop()),
      released_(session.loop()),
      clock_stops_(session.loop(), [this](const ClockStop&) { doubt_all(); }),
      threads_(session.loop()) {}

void Claims::add(Claim& claim) {
  claims_[claim.id()] = &claim;
  if (!std::exchange(in_touch_, true)) threads_.spawn([this] { keep_in_touch(); });
}

// The leader recalls a claim where it was last confirmed from. This node may not know that its address has
// changed, or that a new leader has only the address on record, so it confirms even the claims that are idle.
void Claims::keep_in_touch() {
  while (!claims_.empty()) {
    session_.loop().sleep_for(kUpkeepPeriod);
    for (Claim* claim : claims_ | std::views::values) {
      if (claim->group_ && std::exchange(claim->quiet_, true)) confirm_soon(claim->claimant_, *claim->group_);
    }
  }
  in_touch_ = false;
}

void Claims::doubt_all() {
  for (Claim* claim : claims_ | std::views::values) {
    if (claim->safe_until_) claim->safe_until_ = Instant::min();
  }
}

const Port& Claims::port() {
  if (!server_) {
    server_.emplace(session_.kernel(), PortKey::from_secret(random_secret(session_.loop())));
    server_->add(*this);
    // Recalls are answered without a check of the clock. Its only witness may be a leader that is cut off,
    // and that leader's successor must not find this holder silent.
    server_->trust_no_lease([](const Call&) { return true; });
  }
  return server_->port();
}

void Claims::leave() {
  released_.wait_for([&] { return releasing_.empty(); }, session_.loop().now() + kLeavingPatience);
}

Result<void> Claims::release(GroupId group, std::span<const uint64_t> ids, Instant deadline) {
  proto::ClaimIds request;
  request.mutable_ids()->Assign(ids.begin(), ids.end());
  const Port port = WICK_TRY(session_.locator().group_port(group, deadline));
  WICK_TRY(proto::ClaimsStub(session_.kernel()).release({port}, request, {deadline}));
  return {};
}

void Claims::release_soon(GroupId group, uint64_t id) {
  if (!releasing_.contains(group)) threads_.spawn([this, group] { send_releases(group); });
  releasing_[group].insert(id);
}

void Claims::send_releases(GroupId group) {
  for (std::set<uint64_t>& waiting = releasing_[group]; !waiting.empty();) {
    const std::vector ids(waiting.begin(),
                          std::ranges::next(waiting.begin(), kReleasesAtOnce, waiting.end()));
    // If this fails, the claims go when they are next recalled.
    std::ignore = release(group, ids, session_.loop().now() + kReleasePatience);
    for (const uint64_t id : ids) waiting.erase(id);
  }
  releasing_.erase(group);
  released_.notify_all();
}

Result<void> Claims::confirm_held(uint64_t id, Instant deadline) {
  const auto known = [&, asked = session_.loop().now()] {
    const auto found = claims_.find(id);
    return found == claims_.end() || found->second->safe_until() > asked || !found->second->safe_until_;
  };
  if (!confirmed_.wait_for(known, deadline)) return fail(Code::timeout, "the servers did not answer in time");
  return {};
}

uint64_t Claims::era_of(const std::set<uint64_t>& ids) const {
  uint64_t era = UINT64_MAX;
  for (const uint64_t id : ids) era = std::min(era, claims_.contains(id) ? claims_.at(id)->era_ : 0);
  return era;
}

Result<bool> Claims::has_survived(uint64_t id) {
  const auto is_held = [&] {
    return claims_.contains(id) && claims_[id]->safe_until_ && claims_[id]->group_;
  };
  if (!is_held()) return false;
  const Instant deadline = session_.loop().now() + claims_[id]->timeout_;
  while (is_held()) {
    const Result<void> confirmed = confirm(claims_[id]->claimant_, claims_[id]->group_.value_or(0));
    if (confirmed) break;
    if (session_.loop().now() >= deadline) return fail(Code::timeout, confirmed.error().message);
    session_.loop().sleep_for(kRetryPause);
  }
  return is_held();
}

void Claims::confirm_soon(uint64_t claimant, GroupId group) {
  if (!confirming_.emplace(claimant, group).second) return;
  threads_.spawn([this, claimant, group] {
    if (!confirm(claimant, group)) session_.loop().sleep_for(kRetryPause);
    confirming_.erase({claimant, group});
    confirmed_.notify_all();
  });
}

Result<void> Claims::confirm(uint64_t claimant, GroupId group) {
  const Instant deadline = session_.loop().now() + kClaimSilence;
  const Port port = WICK_TRY(session_.locator().group_port(group, deadline));
  proto::ClaimIds request;
  request.set_claimant(claimant);
  std::map<uint64_t, uint64_t> grants;
  for (const auto& [id, claim] : claims_) {
    if (claim->claimant_ != claimant || claim->group_ != group) continue;
    claim->quiet_ = false;
    // The answer matters only for a claim that is relied on. The others are there for the address.
    if (claim->safe_until_) {
      grants[id] = claim->grants_;
    } else if (request.ids_size() - grants.size() >= kMostMentioned) {
      continue;
    }
    request.add_ids(id);
  }
  const Instant sent = session_.loop().now();
  ++session_.loop().counter("claim_confirmations_total");
  const auto reply = WICK_TRY(proto::ClaimsStub(session_.kernel()).confirm({port}, request, {deadline}));
  const std::set lost(reply.lost().begin(), reply.lost().end());
  for (const auto& [id, grants_then] : grants) {
    const auto found = claims_.find(id);
    if (found == claims_.end() || !found->second->safe_until_) continue;
    Claim& claim = *found->second;
    if (!lost.contains(id)) {
      claim.era_ = std::max(claim.era_, reply.era());
      claim.extend(sent, Duration(reply.good_for()));
    } else if (claim.grants_ == grants_then) {
      claim.ended();
      if (claim.handlers_.lost) claim.handlers_.lost();
    }
  }
  if (reply.good_for() <= 0) return fail(Code::timeout, "the servers cannot reach this node");
  return {};
}

Result<RecallReply> Claims::recall(Call& /*call*/, const proto::RecallRequest& request) {
  const auto of_stranger = [&] {
    const auto has_it = [&](const auto& ids) { return ids.contains(request.id()); };
    const bool released = std::ranges::any_of(releasing_ | std::views::values, has_it);
    return Claim::answer(released ? RecallReply::RELEASED : RecallReply::UNKNOWN);
  };
  const auto found = claims_.find(request.id());
  if (found == claims_.end() || found->second->abandoned_) return of_stranger();
  Claim& claim = *found->second;
  // A leader that fails never finishes its rounds of recall, so they would pile up.
  if (claim.rounds_.size() >= kMostRounds) claim.rounds_.clear();
  std::shared_ptr<Claim::Round> round = claim.rounds_[request.round()];
  if (!round) {
    ++session_.loop().counter("claim_recalls_answered_total");
    claim.rounds_[request.round()] = round = std::make_shared<Claim::Round>(session_.loop());
    // It wakes the waiter when the thread ends, even if that is cancelled before it has begun.
    std::shared_ptr<void> running(nullptr, [round](void*) { round->ended.notify_all(); });
    claim.threads_.spawn(
        [&claim, round, running, request] { round->reply = claim.handlers_.recalled(request); });
  }
  round->ended.wait_for([&] { return round->reply || !claims_.contains(request.id()); },
                        session_.loop().now() + kRecallAnsweredWithin);
  if (!claims_.contains(request.id()) || claim.abandoned_) return of_stranger();
  if (!round->reply) return Claim::answer(RecallReply::WORKING);
  claim.rounds_.erase(request.round());
  return *round->reply;
}

}  // namespace wick
