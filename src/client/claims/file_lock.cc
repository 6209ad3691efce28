#include "client/claims/file_lock.h"

#include <ranges>

#include "client/claims/claimant.h"
#include "client/claims/claims.h"
#include "client/locate/locator.h"
#include "client/names/fences.h"
#include "protocol/claim.wick.h"
#include "protocol/retry.h"
#include "protocol/safety_times.h"

namespace wick {
namespace {

using proto::LockRequest;

constexpr LockRange kWholeFile{.mode = LockMode::exclusive};
constexpr Duration kLongestAnswer = kRecallAnsweredWithin * 3 / 4;
constexpr Duration kRetryPause = 100ms;
// An owner that gives up after one try never calls again.
constexpr size_t kMostTurnedAway = 1024;

}  // namespace

FileLock::FileLock(const Client& client, uint64_t serial, Kind kind, Hooks hooks)
    : client_(client),
      serial_(serial),
      kind_(kind),
      hooks_(std::move(hooks)),
      changed_(client.session.loop()) {
  take_new_claim();
}

FileLock::~FileLock() {
  Claimant& claimant = *client_.claimant;
  if (claimant.is_in_doubt(claim_->id()) || claimant.is_sending_under(claim_->id())) claim_->abandon();
  claimant.use_lock(claim_->id(), false);
}

void FileLock::take_new_claim() {
  if (claim_) claim_->abandon();
  unlocked_in_doubt_ = is_carried_ = false;
  claim_ = std::make_unique<Claim>(
      client_,
      Claim::Handlers{[this](const auto& request) { return recalled(request); }, [this] { lose(); }});
}

void FileLock::lose() {
  granted_ = {};
  client_.claimant->use_lock(claim_->id(), false);
  changed_.notify_all();
  if (owners_.empty()) return;
  ++client_.session.loop().counter("locks_lost_total");
  copies_.clear();
  const auto owners = std::exchange(owners_, {});
  const auto keys = owners | std::views::keys;
  hooks_.lost({keys.begin(), keys.end()});
}

bool FileLock::drop_those_cut_off() {
  std::vector<Owner> owners = hooks_.cut_off();
  std::erase_if(owners, [&](Owner each) { return !owners_.contains(each); });
  if (owners.empty()) return true;
  if (owners.size() == owners_.size()) {
    lose();
    return false;
  }
  for (const Owner each : owners) limit(each, {});
  hooks_.lost(owners);
  return true;
}

// A change whose outcome is unknown may yet take effect. That does no harm while all that it rested on is
// still locked, but nobody may have such a range again until the change can no longer happen.
bool FileLock::is_unsettled() const {
  return client_.claimant->is_in_doubt(claim_->id()) && (unlocked_in_doubt_ || !in_use());
}

Result<void> FileLock::call_off_changes(Instant deadline) {
  WICK_TRY(
      client_.claimant->call_off_changes(claim_->id(), [&](const proto::ClaimIds& marks) -> Result<void> {
        const Port port = WICK_TRY(client_.session.locator().group_port(lock_group(serial_), deadline));
        WICK_TRY(proto::ClaimsStub(client_.session.kernel())
                     .call_off(client_.login.file_pass, marks, {deadline, port}));
        return {};
      }));
  unlocked_in_doubt_ &= client_.claimant->is_in_doubt(claim_->id());
  return {};
}

void FileLock::check() {
  if (client_.claimant->was_refused_under(claim_->id())) {
    lose();
    take_new_claim();
  } else if (in_use()) {
    claim_->safe_until();
  }
}

void FileLock::check_by(Instant deadline) {
  check();
  if (in_use()) std::ignore = client_.session.claims().confirm_held(claim_->id(), deadline);
}

LockRanges FileLock::held() const {
  LockRanges all;
  for (const LockRanges& ranges : owners_ | std::views::values) all.add(ranges);
  return all;
}

LockRanges FileLock::held_by(Owner owner) const {
  const auto found = owners_.find(owner);
  return found == owners_.end() ? LockRanges() : found->second;
}

FileLock::Waits FileLock::waits_ahead(std::optional<Owner> owner, const LockRange& range) const {
  Waits ahead;
  for (const auto& [other, ranges] : owners_) {
    if (other != owner && ranges.obstacle_to(range)) ahead.merge(hooks_.waits_ahead(other));
  }
  return ahead;
}

std::optional<FileLock::Obstacle> FileLock::local_obstacle(Owner owner, const LockRange& range,
                                                           uint64_t copy) const {
  for (const auto& [other, ranges] : owners_) {
    if (other == owner) continue;
    if (const auto obstacle = ranges.obstacle_to(range)) return Obstacle{*obstacle, other};
    if (whole_ && copy != 0 && copies_.contains(other) && copies_.at(other) != copy)
      return Obstacle{kWholeFile, other};
  }
  return std::nullopt;
}

Result<std::optional<FileLock::Obstacle>> FileLock::lock(Owner owner, const LockRange& range, bool wait,
                                                         uint64_t copy, const GivesUp& gives_up) {
  const auto tried = turned_away_.extract(owner);
  const bool trusts = tried && wait && range.mode == LockMode::shared;
  auto outcome =
      take(owner, range, wait, copy, trusts ? std::optional(tried.mapped()) : std::nullopt, gives_up);
  if (outcome && *outcome && copy != 0 && range.mode == LockMode::exclusive) {
    if (turned_away_.size() >= kMostTurnedAway) turned_away_.erase(turned_away_.begin());
    turned_away_[owner] = last_revoked_;
  }
  return outcome;
}

Result<std::optional<FileLock::Obstacle>> FileLock::take(Owner owner, const LockRange& range, bool wait,
                                                         uint64_t copy, std::optional<uint64_t> trusts_since,
                                                         const GivesUp& gives_up) {
  check();
  hooks_.finish_unlocks();
  Loop& loop = client_.session.loop();
  // A blocking request goes on waiting while the servers are out of reach.
  const auto patiently = [&](const auto& call) {
    return retry({loop, kRetryPause}, call, [&](const Error& error) { return wait && is_outage(error); });
  };
  bool just_granted = false;
  for (uint64_t place = 0;;) {
    const LockRange needed = whole_ ? kWholeFile : range;
    if (const auto obstacle = local_obstacle(owner, range, copies_.contains(owner) ? 0 : copy)) {
      if (!wait || (gives_up && gives_up(waits_ahead(owner, range)))) return obstacle;
      if (local_obstacle(owner, range, copies_.contains(owner) ? 0 : copy))
        changed_.wait(gives_up && kind_ == LockRequest::FCNTL ? loop.now() + kRetryPause : kNever);
      just_granted = false;
    } else if (check(); is_unsettled()) {
      WICK_TRY(patiently([&] { return call_off_changes(client_.deadline()); }));
      just_granted = false;
    } else if (!granted_.covers(needed)) {
      const proto::LockReply reply = WICK_TRY(
          patiently([&] { return ask(needed, wait ? LockRequest::WAIT : LockRequest::TRY, place); }));
      const Waits ahead(reply.waits_ahead().begin(), reply.waits_ahead().end());
      if (reply.has_obstacle() && (!wait || (gives_up && gives_up(ahead))))
        return Obstacle{LockRange::from_wire(reply.obstacle())};
      place = reply.place();
      just_granted = !reply.granted().empty();
    } else if (!just_granted && claim_->safe_until() <= loop.now()) {
      WICK_TRY(client_.session.claims().confirm_held(claim_->id(), client_.deadline()));
      just_granted = true;
    } else if (trusts_since && *trusts_since != last_revoked_) {
      return fail(Code::io, "the machine that had the file locked was lost");
    } else {
      if (held().size() >= LockRanges::kMost) return fail(Code::no_space, "the file has too many locks");
      owners_[owner].set(range);
      if (copy != 0) copies_.emplace(owner, copy);
      client_.claimant->use_lock(claim_->id(), true);
      return std::nullopt;
    }
  }
}

Result<std::optional<FileLock::Obstacle>> FileLock::test(Owner owner, const LockRange& range,
                                                         std::span<const uint64_t> ignored) {
  check();
  hooks_.finish_unlocks();
  if (const auto obstacle = local_obstacle(owner, range)) return obstacle;
  if (granted_.covers(range) && claim_->safe_until() > client_.session.loop().now()) return std::nullopt;
  const proto::LockReply reply = WICK_TRY(ask(range, LockRequest::TEST, 0, ignored));
  if (!reply.has_obstacle()) return std::nullopt;
  return Obstacle{LockRange::from_wire(reply.obstacle())};
}

// If the reply has neither a grant nor an obstacle, the caller must ask again.
Result<proto::LockReply> FileLock::ask(const LockRange& range, LockRequest::Patience patience, uint64_t place,
                                       std::span<const uint64_t> ignored) {
  const GroupId group = lock_group(serial_);
  const Instant deadline = client_.deadline();
  const Port port = WICK_TRY(client_.session.locator().group_port(group, deadline));
  LockRequest request;
  *request.mutable_terms() = claim_->terms();
  request.set_claimant(claimant_of(client_));
  if (client_.login.fence) *request.mutable_fence() = to_wire(*client_.login.fence);
  request.set_file(serial_);
  request.set_kind(kind_);
  *request.mutable_wanted() = range.wire();
  request.set_patience(patience);
  request.set_number(++requests_);
  request.set_place(place);
  request.set_holds_some(in_use());
  request.mutable_ignored()->Assign(ignored.begin(), ignored.end());
  if (patience != LockRequest::TEST) claim_->asked_of(group);
  asking_.insert(request.number());
  const Finally answered([&] {
    asking_.erase(request.number());
    changed_.notify_all();
  });
  const Instant sent = client_.session.loop().now();
  auto reply =
      proto::ClaimsStub(client_.session.kernel()).lock(client_.login.file_pass, request, {deadline, port});
  whole_ |= reply && reply->is_memory();
  if (reply && reply->last_revoked() != 0) last_revoked_ = reply->last_revoked();
  const bool revoked = !reply && reply.error().code == Code::fenced;
  if (claim_->id() != request.terms().id() && (revoked || patience != LockRequest::TEST))
    return proto::LockReply();
  if (revoked) {
    const bool harms = in_use();
    lose();
    take_new_claim();
    return harms ? reply : proto::LockReply();
  }
  if (!reply || reply->granted().empty()) return reply;
  if (reply->ticket() <= recalled_through_) return proto::LockReply();
  claim_->asked_of(group);
  claim_->granted(sent, Duration(reply->good_for()));
  granted_.add(LockRanges::from_wire(reply->granted()));
  wanted_elsewhere_ = false;
  return reply;
}

void FileLock::limit(Owner owner, const LockRanges& ranges) {
  const auto found = owners_.find(owner);
  if (found == owners_.end()) return;
  found->second.limit_to(ranges);
  unlocked_in_doubt_ |= client_.claimant->is_in_doubt(claim_->id());
  if (found->second.empty()) {
    owners_.erase(found);
    copies_.erase(owner);
  }
  if (wanted_elsewhere_ && !(whole_ && in_use())) granted_.limit_to(held());
  Claimant& claimant = *client_.claimant;
  claimant.use_lock(claim_->id(), in_use());
  if (is_carried_ && !in_use() && asking_.empty() && !claimant.is_in_doubt(claim_->id()) &&
      !claimant.is_sending_under(claim_->id())) {
    granted_ = {};
    claim_ = nullptr;
    take_new_claim();
  }
  changed_.notify_all();
}

proto::RecallReply FileLock::recalled(const proto::RecallRequest& request) {
  const Instant latest = client_.session.loop().now() + kLongestAnswer;
  // The grant that is being recalled may still be on its way, and its taker should get to use it once.
  changed_.wait_for([&] { return !asking_.contains(request.number()); }, latest);
  bool is_memory = false;
  const auto give_back = [&] {
    is_memory |= whole_ && in_use();
    wanted_elsewhere_ = true;
    recalled_through_ = std::max(recalled_through_, request.ticket());
    if (!(whole_ && in_use())) granted_.limit_to(held());
    return !granted_.obstacle_to(LockRange::from_wire(request.wanted()));
  };
  if (!give_back()) {
    hooks_.finish_unlocks();
    if (!give_back() && !drop_those_cut_off()) return Claim::answer(proto::RecallReply::UNKNOWN);
    changed_.wait_for(give_back, request.waits() ? latest : Instant::min());
  }
  if (is_unsettled()) std::ignore = call_off_changes(client_.session.loop().now() + kClaimSilence);
  // If that failed, no range can go without a revocation, which is needless while the asker is refused
  // anyway.
  const bool is_free = give_back();
  if (client_.claimant->was_refused_under(claim_->id()) || (is_unsettled() && is_free)) {
    lose();
    return Claim::answer(proto::RecallReply::UNKNOWN);
  }
  proto::RecallReply reply = Claim::answer(proto::RecallReply::KEPT);
  *reply.mutable_ranges() = (is_unsettled() ? LockRanges(kWholeFile) : granted_).wire();
  reply.set_is_memory(is_memory);
  const Waits ahead = waits_ahead(std::nullopt, LockRange::from_wire(request.wanted()));
  for (const uint64_t wait : ahead | std::views::take(kMostWaitsAhead)) reply.add_waits_ahead(wait);
  return reply;
}

}  // namespace wick
