#include "servers/storage/storage_services.h"

#include "client/files/file_cache.h"
#include "client/files/staging.h"
#include "client/leases/leases.h"
#include "client/leases/permits.h"
#include "client/locate/locator.h"
#include "servers/common/callers.h"

namespace wick::files {
namespace {

constexpr int kMaxChunksStored = 64;
constexpr int kMaxChunksRead = 256;
constexpr size_t kMaxBytesRead = 4 << 20;
constexpr size_t kMaxSecretSize = 64;
constexpr size_t kReadWidth = 16;
// After this a seal fails for lack of a chunk, and its writer sends that again.
constexpr Duration kAwaitTime = 100ms;
// A lone writer, the other holder and a third copy's two sources are no crowd.
constexpr size_t kCrowdOfWriters = 5;

Result<std::vector<Chunk>> chunks_in(const Bytes& bulk, const proto::StoreRequest& request, Hasher& hasher) {
  const auto malformed = [] { return fail(Code::invalid, "the upload's chunks are malformed"); };
  if (request.sizes().empty() || std::max(request.sizes_size(), request.awaited_size()) > kMaxChunksStored)
    return malformed();
  std::vector<Bytes> parts;
  size_t offset = 0;
  for (const uint32_t size : request.sizes()) {
    if (size > kChunkSize) return malformed();
    parts.push_back(bulk.slice(offset, size));
    offset += size;
  }
  if (offset != bulk.size()) return malformed();
  const bool streams = request.in_long_stream() && request.seal_size() == 0;
  const std::vector<Hash> hashes = streams ? hasher.hash_in_stream(parts) : hasher.hash_all(parts);
  std::vector<Chunk> chunks;
  chunks.reserve(parts.size());
  for (size_t index = 0; index < parts.size(); ++index) chunks.push_back({hashes[index], parts[index]});
  return chunks;
}

Result<std::vector<Hash>> hashes_in(const google::protobuf::RepeatedPtrField<std::string>& fields) {
  std::vector<Hash> hashes;
  for (const std::string& field : fields) hashes.push_back(WICK_TRY(fixed_field<Hash>(field)));
  return hashes;
}

Result<BlobId> blob_named(std::string_view secret) {
  if (secret.size() > kMaxSecretSize) return fail(Code::invalid, "the upload's secret is too long");
  return blob_of(secret);
}

// Replaces `io`, which a writer would take to mean that its own machine had refused. It should wait out a
// server's disk, or avoid that server.
template <typename Value>
Result<Value> for_writer(Result<Value> result) {
  if (!result && result.error().code == Code::io) result.error().code = Code::unavailable;
  return result;
}

}  // namespace

Storage::Storage(ServerContext& context, Holdings& holdings, Repairer& repairer)
    : StorageService(context.keys.mint()),
      context_(context),
      holdings_(holdings),
      repairer_(repairer),
      owners_(context),
      tracker_(context.loop()),
      readers_(context.loop(), 1) {
  kernel::Ranges::of(context.kernel())->serve_ranges(context.own_port.port(), ranges_);
}

Storage::~Storage() {
  kernel::Ranges::of(context_.kernel())->serve_ranges(context_.own_port.port(), nullptr);
}

Result<void> Storage::permit(const Capability& capability, ObjectKind kind, Rights needed) {
  Result<void> verdict =
      context_.session.permits().check(capability, kind, needed, context_.loop().now() + kPermitTime);
  if (!verdict && verdict.error().code == Code::timeout)
    return fail(Code::unavailable, verdict.error().message);
  return verdict;
}

Result<void> Storage::verify(Call& call) {
  if (call.operation == kProbeCall || call.operation == kReadRangeCall) return {};
  if (call.operation == kReadCall || call.operation == kTellCall || call.operation == kVouchCall) {
    WICK_TRY(admit_caller(context_, call));
    return {};
  }
  if (call.operation == kExpectCall) return context_.keys.require_server(call.capability);
  if (kind_of(call.object()) == ObjectKind::server_pass) return context_.keys.require_server(call.capability);
  return permit(call.capability, ObjectKind::file_pass, kWrite);
}

Result<void> Storage::relay(proto::StoreRequest request, const Bytes& bulk) {
  // In a crowd the writers have capacity to spare, and the servers have none, so they send both copies.
  kernel::Ranges* own = kernel::Ranges::of(context_.session.kernel());
  if (own != nullptr && own->senders_waiting() >= kCrowdOfWriters) return fail(Code::busy);
  const proto::ServerRecord* other = find_server(*context_.session.locator().known(), request.relay_to());
  if (other == nullptr) return fail(Code::unavailable);
  const Via via{.deadline = context_.loop().now() + kRelayTime,
                .to = WICK_TRY(Port::from_wire(other->port())),
                .bulk = bulk,
                .stretch_until = kNever};
  // So they do while the other holder's turns are too few for the chunks that are waiting here.
  std::multiset<Instant>& under_way = relays_[other->id()];
  const Instant now = context_.loop().now();
  if (!under_way.empty() && now > *under_way.begin() + kRelayTime &&
      now < context_.session.file_cache().holders.takes_turns_until(*via.to))
    return fail(Code::busy);
  const Finally ended([&, entry = under_way.insert(now)] { under_way.erase(entry); });
  request.clear_relay_to();
  // Through a courier, a long stream stays off both servers' first loops.
  Kernel& kernel = context_.session.file_cache().couriers.kernel_for(other->id(), bulk.size(),
                                                                     request.in_long_stream() ? SIZE_MAX : 0);
  WICK_TRY(proto::StorageStub(kernel).store(context_.keys.server_pass(), request, via));
  return {};
}

// A root is written only after all its chunks have been synced. If that means waiting, the seal's other
// chunks are stored meanwhile. Returns those that are left for the seal.
Result<std::span<const Chunk>> Storage::await_others(const BlobId& blob, std::span<const Chunk> chunks,
                                                     std::span<const Hash> awaited) {
  const Instant now = context_.loop().now();
  if (awaited.empty() || WICK_TRY(holdings_.await_chunks(blob, awaited, now))) return chunks;
  if (chunks.size() > 1) WICK_TRY(holdings_.put(blob, chunks.first(chunks.size() - 1), Need::ordinary));
  WICK_TRY(holdings_.await_chunks(blob, awaited, now + kAwaitTime));
  return chunks.last(1);
}

Result<proto::StoreReply> Storage::store(Call& call, const proto::StoreRequest& request) {
  if (request.seal_size() > kMaxFileSize) return fail(Code::too_large, "a file can be at most 1 TiB");
  WICK_TRY(require_admitted(context_));
  const BlobId blob = WICK_TRY(blob_named(request.secret()));
  proto::StoreReply reply;
  if (request.seal_size() > 0 && request.sizes().empty()) {
    *reply.mutable_receipt() = WICK_TRY(for_writer(holdings_.seal_again(blob)));
    return reply;
  }
  const auto storing = storing_.emplace(blob, false);
  const Finally stored([&] { storing_.erase(storing); });
  Threads relaying(context_.loop());
  if (request.relay_to() != 0 && request.seal_size() == 0) {
    relaying.spawn([&] { reply.set_relayed(relay(request, call.message.bulk).has_value()); });
  }
  const std::vector<Chunk> chunks =
      WICK_TRY(chunks_in(call.message.bulk, request, context_.session.file_cache().hasher));
  context_.loop().counter("file_bytes_received_total") += static_cast<int64_t>(call.message.bulk.size());
  if (request.seal_size() > 0) {
    const std::span<const Chunk> rest =
        WICK_TRY(for_writer(await_others(blob, chunks, WICK_TRY(hashes_in(request.awaited())))));
    *reply.mutable_receipt() =
        WICK_TRY(for_writer(holdings_.seal(blob, request.seal_size(), rest, Need::ordinary)));
  } else {
    WICK_TRY(for_writer(
        holdings_.put(blob, chunks, Need::ordinary, request.in_long_stream() ? Lane::stream : Lane::bulk)));
  }
  if (request.is_large() && !storing->second) WICK_TRY(for_writer(holdings_.note_large(blob)));
  // The writer may have released the upload while a slow disk took these chunks, or this seal.
  if (storing->second) WICK_TRY(for_writer(holdings_.release(blob)));
  relaying.join();
  return reply;
}

Result<proto::StoreManyReply> Storage::store_many(Call& call, const proto::StoreManyRequest& request) {
  if (request.files_size() > kMostStoredTogether)
    return fail(Code::too_large, "the call stores too many files");
  std::vector<Call> calls(request.files_size());
  proto::StoreManyReply reply;
  for (size_t offset = 0; const proto::StoreRequest& file : request.files()) {
    Bytes& bytes = calls[reply.files_size()].message.bulk =
        call.message.bulk.slice(offset, std::min<uint64_t>(file.seal_size(), kMaxCarriedSize));
    offset += bytes.size();
    reply.add_files();
  }
  WICK_TRY(parallel_for(context_.loop(), calls.size(), calls.size(), [&](size_t index) -> Result<void> {
    const auto place = static_cast<int>(index);
    *reply.mutable_files(place) = WICK_TRY(store(calls[index], request.files(place)));
    return {};
  }));
  return reply;
}

Result<proto::Nothing> Storage::expect(Call& /*call*/, const proto::ExpectRequest& request) {
  std::vector<Capability> files;
  for (const std::string& wire : request.files()) files.push_back(WICK_TRY(Capability::from_wire(wire)));
  // Verdicts are kept only under a lease, which one file is not reason enough to take.
  const std::shared_ptr<void> leases_wanted =
      files.size() > 1 ? context_.session.leases().expect_use() : nullptr;
  context_.session.permits().prefetch(files);
  return proto::Nothing();
}

Result<proto::BorrowReply> Storage::borrow(Call& /*call*/, const proto::BorrowRequest& request) {
  if (std::cmp_greater(request.hashes_size(), kFanOut))
    return fail(Code::too_large, "one call borrows at most 1024 chunks");
  const BlobId blob = WICK_TRY(blob_named(request.secret()));
  const BlobId lender = WICK_TRY(identify(request.lender())).first;
  const std::vector<Hash> hashes = WICK_TRY(hashes_in(request.hashes()));
  proto::BorrowReply reply;
  for (const bool lent : WICK_TRY(for_writer(holdings_.borrow(blob, lender, hashes)))) reply.add_lent(lent);
  return reply;
}

Result<proto::Nothing> Storage::read_back(Call& call, const proto::UploadChunk& request) {
  call.reply_bulk = WICK_TRY(
      holdings_.read(WICK_TRY(blob_named(request.secret())), WICK_TRY(fixed_field<Hash>(request.hash()))));
  return proto::Nothing();
}

Result<proto::Nothing> Storage::keep(Call& /*call*/, const proto::UploadChunk& request) {
  // An upload is seldom on more than three servers, and a caller must not fill this one's memory.
  constexpr int kMostHolders = 16;
  Holdings::Holders holders;
  for (int index = 0; index + 1 < std::min(request.holders_size(), 2 * kMostHolders); index += 2)
    holders.emplace_back(request.holders(index), request.holders(index + 1));
  const BlobId blob = WICK_TRY(blob_named(request.secret()));
  WICK_TRY(holdings_.keep(blob, std::move(holders)));
  if (request.is_large()) WICK_TRY(holdings_.note_large(blob));
  return proto::Nothing();
}

Result<proto::CheckReply> Storage::check(Call& /*call*/, const proto::CheckRequest& request) {
  if (std::cmp_greater(request.hashes_size(), kFanOut))
    return fail(Code::too_large, "one call checks at most 1024 chunks");
  const BlobId blob = WICK_TRY(blob_named(request.secret()));
  WICK_TRY(holdings_.shelves().settle());
  proto::CheckReply reply;
  for (const Hash& hash : WICK_TRY(hashes_in(request.hashes())))
    reply.add_held(WICK_TRY(for_writer(holdings_.await_chunks(blob, {&hash, 1}, context_.loop().now()))));
  return reply;
}

Result<proto::Nothing> Storage::release(Call& /*call*/, const proto::UploadChunk& request) {
  const BlobId blob = WICK_TRY(blob_named(request.secret()));
  for (auto [each, last] = storing_.equal_range(blob); each != last; ++each) each->second = true;
  WICK_TRY(holdings_.release(blob));
  return proto::Nothing();
}

Result<proto::StorageSpace> Storage::space(Call& /*call*/, const proto::Nothing& /*request*/) {
  const DiskSpace disk = WICK_TRY(holdings_.shelves().space());
  proto::StorageSpace space;
  space.set_total(disk.total);
  space.set_free(disk.free);
  return space;
}

Result<proto::ProbeReply> Storage::probe(Call& /*call*/, const proto::Nothing& /*request*/) {
  if (holdings_.shelves().stalled()) return fail(Code::unavailable, "the server's disk is not keeping up");
  proto::ProbeReply reply;
  reply.set_has_queue(holdings_.shelves().has_queue());
  return reply;
}

// A reader often comes just before a small file does, which is no damage.
template <typename Read>
std::invoke_result_t<Read> Storage::reporting_damage(const BlobId& blob, const Read& read) {
  auto first = read();
  if (first || first.error().code != Code::corrupt || !holdings_.is_sealed(blob).value_or(true)) return first;
  auto again = read();
  if (!again) repairer_.report(blob);
  return again;
}

// Checks the capability, and that the blob is that file's.
Result<Storage::ChunkId> Storage::identify(const proto::ChunkRequest& request) {
  const Capability capability = WICK_TRY(Capability::from_wire(request.capability()));
  const BlobId blob = WICK_TRY(fixed_field<BlobId>(request.blob()));
  const Hash hash = WICK_TRY(fixed_field<Hash>(request.hash()));
  WICK_TRY(permit(capability, ObjectKind::file, kRead));
  WICK_TRY(owners_.require(blob, capability.object, request.tag(), context_.loop().now() + kPermitTime));
  if (!request.has_child()) return std::pair(blob, hash);
  return std::pair(blob, WICK_TRY(child_hash(WICK_TRY(read_node({blob, hash})), request.child())));
}

Result<Bytes> Storage::read_node(const ChunkId& node) {
  return reporting_damage(node.first, [&] { return holdings_.read_verified(node.first, node.second); });
}

Result<Bytes> Storage::read_part(const ChunkId& chunk, Extent part) {
  return reporting_damage(
      chunk.first, [&] { return holdings_.read(chunk.first, chunk.second, DiskPriority::read, part); });
}

Result<Bytes> Storage::read_chunk(const ChunkId& chunk, const proto::ReadRequest& request) {
  const auto& [blob, hash] = chunk;
  if (request.complaint()) {
    std::ignore = reporting_damage(blob, [&] { return leaf_hashes_.recheck(blob, hash); });
    ranges_->set_chunk(blob, hash, {});
    digest_lists_.doubt_all();
    return Bytes();
  }
  const Extent part = Extent::of_leaves(0, request.leaves() == 0 ? kAllLeaves : request.leaves());
  return read_part(chunk, part);
}

Result<LeafHashCache::Vouched> Storage::vouch_for(const ChunkId& chunk) {
  return reporting_damage(chunk.first, [&] { return leaf_hashes_.get(chunk.first, chunk.second); });
}

// Spreads reads over turns of the loop. A job asks for many megabytes at once, and while those were being
// read, no reply to any call could leave.
void Storage::await_turn() {
  const Semaphore::Held first_in_line = readers_.acquire();
  if (bytes_since_yield_ < kChunkSize) return;
  context_.loop().yield();
  bytes_since_yield_ = 0;
}

std::vector<Result<Storage::ChunkId>> Storage::identify_all(const proto::ReadRequest& request) {
  std::vector<Result<ChunkId>> chunks(request.chunks_size());
  std::shared_ptr<void> leases_wanted;
  if (chunks.size() > kReadWidth) {
    // Only under a lease can one call to each group bring all the verdicts.
    leases_wanted = context_.session.leases().expect_use();
    std::vector<Capability> capabilities;
    for (const proto::ChunkRequest& chunk : request.chunks()) {
      if (const auto capability = Capability::from_wire(chunk.capability()))
        capabilities.push_back(*capability);
    }
    context_.session.permits().prefetch(capabilities);
  }
  WICK_CHECK(parallel_for(context_.loop(), chunks.size(), kReadWidth, [&](size_t index) -> Result<void> {
    chunks[index] = identify(request.chunks(static_cast<int>(index)));
    return {};
  }));
  return chunks;
}

Result<proto::PeerAdvice> Storage::advise(const Call& call, const proto::ReadRequest& request,
                                          std::string_view leaf_digest) {
  return tracker_.advise(WICK_TRY(Capability::from_wire(request.chunks(0).capability())).object,
                         request.leaves() == 0 ? kAllLeaves : request.leaves(),
                         WICK_TRY(Port::from_wire(request.offer().port())), call.from.ip, request.offer(),
                         leaf_digest);
}

Result<proto::ReadReply> Storage::read(Call& call, const proto::ReadRequest& request) {
  if (request.chunks_size() > kMaxChunksRead)
    return fail(Code::too_large, "one call reads at most 256 chunks");
  const std::vector<Result<ChunkId>> chunks = identify_all(request);
  // Checking the files has brought this server up to date on removed accounts.
  WICK_TRY(admit_caller(context_, call));
  proto::ReadReply reply;
  if (chunks.size() == 1 && chunks[0] && !request.complaint()) {
    if (request.has_keys_for()) reply.set_keys(issue_keys(call, request));
    LeafHashCache::Vouched vouched;
    if (request.leaves() != 0) {
      vouched = WICK_TRY(vouch_for(*chunks[0]));
      reply.set_leaf_digest(std::string(view_of(vouched.digest)));
    }
    if (!request.offer().port().empty())
      *reply.mutable_advice() = WICK_TRY(advise(call, request, reply.leaf_digest()));
    if (!reply.advice().peers().empty()) return reply;
    if (request.wants_leaf_hashes()) reply.set_leaf_hashes(std::string(vouched.hashes.view()));
  }

  if (!request.is_short() || chunks.size() > 1) await_turn();
  for (size_t count = 0; count < chunks.size(); ++count) reply.add_chunks();
  std::vector<Chunk> found(chunks.size());
  size_t bytes_found = 0;
  WICK_TRY(parallel_for(context_.loop(), found.size(), kReadWidth, [&](size_t index) -> Result<void> {
    if (bytes_found > kMaxBytesRead) return fail(Code::too_large, "one call reads at most 4 MiB");
    Result<Bytes> bytes = chunks[index] ? read_chunk(*chunks[index], request) : fail(chunks[index].error());
    proto::ChunkOutcome& outcome = *reply.mutable_chunks(static_cast<int>(index));
    if (bytes) {
      outcome.set_size(bytes->size());
      bytes_found += bytes->size();
      bytes_since_yield_ += bytes->size();
      found[index].bytes = std::move(*bytes);
    } else {
      outcome.set_error_code(static_cast<uint32_t>(bytes.error().code));
      outcome.set_error_message(bytes.error().message);
    }
    return {};
  }));
  call.reply_bulk = join(found);
  reply.set_has_queue(holdings_.shelves().has_queue());
  context_.loop().counter("file_bytes_served_total") += static_cast<int64_t>(bytes_found);
  return reply;
}

Result<proto::PullReply> Copies::pull(Call& call, const proto::PullRequest& request) {
  if (std::cmp_greater(request.hashes_size(), kChunksInARun))
    return fail(Code::too_large, "one call pulls at most 16 chunks");
  const BlobId blob = WICK_TRY(fixed_field<BlobId>(request.blob()));
  const std::vector<Hash> hashes = WICK_TRY(hashes_in(request.hashes()));
  const std::vector<Chunk> chunks = WICK_TRY(holdings_.read_run(blob, hashes));
  proto::PullReply reply;
  for (const Chunk& chunk : chunks) reply.add_sizes(chunk.bytes.size());
  if (chunks.size() == 1) {
    call.reply_bulk = chunks.front().bytes;
  } else {
    loop_.offload([&] { call.reply_bulk = join(chunks); });
  }
  return reply;
}

Result<proto::Receipt> Copies::take(Call& /*call*/, const proto::TakeRequest& request) {
  const Content content = WICK_TRY(Content::parse(request.file().content()));
  std::optional<BlobId> lender;
  if (!request.lender().empty()) lender = WICK_TRY(fixed_field<BlobId>(request.lender()));
  auto receipt = restorer_.restore({content.blob, request.file().size(), content.root}, content.places,
                                   request.is_third() ? Need::third_copy : Need::ordinary, lender);
  // No draft reads from a third copy, so nothing need wait for one before that gives way.
  if (receipt ? request.is_third() : receipt.error().code == Code::no_space)
    std::ignore = holdings_.release(content.blob);
  return receipt;
}

Result<proto::Nothing> Copies::check(Call& /*call*/, const proto::FileRecord& record) {
  const Content content = WICK_TRY(Content::parse(record.content()));
  WICK_TRY(repairer_.check({content.blob, record.size(), content.root}));
  return proto::Nothing();
}

Result<proto::DiskUsage> Copies::usage(Call& /*call*/, const proto::Nothing& /*request*/) {
  const DiskSpace disk = WICK_TRY(holdings_.shelves().space());
  proto::DiskUsage usage;
  usage.set_total(disk.total);
  usage.set_free(disk.free);
  usage.set_free_for_thirds(holdings_.shelves().most_room(Need::third_copy));
  usage.set_owes_copies(holdings_.shelves().owes_copies());
  usage.set_disks(holdings_.shelves().size());
  usage.set_is_fetching(restorer_.is_fetching());
  usage.set_stored(holdings_.shelves().stored());
  usage.set_saw_unevenness(survey_.saw_unevenness());
  return usage;
}

}  // namespace wick::files
