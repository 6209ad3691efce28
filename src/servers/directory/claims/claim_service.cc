#include "servers/directory/claims/claim_service.h"

#include <algorithm>
#include <ranges>

#include "client/claims/claimant.h"
#include "servers/common/pass_check.h"
#include "servers/directory/claims/claim_commands.h"
#include "servers/directory/keys.h"
#include "servers/directory/reading.h"

namespace wick::directory {
namespace {

using proto::LockRequest;

constexpr size_t kRecallsAtOnce = 256;
constexpr int kMostIds = 8192;
// A waiter is answered after this long, so that one that has gone does not stay in the queue.
constexpr Duration kLongestWait = 3s;

}  // namespace

Result<void> ClaimService::verify(Call& call) {
  if (call.operation != kLockCall && call.operation != kCallOffCall) return {};
  return check_pass(names_.context(), call.capability, ObjectKind::file_pass, 0);
}

Result<proto::LockReply> ClaimService::lock(Call& call, const LockRequest& request) {
  if (lock_group(request.file()) != names_.id() || request.wanted().start() >= request.wanted().end())
    return fail(Code::invalid, "the lock is not one of this group's");
  if (request.ignored_size() > (request.patience() == LockRequest::TEST ? kMostIds : 0))
    return fail(Code::invalid, "only a test can ignore others' locks");
  const auto kind =
      request.kind() == LockRequest::FLOCK ? stored::Claim::FLOCK_LOCK : stored::Claim::FCNTL_LOCK;
  stored::Claim claim = WICK_TRY(new_claim(call, request.terms(), request.claimant(), kind));
  if (request.has_fence()) *claim.mutable_fence() = request.fence();
  claim.set_object(request.file());
  claim.set_number(request.number());
  *claim.add_ranges() = request.wanted();
  ++names_.loop().counter("lock_requests_total");
  bool is_memory = false;
  Result<proto::LockReply> reply = request.patience() == LockRequest::WAIT
                                       ? wait_in_turn(claim, request, is_memory)
                                       : try_lock(claim, request, is_memory);
  if (!reply) return reply;
  reply->set_is_memory(is_memory);
  reply->set_last_revoked(WICK_TRY(names_.group().query([&](View& view) -> Result<uint64_t> {
    return number_at(view, key::last_revoked_lock(request.file()));
  })));
  return reply;
}

Result<proto::LockReply> ClaimService::wait_in_turn(const stored::Claim& claim, const LockRequest& request,
                                                    bool& is_memory) {
  Loop& loop = names_.loop();
  const LockRange wanted = LockRange::from_wire(request.wanted());
  const uint64_t place = request.place() != 0 ? request.place() : WICK_TRY(names_.group().latest_index());
  const std::pair key(claim.object(), claim.kind());
  auto& waiters = queues_[key].waiters;
  Signal turn(loop);
  const auto own = waiters.emplace(place, Queue::Waiter{wanted, &turn});
  const Finally leave([&] {
    waiters.erase(own);
    for (const auto& [unused, waiter] : waiters) waiter.turn->notify_all();
    if (waiters.empty()) queues_.erase(key);
  });
  const auto first_in_line = [&] {
    return request.holds_some() || std::none_of(waiters.begin(), own, [&](const auto& earlier) {
             return earlier.second.wanted.conflicts_with(wanted);
           });
  };
  // A waiter whose turn has not come still tries once, so that the order of the queue cannot cause a
  // deadlock.
  const Instant give_up = loop.now() + kLongestWait;
  turn.wait_for(first_in_line, give_up);
  for (;;) {
    proto::LockReply reply = WICK_TRY(try_lock(claim, request, is_memory));
    reply.set_place(place);
    if (!reply.has_obstacle() || loop.now() >= give_up) return reply;
  }
}

Result<proto::LockReply> ClaimService::try_lock(const stored::Claim& claim, const LockRequest& request,
                                                bool& is_memory) {
  for (const Instant give_up = names_.loop().now() + kLongestWait; names_.loop().now() < give_up;) {
    stored::DirectoryCommand command;
    stored::LockChange& change = *command.mutable_change_lock();
    std::set<uint64_t> waits_ahead;
    const std::optional<LockRange> obstacle =
        WICK_TRY(recall_holders(claim, request, change, is_memory, waits_ahead));
    const bool asks = !obstacle && request.patience() != LockRequest::TEST;
    if (asks) *change.mutable_grant() = claim;
    proto::LockReply reply;
    if (asks || !change.shrinks().empty())
      reply = parse_record<proto::LockReply>(WICK_TRY(names_.commit(std::move(command))));
    if (obstacle) *reply.mutable_obstacle() = obstacle->wire();
    for (const uint64_t wait : waits_ahead | std::views::take(kMostWaitsAhead)) reply.add_waits_ahead(wait);
    reply.set_good_for(names_.recalls().good_for(claim.claimant()).count());
    if (!asks || !reply.granted().empty()) return reply;
  }
  return held_up();
}

Result<std::optional<LockRange>> ClaimService::recall_holders(const stored::Claim& claim,
                                                              const LockRequest& request,
                                                              stored::LockChange& change, bool& is_memory,
                                                              std::set<uint64_t>& waits_ahead) {
  const LockRange wanted = LockRange::from_wire(request.wanted());
  std::vector<stored::Claim> holders;
  WICK_TRY(names_.group().read([&](View& /*view*/) -> Result<void> {
    for (const stored::Claim* other : names_.claims().on_lock(claim.kind(), claim.object())) {
      if (other->id() != claim.id() && LockRanges::from_wire(other->ranges()).obstacle_to(wanted))
        holders.push_back(*other);
    }
    return {};
  }));
  std::optional<LockRange> obstacle;
  WICK_TRY(parallel_for(names_.loop(), holders.size(), kRecallsAtOnce, [&](size_t index) -> Result<void> {
    const stored::Claim& holder = holders[index];
    proto::RecallRequest recall;
    recall.set_ticket(holder.ticket());
    recall.set_number(holder.number());
    *recall.mutable_wanted() = request.wanted();
    recall.set_waits(request.patience() == LockRequest::WAIT);
    const proto::RecallReply reply = WICK_TRY(names_.recalls().ask(holder, std::move(recall)));
    is_memory |= reply.is_memory();
    for (const uint64_t wait : reply.waits_ahead() | std::views::take(kMostWaitsAhead))
      waits_ahead.insert(wait);
    const LockRanges had = LockRanges::from_wire(holder.ranges());
    LockRanges kept = LockRanges::from_wire(reply.ranges());
    kept.limit_to(had);
    const bool is_ignored = std::ranges::count(request.ignored(), mark_of(holder.claimant())) > 0;
    if (const auto still = kept.obstacle_to(wanted); still && !is_ignored) obstacle = still;
    if (kept == had) return {};
    stored::LockChange::Shrink& shrink = *change.add_shrinks();
    shrink.set_id(holder.id());
    shrink.set_ticket(holder.ticket());
    *shrink.mutable_ranges() = kept.wire();
    return {};
  }));
  return obstacle;
}

Result<proto::Nothing> ClaimService::release(Call& /*call*/, const proto::ClaimIds& request) {
  if (request.ids_size() > kMostIds) return fail(Code::too_large, "too many claims are released at once");
  stored::DirectoryCommand command;
  WICK_TRY(names_.group().read([&](View& /*view*/) -> Result<void> {
    for (const uint64_t id : request.ids()) {
      if (names_.claims().find(id) != nullptr) command.mutable_release_claims()->add_ids(id);
    }
    return {};
  }));
  if (command.has_release_claims()) WICK_TRY(names_.commit(std::move(command)));
  return proto::Nothing();
}

Result<proto::Confirmation> ClaimService::confirm(Call& call, const proto::ClaimIds& request) {
  if (request.ids_size() > kMostIds) return fail(Code::too_large, "too many claims are confirmed at once");
  WICK_TRY(names_.recalls().end_silence(request.claimant()));
  return names_.group().query([&](View& view) -> Result<proto::Confirmation> {
    proto::Confirmation reply;
    reply.set_era(names_.context().replicas.era());
    for (const uint64_t id : request.ids()) {
      const stored::Claim* claim = names_.claims().find(id);
      claim != nullptr ? names_.recalls().heard_from(*claim, call.from) : reply.add_lost(id);
      if (!check_lock(view, id)) reply.add_revoked(id);
    }
    reply.set_good_for(names_.recalls().good_for(request.claimant()).count());
    return reply;
  });
}

Result<proto::Nothing> ClaimService::amend(Call& /*call*/, const proto::ClaimTerms& request) {
  const bool exists = WICK_TRY(names_.group().query(
      [&](View& /*view*/) -> Result<bool> { return names_.claims().find(request.id()) != nullptr; }));
  stored::DirectoryCommand command;
  proto::ClaimTerms& terms = *command.mutable_amend_claim();
  terms.set_id(request.id());
  terms.set_number(request.number());
  terms.set_lapses(request.lapses());
  if (exists) WICK_TRY(names_.commit(std::move(command)));
  ++names_.loop().counter("claims_amended_total");
  return proto::Nothing();
}

Result<proto::Nothing> ClaimService::call_off(Call& /*call*/, const proto::ClaimIds& request) {
  if (request.ids_size() > kMostIds) return fail(Code::too_large, "too many changes are called off at once");
  WICK_TRY(names_.recalls().fence_everywhere(request));
  return proto::Nothing();
}

}  // namespace wick::directory
