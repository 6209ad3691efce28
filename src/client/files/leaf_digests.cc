#include "client/files/leaf_digests.h"

#include "protocol/file.wick.h"
#include "protocol/retry.h"

namespace wick::files {
namespace {

constexpr Duration kCallTime = 2s;
constexpr Duration kPauseAfterAFailure = 100ms;
// A holder works out a chunk's hashes at its first part, so it may have more of them later.
constexpr Duration kPauseAfterAGap = 2s;
constexpr size_t kMostCalls = 256;

}  // namespace

std::string_view LeafDigests::digest_in(const Stretch& stretch, uint64_t chunk) {
  const size_t offset = std::min(chunk % kChunksVouchedAtOnce * sizeof(Hash), stretch.digests.size());
  const std::string_view digest = std::string_view(stretch.digests).substr(offset, sizeof(Hash));
  return digest.size() < sizeof(Hash) || digest == view_of(Hash()) ? "" : digest;
}

bool LeafDigests::expect(const OpenFile& file, uint64_t chunk) {
  Loop& loop = session_.loop();
  Stretch& stretch = stretches_[key_of(file, chunk)];
  if (stretch.is_coming || !digest_in(stretch, chunk).empty()) return true;
  if (loop.now() < stretch.not_before || calls_.size() >= kMostCalls) return false;
  stretch.is_coming = true;
  calls_.spawn([this, &loop, file, chunk] {
    Result<std::string> digests = fetch(file, chunk);
    Stretch& filled = stretches_[key_of(file, chunk)];
    const bool may_pass = !digests && is_silence(digests.error());
    filled.not_before = loop.now() + (may_pass ? kPauseAfterAFailure : kPauseAfterAGap);
    filled.is_coming = false;
    if (digests) {
      for (size_t place = 0; (place + 1) * sizeof(Hash) <= digests->size(); ++place) {
        if (digests->compare(place * sizeof(Hash), sizeof(Hash), view_of(Hash())) == 0)
          digest_in(filled, place).copy(&(*digests)[place * sizeof(Hash)], sizeof(Hash));
      }
      filled.digests = *std::move(digests);
    }
    arrived_.notify_all();
  });
  return true;
}

std::string LeafDigests::await(const OpenFile& file, uint64_t chunk, Instant deadline) {
  const ChunkKey key = key_of(file, chunk);
  while (const Stretch* stretch = stretches_.find(key)) {
    const std::string_view digest = digest_in(*stretch, chunk);
    if (!digest.empty() || !stretch->is_coming) return std::string(digest);
    if (!arrived_.wait(deadline)) break;
  }
  return {};
}

void LeafDigests::forget(const OpenFile& file, uint64_t chunk) {
  if (Stretch* stretch = stretches_.find(key_of(file, chunk))) stretch->digests.clear();
}

// The tree's node comes from the first holder, and the digests from the second. So the reader has the keys of
// both.
Result<std::string> LeafDigests::fetch(const OpenFile& file, uint64_t chunk) {
  const Instant deadline = session_.loop().now() + kCallTime;
  const Position node = Position{0, chunk}.parent();
  proto::VouchRequest request;
  request.set_first(chunk % kFanOut - chunk % kChunksVouchedAtOnce);
  *request.mutable_node()->add_chunks() = file.request_for(WICK_TRY(hash_at_(file, node, kCallTime)));
  request.mutable_node()->mutable_keys_for()->set_root(std::string(view_of(file.content.root)));
  request.mutable_node()->mutable_keys_for()->set_size(file.size);

  // If some were lacking, this chunk's own holder is the one that has been asked for its parts.
  const Stretch* earlier = stretches_.find(key_of(file, chunk));
  const uint64_t turn = file.turn(earlier != nullptr && !earlier->digests.empty() ? chunk : node.index + 1);
  Race race{.patience = 4 * holders_.read_patience().for_bytes(0),
            .retry_until = {},
            .silence = Race::Silence::probed};
  const size_t copies = std::min(kCopies, file.content.places.size());
  for (size_t copy = 0; copy < copies; ++copy) {
    if (const auto holder = WICK_TRY(holders_.find(file.content.places[(turn + copy) % copies], deadline)))
      race.candidates.push_back(*holder);
  }
  std::string digests;
  WICK_TRY(holders_.race(race, [&](const Candidate& holder) -> Result<void> {
    ++session_.loop().counter("file_digest_calls_total");
    const auto reply =
        WICK_TRY(proto::StorageStub(session_.kernel()).vouch({holder.port}, request, {deadline}));
    ranges_.keep_keys(holder.server, file, reply.keys());
    digests = reply.leaf_digests();
    return {};
  }));
  return digests;
}

}  // namespace wick::files
