// Tells holders, in the background, which parts this node has read by ranges. Their answers bring its maps up
// to date. So no tile waits for a tracker, and many share one call to it.
#pragma once

#include <map>

#include "client/files/holders.h"
#include "client/files/peer_maps.h"
#include "client/files/range_subject.h"

namespace wick::files {

class Teller {
 public:
  // Fills in who this node is, and what it has evicted of that holder's.
  using Introduce = std::function<void(ServerId, proto::PeerOffer&)>;

  Teller(Session& session, Holders& holders, PeerMaps& maps, Introduce introduce)
      : session_(session), holders_(holders), maps_(maps), introduce_(std::move(introduce)) {}

  // The keys are that holder's. A map is worth its price only where the last one has fallen short. Never
  // blocks.
  void note_gain(const PeerMaps::Spot& spot, Leaves leaves, const RangeKeys& keys, bool wants_map);

 private:
  struct Region {
    PeerMaps::Spot spot;
    RangeKeys keys;
    bool wants_map = false;
    std::map<uint32_t, Leaves> gains;  // By place in the region.
  };
  struct Untold {
    explicit Untold(Loop& loop) : grown(loop) {}

    std::map<std::pair<uint64_t, uint64_t>, Region> regions;  // By file and region.
    size_t gains = 0;
    Signal grown;
  };

  void run(ServerId holder, Untold& untold);
  // Fails unless the holder has had time for all of them.
  Result<void> tell(ServerId holder, const std::vector<Region>& regions);

  Session& session_;
  Holders& holders_;
  PeerMaps& maps_;
  Introduce introduce_;
  std::map<ServerId, Untold> untold_;  // Each has a thread.
  Threads threads_{session_.loop()};
};

}  // namespace wick::files
