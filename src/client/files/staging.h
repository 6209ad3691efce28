// One upload: chunks on servers, under a secret, on their way to becoming a file.
//
// Each chunk goes to whichever two servers take it first, so a server's death costs no more than a moment.
// While the same two keep up, each gets every other chunk and passes it on, so the writer sends it once,
// unless sending it twice proves faster.
// Sealing then completes two whole copies, reading back from the others whatever those two lack.
#pragma once

#include <span>
#include <unordered_set>
#include <vector>

#include "client/files/content.h"
#include "client/files/holders.h"
#include "client/files/relay_choice.h"
#include "protocol/file.wick.h"

namespace wick::files {

inline constexpr Duration kKeepPeriod = 15s;
// How long one holder tries to pass a chunk on to the other.
inline constexpr Duration kRelayTime = 400ms;

class Staging {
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

  // `stored` are the file's chunks that have been put, and `rest` are the others, with the root last.
  Result<proto::UploadProof> seal(uint64_t size, std::span<const Hash> stored, std::span<const Chunk> rest);
  // Once sealing has begun, an upload takes no more chunks.
  bool sealed() const { return sealed_; }

 private:
  struct Copy {
    Candidate holder;
    std::unordered_set<Hash, FirstWord> chunks = {};
    bool refused = false;
  };

  // Whether so much has been sent that it is worth waiting longer for the servers that have it.
  bool is_stream() const { return puts_ > 8; }
  Result<Race> plan_race(size_t more_bytes);
  Copy& copy_at(const Candidate& holder);
  Result<proto::Receipt> store(Copy& copy, std::span<const Chunk> chunks, const Bytes& bulk,
                               uint64_t seal_size, Copy* relay_to = nullptr);
  std::pair<Copy*, Copy*> choose_relay(const Race& race);
  Result<void> complete(Copy& copy, std::span<const Hash> stored);
  proto::UploadChunk request_for(const Hash& hash = {}) const;
  void keep_alive();

  Client client_;
  Holders& holders_;
  proto::StorageStub storage_;
  std::string secret_;
  Places preferred_;
  std::vector<Copy> copies_;  // Fixed at the first use.
  bool sealed_ = false;
  uint64_t puts_ = 0;
  RelayChoice relay_choice_;
  uint64_t relays_ = 0;
  Instant relay_paused_until_{};
  Threads keeper_;
};

}  // namespace wick::files
