// The first loop's part in reads by ranges: it answers what a shard could not, so that next time it can.
#include "client/files/leaf_digests.h"
#include "client/files/peer_maps.h"
#include "servers/common/callers.h"
#include "servers/storage/storage_services.h"

namespace wick::files {

std::string Storage::issue_keys(const Call& call, const proto::ReadRequest& request) {
  RangeTable::SavedFile file{.size = request.keys_for().size()};
  const proto::ChunkRequest& chunk = request.chunks(0);
  const Result<Capability> capability = Capability::from_wire(chunk.capability());
  if (!capability || file.size <= kChunkSize || file.size > kMaxFileSize ||
      !copy_exactly(chunk.blob(), file.blob) || !copy_exactly(chunk.tag(), file.tag) ||
      !copy_exactly(request.keys_for().root(), file.root))
    return {};
  file.capability = *capability;
  return warrants_.issue(call.pass.value_or(call.capability), file).wire();
}

// Checks all that a call with the pass and the capability would be checked for. That the blob is the file's
// was checked when the keys were given, and never changes.
Result<RangeTable::SavedFile> Storage::admit_keys(const RangeKeys& keys) {
  const auto found = ranges_->find(keys);
  if (!found) return fail(Code::bad_capability, "the server has forgotten the keys, or never gave them");
  const auto& [pass, file] = *found;
  WICK_TRY(permit(file.capability, ObjectKind::file, kRead));
  // Checking the file has brought this server up to date on removed accounts.
  WICK_TRY(admit_pass(context_, pass));
  warrants_.warrant(keys, pass, file.capability);
  return file;
}

Result<Hash> Storage::hash_of_chunk(const RangeTable::SavedFile& file, uint64_t chunk) {
  while (true) {
    const auto [position, hash] = WICK_TRY(ranges_->descend(file, chunk));
    if (position.level == 0) return hash;
    Bytes node = WICK_TRY(read_node({file.blob, hash}));
    if (node.size() != TreeShape(file.size).size_at(position))
      return fail(Code::invalid, "the file's tree has another shape");
    ranges_->add_node(file.blob, hash, std::move(node));
  }
}

Result<proto::Nothing> Storage::read_range(Call& call, const proto::Nothing& /*request*/) {
  const auto [part, span] = WICK_TRY(parse_range_call(call.message.bulk));
  const RangeTable::SavedFile file = WICK_TRY(admit_keys(part.keys));
  const auto cut = part.cut(TreeShape(file.size), span);
  if (!cut) return fail(Code::invalid, "the file has no such range");
  const ChunkId id{file.blob, WICK_TRY(hash_of_chunk(file, part.chunk))};

  RangeTable::KnownChunk known = ranges_->chunk(id.first, id.second);
  if (part.wants_proof && known.proof.empty()) {
    const LeafHashCache::Vouched vouched = WICK_TRY(vouch_for(id));
    known.proof = Bytes(std::string(view_of(vouched.digest)).append(vouched.hashes.view()));
  }
  if (known.place.pages.expired()) {
    if (const auto found = holdings_.pages_of(id.first, id.second))
      known.place = {found->first, found->second.offset, found->second.size};
  }
  ranges_->set_chunk(id.first, id.second, known);

  const std::shared_ptr<const FilePages> pages =
      cut->of_chunk.end <= known.place.size ? known.place.pages.lock() : nullptr;
  std::optional<Bytes> bytes =
      pages ? pages->read(known.place.offset + cut->of_chunk.begin, cut->of_chunk.size()) : std::nullopt;
  if (!bytes) bytes = WICK_TRY(read_part(id, cut->of_chunk));
  context_.loop().counter("file_bytes_served_total") += static_cast<int64_t>(bytes->size());
  call.reply_bulk = joined({known.proof.slice(cut->of_proof.begin, cut->of_proof.size()), *std::move(bytes)});
  return proto::Nothing();
}

Result<proto::VouchReply> Storage::vouch(Call& call, const proto::VouchRequest& request) {
  if (request.node().chunks_size() != 1 || request.first() >= kFanOut ||
      request.first() % kChunksVouchedAtOnce != 0)
    return fail(Code::invalid, "the request for digests is malformed");
  const ChunkId node = WICK_TRY(identify(request.node().chunks(0)));
  // Checking the file has brought this server up to date on removed accounts.
  WICK_TRY(admit_caller(context_, call));
  proto::VouchReply reply;
  reply.set_keys(issue_keys(call, request.node()));
  const Bytes digests =
      WICK_TRY(digest_lists_.get(node.first, node.second, request.first(), [&] { return read_node(node); }));
  reply.set_leaf_digests(std::string(digests.view()));
  return reply;
}

Result<proto::TellReply> Storage::tell(Call& call, const proto::TellRequest& request) {
  if (std::cmp_greater(request.regions_size(), kMostRegionsTold))
    return fail(Code::too_large, "one call tells of at most 32 regions");
  const Port port = WICK_TRY(Port::from_wire(request.offer().port()));
  proto::TellReply reply;
  for (const proto::TellRequest::Region& region : request.regions()) {
    if (!tracker_.has_time()) break;
    proto::PeerMap& map = *reply.add_maps();
    const std::optional<RangeKeys> keys = RangeKeys::parse(region.keys());
    const auto file = keys ? admit_keys(*keys) : fail(Code::invalid);
    if (!file) continue;
    const auto digest_of = [&](uint64_t chunk) -> std::string {
      if (chunk >= TreeShape(file->size).count(0)) return {};
      const auto found = ranges_->descend(*file, chunk);
      if (!found || found->first.level > 0) return {};
      return std::string(ranges_->chunk(file->blob, found->second).proof.view().substr(0, sizeof(Hash)));
    };
    map = tracker_.tell(file->capability.object, port, call.from.ip, request.offer(), region, digest_of);
  }
  return reply;
}

}  // namespace wick::files
