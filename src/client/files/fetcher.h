// Brings verified chunks, or parts of them, into the cache: from a holder, the other holder, wherever the
// catalogue says the copies are now, or a peer. Every chunk that it fetches, a holder has just checked the
// capability for.
#pragma once

#include <memory>
#include <unordered_map>

#include "client/files/couriers.h"
#include "client/files/extent.h"
#include "client/files/hasher.h"
#include "client/files/holder_times.h"
#include "client/files/holders.h"
#include "client/files/open_file.h"
#include "client/files/pool.h"

namespace wick::files {

class Fetcher {
 public:
  Fetcher(Session& session, ChunkCache& chunks, Holders& holders, Hasher& hasher, Couriers& couriers);

  // From the cache if it is there or on its way, in which case no capability has been checked.
  // On a slow link a chunk waits behind others, so the timeout counts from the last progress.
  Result<Bytes> get(const OpenFile& file, Position position, Duration timeout, Instant finish_by = kNever);
  // The same for bytes within one chunk. Only the leaves that are lacking are fetched.
  Result<Bytes> get_part(const OpenFile& file, Extent part, Duration timeout, Instant finish_by = kNever);
  // Fetches those of the leaves that are lacking.
  Result<void> bring(const OpenFile& file, uint64_t chunk, Leaves leaves, Duration timeout);
  // Those that are neither in the cache nor on their way.
  Leaves lacking(const OpenFile& file, uint64_t chunk, Leaves leaves) const;
  bool lacks(const OpenFile& file, Extent extent) const;
  // Where the first such leaf begins, or else where the extent or the file ends.
  uint64_t first_gap(const OpenFile& file, Extent extent) const;
  // A chunk's hash, from the nodes above it.
  Result<Hash> hash_at(const OpenFile& file, Position position, Duration timeout);
  // Starts `get` in the background, unless too much is on its way already. Never blocks.
  void get_soon(const OpenFile& file, Position position, Duration timeout);
  void get_soon(const OpenFile& file, Extent extent, Duration timeout);
  // The holder that `get` would ask first for the file's first chunk.
  std::optional<Candidate> first_holder(const OpenFile& file, Instant deadline);
  // For a read of so many bytes, which the hasher must be expecting. `lane` is the holder's place in the
  // file's list, or that plus `kCopies` for a second channel.
  proto::StorageStub stub_for(const Candidate& holder, size_t lane, size_t bytes);
  // Whether a holder has lately said that reads queue for its link. A wrong guess then delays a needed read.
  bool are_links_full() const { return loop_.now() < links_full_until_; }
  // Null for a session that has no peers.
  Pool* pool() const { return pool_.get(); }

 private:
  struct Wanted;

  Instant deadline_of(const Wanted& wanted) const;
  void fetch_soon(const OpenFile& file, Position position, Leaves leaves, Duration timeout);
  Result<Bytes> fetch(Wanted wanted);
  Result<bool> is_right(Wanted& wanted, const Pool::Sent& sent);
  Result<Hash> hash_above(const Wanted& wanted, Position position);
  Result<void> race_holders(Wanted& wanted, const Places& places, bool may_ask_catalogue);
  void put_faster_first(Race& race);
  void spare_full_link(Race& race);
  Result<void> from_holder(Wanted& wanted, const Candidate& holder);
  Result<void> by_range(Wanted& wanted, const Candidate& holder);
  Result<void> accept_from(const Candidate& holder, Wanted& wanted, const Pool::Sent& sent);
  Result<Places> ask_catalogue(const Wanted& wanted, Bytes& carried);
  Result<void> from_new_places(Wanted& wanted, const Places& tried);
  Result<Pool::Source> from_pool(Wanted& wanted);
  Result<void> accept(Wanted& wanted, const Pool::Sent& sent);

  // For each turn on its link, as it last said.
  Duration wait_at(const Candidate& holder);
  void note_link(const Candidate& holder);
  Places places_of(const OpenFile& file) const;
  Result<std::vector<Candidate>> holders_at(const Places& places, uint64_t turn, Instant deadline);

  Session& session_;
  Loop& loop_;
  ChunkCache& chunks_;
  Holders& holders_;
  Hasher& hasher_;
  Couriers& couriers_;
  proto::StorageStub storage_;
  PartRanges ranges_;
  HolderTimes times_{loop_};
  std::unordered_map<uint64_t, Places> moved_;  // By object: where the catalogue last said the copies are.
  std::unordered_map<uint64_t, std::shared_ptr<std::optional<Places>>> questions_;  // Open ones, by object.
  Signal question_ended_{loop_};
  size_t bytes_on_the_way_ = 0;
  Instant links_full_until_ = Instant::min();
  Instant last_arrival_;        // Of any chunk.
  std::unique_ptr<Pool> pool_;  // Only for a session that serves peers.
  Threads background_;
};

}  // namespace wick::files
