// The jobs with a task that could start, in the order in which they are served. Accounts take turns, the one
// that uses least of the pool first; within an account, higher priority goes first, and then the older job.
//
// Services and rushed jobs go before all that, as if they had an account that never used anything.
//
// An account's jobs that need the same of a processor share a lane. If the first of them fits nowhere, nor do
// the others, so any number of jobs that cannot start cost the scheduler one look and hide nothing.
#pragma once

#include <functional>
#include <map>
#include <tuple>
#include <unordered_map>

#include "servers/run/extra_queue.h"

namespace wick::run {

class Backlog {
 public:
  enum class Answer : uint8_t {
    taken,
    job_waits,   // The job waits for a reason of its own, so the next in its lane is worth offering.
    lane_waits,  // The job waits for something that its whole lane needs.
  };

  // Call it after any change to the job.
  void update(Job& job);

  // Call these as each attempt is placed and as it ends.
  void charge(uint64_t account, uint32_t cores) { add_use(account, std::max(cores, 1U)); }
  void refund(uint64_t account, uint32_t cores) { add_use(account, -int64_t{std::max(cores, 1U)}); }

  // Offers the first jobs of each account in turn, until one is taken. `take` must not change the backlog.
  void offer(const std::function<Answer(Job&)>& take) const;
  // The same for services and rushed jobs alone.
  void offer_urgent(const std::function<Answer(Job&)>& take) const;

  ExtraQueue& extras() { return extras_; }

 private:
  using Rank = std::pair<int64_t, uint64_t>;
  using Turn = std::tuple<int64_t, uint64_t, uint64_t>;
  using Needs = std::tuple<uint32_t, uint64_t, bool, std::string>;
  using Lane = std::map<Rank, Job*>;

  struct Account {
    int64_t cores_in_use = 0;
    uint64_t last_served = 0;
    std::map<Needs, Lane> lanes;
    std::map<Rank, const Lane*> heads;  // The lanes, by the rank of their first jobs.
  };

  struct Place {
    uint64_t account = 0;
    Needs needs;
    Rank rank;

    bool operator==(const Place&) const = default;
  };

  static bool offer_from(const Account& account, const std::function<Answer(Job&)>& take);
  static Place place_of(const Job& job);
  void add_use(uint64_t account, int64_t cores);
  void change_account(uint64_t number, const std::function<void(Account&)>& change);
  void change_lane(const Place& place, const std::function<void(Lane&)>& change);

  std::unordered_map<uint64_t, Account> accounts_;
  std::map<Turn, const Account*> turns_;  // The accounts with jobs.
  std::map<uint64_t, Place> places_;      // By job. A hash table would stall the loop each time that it grew.
  uint64_t served_ = 0;
  ExtraQueue extras_;
};

}  // namespace wick::run
