// The jobs with a task that could start, in the order in which they are served. Shares take turns, the one
// that uses least of the pool for its weight first. Within a share accounts do likewise, and within an
// account higher priority goes first, and then the older job.
//
// Each show with a weight has a share, and all other jobs have one together. Users name shows freely, so a
// name alone must earn nothing.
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
  void charge(const Job& job, uint32_t cores) { add_use(job, std::max(cores, 1U)); }
  void refund(const Job& job, uint32_t cores) { add_use(job, -int64_t{std::max(cores, 1U)}); }

  // Each of the show's jobs moves to its new share when it is next updated.
  void set_weight(const std::string& show, std::optional<uint32_t> weight);
  const std::set<std::string>& weighted_shows() const { return weighted_; }
  // Of one of those, or with no name, of the share of all other jobs.
  proto::ShareStatus status_of(const std::string& show) const;

  // Offers the first jobs of each account in turn, until one is taken. `take` must not change the backlog.
  void offer(const std::function<Answer(Job&)>& take) const;
  // The same for services and rushed jobs alone.
  void offer_urgent(const std::function<Answer(Job&)>& take) const;

  ExtraQueue& extras() { return extras_; }

 private:
  using Rank = std::pair<int64_t, uint64_t>;
  using Turn = std::tuple<int64_t, uint64_t, uint64_t>;
  using Needs = std::tuple<uint32_t, uint64_t, uint32_t, bool, std::string>;
  using Lane = std::map<Rank, Job*>;

  struct Account {
    int64_t cores_in_use = 0;
    uint64_t last_served = 0;
    std::map<Needs, Lane> lanes;
    std::map<Rank, const Lane*> heads;  // The lanes, by the rank of their first jobs.
  };

  struct Share {
    uint32_t weight = 1;
    int64_t cores_in_use = 0;
    uint64_t last_served = 0;
    std::unordered_map<uint64_t, Account> accounts;
    std::map<Turn, const Account*> turns;  // The accounts with jobs.
  };

  // What a job's running tasks have been charged, and to which share.
  struct Charge {
    std::string share;
    int64_t cores = 0;
  };

  struct Place {
    std::string share;
    uint64_t account = 0;
    Needs needs;
    Rank rank;

    bool operator==(const Place&) const = default;
  };

  static bool offer_from(const Account& account, const std::function<Answer(Job&)>& take);
  std::string share_of(const Job& job) const;
  Place place_of(const Job& job) const;
  void add_use(const Job& job, int64_t cores);
  void add_use(const std::string& share, uint64_t account, int64_t cores);
  void change_share(const std::string& name, const std::function<void(Share&)>& change);
  static void change_account(Share& share, uint64_t number, const std::function<void(Account&)>& change);
  void change_lane(const Place& place, const std::function<void(Lane&)>& change);

  Account urgent_;
  std::set<std::string> weighted_;
  std::map<std::string, Share> shares_ = {{"", {}}};
  std::map<std::tuple<double, uint64_t, std::string>, const Share*> turns_;  // The shares with jobs.
  std::map<uint64_t, Charge> charges_;                                       // By job.
  std::map<uint64_t, Place> places_;  // By job. A hash table would stall the loop each time that it grew.
  uint64_t served_ = 0;
  ExtraQueue extras_;
};

}  // namespace wick::run
