#include "servers/file/storage_services.h"

#include "client/files/staging.h"
#include "client/locator.h"
#include "client/permits.h"

namespace wick::files {
namespace {

constexpr int kMaxChunksStored = 64;
constexpr int kMaxChunksRead = 256;
constexpr size_t kMaxBytesRead = 4 << 20;
constexpr size_t kReadWidth = 16;

Result<std::vector<Chunk>> chunks_in(const Bytes& bulk, const proto::StoreRequest& request) {
  const auto malformed = [] { return fail(Code::invalid, "the upload's chunks are malformed"); };
  if (request.sizes().empty() || request.sizes_size() > kMaxChunksStored) return malformed();
  std::vector<Chunk> chunks;
  size_t offset = 0;
  for (const uint32_t size : request.sizes()) {
    if (size > kChunkSize) return malformed();
    chunks.push_back({{}, bulk.slice(offset, size)});
    offset += size;
  }
  if (offset != bulk.size()) return malformed();
  return chunks;
}

// To a writer `io` would mean that its own machine had refused. A server's disk is for it to wait out or
// avoid.
template <typename Value>
Result<Value> for_writer(Result<Value> result) {
  if (!result && result.error().code == Code::io) result.error().code = Code::unavailable;
  return result;
}

}  // namespace

Storage::Storage(ServerContext& context, Holdings& holdings, Mender& mender)
    : StorageService(context.keys.mint()),
      context_(context),
      holdings_(holdings),
      mender_(mender),
      signer_(context.keys),
      tracker_(context.loop()) {}

Result<void> Storage::permit(const Capability& capability, ObjectKind kind, Rights needed) {
  Result<void> verdict =
      context_.session.permits().check(capability, kind, needed, context_.loop().now() + kPermitTime);
  if (!verdict && verdict.error().code == Code::timeout)
    return fail(Code::unavailable, verdict.error().message);
  return verdict;
}

Result<void> Storage::verify(Call& call) {
  if (call.operation == kReadCall || call.operation == kProbeCall) return {};
  if (call.operation == kExpectCall) return permit(call.capability, ObjectKind::file, kRead);
  if (kind_of(call.object()) == ObjectKind::server_pass) return context_.keys.require_server(call.capability);
  return permit(call.capability, ObjectKind::file_pass, kWrite);
}

Result<void> Storage::relay(proto::StoreRequest request, const Bytes& bulk) {
  const proto::ServerRecord* other = find_server(*context_.session.locator().known(), request.relay_to());
  if (other == nullptr) return fail(Code::unavailable);
  const Via via{context_.loop().now() + kRelayTime, WICK_TRY(Port::from_wire(other->port())), bulk};
  request.clear_relay_to();
  WICK_TRY(proto::StorageStub(context_.kernel()).store(context_.keys.server_pass(), request, via));
  return {};
}

Result<proto::StoreReply> Storage::store(Call& call, const proto::StoreRequest& request) {
  if (request.seal_size() > kMaxFileSize) return fail(Code::too_large, "a file can be at most 1 TiB");
  std::vector<Chunk> chunks = WICK_TRY(chunks_in(call.message.bulk, request));
  proto::StoreReply reply;
  Threads relaying(context_.loop());
  if (request.relay_to() != 0 && request.seal_size() == 0) {
    relaying.spawn([&] { reply.set_relayed(relay(request, call.message.bulk).has_value()); });
  }
  fill_hashes(context_.loop(), chunks);
  const BlobId blob = blob_of(request.secret());
  context_.loop().counter("file_bytes_received_total") += static_cast<int64_t>(call.message.bulk.size());
  if (request.seal_size() > 0) {
    *reply.mutable_receipt() =
        WICK_TRY(for_writer(holdings_.seal(blob, request.seal_size(), chunks, Need::ordinary)));
  } else {
    WICK_TRY(for_writer(holdings_.put(blob, chunks, Need::ordinary)));
  }
  relaying.join();
  return reply;
}

Result<proto::Nothing> Storage::read_back(Call& call, const proto::UploadChunk& request) {
  call.reply_bulk =
      WICK_TRY(holdings_.read(blob_of(request.secret()), WICK_TRY(fixed_field<Hash>(request.hash()))));
  return proto::Nothing();
}

Result<proto::Nothing> Storage::keep(Call& /*call*/, const proto::UploadChunk& request) {
  WICK_TRY(holdings_.keep(blob_of(request.secret())));
  return proto::Nothing();
}

Result<proto::Nothing> Storage::release(Call& /*call*/, const proto::UploadChunk& request) {
  WICK_TRY(holdings_.release(blob_of(request.secret())));
  return proto::Nothing();
}

Result<proto::StorageSpace> Storage::space(Call& /*call*/, const proto::Nothing& /*request*/) {
  const DiskSpace disk = WICK_TRY(holdings_.shelf().space());
  proto::StorageSpace space;
  space.set_total(disk.total);
  space.set_free(disk.free);
  return space;
}

Result<proto::Nothing> Storage::probe(Call& /*call*/, const proto::Nothing& /*request*/) {
  if (holdings_.shelf().stalled()) return fail(Code::unavailable, "the server's disk is not keeping up");
  return proto::Nothing();
}

// Checks the capability, and that the blob is that file's.
Result<std::pair<BlobId, Hash>> Storage::identify(const proto::ChunkRequest& request) {
  const Capability capability = WICK_TRY(Capability::from_wire(request.capability()));
  const BlobId blob = WICK_TRY(fixed_field<BlobId>(request.blob()));
  const Hash hash = WICK_TRY(fixed_field<Hash>(request.hash()));
  WICK_TRY(permit(capability, ObjectKind::file, kRead));
  if (!signer_.is_genuine(blob, capability.object, request.tag())) {
    return fail(Code::bad_capability, "the capability is for another file");
  }
  if (!request.has_child()) return std::pair(blob, hash);
  const Result<Bytes> node = holdings_.read_verified(blob, hash);
  if (!node && node.error().code == Code::corrupt) mender_.report(blob);
  return std::pair(blob, WICK_TRY(child_hash(WICK_TRY(Result<Bytes>(node)), request.child())));
}

Result<Bytes> Storage::read_chunk(const proto::ChunkRequest& request, bool complaint) {
  const auto [blob, hash] = WICK_TRY(identify(request));
  Result<Bytes> bytes = complaint ? holdings_.read_verified(blob, hash) : holdings_.read(blob, hash);
  if (!bytes && bytes.error().code == Code::corrupt) mender_.report(blob);
  return complaint ? Bytes() : bytes;
}

Result<proto::ReadReply> Storage::referral(const Call& call, const proto::ReadRequest& request) {
  const auto [blob, hash] = WICK_TRY(identify(request.chunks(0)));
  proto::ReadReply reply;
  // The address is the caller's own, so nobody can point a crowd at a stranger.
  const Tracker::Asker asker{WICK_TRY(Port::from_wire(request.peer_port())), call.from};
  for (const Tracker::Asker& earlier : tracker_.refer(blob, hash, asker)) {
    proto::Peer& peer = *reply.add_peers();
    peer.set_port(earlier.port.wire());
    peer.set_address(earlier.address.packed());
  }
  return reply;
}

Result<proto::ReadReply> Storage::read(Call& call, const proto::ReadRequest& request) {
  if (request.chunks_size() > kMaxChunksRead)
    return fail(Code::too_large, "one call reads at most 256 chunks");
  proto::ReadReply reply;
  if (request.chunks_size() == 1 && !request.peer_port().empty() && !request.complaint()) {
    reply = WICK_TRY(referral(call, request));
    if (reply.peers_size() > 0) return reply;
  }

  std::vector<Capability> capabilities;
  for (const proto::ChunkRequest& chunk : request.chunks()) {
    reply.add_chunks();
    if (const auto capability = Capability::from_wire(chunk.capability()))
      capabilities.push_back(*capability);
  }
  if (capabilities.size() > kReadWidth) context_.session.permits().prefetch(capabilities);
  std::vector<Chunk> found(request.chunks_size());
  size_t bytes_found = 0;
  WICK_TRY(parallel_for(context_.loop(), found.size(), kReadWidth, [&](size_t index) -> Result<void> {
    if (bytes_found > kMaxBytesRead) return fail(Code::too_large, "one call reads at most 4 MiB");
    Result<Bytes> bytes = read_chunk(request.chunks(static_cast<int>(index)), request.complaint());
    proto::ChunkOutcome& outcome = *reply.mutable_chunks(static_cast<int>(index));
    if (bytes) {
      outcome.set_size(bytes->size());
      bytes_found += bytes->size();
      found[index].bytes = std::move(*bytes);
    } else {
      outcome.set_error_code(static_cast<uint32_t>(bytes.error().code));
      outcome.set_error_message(bytes.error().message);
    }
    return {};
  }));
  call.reply_bulk = join(found);
  context_.loop().counter("file_bytes_served_total") += static_cast<int64_t>(bytes_found);
  return reply;
}

Result<proto::Nothing> Copies::pull(Call& call, const proto::BlobChunk& request) {
  const BlobId blob = WICK_TRY(fixed_field<BlobId>(request.blob()));
  call.reply_bulk = WICK_TRY(holdings_.read(blob, WICK_TRY(fixed_field<Hash>(request.hash()))));
  return proto::Nothing();
}

Result<proto::Receipt> Copies::take(Call& /*call*/, const proto::FileRecord& record) {
  const Content content = WICK_TRY(Content::parse(record.content()));
  auto receipt = mender_.restore({content.blob, record.size(), content.root}, content.places, Need::ordinary);
  if (!receipt && receipt.error().code == Code::no_space) std::ignore = holdings_.release(content.blob);
  return receipt;
}

Result<proto::DiskUsage> Copies::usage(Call& /*call*/, const proto::Nothing& /*request*/) {
  const DiskSpace disk = WICK_TRY(holdings_.shelf().space());
  proto::DiskUsage usage;
  usage.set_total(disk.total);
  usage.set_free(disk.free);
  usage.set_stored(holdings_.shelf().stored());
  usage.set_saw_unevenness(survey_.saw_unevenness());
  return usage;
}

}  // namespace wick::files
