// This node's cache leases, one for each group. What a cache has from a group is valid while that group's
// lease runs, because the leader waits for this node before it shows anyone a change.
//
// A lease is renewed only while it is being used. One that has run out loses nothing: the next renewal brings
// the notices that were missed, and takes effect after they have been applied.
#pragma once

#include <array>
#include <deque>
#include <map>
#include <memory>
#include <string_view>
#include <vector>

#include "platform/clock_stops.h"
#include "protocol/cluster.h"
#include "protocol/lease.pb.h"
#include "wick/session.h"

namespace wick {

class LeasedCache {
 public:
  virtual ~LeasedCache() = default;

  // Neither of these blocks. With no name, `forget` drops everything about the object.
  virtual void forget(uint64_t object, std::string_view name) = 0;
  virtual void forget_group(GroupId group) = 0;
  // Called after the notices that came with it have been applied.
  virtual void renewed(GroupId /*group*/, Instant /*ends*/) {}
  // Blocks until copies that were handed out of the cache are gone too.
  virtual void recall(const Port& /*port*/, const std::vector<proto::Notice>& /*notices*/) {}
};

class Leases {
 public:
  static constexpr int kMaxVerdicts = 2048;  // In one call.

  // Remembers a request, for `accept`.
  struct Ticket {
    GroupId group = 0;
    Instant sent;
    uint64_t holder = 0;
    uint64_t life_changes = 0;
  };

  explicit Leases(Session& session);
  void add_cache(LeasedCache& cache) { caches_.push_back(&cache); }
  void remove_cache(LeasedCache& cache) { std::erase(caches_, &cache); }
  // Has every cache forget the name, as a notice would.
  void forget(uint64_t object, std::string_view name);
  void stop() { threads_.cancel(); }

  // Until the result is destroyed, leases are always worth taking.
  std::shared_ptr<void> want() { return expectation_; }
  // The same, and it counts as a use of every group's lease. That is too dear for a path that is often taken.
  std::shared_ptr<void> expect_use();
  // Leases are always worth taking, and run on for this long after their last use.
  void keep_for(Duration linger) { linger_ = linger; }
  // Counts a call that a lease might save, and says whether there have been enough lately. A short command
  // never gets that far, so it leaves no lease for others to wait out.
  bool worth_taking();

  uint64_t holder() const { return holder_; }
  Ticket ask(GroupId group, proto::LeaseRequest& request);
  // Applies the grant's notices and extends the lease. False if what came with it must not be cached.
  bool accept(const Ticket& ticket, const proto::Grant& grant);
  // False if a notice that overtook this grant may be about the object.
  bool still_current(GroupId group, const proto::Grant& grant, uint64_t object) const;

  Instant ends(GroupId group) const { return leases_[group].ends; }
  // Returns when the lease ends, and has it renewed in the background if that is soon.
  Instant use(GroupId group);
  // Blocks until the lease reaches past the time of this call, or the group's caches have been emptied. If
  // the leader is slow, that lease may have run out again already.
  Result<void> catch_up(GroupId group, Instant deadline);
  // While this says that the clock may stop, a new lease reaches only to when it was asked for. Each answer
  // then needs a round trip that began after its question.
  void distrust_clock_while(bool (*may_stop)()) { clock_may_stop_ = may_stop; }

  // Empties the caches and takes a new holder id. This is needed when a change that was sent under the old id
  // may yet take effect.
  void start_afresh();
  // The same, and tells the leaders, so that no change waits for this node after it has gone. Blocks briefly.
  void give_up();

 private:
  struct Lease {
    explicit Lease(Loop& loop) : renewed(loop) {}

    uint64_t life = 0;
    uint64_t life_changes = 0;
    uint64_t applied = 0;
    uint64_t dropped = 0;
    Instant ends = Instant::min();
    Instant last_used = Instant::min();
    Instant last_asked = Instant::min();
    std::deque<uint64_t> recent;  // The objects of the latest notices, ending with `applied`.
    // Notices that have been applied here, but whose names may still be held above the cache.
    std::vector<proto::Notice> unrecalled;
    bool renewing = false;
    bool listening = false;
    bool lingering = false;
    Signal renewed;
  };

  void begin_life(GroupId group, uint64_t life);
  void apply(Lease& lease, const proto::Grant& grant);
  void start_renewal(GroupId group);
  void renew_those_used_at(Instant time);
  void renew(GroupId group);
  void listen(GroupId group);
  void linger(GroupId group);
  void choose_holder();
  void extend(const Ticket& ticket, Duration duration);
  void end_all();

  Session& session_;
  Loop& loop_;
  std::vector<LeasedCache*> caches_;
  uint64_t holder_ = 0;
  std::deque<Lease> leases_;
  std::shared_ptr<void> expectation_ = std::make_shared<int>();
  Duration linger_{};
  bool (*clock_may_stop_)() = nullptr;
  Instant demand_ends_ = Instant::min();
  ClockStopWatch clock_stop_{loop_, [this](const ClockStop&) { end_all(); }};
  Threads threads_;
};

}  // namespace wick
