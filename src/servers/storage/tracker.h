// Which nodes have which parts of the chunks that this server holds. The first to ask for a part gets the
// bytes. Each later one is sent to earlier ones, so those who wait for each other form a tree.
//
// All of it is hearsay: a wrong entry costs a reader a round trip, and that reader then has it removed.
#pragma once

#include <list>
#include <map>
#include <memory>
#include <unordered_map>
#include <vector>

#include "client/files/byte_ration.h"
#include "client/files/leaves.h"
#include "protocol/file.pb.h"
#include "wick/kernel.h"

namespace wick::files {

class Tracker {
 public:
  explicit Tracker(Loop& loop) : loop_(loop) {}

  // Records an asker who may read the file. Its IP address is that of its call, so that nobody can point
  // readers at a stranger. The digest is empty for a whole chunk.
  proto::PeerAdvice advise(uint64_t file, Leaves leaves, const Port& port, uint32_t ip,
                           const proto::PeerOffer& offer, std::string_view leaf_digest);
  // The same for one who has the parts already. `digest_of` gives a chunk's, or nothing.
  proto::PeerMap tell(uint64_t file, const Port& port, uint32_t ip, const proto::PeerOffer& offer,
                      const proto::TellRequest::Region& told,
                      const std::function<std::string(uint64_t chunk)>& digest_of);

  // Whether it has used less than its share of the loop. If not, it draws no maps.
  bool has_time() { return time_.spend(0, loop_.now()); }

 private:
  struct Node {
    Port port;
    Address address;
    Instant absent_until = {};
    Duration absence = {};
  };
  using NodeRef = std::shared_ptr<Node>;
  struct Keeper {
    NodeRef node;
    Leaves leaves = 0;
    Instant asked = {};
    uint32_t children = 0;
    uint32_t in_maps = 0;
  };
  struct Chunk {
    std::vector<Keeper> keepers;  // Earliest first.
    uint64_t version = 0;         // Of the last change that maps should show.
    std::string leaf_digest;
  };
  using RegionKey = std::pair<uint64_t, uint64_t>;
  struct Region {
    std::map<uint64_t, Chunk> chunks;
    uint64_t version = 0;
    std::list<RegionKey>::iterator place;
  };

  NodeRef node_at(const Port& port, Address address);
  Region& use_region(uint64_t file, uint64_t chunk);
  void forget_keeper(uint64_t file, uint64_t chunk, const NodeRef& node);
  void take_reports(uint64_t file, const NodeRef& asker, const proto::PeerOffer& offer);
  std::vector<Keeper*> keepers_for(Chunk& chunk, Leaves leaves, const Node& asker,
                                   uint32_t Keeper::* load) const;
  void refer(Chunk& chunk, Leaves leaves, const NodeRef& asker, proto::PeerAdvice& advice);
  bool has_crowd(const Chunk& chunk, Leaves leaves) const;
  void add_keeper(Region& region, Chunk& chunk, Leaves leaves, const NodeRef& node, Instant asked);
  Chunk& chunk_in(Region& region, uint64_t chunk);
  void draw_map(Region& region, uint64_t since, const Node& asker, proto::PeerMap& map);

  Loop& loop_;
  // About 200 MB/s, with bursts of 32 MB. That is a fifth of a server's link, so a crowd is still referred.
  ByteRation for_hurried_{5ns, 160ms};
  // It counts microseconds of work, by estimates, and allows a sixth of the loop's time. Names wait behind
  // it.
  ByteRation time_{6us, 60ms};
  std::unordered_map<uint64_t, NodeRef> nodes_;  // By address.
  std::map<RegionKey, Region> regions_;
  std::list<RegionKey> by_use_;                               // The latest last.
  int64_t& entries_ = loop_.counter("file_tracker_entries");  // Regions, chunks and keepers.
  // It starts at random, so that a version from another holder or an earlier run is known for one.
  uint64_t version_ = loop_.random_below(INT64_MAX);
};

}  // namespace wick::files
