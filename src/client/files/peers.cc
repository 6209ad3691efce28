#include "client/files/peers.h"

#include <fmt/format.h>

#include "capability/random_secret.h"
#include "client/leases/permits.h"

namespace wick::files {
namespace {

constexpr size_t kMaxSharedFiles = 1024;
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
  if (file.size < kLeastSharedSize || !reader) return std::nullopt;
  const Hash hash =
      sha256(fmt::format("peer name {} {}{}", file.size, reader->wire(), view_of(file.content.root)));
  std::string name(view_of(hash));
  if (shared_.size() >= kMaxSharedFiles && !shared_.contains(name)) shared_.clear();
  shared_.try_emplace(name, file);
  return name;
}

bool Peers::may_serve(const Call& call, const OpenFile& file) {
  Permits& permits = session_.permits();
  const Instant deadline = session_.loop().now() + kVerdictPatience;
  return call.pass &&
         permits.check_visitor(*call.pass, port(), deadline, Permits::Visitors::users_and_processors) &&
         permits.check(file.capability, ObjectKind::file, kRead, deadline);
}

Result<proto::Nothing> Peers::fetch(Call& call, const proto::PeerRequest& request) {
  const auto lacking = [] { return fail(Code::io, "this peer does not have the chunk"); };
  const auto found = shared_.find(request.name());
  if (found == shared_.end()) return lacking();
  const OpenFile file = found->second;
  // The verdicts come while the chunk does, and are checked again since the wait may have been long.
  if (!may_serve(call, file)) return lacking();
  std::optional<Bytes> bytes =
      chunks_.await(file.key({0, request.index()}), session_.loop().now() + kServeTime);
  if (!bytes || !may_serve(call, file)) return lacking();
  session_.loop().counter("file_peer_bytes_sent_total") += static_cast<int64_t>(bytes->size());
  call.reply_bulk = std::move(*bytes);
  return proto::Nothing();
}

}  // namespace wick::files
