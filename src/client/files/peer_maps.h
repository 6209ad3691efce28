// What holders have lately said of who has the other parts of a file, and of how to verify those. With it, a
// reader of tiles goes straight to a peer.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <unordered_map>
#include <vector>

#include "client/files/leaves.h"
#include "protocol/cluster.h"
#include "protocol/file.pb.h"
#include "wick/kernel.h"

namespace wick::files {

inline constexpr uint64_t kChunksInRegion = 128;
// With one read.
inline constexpr int kMostEvictionsTold = 32;
inline constexpr size_t kMostGainsTold = 32;
// With one call of `Tell`.
inline constexpr size_t kMostRegionsTold = 32;
// In place of a map's version, it asks for no map.
inline constexpr uint64_t kNoMap = UINT64_MAX;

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
  // Empty if the holder has given none.
  std::string_view leaf_digest(const Spot& spot) const;
  void update(const Spot& spot, const proto::PeerMap& changes);
  // The region's map has proved wrong, so all of it is asked for again.
  void doubt(const Spot& spot);
  // That peer is not guessed for the chunk again, until a map says so.
  void drop(const Spot& spot, const Peer& peer);

  // The holder hears what this node has taken from peers with its next read in the same region.
  void note_gain(const Spot& spot, Leaves leaves);
  bool has_much_to_tell(const Spot& spot) const;
  void tell_gains(const Spot& spot, proto::PeerOffer& offer);

 private:
  using Key = std::tuple<ServerId, uint64_t, uint64_t>;
  struct Chunk {
    std::vector<std::pair<Leaves, Peer>> parts;
    std::string leaf_digest;
  };
  struct Region {
    uint64_t version = 0;
    std::unordered_map<uint32_t, Chunk> chunks;  // This and the next are by place in the region.
    std::vector<std::pair<uint32_t, Leaves>> untold;
    size_t entries = 0;  // Chunks and parts.
  };

  const Chunk* chunk_at(const Spot& spot) const;
  static Key key_of(const Spot& spot) { return {spot.holder, spot.file, spot.chunk / kChunksInRegion}; }

  std::map<Key, Region> regions_;
  std::deque<Key> oldest_first_;
  size_t entries_ = 0;
};

}  // namespace wick::files
