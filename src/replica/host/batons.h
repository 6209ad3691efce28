// The evidence that a server's disk is the very one with which it last ran. With it, a start needs one answer
// fewer.
//
// Each frame of the log has a *mark*, which counts up from a number that each run draws. A *baton* is the
// mark of the last frame synced, and the groups whose members had lost nothing by then. There is only ever
// one of it: in the memory of the server's machine, or else in that of one peer. So no copy of a disk brings
// its baton along.
#pragma once

#include <bitset>
#include <map>
#include <optional>
#include <string>

#include "protocol/cluster.h"
#include "replica/host/peers.pb.h"

namespace wick::replica {

using GroupSet = std::bitset<kMostGroups>;

class Batons {
 public:
  // `found` is what `wire` last gave on this machine.
  Batons(ServerId self, const std::string& found, uint64_t random);
  std::string wire() const;

  // The mark that the log ends with. This and `take` give the groups that the baton holds good for.
  GroupSet begin_at(uint64_t mark);
  GroupSet take(const Baton& own);
  // The query to which a peer gives this disk's baton.
  Baton sought() const;

  // `groups` is what the baton will be good for once the frame is synced. True if it has lost any already.
  bool begin_frame(GroupSet groups);
  uint64_t mark_of_frame() const { return next_.mark(); }
  void end_frame() { held_[self_] = next_; }

  // No frame may be acknowledged afterwards.
  std::optional<Baton> give_up();
  void keep(const Baton& peers) { held_[peers.server()] = peers; }
  Baton give_back(const Baton& sought);

 private:
  ServerId self_;
  std::map<ServerId, Baton> held_;
  uint64_t found_mark_ = 0;
  Baton next_;
};

}  // namespace wick::replica
