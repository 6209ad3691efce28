// A node's part in the pool's one cache. While it runs a frame, it takes parts from its mates, and any that
// they lack from a holder. Otherwise, with a read from a holder, the node offers to pass the bytes on. If
// others have made that offer before, it is sent to them. A part that the holder's map shows at a peer is
// taken from there, and any other from a holder by ranges. Either way the holder is told later.
#pragma once

#include <deque>
#include <unordered_map>
#include <unordered_set>

#include "client/files/couriers.h"
#include "client/files/holders.h"
#include "client/files/leaf_digests.h"
#include "client/files/leaf_hashes.h"
#include "client/files/mates.h"
#include "client/files/part_ranges.h"
#include "client/files/peer_maps.h"
#include "client/files/peers.h"
#include "client/files/teller.h"

namespace wick::files {

// A smaller file costs a holder less in a batch than a referral does.
inline constexpr uint64_t kLeastSharedSize = 64 << 10;

class Pool {
 public:
  struct Sent {
    Bytes bytes;
    Bytes leaf_hashes = {};
    Bytes own_hashes = {};  // As in `PartRanges::Answer`.
  };
  struct Read {
    const OpenFile& file;
    uint64_t chunk = 0;
    Leaves leaves = kAllLeaves;
    bool is_awaited = true;
    PartProof& proof;
    std::function<Instant()> deadline;
    // Asks the holders. Unless the advice names peers, they have sent the bytes.
    std::function<Result<proto::PeerAdvice>(const proto::PeerOffer&)> from_holders;
    // Verifies what a peer has sent, and takes it if it is right.
    std::function<Result<void>(const Sent&)> accept;
  };
  enum class Source : uint8_t { holder, peer };

  Pool(Session& session, ChunkCache& chunks, Holders& holders, Couriers& couriers, PartRanges& ranges,
       LeafDigests::HashAt hash_at);
  ~Pool() { chunks_.on_evicted = nullptr; }

  Result<Source> fetch(const Read& read);

  const Port& port() const { return peers_.port(); }
  // The node's jobs of one shot share them, and they last for as long as any of those holds them.
  std::shared_ptr<Mates> mates_for(uint64_t shot);
  bool runs_frames() const { return !shots_.empty(); }
  bool has_mates() const;
  // Starts sharing the file. Nothing if it cannot be shared.
  std::optional<FileTag> tag_of(const OpenFile& file);
  void log(const PartLog::Entry& entry) { peers_.log(entry); }

  // A first read from a peer waits for a referral, a channel and two verdicts, which is as long as a short
  // job's bytes take. So the next few megabytes are asked of the holders themselves. A job that has run for a
  // second would not notice the difference.
  void hurry() {
    hurried_bytes_ = 12 << 20;
    hurried_until_ = loop_.now() + 1s;
  }
  bool is_hurried() const { return hurried_bytes_ > 0 && loop_.now() < hurried_until_; }

  // Whether this node has lately been sent to peers that were waiting for the same large file.
  bool in_crowd() const { return loop_.now() < crowded_until_; }
  // How long to wait then for a peer or a holder that is alive.
  Duration patience_in_crowd() const;

 private:
  class Search;

  // These are in pool_mates.cc.
  Result<Source> fetch_among_mates(const Read& read, std::string_view name);
  std::shared_ptr<Mates::Mate> choose_mate(const Mates::Spot& spot, Leaves leaves);
  bool take_from(Mates::Mate& mate, const Read& read, std::string_view name);

  void introduce(ServerId holder, proto::PeerOffer& offer);
  void note_eviction(const ChunkKey& key);

  Session& session_;
  Loop& loop_;
  ChunkCache& chunks_;
  Holders& holders_;
  Couriers& couriers_;
  PartRanges& ranges_;
  Peers peers_;
  PeerMaps maps_;
  LeafDigests digests_;
  std::map<uint64_t, std::weak_ptr<Mates>> shots_;
  Duration usual_at_holders_{};  // For a part that no mate had.
  Semaphore slots_;
  uint64_t hurried_bytes_ = 0;
  Instant hurried_until_{};
  Instant crowded_until_{};
  RecentPeak peer_time_;
  // Files and chunks, of which each holder is told with the next reads that it gets.
  std::unordered_map<ServerId, std::deque<std::pair<uint64_t, uint64_t>>> evicted_;
  ByteRation trips_to_trackers_;  // It counts reads, and not bytes.
  std::unordered_set<Port> meeting_;
  Threads meetings_{loop_};
  Teller teller_{session_, holders_, maps_, std::bind_front(&Pool::introduce, this)};
};

}  // namespace wick::files
