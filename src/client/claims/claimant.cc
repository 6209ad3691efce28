#include "client/claims/claimant.h"

#include <algorithm>
#include <ranges>

#include "client/claims/claims.h"
#include "client/leases/output_gate.h"
#include "platform/thread.h"
#include "protocol/revoked_lock.h"

namespace wick {

uint64_t random_claim_id(Loop& loop) {
  uint64_t id = 0;
  loop.fill_random({reinterpret_cast<uint8_t*>(&id), sizeof id});
  return id | 1;
}

Client Claimant::for_client(Client client) {
  client.claimant = std::make_shared<Claimant>(client.session);
  if (const auto& gate = client.login.gate; gate && gate->claimant.expired())
    gate->claimant = client.claimant;
  return client;
}

Claimant::Claimant(Session& session)
    : session_(session), loop_(session.loop()), id_(random_claim_id(loop_)), change_ended_(loop_) {}

Claimant::Operation::Operation(Claimant& claimant, std::function<bool()> is_fenced)
    : claimant_(claimant),
      place_(claimant.operations_.emplace(&Thread::current(), this)),
      is_fenced_(std::move(is_fenced)) {}

void Claimant::fence_operations(const Error& cause) {
  for (Operation* operation : operations_ | std::views::values) {
    if (operation->is_fenced_()) operation->refusal_ = cause;
  }
}

void Claimant::use_lock(uint64_t claim, bool in_use) {
  if (in_use) {
    locks_in_use_.insert(claim);
    for (std::set<uint64_t>& used : watched_) used.insert(claim);
  } else {
    locks_in_use_.erase(claim);
  }
}

Result<void> Claimant::send_change(const proto::ChangeOrigin& origin,
                                   const std::function<Result<void>(const proto::ChangeOrigin&)>& send) {
  // Each turn but the last has waited for the servers, and has ended the use of one lock.
  for (;;) {
    WICK_TRY(check_not_fenced());
    const std::set<uint64_t> locks = locks_in_use_;
    Result<void> outcome = send_under(locks, origin, send);
    if (outcome) return outcome;
    const auto revoked =
        std::ranges::find_if(locks, [&](uint64_t claim) { return is_refusal_for(outcome.error(), claim); });
    if (revoked == locks.end()) return outcome;
    refused_.insert(*revoked);
    if (notice_refusal_) notice_refusal_();
    // Only an operation can say whether the change is a holder's or a bystander's.
    if (locks_in_use_.contains(*revoked) || !is_in_operation()) return outcome;
  }
}

bool Claimant::is_in_operation() const { return operations_.contains(&Thread::current()); }

Result<void> Claimant::check_not_fenced() const {
  if (refusal_) return fail(*refusal_);
  for (auto [each, end] = operations_.equal_range(&Thread::current()); each != end; ++each) {
    if (each->second->refusal_) return fail(*each->second->refusal_);
  }
  return {};
}

Result<void> Claimant::send_under(const std::set<uint64_t>& locks, proto::ChangeOrigin origin,
                                  const std::function<Result<void>(const proto::ChangeOrigin&)>& send) {
  if (locks.empty()) return send(origin);
  origin.mutable_locks()->Add(locks.begin(), locks.end());
  origin.set_mark(random_claim_id(loop_));
  const auto sending = sending_.emplace(++changes_, locks).first;
  Result<void> outcome = fail(Code::outcome_unknown);
  const Finally end([&] {
    if (!outcome && outcome.error().code == Code::outcome_unknown) {
      for (const uint64_t claim : sending->second) in_doubt_[claim].insert(origin.mark());
    }
    sending_.erase(sending);
    change_ended_.notify_all();
  });
  outcome = send_in_present_era(locks, origin, send);
  return Result<void>(outcome);
}

Result<void> Claimant::send_in_present_era(
    const std::set<uint64_t>& locks, proto::ChangeOrigin& origin,
    const std::function<Result<void>(const proto::ChangeOrigin&)>& send) {
  for (Claims& claims = session_.claims();;) {
    origin.set_era_of_locks(claims.era_of(locks));
    Result<void> outcome = send(origin);
    if (outcome || outcome.error().code != Code::fenced ||
        !outcome.error().message.contains(kLocksOfAnEarlierEra))
      return outcome;
    for (const uint64_t lock : locks) {
      if (!WICK_TRY(claims.has_survived(lock))) return fail(revoked_lock(lock));
    }
    if (claims.era_of(locks) <= origin.era_of_locks()) return outcome;
  }
}

Result<void> Claimant::call_off_changes(uint64_t claim,
                                        const std::function<Result<void>(const proto::ClaimIds&)>& send) {
  constexpr size_t kMostAtOnce = 1024;
  while (in_doubt_.contains(claim)) {
    proto::ClaimIds marks;
    for (const uint64_t mark : in_doubt_[claim] | std::views::take(kMostAtOnce)) marks.add_ids(mark);
    WICK_TRY(send(marks));
    for (auto& [unused, left] : in_doubt_) {
      for (const uint64_t mark : marks.ids()) left.erase(mark);
    }
    std::erase_if(in_doubt_, [](const auto& each) { return each.second.empty(); });
  }
  return {};
}

void Claimant::wait_for_changes() {
  change_ended_.wait_for(
      [this, last = changes_] { return sending_.empty() || sending_.begin()->first > last; });
}

bool Claimant::is_sending_under(uint64_t claim) const {
  return std::ranges::any_of(sending_, [&](const auto& change) { return change.second.contains(claim); });
}

}  // namespace wick
