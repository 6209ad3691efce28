#include "servers/run/backlog.h"

#include <cmath>
#include <ranges>

namespace wick::run {
namespace {

// How many of an account's jobs the scheduler looks at for one that fits a free slot.
constexpr size_t kBackfillDepth = 64;
// How many of those may be from one lane.
constexpr size_t kLaneDepth = 32;
// The account under which urgent jobs queue. No real account has this number.
constexpr uint64_t kUrgent = 0;

}  // namespace

std::string Backlog::share_of(const Job& job) const {
  return weighted_.contains(job.record.show()) ? job.record.show() : "";
}

Backlog::Place Backlog::place_of(const Job& job) const {
  const stored::Job& record = job.record;
  std::string labels;
  for (const std::string& tag : record.tags()) labels += tag + ' ';
  for (const proto::LimitUse& use : record.uses())
    labels += use.name() + '=' + std::to_string(use.units()) + ' ';
  Needs needs(record.cores(), record.memory(), record.gpus(), record.service(), std::move(labels));
  // A service that is waiting out a pause stands behind all that are not.
  const int64_t pause_ends = std::max(job.not_before, Instant()).time_since_epoch() / 1ns;
  if (record.service()) return {"", kUrgent, std::move(needs), {INT64_MIN + pause_ends, job.id()}};
  // The latest rush is the most pressing.
  if (record.rushed_at() != 0)
    return {"", kUrgent, std::move(needs), {-static_cast<int64_t>(record.rushed_at()), job.id()}};
  return {share_of(job), record.account(), std::move(needs), {-int64_t{record.priority()}, job.id()}};
}

void Backlog::change_share(const std::string& name, const std::function<void(Share&)>& change) {
  Share& share = shares_[name];
  const auto turn = [&] {
    const double use = share.weight == 0 ? HUGE_VAL : static_cast<double>(share.cores_in_use) / share.weight;
    return std::tuple(use, share.last_served, name);
  };
  turns_.erase(turn());
  change(share);
  if (!share.turns.empty()) turns_.emplace(turn(), &share);
}

void Backlog::change_account(Share& share, uint64_t number, const std::function<void(Account&)>& change) {
  Account& account = share.accounts[number];
  const auto turn = [&] { return Turn(account.cores_in_use, account.last_served, number); };
  share.turns.erase(turn());
  change(account);
  if (!account.lanes.empty()) share.turns.emplace(turn(), &account);
}

void Backlog::change_lane(const Place& place, const std::function<void(Lane&)>& change) {
  const auto in_account = [&](Account& account) {
    Lane& lane = account.lanes[place.needs];
    if (!lane.empty()) account.heads.erase(lane.begin()->first);
    change(lane);
    if (lane.empty()) {
      account.lanes.erase(place.needs);
    } else {
      account.heads.emplace(lane.begin()->first, &lane);
    }
  };
  if (place.account == kUrgent) return in_account(urgent_);
  change_share(place.share, [&](Share& share) { change_account(share, place.account, in_account); });
}

void Backlog::update(Job& job) {
  if (const auto found = charges_.find(job.id());
      found != charges_.end() && found->second.share != share_of(job)) {
    Charge& moved = found->second;
    add_use(std::exchange(moved.share, share_of(job)), job.record.account(), -moved.cores);
    add_use(moved.share, job.record.account(), moved.cores);
  }
  const bool may_start = job.startable() > 0 && !job.record.paused() && !job.record.has_order();
  extras_.update(job, may_start);
  if (const auto old = places_.find(job.id()); old != places_.end()) {
    if (may_start && old->second == place_of(job)) return;
    change_lane(old->second, [&](Lane& lane) { lane.erase(old->second.rank); });
    places_.erase(old);
  }
  if (!may_start) return;
  const Place& place = places_[job.id()] = place_of(job);
  change_lane(place, [&](Lane& lane) { lane.emplace(place.rank, &job); });
}

void Backlog::add_use(const Job& job, int64_t cores) {
  Charge& charged = charges_.try_emplace(job.id(), Charge{share_of(job)}).first->second;
  add_use(charged.share, job.record.account(), cores);
  charged.cores += cores;
  if (charged.cores == 0) charges_.erase(job.id());
}

void Backlog::add_use(const std::string& share, uint64_t account, int64_t cores) {
  const auto add = [&](auto& user) {
    user.cores_in_use += cores;
    if (cores > 0) user.last_served = ++served_;
  };
  change_share(share, [&](Share& changed) {
    add(changed);
    change_account(changed, account, add);
  });
}

void Backlog::set_weight(const std::string& show, std::optional<uint32_t> weight) {
  weighted_.erase(show);
  if (weight) weighted_.insert(show);
  change_share(show, [&](Share& share) { share.weight = weight.value_or(1); });
}

proto::ShareStatus Backlog::status_of(const std::string& show) const {
  proto::ShareStatus status;
  status.set_show(show);
  status.set_weight(shares_.at(show).weight);
  status.set_cores_in_use(shares_.at(show).cores_in_use);
  return status;
}

bool Backlog::offer_from(const Account& account, const std::function<Answer(Job&)>& take) {
  size_t offered = 0;
  for (const auto& [head, lane] : account.heads) {
    size_t depth = 0;
    for (const auto& [rank, job] : *lane) {
      const Answer answer = take(*job);
      if (answer == Answer::taken) return true;
      if (++depth == kLaneDepth || answer == Answer::lane_waits) break;
    }
    offered += depth;
    if (offered >= kBackfillDepth) break;
  }
  return false;
}

void Backlog::offer(const std::function<Answer(Job&)>& take) const {
  if (offer_from(urgent_, take)) return;
  for (const Share* share : turns_ | std::views::values) {
    for (const Account* account : share->turns | std::views::values) {
      if (offer_from(*account, take)) return;
    }
  }
}

void Backlog::offer_urgent(const std::function<Answer(Job&)>& take) const { offer_from(urgent_, take); }

}  // namespace wick::run
