// What holders have lately said of who has the other parts of a file. With it, a reader of tiles asks a peer
// at the same moment as the holder, and so waits for one round trip.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "client/files/leaves.h"
#include "protocol/cluster.h"
#include "protocol/file.pb.h"
#include "wick/kernel.h"

namespace wick::files {

inline constexpr uint64_t kChunksInRegion = 128;
inline constexpr int kMostEvictionsTold = 32;  // With one read.

struct Peer {
  Port port;
  Address address;

  static Result<Peer> from(const proto::Peer& wire);
  proto::Peer wire() const;
};

class PeerMaps {
 public:
  struct Spot {
    ServerId holder = 0;
    uint64_t file = 0;
    uint64_t chunk = 0;
  };

  uint64_t version(const Spot& spot) const;
  std::optional<Peer> guess(const Spot& spot, Leaves leaves) const;
  void update(const Spot& spot, const proto::PeerMap& changes);
  // The region's map has proved wrong, so all of it is asked for again.
  void doubt(const Spot& spot);

 private:
  using Key = std::tuple<ServerId, uint64_t, uint64_t>;
  struct Region {
    uint64_t version = 0;
    std::multimap<uint64_t, std::pair<Leaves, Peer>> parts;  // By chunk, within the region.
  };

  static Key key_of(const Spot& spot) { return {spot.holder, spot.file, spot.chunk / kChunksInRegion}; }

  std::map<Key, Region> regions_;
  std::deque<Key> oldest_first_;
  size_t parts_ = 0;
};

}  // namespace wick::files
