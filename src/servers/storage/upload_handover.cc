#include "servers/storage/upload_handover.h"

#include "client/files/hasher.h"
#include "client/locate/map_watch.h"
#include "protocol/safety_times.h"
#include "servers/storage/usage_survey.h"

namespace wick::files {
namespace {

constexpr Duration kLookPeriod = 500ms;
constexpr Duration kUsualLookPeriod = 5s;
constexpr Duration kCallTime = 10s;
constexpr size_t kPage = 256;
constexpr size_t kSendWidth = 16;

proto::BlobChunk chunk_of(const BlobId& blob, const Hash& hash, bool is_large) {
  proto::BlobChunk chunk;
  chunk.set_is_large(is_large);
  chunk.set_blob(std::string(view_of(blob)));
  chunk.set_hash(std::string(view_of(hash)));
  return chunk;
}

}  // namespace

UploadHandover::UploadHandover(ServerContext& context, Holdings& holdings)
    : AdoptionService(context.keys.mint()), context_(context), holdings_(holdings), threads_(context.loop()) {
  threads_.spawn([this] { run(); });
}

Result<proto::Nothing> UploadHandover::adopt(Call& call, const proto::BlobChunk& request) {
  WICK_TRY(require_admitted(context_));
  const Chunk chunk{WICK_TRY(fixed_field<Hash>(request.hash())), call.message.bulk};
  if (chunk.bytes.size() > kChunkSize || hash_of(context_.loop(), chunk.bytes) != chunk.hash)
    return fail(Code::invalid, "the chunk does not fit its hash");
  const BlobId blob = WICK_TRY(fixed_field<BlobId>(request.blob()));
  WICK_TRY(holdings_.put(blob, {&chunk, 1}, Need::ordinary, Lane::bulk));
  if (request.is_large()) WICK_TRY(holdings_.note_large(blob));
  partners_[blob] = {};
  return proto::Nothing();
}

Result<proto::PullRequest> UploadHandover::lacks(Call& /*call*/, const proto::PullRequest& request) {
  if (std::cmp_greater(request.hashes_size(), kFanOut))
    return fail(Code::too_large, "one call checks at most 1024 chunks");
  const BlobId blob = WICK_TRY(fixed_field<BlobId>(request.blob()));
  WICK_TRY(holdings_.shelves().settle());
  proto::PullRequest lacking;
  for (const std::string& field : request.hashes()) {
    const Hash hash = WICK_TRY(fixed_field<Hash>(field));
    if (!WICK_TRY(holdings_.await_chunks(blob, {&hash, 1}, context_.loop().now()))) lacking.add_hashes(field);
  }
  return lacking;
}

bool UploadHandover::is_retiring() const {
  const proto::ServerRecord* self = find_server(*context_.session.locator().known(), context_.self);
  return self != nullptr && self->state() == proto::ServerRecord::RETIRING;
}

bool UploadHandover::is_sound(const Partner& partner) const {
  const auto map = context_.session.locator().known();
  const proto::ServerRecord* record = find_server(*map, partner.server);
  return record != nullptr && record->address_version() == partner.life &&
         record->state() == proto::ServerRecord::ACTIVE && !is_absent(context_, *map, partner.server);
}

uint64_t UploadHandover::short_of_copies() const {
  return std::ranges::count_if(partners_, [&](const auto& upload) {
    return !is_sound(upload.second) && !unwelcome_.contains(upload.first);
  });
}

std::set<ServerId> UploadHandover::relied_on() const {
  std::set<ServerId> servers;
  for (const auto& [blob, partner] : partners_) {
    if (is_sound(partner)) servers.insert(partner.server);
  }
  return servers;
}

void UploadHandover::run() {
  for (;; context_.loop().sleep_for(kLookPeriod)) {
    const bool retires = is_retiring();
    if (!retires) left_.reset();
    if (!retires && context_.loop().now() < looked_at_ + kUsualLookPeriod) continue;
    Result<std::set<BlobId>> blobs = unfinished();
    if (!blobs) continue;
    const auto is_silent = [&](const BlobId& blob) {
      return blobs->contains(blob) && !holdings_.is_tended(blob) &&
             (partners_.contains(blob) || holdings_.idle_time(blob) >= kKeepPeriod);
    };
    const auto is_settled = [&](const BlobId& blob) {
      return unwelcome_.contains(blob) || (partners_.contains(blob) && is_sound(partners_.at(blob)));
    };
    std::erase_if(partners_, [&](const auto& upload) { return !is_silent(upload.first); });
    std::erase_if(unwelcome_, std::not_fn(is_silent));
    // The copy here will go, so an upload's partner is no longer enough.
    if (retires && !left_) partners_.clear();
    if (retires) left_ = std::ranges::count_if(*blobs, std::not_fn(is_settled));
    for (const BlobId& blob : *blobs) {
      if (!is_silent(blob) || is_settled(blob)) continue;
      partners_[blob] = {};
      const Result<Partner> partner = hand_over(blob);
      if (partner) partners_[blob] = *partner;
      // A silent writer is waited for only while there is room.
      if (!partner && partner.error().code == Code::no_space) unwelcome_.insert(blob);
    }
    looked_at_ = context_.loop().now();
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
      if (WICK_TRY(access.index().seal_of(blob))) continue;
      // Those that a rebuild has brought back are nearly all the remains of erased files.
      if (!is_retiring() && WICK_TRY(access.index().is_from_rebuild(blob))) continue;
      // An upload that has been released stays listed for a while, with no chunks.
      if (!WICK_TRY(access.index().first_chunks(blob, 1)).empty()) blobs.insert(blob);
    }
    if (page.size() < kPage) return {};
    after = view_of(page.back());
  }
}

Result<std::deque<Hash>> UploadHandover::lacking_at(const Port& port, const BlobId& blob,
                                                    const std::deque<Hash>& hashes) {
  std::deque<Hash> lacking;
  for (size_t first = 0; first < hashes.size(); first += kFanOut) {
    proto::PullRequest request;
    request.set_blob(std::string(view_of(blob)));
    for (size_t index = first; index < std::min(first + kFanOut, hashes.size()); ++index)
      request.add_hashes(std::string(view_of(hashes[index])));
    const auto reply =
        proto::AdoptionStub(context_.kernel())
            .lacks(context_.keys.server_pass(), request, {context_.loop().now() + kCallTime, port});
    if (!reply) return fail(reply.error());
    for (const std::string& hash : reply->hashes()) lacking.push_back(WICK_TRY(fixed_field<Hash>(hash)));
  }
  return lacking;
}

// Those that lack least come first. A retiring server's own copy will go, so it prefers one that is no
// holder.
std::vector<UploadHandover::Taker> UploadHandover::takers(const BlobId& blob,
                                                          const std::deque<Hash>& hashes) {
  const auto map = context_.session.locator().known();
  std::vector<Taker> found;
  for (const proto::ServerRecord* server : present_servers(context_.loop(), *map)) {
    if (server->id() == context_.self || !is_sound({server->id(), server->address_version()})) continue;
    if (auto lacking = lacking_at(port_of(*server), blob, hashes))
      found.push_back({*server, std::move(*lacking)});
  }
  std::ranges::sort(found, {}, [](const Taker& taker) { return taker.lacking.size(); });
  if (is_retiring()) std::ranges::reverse(found);
  return found;
}

Result<void> UploadHandover::send(const BlobId& blob, const std::deque<Hash>& hashes, const Port& taker) {
  const bool is_large = WICK_TRY(holdings_.is_large(blob));
  return parallel_for(context_.loop(), hashes.size(), kSendWidth, [&](size_t index) -> Result<void> {
    Result<Bytes> bytes = holdings_.read_verified(blob, hashes[index]);
    if (!bytes && bytes.error().code == Code::corrupt) return {};
    const Via via{context_.loop().now() + kCallTime, taker, WICK_TRY(std::move(bytes))};
    WICK_TRY(proto::AdoptionStub(context_.kernel())
                 .adopt(context_.keys.server_pass(), chunk_of(blob, hashes[index], is_large), via));
    return {};
  });
}

Result<UploadHandover::Partner> UploadHandover::hand_over(const BlobId& blob) {
  std::deque<Hash> hashes;
  for (const ShelfPointer& shelf : holdings_.shelves().all()) {
    const ChunkStore::Access access = WICK_TRY(shelf->store.access());
    WICK_TRY(access.index().visit_chunks(context_.loop(), blob,
                                         [&](const Indexed& entry) { hashes.push_back(entry.hash); }));
  }
  const std::vector<Taker> all = takers(blob, hashes);
  size_t full = 0;
  for (const Taker& taker : all) {
    const Result<void> sent = send(blob, taker.lacking, port_of(taker.server));
    if (sent) return Partner{taker.server.id(), taker.server.address_version()};
    if (sent.error().code == Code::no_space) ++full;
  }
  return fail(full > 0 && full == all.size() ? Code::no_space : Code::unavailable);
}

}  // namespace wick::files
