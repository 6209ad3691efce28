// The evidence that a server's disk is the very one with which it last ran. With it, a start needs one answer
// fewer.
//
// Each frame of the log has a *mark*, which counts up from a number that each run draws. A *baton* is the
// mark of the last frame synced, and the groups whose members had lost nothing by then. There is only ever
// one of it: in the memory of the server's machine, or else in that of one peer. So no copy of a disk brings
// its baton along.
//
// Either end may die while a baton moves. So meanwhile the peer holds it *reserved*, for whoever shows a
// *receipt*, and the server swaps baton and receipt in one change of its own memory.
#pragma once

#include <bitset>
#include <map>
#include <string>
#include <vector>

#include "protocol/cluster.h"
#include "replica/host/peers.pb.h"

namespace wick::replica {

using GroupSet = std::bitset<kMostGroups>;

class Batons {
 public:
  // `found` is what `wire` last gave on this machine.
  Batons(ServerId self, const std::string& found, uint64_t random);
  std::string wire() const;

  // Whether the baton in memory shows that a log which ends with this frame has lost nothing.
  bool vouch_for(const Frame& last) const;
  // It is given the frame that the log ends with. This and `take` give the groups that have gained the baton.
  GroupSet begin_at(const Frame& last);
  // Gives the frame its marks. `groups` is what the baton will be good for once the frame is synced. True if
  // the baton has changed already.
  bool begin_frame(Frame& frame, GroupSet groups);
  void end_frame();

  // A baton that was not in memory is *sought*. Every frame names it meanwhile, so that later runs seek it
  // too.
  bool seeks() const { return sought_groups_ != 0; }
  void seek_only_for(GroupSet groups) { sought_groups_ &= groups.to_ullong(); }
  // The log still names one that is sought no longer.
  bool wants_frame() const { return log_seeks_ && !seeks(); }
  Baton make_query();
  // Gives no groups unless it is the one that is sought.
  GroupSet take(const Baton& own);

  // Those that a reboot would lose. A peer could keep any that is not reserved. No further frame may begin or
  // be acknowledged.
  std::vector<Baton> to_pass_on() const;
  // The reserved form of one of those, under a new receipt.
  Baton make_offer(Baton baton);
  // False if its owner has fetched it meanwhile.
  bool give_up(const Baton& offer);
  // Undoes that, if the peer has surely kept it reserved.
  void take_back(const Baton& baton);

  // These are for other servers' batons. False if it ends a reservation that no longer stands.
  bool keep(const Baton& baton);
  Baton give_back(const Baton& query);

 private:
  ServerId self_;
  std::map<ServerId, Baton> held_;
  uint64_t receipt_ = 0;
  uint64_t last_receipt_made_;

  uint64_t sought_mark_ = 0;
  uint64_t sought_groups_ = 0;

  // Of the last frame that was synced.
  uint64_t log_mark_ = 0;
  bool log_seeks_ = false;
  // Of the last that was begun.
  Baton next_;
  bool next_seeks_ = false;
};

}  // namespace wick::replica
