// What a leader does unasked: it runs the services' duties, keeps log time moving, moves its group towards
// the placement, and hands over when another member should lead.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "replica/host/disk_health.h"
#include "replica/host/lost_leads.h"
#include "replica/host/proposals.h"

namespace wick::replica {

// A member with this many entries still to get or apply would keep callers waiting if it led.
inline constexpr uint64_t kFarBehind = 4096;

class Governor {
 public:
  // `advance` is called after each change to `raft`.
  Governor(MemberContext& host, GroupId group, Raft& raft, const DiskHealth& disk, Tenure& tenure,
           Proposals& proposals, std::function<void()> advance);

  void add_duty(std::function<void()> duty) { duties_.push_back(std::move(duty)); }
  // Runs until it is cancelled.
  void run();
  // Call it when a tenure has begun or ended.
  void check() { term_changed_.notify_all(); }
  void note_leader() { lost_leads_.note(raft_.leader(), host_.loop.now()); }
  // Gives the leadership to the best follower, if there is one. Blocks briefly.
  void abdicate();
  std::shared_ptr<void> keep_leading() { return wishes_to_stay_; }

 private:
  void govern();
  ServerId best_successor() const;
  bool is_election_slow(ServerId successor) const;
  uint32_t unheard_by(ServerId server) const;
  void hand_over_unnoticed(ServerId successor);
  void hand_over(ServerId successor);

  MemberContext& host_;
  GroupId group_;
  Raft& raft_;
  const DiskHealth& disk_;
  Tenure& tenure_;
  Proposals& proposals_;
  std::function<void()> advance_;
  std::vector<std::function<void()>> duties_;
  LostLeads lost_leads_;
  Signal term_changed_;
  const std::shared_ptr<void> wishes_to_stay_ = std::make_shared<char>();  // Each other owner is one.
};

}  // namespace wick::replica
