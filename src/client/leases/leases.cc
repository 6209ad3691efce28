#include "client/leases/leases.h"

#include <algorithm>

#include "client/locate/locator.h"
#include "protocol/lease.wick.h"
#include "protocol/safety_times.h"

namespace wick {
namespace {

constexpr Duration kRenewalPatience = 2s;
constexpr Duration kRetryPause = 20ms;
constexpr Duration kGiveUpPatience = 100ms;
// Leases that were last used within this time of each other will probably be needed together again.
constexpr Duration kCompany = 100ms;
constexpr size_t kRecentNotices = 256;

// Demand is a bucket that each call fills by one unit, and that drains in real time. A lease costs about
// ten calls a second, so it pays from about twice that rate.
constexpr Duration kDemandUnit = 50ms;
constexpr Duration kEnoughDemand = 32 * kDemandUnit;

}  // namespace

Leases::Leases(Session& session) : session_(session), loop_(session.loop()), threads_(loop_) {
  for (GroupId group = 0; group < kMostGroups; ++group) leases_.emplace_back(loop_);
  choose_holder();
}

void Leases::choose_holder() {
  loop_.fill_random({reinterpret_cast<uint8_t*>(&holder_), sizeof holder_});
  holder_ |= 1;
}

std::shared_ptr<void> Leases::expect_use() {
  const GroupId groups = open_groups(*session_.locator().known());
  for (GroupId group = 0; group < groups; ++group) use(group);
  return expectation_;
}

bool Leases::worth_taking() {
  if (expectation_.use_count() > 1 || linger_ > 0s) return true;
  const Instant now = loop_.now();
  demand_ends_ = std::min(std::max(demand_ends_, now) + kDemandUnit, now + kEnoughDemand + kCacheLease);
  return demand_ends_ > now + kEnoughDemand;
}

Leases::Ticket Leases::ask(GroupId group, proto::LeaseRequest& request) {
  const Lease& lease = leases_[group];
  request.set_holder(holder_);
  request.set_life(lease.life);
  request.set_applied(lease.applied);
  request.set_dropped(lease.dropped);
  return {group, loop_.now(), holder_, lease.life_changes};
}

bool Leases::accept(const Ticket& ticket, const proto::Grant& grant) {
  Lease& lease = leases_[ticket.group];
  if (grant.life() == 0 || ticket.holder != holder_) return false;
  if (grant.life() != lease.life) {
    // Replies can overtake each other. A *life* is the span for which a leader remembers this holder. A grant
    // is known to be from a later life than the present one only if it was asked for during the present one.
    if (ticket.life_changes != lease.life_changes) return false;
    begin_life(ticket.group, grant.life());
  }
  apply(lease, grant);
  extend(ticket, std::min(Duration(grant.duration()), usable_part(kCacheLease)));
  if (!std::exchange(lease.listening, true)) threads_.spawn([this, group = ticket.group] { listen(group); });
  return true;
}

void Leases::extend(const Ticket& ticket, Duration duration) {
  if (!ClockStops::of(loop_).ran_since(ticket.sent)) return;
  if (clock_may_stop_ != nullptr && clock_may_stop_()) duration = {};
  Lease& lease = leases_[ticket.group];
  lease.ends = std::max(lease.ends, ticket.sent + duration);
  lease.last_asked = std::max(lease.last_asked, ticket.sent);
  // The map is known, so this does not block.
  if (const auto port = session_.locator().group_port(ticket.group, loop_.now())) {
    session_.kernel().rely_on_clock(*port, ticket.sent, ticket.sent + duration);
  }
  for (LeasedCache* cache : caches_) cache->renewed(ticket.group, lease.ends);
}

void Leases::end_all() {
  for (GroupId group = 0; group < kMostGroups; ++group) {
    leases_[group].ends = Instant::min();
    for (LeasedCache* cache : caches_) cache->renewed(group, Instant::min());
  }
}

void Leases::begin_life(GroupId group, uint64_t life) {
  Lease& lease = leases_[group];
  lease.life = life;
  ++lease.life_changes;
  lease.applied = lease.dropped = 0;
  lease.ends = Instant::min();
  lease.recent.clear();
  // Copies above the cache, such as the jobs' index, need no recall. They expire within the old lease, which
  // any change waits out.
  lease.unrecalled.clear();
  for (LeasedCache* cache : caches_) cache->forget_group(group);
}

void Leases::apply(Lease& lease, const proto::Grant& grant) {
  uint64_t number = grant.last_notice() - grant.notices_size();
  if (number > lease.applied) {
    // This node had left the life that the grant is from, and returns to it with empty caches, so the earlier
    // notices do not matter.
    lease.applied = lease.dropped = number;
    lease.recent.clear();
  }
  for (const proto::Notice& notice : grant.notices()) {
    if (++number <= lease.applied) continue;
    lease.applied = number;
    forget(notice.object(), notice.name());
    lease.unrecalled.push_back(notice);
    lease.recent.push_back(notice.object());
    if (lease.recent.size() > kRecentNotices) lease.recent.pop_front();
  }
}

void Leases::forget(uint64_t object, std::string_view name) {
  for (LeasedCache* cache : caches_) cache->forget(object, name);
}

bool Leases::still_current(GroupId group, const proto::Grant& grant, uint64_t object) const {
  const Lease& lease = leases_[group];
  const uint64_t later = lease.applied - grant.last_notice();
  return grant.life() == lease.life && later <= lease.recent.size() &&
         std::find(lease.recent.end() - later, lease.recent.end(), object) == lease.recent.end();
}

Instant Leases::use(GroupId group) {
  Lease& lease = leases_[group];
  const Instant before = std::exchange(lease.last_used, loop_.now());
  if (lease.ends <= lease.last_used && before + kCompany < lease.last_used) renew_those_used_at(before);
  // A leader whose followers are late gives short leases, and has no longer one before its next heartbeat.
  const Instant renew_after = std::min(lease.ends, lease.last_asked + kHeartbeat);
  if (lease.ends < lease.last_used + kRenewWhenLeft && lease.last_used >= renew_after) start_renewal(group);
  if (linger_ > 0s && !std::exchange(lease.lingering, true)) threads_.spawn([this, group] { linger(group); });
  return lease.ends;
}

// A path crosses several groups, and each step would wait for a renewal of its own. A wrong guess is not
// repeated, since it does not count as a use.
void Leases::renew_those_used_at(Instant time) {
  if (time == Instant::min()) return;
  for (GroupId group = 0; group < kMostGroups; ++group) {
    const Lease& lease = leases_[group];
    if (lease.ends <= loop_.now() && lease.last_used + kCompany >= time && lease.last_used <= time + kCompany)
      start_renewal(group);
  }
}

Result<void> Leases::catch_up(GroupId group, Instant deadline) {
  Lease& lease = leases_[group];
  for (const Instant began = loop_.now(); lease.life != 0 && lease.ends <= began;) {
    start_renewal(group);
    if (!lease.renewed.wait(deadline)) {
      return fail(Code::timeout, "the servers of " + group_name(group) + " did not answer in time");
    }
  }
  return {};
}

void Leases::start_renewal(GroupId group) {
  Lease& lease = leases_[group];
  if (lease.life != 0 && !std::exchange(lease.renewing, true))
    threads_.spawn([this, group] { renew(group); });
}

void Leases::renew(GroupId group) {
  Lease& lease = leases_[group];
  const Instant deadline = loop_.now() + kRenewalPatience;
  const Port port = session_.locator().group_port(group, deadline).value_or(Port());
  proto::LeaseRequest request;
  const Ticket ticket = ask(group, request);
  const auto grant = proto::LeaseStub(session_.kernel()).renew({port}, request, {deadline});
  const bool user_removed = !grant && grant.error().code == Code::bad_capability;
  if (!grant && !user_removed) {
    loop_.sleep_for(kRetryPause);
  } else if (user_removed || (!accept(ticket, *grant) && ticket.life_changes == lease.life_changes)) {
    begin_life(group, 0);
  }
  lease.renewing = false;
  lease.renewed.notify_all();
}

void Leases::listen(GroupId group) {
  Lease& lease = leases_[group];
  const Port port = session_.locator().group_port(group, kNever).value_or(Port());
  // The leader's count of the lease runs a little longer than ours, so it may be waiting for one last answer.
  bool owes_answer = false;
  while (lease.ends > loop_.now() || !lease.unrecalled.empty() || owes_answer) {
    if (!lease.unrecalled.empty()) {
      const uint64_t life_changes = lease.life_changes;
      const uint64_t through = lease.applied;
      const std::vector<proto::Notice> notices = std::exchange(lease.unrecalled, {});
      // The loop uses an index, since a cache may be added or removed meanwhile.
      for (size_t cache = 0; cache < caches_.size(); ++cache) caches_[cache]->recall(port, notices);
      if (life_changes == lease.life_changes) lease.dropped = through;
      owes_answer = true;
      continue;
    }
    owes_answer = false;
    proto::LeaseRequest request;
    const Ticket ticket = ask(group, request);
    const auto news = proto::LeaseStub(session_.kernel()).await({port}, request, {loop_.now() + 1min});
    if (!news) {
      loop_.sleep_for(kRetryPause);
    } else if (ticket.life_changes == lease.life_changes) {
      if (news->life() == lease.life) {
        apply(lease, *news);
      } else {
        begin_life(group, 0);
      }
    }
  }
  lease.listening = false;
}

void Leases::linger(GroupId group) {
  Lease& lease = leases_[group];
  while (loop_.now() < lease.last_used + linger_) {
    loop_.sleep_for(kRenewWhenLeft);
    start_renewal(group);
  }
  lease.lingering = false;
}

void Leases::start_afresh() {
  choose_holder();
  for (GroupId group = 0; group < kMostGroups; ++group) begin_life(group, 0);
}

void Leases::give_up() {
  if (expectation_.use_count() > 1) return;
  const Instant deadline = loop_.now() + kGiveUpPatience;
  std::vector<std::pair<GroupId, proto::LeaseRequest>> held;
  for (GroupId group = 0; group < kMostGroups; ++group) {
    if (leases_[group].life != 0) ask(group, held.emplace_back(group, proto::LeaseRequest()).second);
  }
  start_afresh();
  // A leader that does not hear this waits the lease out, which is only slower.
  std::ignore = parallel_for(loop_, held.size(), kMostGroups, [&](size_t index) -> Result<void> {
    const Port port = WICK_TRY(session_.locator().group_port(held[index].first, deadline));
    WICK_TRY(proto::LeaseStub(session_.kernel()).give_up({port}, held[index].second, {deadline}));
    return {};
  });
}

}  // namespace wick
