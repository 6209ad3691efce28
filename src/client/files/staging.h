// One upload: chunks on servers, under a secret, on their way to becoming a file.
//
// Each chunk goes to whichever two servers take it first, so a server's death costs no more than a moment.
// While the same two keep up, each gets every other chunk and passes it on, so the writer sends it once,
// unless sending it twice proves faster.
// Sealing then completes two whole copies, reading back from the others whatever those two lack.
// A seal may leave before the last chunks have been confirmed, and the holder then waits for them.
// Chunks on a server that is leaving the cluster are moved off it, and it waits for that. Those that a
// server has lost in a restart, or that are on one that has long been silent, are sent again.
#pragma once

#include <deque>
#include <span>
#include <unordered_map>
#include <unordered_set>
#include <vector>

#include "client/files/content.h"
#include "client/files/holders.h"
#include "client/files/open_file.h"
#include "client/files/relay_choice.h"
#include "protocol/common.pb.h"
#include "protocol/file.wick.h"
#include "protocol/safety_times.h"

namespace wick::files {

// How long one holder tries to pass a chunk on to the other while no bytes get through.
inline constexpr Duration kRelayTime = 400ms;

inline constexpr uint64_t kChunksBeforeALongStream = 128;

// A full server says this with `unavailable`, so that the writer tries again for as long as it has time.
inline constexpr std::string_view kMakingRoom =
    "the disks are full, and third copies are giving way; try again soon";

// A server says this with `unavailable`. What is sent again goes to another disk.
inline constexpr std::string_view kDiskHangs = "one of a server's disks does not answer";

// A writer keeps the chunks of a smaller upload, while it has room, so that it can send them again.
inline constexpr size_t kChunksInALargeUpload = 64;

// Whether a commit failed because its upload had been lost or had expired, with time left to upload it again.
inline bool was_upload_lost(const Error& error, Instant now, Instant deadline) {
  return (error.code == Code::corrupt || error.code == Code::timeout) && now < deadline;
}

class Staging : public std::enable_shared_from_this<Staging> {
 public:
  static std::string new_secret(Loop& loop);

  explicit Staging(const Client& client) : Staging(client, new_secret(client.session.loop()), {}) {}
  Staging(const Client& client, std::string secret, const Places& preferred);
  Staging(const Staging&) = delete;
  Staging& operator=(const Staging&) = delete;
  // Lets the servers discard whatever has not become a file.
  ~Staging();

  // Blocks until the chunk is on two servers' disks.
  Result<void> put(const Chunk& chunk);
  Result<Bytes> get(const Hash& hash);

  // The upload shares these chunks with a saved file, each at that position there. They count as put: a
  // server that holds the file borrows them, and any other is sent them.
  using Positions = std::unordered_map<Hash, uint64_t, FirstWord>;
  void share_with(const OpenFile& file, Positions chunks);

  // Lets the seal count on a chunk whose `put` has begun, whatever becomes of that.
  void count_on(const Chunk& chunk) { unconfirmed_[chunk.hash] = chunk.bytes; }

  // `stored` are the file's chunks that have been put or are counted on, and `rest` are the others, with the
  // root last.
  Result<proto::UploadProof> seal(uint64_t size, std::span<const Hash> stored, std::span<const Chunk> rest);
  // As `seal`, but the result can seal it again for as long as this object lives. A `shared_ptr` must own
  // this object.
  Result<Upload> seal_renewably(uint64_t size, std::vector<Hash> stored, std::vector<Chunk> rest);
  // Whether this writer could not send it all again.
  bool is_large() const { return is_large_; }
  // Whether so much has been put that the rest is best handled in batches, and kept out of caches.
  bool is_long_stream() const { return puts_ > kChunksBeforeALongStream; }
  // Once sealing has begun, an upload takes no more chunks.
  bool sealed() const { return sealed_; }

 private:
  struct Copy {
    Candidate holder;
    size_t lane = 0;  // It decides which courier carries this copy.
    std::unordered_set<Hash, FirstWord> chunks = {};
    std::unordered_multiset<Hash, FirstWord> arriving = {};  // The chunks in calls that have not ended.
    bool asked = false;     // It may have chunks from calls that were given up.
    bool has_hung = false;  // It has said `kDiskHangs` of a seal.
    bool refused = false;
    bool sealed = false;  // It has given a receipt.
    proto::ServerRecord::State state = proto::ServerRecord::ACTIVE;
    int unanswered_keeps = 0;
    uint64_t checked_life = 0;  // The server is known to have had `chunks` in this run of its own.

    bool takes_chunks() const { return state == proto::ServerRecord::ACTIVE; }
  };

  // Whether so much has been sent that it is worth waiting longer for the servers that have it.
  bool is_stream() const { return puts_ + shared_.size() > 8; }
  void keep_spare(const Chunk& chunk);
  void drop_spares();
  Result<void> follow_roster();
  Result<std::vector<Candidate>> candidates();
  Result<Race> plan_race(size_t more_bytes);
  Result<void> race_to_store(const Race& race, const Holders::Ask& attempt);
  std::vector<Candidate> sources_of(const Hash& hash) const;
  Copy& copy_at(const Candidate& holder);
  Result<proto::Receipt> store(Copy& copy, std::span<const Chunk> chunks, const Bytes& bulk,
                               proto::StoreRequest request = {}, Copy* relay_to = nullptr);
  Result<proto::Receipt> seal_copy(Copy& copy, uint64_t size, std::span<const Hash> stored,
                                   std::span<const Chunk> rest, const Bytes& bulk);
  bool takes_turns(const Copy& copy);
  std::pair<Copy*, Copy*> choose_relay(const Race& race);
  Result<void> borrow(Copy& copy, std::span<const Hash> hashes);
  Result<void> complete(Copy& copy, std::span<const Hash> stored);
  proto::UploadChunk request_for(const Hash& hash = {}) const;
  void release(const Copy& copy);
  std::vector<uint64_t> relied_on() const;
  void send_keeps(Threads& calls, bool counted);
  void keep_chunks();
  Result<void> replace(Copy& copy, std::span<const Hash> hashes);
  Result<void> check_after_restart(Copy& copy);
  void keep_two_copies();

  Client client_;
  Holders& holders_;
  proto::StorageStub storage_;
  std::string secret_;
  Places preferred_;
  std::deque<Copy> copies_;  // Copies are never removed, since calls in progress refer to them.
  std::optional<uint64_t> roster_version_;
  std::optional<OpenFile> lender_;
  Positions shared_;
  std::unordered_map<Hash, Bytes, FirstWord> unconfirmed_;
  std::unordered_map<Hash, Bytes, FirstWord> spares_;  // All that has been put, unless it is large.
  bool is_large_ = false;
  bool sealed_ = false;
  uint64_t puts_ = 0;
  RelayChoice relay_choice_;
  uint64_t relays_ = 0;
  Instant relay_paused_until_{};
  Threads keeper_;
};

}  // namespace wick::files
