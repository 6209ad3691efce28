// The leaf digests of whole stretches of files, from their holders. With them a reader verifies any part that
// a mate sends, and one call does for 64 MiB.
#pragma once

#include "client/files/holders.h"
#include "client/files/part_ranges.h"

namespace wick::files {

inline constexpr uint64_t kChunksVouchedAtOnce = 256;
static_assert(kFanOut % kChunksVouchedAtOnce == 0);

class LeafDigests {
 public:
  // Gives the hash of a node of the file's tree.
  using HashAt = std::function<Result<Hash>(const OpenFile&, Position, Duration timeout)>;

  LeafDigests(Session& session, Holders& holders, PartRanges& ranges, HashAt hash_at)
      : session_(session), holders_(holders), ranges_(ranges), hash_at_(std::move(hash_at)) {}

  // Starts to fetch the chunk's if need be. False if a holder has lately failed to give it. Never blocks.
  bool expect(const OpenFile& file, uint64_t chunk);
  // Waits for what `expect` has started. Empty if there is none.
  std::string await(const OpenFile& file, uint64_t chunk, Instant deadline);
  // A holder's stored hashes may have been damaged.
  void forget(const OpenFile& file, uint64_t chunk);

 private:
  struct Stretch {
    std::string digests;  // With zeros for those that are lacking.
    bool is_coming = false;
    Instant not_before{};
  };

  static ChunkKey key_of(const OpenFile& file, uint64_t chunk) {
    return file.key({0, chunk - chunk % kChunksVouchedAtOnce});
  }
  static std::string_view digest_in(const Stretch& stretch, uint64_t chunk);
  Result<std::string> fetch(const OpenFile& file, uint64_t chunk);

  Session& session_;
  Holders& holders_;
  PartRanges& ranges_;
  HashAt hash_at_;
  RecentMap<ChunkKey, Stretch, ChunkKey::Hasher> stretches_{2048};  // At most 16 MiB, for 128 GiB of files.
  Signal arrived_{session_.loop()};
  Threads calls_{session_.loop()};
};

}  // namespace wick::files
