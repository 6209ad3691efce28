#include "client/files/peers.h"

#include <fmt/format.h>

#include "capability/random_secret.h"
#include "client/files/extent.h"
#include "client/files/leaf_hashes.h"
#include "client/leases/leases.h"
#include "client/leases/permits.h"

namespace wick::files {
namespace {

constexpr size_t kMaxSharedFiles = 1 << 16;
constexpr size_t kMostEntriesInNews = 2048;
constexpr int kGivenForEachTaken = 3;
constexpr Duration kServeTime = 10s;
constexpr Duration kWaitForAPart = 1s;
// A caller that is refused asks another peer or a holder, so it is not kept waiting through an election.
constexpr Duration kVerdictPatience = 500ms;

std::unexpected<Error> lacking() { return fail(Code::io, "this peer does not have the chunk"); }

}  // namespace

Peers::Peers(Session& session, ChunkCache& chunks)
    : PeerCacheService(Mint({})),
      session_(session),
      chunks_(chunks),
      secret_(random_secret(session.loop())),
      server_(session.kernel(), PortKey::from_secret(secret_)) {
  server_.add(*this);
  // A node with peers has no shards, so nothing uses this source after it has been withdrawn.
  if (kernel::Ranges* ranges = kernel::Ranges::of(session.kernel()))
    ranges->serve_ranges(port(), {std::shared_ptr<void>(), static_cast<RangeSource*>(this)});
}

Peers::~Peers() {
  if (kernel::Ranges* ranges = kernel::Ranges::of(session_.kernel())) ranges->serve_ranges(port(), nullptr);
}

std::optional<std::string> Peers::share(const OpenFile& file) {
  if (const auto known = by_object_.find(file.capability.object); known != by_object_.end()) {
    const OpenFile& same = known->second->file;
    if (same.capability == file.capability && same.key({}) == file.key({})) return known->second->name;
  }
  const std::optional<Capability> reader = file.capability.restricted(kRead);
  if (!reader) return std::nullopt;
  const Hash hash =
      sha256(fmt::format("peer name {} {}{}", file.size, reader->wire(), view_of(file.content.root)));
  std::string name(view_of(hash));
  const auto [entry, is_new] = shared_.try_emplace(range_key_from(name), file, name);
  if (is_new) oldest_first_.push_back(entry->first);
  if (shared_.size() > kMaxSharedFiles) {
    by_object_.erase(shared_.extract(oldest_first_.front()).mapped().file.capability.object);
    oldest_first_.pop_front();
  }
  by_object_[file.capability.object] = &entry->second;
  return name;
}

const OpenFile* Peers::shared(uint64_t object) const {
  const auto found = by_object_.find(object);
  return found == by_object_.end() ? nullptr : &found->second->file;
}

void Peers::note_taken(size_t bytes) { ration_.earn(kGivenForEachTaken * bytes, session_.loop().now()); }

bool Peers::may_serve(const std::optional<Capability>& pass, const OpenFile& file) {
  Permits& permits = session_.permits();
  const Instant deadline = session_.loop().now() + kVerdictPatience;
  const std::shared_ptr<void> leases_wanted = session_.leases().want();
  return pass && parallel_for(session_.loop(), 2, 2, [&](size_t which) {
           return which == 0 ? permits.check(file.capability, ObjectKind::file, kRead, deadline)
                             : permits.check_visitor(*pass, port(), deadline,
                                                     Permits::Visitors::users_and_processors);
         });
}

// A chunk that came whole came without them.
Bytes Peers::leaf_hashes_at(const ChunkKey& key, size_t chunk_size) {
  if (Bytes known = chunks_.leaf_hashes(key); !known.empty()) return known;
  Bytes hashes =
      leaf_hashes_of(chunks_.find_part(key, 0, chunk_size, ChunkCache::Use::peers).value_or(Bytes()));
  chunks_.keep_leaf_hashes(key, hashes);
  return hashes;
}

Result<proto::PeerReply> Peers::fetch(Call& call, const proto::PeerRequest& request) {
  const auto found =
      request.name().size() == sizeof(Hash) ? shared_.find(range_key_from(request.name())) : shared_.end();
  if (found == shared_.end()) return lacking();
  const OpenFile file = found->second.file;
  if (request.index() >= file.shape().count(0)) return lacking();
  const ChunkKey key = file.key({0, request.index()});
  const Extent part = Extent::of_leaves(0, request.leaves() == 0 ? kAllLeaves : request.leaves())
                          .within({0, file.shape().size_at(key.position)});
  std::optional<Bytes> bytes = chunks_.find_part(key, part.begin, part.size(), ChunkCache::Use::peers);
  // The verdicts come while the bytes do, and are checked again since the wait may have been long.
  if (!bytes && request.waits() && chunks_.expected(key) != 0 && may_serve(call.pass, file)) {
    bytes = chunks_.await_part(key, part.begin, part.size(), session_.loop().now() + kServeTime,
                               ChunkCache::Use::peers);
  }
  proto::PeerReply reply;
  if (bytes && request.wants_leaf_hashes())
    reply.set_leaf_hashes(std::string(leaf_hashes_at(key, file.shape().size_at(key.position)).view()));
  if (!bytes || !may_serve(call.pass, file) || !ration_.spend(bytes->size(), session_.loop().now()))
    return lacking();
  session_.loop().counter("file_peer_bytes_sent_total") += static_cast<int64_t>(bytes->size());
  call.reply_bulk = std::move(*bytes);
  reply.set_ticket(ticket_for(*call.pass));
  return reply;
}

std::string Peers::ticket_for(const Capability& pass) {
  const RangeKey ticket = range_key_from(view_of(derive_secret(secret_, "ticket " + pass.wire())));
  passes_[ticket] = pass;
  return std::string(view_of(ticket));
}

// Even tags would show a user how others' jobs read, so only processors are told.
Result<proto::NewsReply> Peers::news(Call& call, const proto::NewsRequest& request) {
  if (!call.pass || kind_of(call.pass->object) != ObjectKind::pool_pass)
    return fail(Code::denied, "only processors are told what a node has read");
  WICK_TRY(session_.permits().check_visitor(*call.pass, port(), session_.loop().now() + kVerdictPatience,
                                            Permits::Visitors::users_and_processors));
  proto::NewsReply reply;
  reply.set_next(log_.read(request.since(), kMostEntriesInNews, [&](const PartLog::Entry& entry) {
    const OpenFile* file = shared(entry.object);
    if (file == nullptr) return;
    const ChunkKey key = file->key({0, entry.part.chunk});
    TaggedPart part = entry.part;
    const Leaves absent = part.leaves & ~chunks_.held(key);
    part.is_had = absent == 0 || (part.is_had && (absent & ~chunks_.expected(key)) == 0);
    if (entry.shot != request.shot()) part.turn = 0;
    if (!part.is_had && part.turn == 0) return;
    reply.add_parts(part.file);
    reply.add_parts(part.packed());
  }));
  reply.set_has_more(reply.next() < log_.end());
  reply.set_ticket(ticket_for(*call.pass));
  return reply;
}

// Whether `Permits` would find it valid with no call.
bool Peers::has_verdict(const Capability& capability) {
  return session_.permits().known(capability) &&
         session_.leases().use(group_of(capability.object)) > session_.loop().now();
}

std::optional<kernel::RangeBytes> Peers::read_at_once(Loop& /*loop*/, const kernel::RangeQuery& query) {
  const std::optional<PartSubject> part = PartSubject::parse(query.subject);
  const Capability* pass = part ? passes_.find(part->keys.caller) : nullptr;
  const auto found = pass != nullptr ? shared_.find(part->keys.file) : shared_.end();
  if (found == shared_.end()) return std::nullopt;
  const Capability& capability = found->second.file.capability;
  if (kind_of(capability.object) != ObjectKind::file || !has_verdict(*pass) || !has_verdict(capability))
    return std::nullopt;
  return give(found->second.file, *part, query.span);
}

Result<proto::Nothing> Peers::read_range(Call& call, const proto::Nothing& /*request*/) {
  const auto [part, span] = WICK_TRY(parse_range_call(call.message.bulk));
  const Capability* pass = passes_.find(part.keys.caller);
  const auto found = shared_.find(part.keys.file);
  if (pass == nullptr || found == shared_.end()) return lacking();
  const OpenFile file = found->second.file;
  const Capability shown = *pass;
  // A mate speaks of a part as soon as it has begun to fetch it. The verdicts come meanwhile.
  const ChunkKey key = file.key({0, part.chunk});
  if (chunks_.expected(key) != 0 && part.chunk < file.shape().count(0) && may_serve(shown, file)) {
    const Extent wanted = part.in_chunk(file.shape());
    std::ignore = chunks_.await_part(key, wanted.begin, wanted.size(), session_.loop().now() + kWaitForAPart,
                                     ChunkCache::Use::peers);
  }
  const auto bytes = may_serve(shown, file) ? give(file, part, span) : std::nullopt;
  if (!bytes) return lacking();
  call.reply_bulk = joined(*bytes);
  return proto::Nothing();
}

std::optional<kernel::RangeBytes> Peers::give(const OpenFile& file, const PartSubject& part,
                                              kernel::RangeSpan span) {
  const auto cut = part.cut(file.shape(), span);
  if (!cut) return std::nullopt;
  const ChunkKey key = file.key({0, part.chunk});
  kernel::RangeBytes answer;
  if (cut->of_chunk.size() > 0) {
    answer.bulk = chunks_.find_part(key, cut->of_chunk.begin, cut->of_chunk.size(), ChunkCache::Use::peers)
                      .value_or(Bytes());
  }
  if (cut->of_proof.size() > 0 && answer.bulk.size() == cut->of_chunk.size()) {
    const Bytes hashes = leaf_hashes_at(key, file.shape().size_at(key.position));
    answer.head = Bytes(std::string(sizeof(Hash), '\0').append(hashes.view()))
                      .slice(cut->of_proof.begin, cut->of_proof.size());
  }
  if (answer.size() != span.size() || !ration_.spend(answer.bulk.size(), session_.loop().now()))
    return std::nullopt;
  session_.loop().counter("file_peer_bytes_sent_total") += static_cast<int64_t>(answer.bulk.size());
  return answer;
}

}  // namespace wick::files
