#include "servers/storage/upload_handover.h"

#include "client/files/hasher.h"
#include "client/locate/map_watch.h"
#include "protocol/safety_times.h"
#include "servers/storage/usage_survey.h"

namespace wick::files {
namespace {

constexpr Duration kLookPeriod = 500ms;
constexpr Duration kCallTime = 10s;
constexpr size_t kPage = 256;
constexpr size_t kSendWidth = 16;

proto::BlobChunk chunk_of(const BlobId& blob, const Hash& hash) {
  proto::BlobChunk chunk;
  chunk.set_blob(std::string(view_of(blob)));
  chunk.set_hash(std::string(view_of(hash)));
  return chunk;
}

}  // namespace

UploadHandover::UploadHandover(ServerContext& context, Holdings& holdings)
    : HandoverService(context.keys.mint()), context_(context), holdings_(holdings), threads_(context.loop()) {
  threads_.spawn([this] { run(); });
}

Result<proto::Nothing> UploadHandover::adopt(Call& call, const proto::BlobChunk& request) {
  WICK_TRY(require_admitted(context_));
  const Chunk chunk{WICK_TRY(fixed_field<Hash>(request.hash())), call.message.bulk};
  if (chunk.bytes.size() > kChunkSize || hash_of(context_.loop(), chunk.bytes) != chunk.hash)
    return fail(Code::invalid, "the chunk does not fit its hash");
  WICK_TRY(
      holdings_.put(WICK_TRY(fixed_field<BlobId>(request.blob())), {&chunk, 1}, Need::ordinary, Lane::bulk));
  return proto::Nothing();
}

void UploadHandover::run() {
  for (;; context_.loop().sleep_for(kLookPeriod)) {
    const proto::ServerRecord* self = find_server(*context_.session.locator().known(), context_.self);
    if (self == nullptr || self->state() != proto::ServerRecord::RETIRING) {
      handed_over_.clear();
      left_.reset();
    } else if (const auto blobs = unfinished()) {
      left_ = blobs->size();
      for (const BlobId& blob : *blobs) {
        if (holdings_.idle_time(blob) >= kSealedIdleTime && hand_over(blob)) handed_over_.insert(blob);
      }
    }
  }
}

Result<std::set<BlobId>> UploadHandover::unfinished() {
  WICK_TRY(holdings_.shelves().settle());
  std::vector<ShelfPointer> shelves = holdings_.shelves().all();
  // Uploads move off the retiring shelves, so one could be missed if those came last.
  std::ranges::stable_partition(shelves, &Shelf::retiring);
  std::set<BlobId> blobs;
  for (const ShelfPointer& shelf : shelves) WICK_TRY(add_unfinished(*shelf, blobs));
  return blobs;
}

Result<void> UploadHandover::add_unfinished(Shelf& shelf, std::set<BlobId>& blobs) {
  for (std::string after;; context_.loop().yield()) {
    const ChunkStore::Access access = WICK_TRY(shelf.store.access());
    const std::vector<BlobId> page = WICK_TRY(access.index().unchecked(after, kPage));
    for (const BlobId& blob : page) {
      if (handed_over_.contains(blob) || WICK_TRY(access.index().seal_of(blob))) continue;
      // An upload that has been released stays listed for a while, with no chunks.
      bool has_chunks = false;
      WICK_TRY(access.index().visit_chunks(context_.loop(), blob,
                                           [&](const Indexed& /*entry*/) { has_chunks = true; }));
      if (has_chunks) blobs.insert(blob);
    }
    if (page.size() < kPage) return {};
    after = view_of(page.back());
  }
}

// Those that are not yet holders come first, so that there are two copies again.
std::vector<Port> UploadHandover::takers(const BlobId& blob, const Hash& one_chunk) {
  proto::PullRequest first;
  first.set_blob(std::string(view_of(blob)));
  first.add_hashes(std::string(view_of(one_chunk)));
  const auto map = context_.session.locator().known();
  std::vector<Port> ports;
  for (const proto::ServerRecord* server : present_servers(context_.loop(), *map)) {
    if (server->state() != proto::ServerRecord::ACTIVE || is_absent(context_, *map, server->id())) continue;
    const Via via{context_.loop().now() + kCallTime, port_of(*server)};
    const bool holds =
        proto::CopiesStub(context_.kernel()).pull(context_.keys.server_pass(), first, via).has_value();
    ports.insert(holds ? ports.end() : ports.begin(), port_of(*server));
  }
  return ports;
}

Result<void> UploadHandover::send(const BlobId& blob, const std::deque<Hash>& hashes, const Port& taker) {
  return parallel_for(context_.loop(), hashes.size(), kSendWidth, [&](size_t index) -> Result<void> {
    Result<Bytes> bytes = holdings_.read_verified(blob, hashes[index]);
    if (!bytes && bytes.error().code == Code::corrupt) return {};
    const Via via{context_.loop().now() + kCallTime, taker, WICK_TRY(std::move(bytes))};
    WICK_TRY(proto::HandoverStub(context_.kernel())
                 .adopt(context_.keys.server_pass(), chunk_of(blob, hashes[index]), via));
    return {};
  });
}

Result<void> UploadHandover::hand_over(const BlobId& blob) {
  std::deque<Hash> hashes;
  for (const ShelfPointer& shelf : holdings_.shelves().all()) {
    const ChunkStore::Access access = WICK_TRY(shelf->store.access());
    WICK_TRY(access.index().visit_chunks(context_.loop(), blob,
                                         [&](const Indexed& entry) { hashes.push_back(entry.hash); }));
  }
  if (hashes.empty()) return {};
  const std::vector<Port> ports = takers(blob, hashes.front());
  size_t full = 0;
  for (const Port& taker : ports) {
    const Result<void> sent = send(blob, hashes, taker);
    if (sent) return {};
    if (sent.error().code == Code::no_space) ++full;
  }
  // A silent writer is waited for only while there is room.
  return full > 0 && full == ports.size() ? Result<void>() : fail(Code::unavailable);
}

}  // namespace wick::files
