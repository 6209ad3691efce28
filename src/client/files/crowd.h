// A node's part among others that are reading the same large file now: it takes chunks from the peers that a
// holder names, and keeps its own for long enough that they can be passed on.
#pragma once

#include <deque>
#include <unordered_map>

#include "client/files/couriers.h"
#include "client/files/holders.h"
#include "client/files/open_file.h"
#include "protocol/file.pb.h"

namespace wick::files {

// How long a holder goes on naming a reader of a chunk. The reader keeps the chunk for at least as long.
inline constexpr Duration kReferralLife = 2s;

class Crowd {
 public:
  // Verifies what a peer has sent, and takes it if it is right.
  using Accept = std::function<Result<void>(const Bytes&)>;

  Crowd(Session& session, ChunkCache& chunks, Holders& holders, Couriers& couriers);

  // Whether this node has been referred to peers lately.
  bool active() const { return loop_.now() < active_until_; }
  // Blocks while the node is in a crowd and has enough chunks on their way.
  Semaphore::Held take_slot() { return active() ? slots_.acquire() : Semaphore::Held(); }
  // How long to wait for a peer or a holder that is alive.
  Duration patience() const;

  // Races the peers of the referral, with `from_holders` as the last candidate.
  Result<void> fetch(const proto::ReadReply& referral, const proto::PeerRequest& request, Instant deadline,
                     const Accept& accept, const std::function<Result<void>()>& from_holders);

  // Notes that a holder may refer other readers of this file to this node.
  void note_company(const OpenFile& file);
  // Drops the chunk from the cache, once holders can no longer refer peers here for it.
  void drop(const ChunkKey& key);

 private:
  Result<void> from_peer(const Port& peer, const proto::PeerRequest& request, Instant deadline,
                         const Accept& accept);
  Kernel& kernel_for(const Port& peer);
  void drop_due();

  Session& session_;
  Loop& loop_;
  ChunkCache& chunks_;
  Holders& holders_;
  Couriers& couriers_;
  Semaphore slots_;
  Instant active_until_{};
  RecentPeak peer_time_;
  std::unordered_map<uint64_t, Instant> company_until_;  // By object.
  std::deque<std::pair<Instant, ChunkKey>> to_drop_;     // Earliest first.
  Timer drop_timer_;
};

}  // namespace wick::files
