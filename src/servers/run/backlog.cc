#include "servers/run/backlog.h"

namespace wick::run {
namespace {

// How many of an account's jobs the scheduler looks at for one that fits a free slot.
constexpr size_t kBackfillDepth = 64;
// How many of those may be from one lane.
constexpr size_t kLaneDepth = 32;
// The account under which urgent jobs queue. No real account has this number.
constexpr uint64_t kUrgent = 0;

}  // namespace

Backlog::Place Backlog::place_of(const Job& job) {
  const stored::Job& record = job.record;
  std::string labels;
  for (const std::string& tag : record.tags()) labels += tag + ' ';
  for (const proto::LimitUse& use : record.uses())
    labels += use.name() + '=' + std::to_string(use.units()) + ' ';
  Needs needs(record.cores(), record.memory(), record.service(), std::move(labels));
  // A service that is waiting out a pause stands behind all that are not.
  const int64_t pause_ends = std::max(job.not_before, Instant()).time_since_epoch() / 1ns;
  if (record.service()) return {kUrgent, std::move(needs), {INT64_MIN + pause_ends, job.id()}};
  // The latest rush is the most pressing.
  if (record.rushed_at() != 0)
    return {kUrgent, std::move(needs), {-static_cast<int64_t>(record.rushed_at()), job.id()}};
  return {record.account(), std::move(needs), {-int64_t{record.priority()}, job.id()}};
}

void Backlog::change_account(uint64_t number, const std::function<void(Account&)>& change) {
  Account& account = accounts_[number];
  const auto turn = [&] { return Turn(account.cores_in_use, account.last_served, number); };
  turns_.erase(turn());
  change(account);
  if (!account.lanes.empty()) turns_.emplace(turn(), &account);
}

void Backlog::change_lane(const Place& place, const std::function<void(Lane&)>& change) {
  change_account(place.account, [&](Account& account) {
    Lane& lane = account.lanes[place.needs];
    if (!lane.empty()) account.heads.erase(lane.begin()->first);
    change(lane);
    if (lane.empty()) {
      account.lanes.erase(place.needs);
    } else {
      account.heads.emplace(lane.begin()->first, &lane);
    }
  });
}

void Backlog::update(Job& job) {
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

void Backlog::add_use(uint64_t account, int64_t cores) {
  change_account(account, [&](Account& changed) {
    changed.cores_in_use += cores;
    if (cores > 0) changed.last_served = ++served_;
  });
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
  for (const auto& [turn, account] : turns_) {
    if (offer_from(*account, take)) return;
  }
}

void Backlog::offer_urgent(const std::function<Answer(Job&)>& take) const {
  if (const auto urgent = accounts_.find(kUrgent); urgent != accounts_.end())
    offer_from(urgent->second, take);
}

}  // namespace wick::run
