#include "servers/directory/claims/recalls.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "protocol/claim.wick.h"
#include "protocol/safety_times.h"
#include "servers/common/callers.h"
#include "servers/directory/name_group.h"
#include "servers/directory/reading.h"

namespace wick::directory {
namespace {

using proto::RecallReply;

constexpr size_t kRecallsAtOnce = 64;
constexpr size_t kMostContested = 1024;
constexpr size_t kMovedBetweenSweeps = 1024;
// After this long with a holder that is still working, the wait goes back to the caller.
constexpr Duration kLongestRecall = 5s;
constexpr Duration kShortestCall = 50ms;
constexpr Duration kContendedFor = 2s;
constexpr size_t kContendedSlots = 1021;
// Silence is committed in steps of this much, so that a new leader goes on counting.
constexpr Duration kSilenceStep = kClaimSilence / 4;
constexpr Duration kForgottenAfter = 7 * 24h;

RecallReply released() {
  RecallReply reply;
  reply.set_answer(RecallReply::RELEASED);
  return reply;
}

bool is_for_new_files(const stored::Claim& claim) {
  return is_occupancy(claim) ||
         (claim.kind() == stored::Claim::RESERVATION && !hides_names(claim) && !claim.lapsed());
}

// One from before protocol 5 does not, so its holder may be a thief, and counts as silent.
bool names_its_login(const stored::Claim& claim) { return !claim.pass().empty(); }

bool has_lost_its_login(const ServerContext& context, const stored::Claim& claim) {
  const Result<Capability> pass = Capability::from_wire(claim.pass());
  return !require_not_removed(context, claim.account()) || (pass && is_refused(context, *pass));
}

bool has_lost_its_grant(const ServerContext& context, const stored::Claim& claim) {
  return has_ended(context, GrantId{claim.grant()}) || has_ended(context, GrantId{claim.membership()});
}

bool is_of_fenced_attempt(NameGroup& names, const stored::Claim& claim) {
  const auto look = [&](View& view) -> Result<bool> { return is_fenced(view, claim.fence()); };
  return claim.has_fence() && names.group().query(look).value_or(false);
}

}  // namespace

Recalls::Recalls(NameGroup& names)
    : names_(names), one_contested_(names.loop()), contended_(kContendedSlots) {}

Result<void> Recalls::make_way(stored::Step& step) {
  if (step.has_create() || step.has_reparent() || step.put().unfinished() || occupies(step) ||
      is_intent(step.claim()))
    return {};
  // A claim on a whole directory or on a name is only an optimization, so it recalls nobody else's.
  if ((step.has_take() && step.name().empty()) || claims_name(step)) return {};
  const bool needs_absence = (step.has_take() && !only_observes(step)) || step.has_retire() ||
                             step.has_destroy() || step.put().uses_claim() != 0 ||
                             (step.has_if_version() && step.if_version() == 0);
  std::vector<uint64_t> ids;
  step.set_recalled_through(0);
  for (const stored::Claim* claim : names_.claims().in_directory(step.object(), step.name())) {
    step.set_recalled_through(std::max(step.recalled_through(), claim->ticket()));
    // Two holders that each had to wait for the other before naming a pending version would wait for ever.
    if (step.put().has_pending() && claim->kind() == stored::Claim::PENDING_VERSION) continue;
    if (names_.claims().lets_name(*claim, step)) continue;
    // So would this one and a job whose reservation hides the name, since its batch waits for this version.
    // That job has told nobody of its file, which can therefore come second.
    const bool needs_name = needs_absence && !step.put().has_rewrite();
    if (step.put().has_pending() && claim->kind() == stored::Claim::RESERVATION && !needs_name) continue;
    const bool reserves = reserves_against(*claim, step);
    if ((hides_names(*claim) && claim->claimant() != step.claimant()) || (reserves && needs_absence))
      ids.push_back(claim->id());
    // The step would contest it too, but only after these recalls.
    if (step.has_retire() && must_give_way(*claim, step)) contest(claim->id());
  }
  // A reservation's holder shows its file to whoever is about to be refused the name.
  proto::RecallRequest request;
  request.set_for_change(needs_absence && !step.name().empty() && !step.put().has_rewrite());
  return recall_all(ids, request);
}

Result<void> Recalls::recall_all(std::span<const uint64_t> ids, const proto::RecallRequest& request,
                                 Reason reason) {
  if (ids.empty()) return {};
  return parallel_for(names_.loop(), ids.size(), kRecallsAtOnce,
                      [&](size_t index) { return recall(ids[index], request, reason); });
}

Result<void> Recalls::recall(uint64_t id, proto::RecallRequest request, Reason reason) {
  const uint64_t came = questions_;
  Turn& turn = turns_.try_emplace(id, names_.loop()).first->second;
  ++turn.askers;
  const Finally leave([&] {
    if (--turn.askers == 0) turns_.erase(id);
  });
  const Semaphore::Held asking = turn.asking.acquire(1, names_.loop().now() + kLongestRecall);
  if (!asking) return held_up();
  const stored::Claim* found = names_.claims().find(id);
  if (found == nullptr || turn.answered > came) return {};
  if (found->lapsed() && reason != Reason::forgotten) return {};

  const stored::Claim claim = *found;
  const auto note_contention = [&] {
    if (claim.kind() != stored::Claim::DIRECTORY) return;
    contended_[claim.object() % kContendedSlots] = {claim.object(), names_.loop().now() + kContendedFor};
  };
  note_contention();
  const uint64_t question = ++questions_;
  request.set_for_change(is_guard(claim)
                             ? reason == Reason::contested
                             : claim.kind() == stored::Claim::RESERVATION && request.for_change());
  const RecallReply reply = WICK_TRY(ask(claim, request));
  note_contention();
  // One that has just lapsed is in nobody's way, and its holder may come back for it.
  const stored::Claim* left = names_.claims().find(id);
  if (reply.answer() != RecallReply::KEPT && left != nullptr &&
      (!left->lapsed() || reason == Reason::forgotten)) {
    stored::DirectoryCommand command;
    command.mutable_release_claims()->add_ids(id);
    WICK_TRY(names_.commit(std::move(command)));
  }
  turn.answered = question;
  return {};
}

bool Recalls::contended(uint64_t directory) const {
  const auto& [which, until] = contended_[directory % kContendedSlots];
  return which == directory && names_.loop().now() < until;
}

Result<RecallReply> Recalls::ask(const stored::Claim& claim, proto::RecallRequest request) {
  ++names_.loop().counter("claim_recalls_total");
  const std::shared_ptr<void> staying = names_.group().keep_leading();
  request.set_id(claim.id());
  request.set_round(names_.loop().random_below(UINT64_MAX));
  for (const Instant give_up = names_.loop().now() + kLongestRecall; names_.loop().now() < give_up;) {
    // Its holder's other claims stay, since they may rest on other grants.
    if (has_lost_its_grant(names_.context(), claim)) {
      if (names_.claims().find(claim.id()) != nullptr) WICK_TRY(revoke(std::array{claim.id()}));
      return released();
    }
    // A claim that is granted from now on is safe for the whole time of silence, counted from its request.
    stored::Silence before;
    before.set_id(claim.id());
    before.set_ticket(claim.ticket());
    before.set_since(WICK_TRY(names_.group().latest_index()));
    if (const stored::Claim* now = names_.claims().find(claim.id()); now != nullptr && now->has_silence())
      before = now->silence();
    const uint64_t began = before.since();
    const auto waiting =
        unanswered_.emplace(claim.claimant(), names_.loop().now() - Duration(before.nanoseconds()));
    const Finally answered([&] { unanswered_.erase(waiting); });
    std::optional<RecallReply> reply = WICK_TRY(call_until_silent(claim, request, before));
    if (reply && reply->answer() == RecallReply::WORKING) continue;
    if (reply && (reply->answer() != RecallReply::UNKNOWN || !is_fenced_everywhere(claim)))
      return *std::move(reply);

    // Claims that hide names go together, or every look at one would wait for the same silent holder. So do
    // occupancies, once one is wanted. A lock or a plain reservation goes only after a recall of its own.
    std::vector<uint64_t> ids;
    for (const stored::Claim* each : names_.claims().of_claimant(claim.claimant())) {
      const bool goes_along = hides_names(*each) || (is_occupancy(claim) && is_occupancy(*each));
      if (each->id() == claim.id() || (!reply && each->ticket() <= began && goes_along))
        ids.push_back(each->id());
    }
    // Another thread may have revoked it, or the holder's own release may have arrived.
    if (std::ranges::count(ids, claim.id()) != 0) WICK_TRY(revoke(ids));
    // Losing free names can fail a `close`, so those are asked for only once somebody has wanted some.
    if (const Silent silent{claim.claimant(), reserves_all(claim)};
        !reply && is_for_new_files(claim) && is_news(silent)) {
      untold_.push_back(silent);
      one_contested_.notify_all();
    }
    return released();
  }
  return held_up();
}

// Each call counts for no more than its own time limit, so a pause of this server is not the holder's
// silence. It stays open after that, since a late answer shows that the holder lives.
Result<std::optional<RecallReply>> Recalls::call_until_silent(const stored::Claim& claim,
                                                              const proto::RecallRequest& request,
                                                              stored::Silence before) {
  Loop& loop = names_.loop();
  Kernel& kernel = names_.context().kernel();
  const Port port = WICK_TRY(Port::from_wire(claim.port()));
  bool followed = false;
  std::optional<Address> hinted;
  const auto note = [&](Duration silence) {
    before.set_nanoseconds(silence.count());
    return commit_silence(before);
  };
  std::optional<RecallReply> reply;
  Instant failed = Instant::min();  // When the last call that failed began.
  Signal ended(loop);
  const auto call = [&](Instant began) {
    Result<RecallReply> answer =
        proto::ClaimHolderStub(kernel).recall({port}, request, {began + kClaimSilence});
    if (answer && !reply) reply = *std::move(answer);
    failed = std::max(failed, began);
    ended.notify_all();
  };
  Threads calls(loop);
  for (Duration silence(before.nanoseconds()); silence < kClaimSilence;) {
    if (!names_.group().leading()) return held_up();
    if (silence >= kSilenceStep) WICK_TRY(note(silence));
    if (is_of_fenced_attempt(names_, claim)) break;
    if (has_lost_its_login(names_.context(), claim) || names_.claims().find(claim.id()) == nullptr) break;
    const Instant began = loop.now();
    const Address address = address_of(claim);
    // A hint starts a slow handshake afresh.
    if (std::exchange(hinted, address) != address) kernel.hint(port, address);
    if (names_its_login(claim)) {
      calls.spawn([&, began] { call(began); });
      ended.wait_for([&] { return reply || failed == began; }, began + kRecallCallLimit);
    }
    if (reply) {
      WICK_TRY(note(0s));
      return reply;
    }
    loop.sleep_until(began + kShortestCall);
    silence += std::min<Duration>(loop.now() - began, kRecallCallLimit);
    // Silence at an address that the holder has left does not count. That is allowed once, so the wait ends.
    if (address_of(claim) != address && !std::exchange(followed, true)) silence = 0s;
  }
  return std::nullopt;
}

// Several recalls of one lock may be waiting, and only the one that is furthest commits.
Result<void> Recalls::commit_silence(const stored::Silence& silence) {
  const stored::Claim* claim = names_.claims().find(silence.id());
  if (claim == nullptr || claim->ticket() != silence.ticket()) return {};
  const Duration more(silence.nanoseconds() - claim->silence().nanoseconds());
  if (silence.nanoseconds() == 0 ? !claim->has_silence() : more < kSilenceStep) return {};
  stored::DirectoryCommand command;
  *command.mutable_note_silence() = silence;
  WICK_TRY(busy_if_silent(names_.commit(std::move(command))));
  return {};
}

Result<void> Recalls::end_silence(uint64_t claimant) {
  while (!unanswered_.contains(claimant)) {
    const ClaimTable::Claims unanswered = names_.claims().unanswered_by(claimant);
    if (unanswered.empty()) break;
    stored::Silence silence = unanswered.front()->silence();
    silence.clear_nanoseconds();
    WICK_TRY(commit_silence(silence));
  }
  return {};
}

Address Recalls::address_of(const stored::Claim& claim) const {
  const auto moved = moved_.find(claim.id());
  return moved != moved_.end() ? moved->second : Address::unpack(claim.address());
}

Result<void> Recalls::revoke(std::span<const uint64_t> ids) {
  stored::DirectoryCommand command;
  proto::ClaimIds locks;
  for (const uint64_t id : ids) {
    command.mutable_revoke_silent()->add_ids(id);
    const stored::Claim& claim = *names_.claims().find(id);
    if (is_fenced_everywhere(claim)) locks.add_ids(id);
    if (!is_lock(claim)) continue;
    spdlog::warn("revoking a lock of {}, which does not answer; what it has not saved is lost",
                 address_of(claim).text());
  }
  // A lock guards changes in any directory, so every group must refuse those before it goes to another.
  if (!locks.ids().empty()) WICK_TRY(fence_everywhere(locks));
  WICK_TRY(names_.commit(std::move(command)));
  names_.loop().counter("claims_revoked_total") += std::ssize(ids);
  return {};
}

Result<void> Recalls::fence_everywhere(const proto::ClaimIds& ids) {
  return names_.for_each_group([&](GroupId group) -> Result<void> {
    WICK_TRY(names_.ask(group, &proto::DirectoryPeersStub::fence_locks, ids));
    return {};
  });
}

void Recalls::heard_from(const stored::Claim& claim, Address address) {
  if (address.packed() == claim.address()) {
    moved_.erase(claim.id());
  } else if (moved_.insert_or_assign(claim.id(), address).second &&
             moved_.size() % kMovedBetweenSweeps == 0) {
    std::erase_if(moved_, [&](const auto& each) { return names_.claims().find(each.first) == nullptr; });
  }
}

Duration Recalls::good_for(uint64_t claimant) const {
  const Instant now = names_.loop().now();
  Instant since = now;
  const auto [first, last] = unanswered_.equal_range(claimant);
  for (const auto& [unused, began] : std::ranges::subrange(first, last)) since = std::min(since, began);
  for (const stored::Claim* claim : names_.claims().unanswered_by(claimant))
    since = std::min(since, now - Duration(claim->silence().nanoseconds()));
  return kClaimSilence - (now - since);
}

void Recalls::contest(uint64_t id) {
  if (!names_.group().leading() || contested_.size() >= kMostContested) return;
  contested_.insert(id);
  one_contested_.notify_all();
}

bool Recalls::is_news(Silent silent) {
  const Instant now = names_.loop().now();
  std::erase_if(told_, [&](const auto& each) { return each.second + kLongestRecall < now; });
  return told_.size() < kMostContested && told_.try_emplace(silent, now).second;
}

// A machine that dies while it makes a tree has claims on many directories, in many groups. Whoever removes
// the tree would otherwise wait for each in turn.
void Recalls::tell_all_groups(Silent silent) {
  proto::SilentClaimant news;
  news.set_claimant(silent.claimant);
  news.set_with_free_names(silent.with_free_names);
  std::ignore = names_.for_each_group([&](GroupId group) -> Result<void> {
    std::ignore = names_.ask(group, &proto::DirectoryPeersStub::recall_silent, news);
    return {};
  });
}

void Recalls::contest_new_files(Silent silent) {
  // These recalls will go unanswered too, which the groups need not be told.
  for (const bool with_free_names : {false, silent.with_free_names})
    is_news({silent.claimant, with_free_names});
  for (const stored::Claim* claim : names_.claims().of_claimant(silent.claimant)) {
    if (is_for_new_files(*claim) && (silent.with_free_names || !reserves_all(*claim))) contest(claim->id());
  }
}

void Recalls::recall_contested() {
  Threads threads(names_.loop());
  for (;;) {
    one_contested_.wait_for([&] { return !contested_.empty() || !untold_.empty(); });
    for (const Silent silent : std::exchange(untold_, {}))
      threads.spawn([this, silent] { tell_all_groups(silent); });
    for (const uint64_t id : std::exchange(contested_, {})) {
      // If this recall fails, the step contests the claim again when it is retried.
      if (!turns_.contains(id) && threads.size() < kMostContested)
        threads.spawn([this, id] { std::ignore = recall(id, {}, Reason::contested); });
    }
  }
}

void Recalls::recall_forgotten() {
  for (;;) {
    names_.loop().sleep_for(1h);
    std::vector<uint64_t> ids;
    std::ignore = names_.group().read([&](View& view) -> Result<void> {
      const auto& all = names_.claims().all();
      // Ids are random, so a run of them from a random start is a fair sample.
      auto each = all.size() <= kMostContested ? all.begin()
                                               : all.lower_bound(names_.loop().random_below(UINT64_MAX));
      for (size_t seen = 0; each != all.end() && seen < kMostContested; ++each, ++seen) {
        if (Duration(each->second.granted()) + kForgottenAfter < view.time()) ids.push_back(each->first);
      }
      return {};
    });
    std::ignore = recall_all(ids, {}, Reason::forgotten);
  }
}

}  // namespace wick::directory
