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
constexpr int kGivenForEachTaken = 3;
constexpr Duration kServeTime = 10s;
// A caller that is refused asks another peer or a holder, so it is not kept waiting through an election.
constexpr Duration kVerdictPatience = 500ms;

}  // namespace

Peers::Peers(Session& session, ChunkCache& chunks)
    : PeerCacheService(Mint({})),
      session_(session),
      chunks_(chunks),
      server_(session.kernel(), PortKey::from_secret(random_secret(session.loop()))) {
  server_.add(*this);
}

std::optional<std::string> Peers::share(const OpenFile& file) {
  const std::optional<Capability> reader = file.capability.restricted(kRead);
  if (!reader) return std::nullopt;
  const Hash hash =
      sha256(fmt::format("peer name {} {}{}", file.size, reader->wire(), view_of(file.content.root)));
  std::string name(view_of(hash));
  const auto [entry, is_new] = shared_.try_emplace(name, file);
  if (is_new) oldest_first_.push_back(name);
  if (shared_.size() > kMaxSharedFiles) {
    by_object_.erase(shared_.extract(oldest_first_.front()).mapped().capability.object);
    oldest_first_.pop_front();
  }
  by_object_[file.capability.object] = &entry->second;
  return name;
}

const OpenFile* Peers::shared(uint64_t object) const {
  const auto found = by_object_.find(object);
  return found == by_object_.end() ? nullptr : found->second;
}

void Peers::note_taken(size_t bytes) { ration_.earn(kGivenForEachTaken * bytes, session_.loop().now()); }

bool Peers::may_serve(const Call& call, const OpenFile& file) {
  Permits& permits = session_.permits();
  const Instant deadline = session_.loop().now() + kVerdictPatience;
  const std::shared_ptr<void> leases_wanted = session_.leases().expect_use();
  return call.pass && parallel_for(session_.loop(), 2, 2, [&](size_t which) {
           return which == 0 ? permits.check(file.capability, ObjectKind::file, kRead, deadline)
                             : permits.check_visitor(*call.pass, port(), deadline,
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
  const auto lacking = [] { return fail(Code::io, "this peer does not have the chunk"); };
  const auto found = shared_.find(request.name());
  if (found == shared_.end()) return lacking();
  const OpenFile file = found->second;
  if (request.index() >= file.shape().count(0)) return lacking();
  const ChunkKey key = file.key({0, request.index()});
  const Extent part = Extent::of_leaves(0, request.leaves() == 0 ? kAllLeaves : request.leaves())
                          .within({0, file.shape().size_at(key.position)});
  std::optional<Bytes> bytes = chunks_.find_part(key, part.begin, part.size(), ChunkCache::Use::peers);
  // The verdicts come while the bytes do, and are checked again since the wait may have been long.
  if (!bytes && request.waits() && chunks_.expected(key) != 0 && may_serve(call, file)) {
    bytes = chunks_.await_part(key, part.begin, part.size(), session_.loop().now() + kServeTime,
                               ChunkCache::Use::peers);
  }
  proto::PeerReply reply;
  if (bytes && request.wants_leaf_hashes())
    reply.set_leaf_hashes(std::string(leaf_hashes_at(key, file.shape().size_at(key.position)).view()));
  if (!bytes || !may_serve(call, file) || !ration_.spend(bytes->size(), session_.loop().now()))
    return lacking();
  session_.loop().counter("file_peer_bytes_sent_total") += static_cast<int64_t>(bytes->size());
  call.reply_bulk = std::move(*bytes);
  return reply;
}

}  // namespace wick::files
