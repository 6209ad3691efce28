#include "client/files/crowd.h"

#include "protocol/file.wick.h"

namespace wick::files {
namespace {

// A live peer may itself be waiting for the chunk, behind a chain of others.
constexpr Duration kLeastPatience = 500ms;
constexpr Duration kMostPatience = 5s;
constexpr int kPatiencesInLimit = 8;
// Among many readers, more chunks in flight than this only lengthen the peers' queues.
constexpr size_t kChunksInACrowd = 32;
constexpr size_t kMaxFilesInCompany = 1024;
constexpr size_t kMaxChunksKept = 1024;

}  // namespace

Crowd::Crowd(Session& session, ChunkCache& chunks, Holders& holders, Couriers& couriers)
    : session_(session),
      loop_(session.loop()),
      chunks_(chunks),
      holders_(holders),
      couriers_(couriers),
      slots_(loop_, kChunksInACrowd),
      drop_timer_(loop_, [this] { drop_due(); }) {}

Duration Crowd::patience() const {
  return std::clamp(2 * peer_time_.at(loop_.now()), kLeastPatience, kMostPatience);
}

Result<void> Crowd::fetch(const proto::ReadReply& referral, const proto::PeerRequest& request,
                          Instant deadline, const Accept& accept,
                          const std::function<Result<void>()>& from_holders) {
  active_until_ = loop_.now() + kReferralLife;
  // At least half of the time is kept for the holders.
  const Duration share = (deadline - loop_.now()) / (2 * referral.peers_size());
  Race race{.patience = patience(),
            .limit = std::min(kPatiencesInLimit * patience(), share),
            .retry_until = {},
            .silence = Race::Silence::probed};
  for (const proto::Peer& peer : referral.peers()) {
    const Port port = WICK_TRY(Port::from_wire(peer.port()));
    // The node's own kernel needs the hint too, because it sends the probes.
    for (Kernel* kernel : {&session_.kernel(), &kernel_for(port)})
      kernel->hint(port, Address::unpack(peer.address()));
    race.candidates.push_back({.port = port, .kind = Candidate::Kind::peer});
  }
  race.candidates.push_back(Candidate::last_resort());
  return holders_.race(race, [&](const Candidate& candidate) {
    if (candidate.kind == Candidate::Kind::peer) return from_peer(candidate.port, request, deadline, accept);
    ++loop_.counter("file_peer_misses_total");
    return from_holders();
  });
}

Kernel& Crowd::kernel_for(const Port& peer) {
  return couriers_.kernel_for(std::hash<Port>()(peer), kChunkSize, kChunksInACrowd * kChunkSize);
}

Result<void> Crowd::from_peer(const Port& peer, const proto::PeerRequest& request, Instant deadline,
                              const Accept& accept) {
  Bytes bytes;
  const Instant asked = loop_.now();
  const auto sent = proto::PeerCacheStub(kernel_for(peer))
                        .fetch({peer}, request, {.deadline = deadline, .reply_bulk = &bytes});
  if (sent) {
    peer_time_.add(loop_.now() - asked, loop_.now());
    active_until_ = loop_.now() + kReferralLife;
    if (accept(bytes)) return {};
  }
  if (sent || sent.error().code != Code::io) holders_.shun(peer);
  // A peer is not trusted, so its error is replaced by one that cannot end the race.
  return fail(Code::io);
}

void Crowd::note_company(const OpenFile& file) {
  if (company_until_.size() >= kMaxFilesInCompany) company_until_.clear();
  company_until_[file.capability.object] = loop_.now() + kReferralLife;
}

void Crowd::drop(const ChunkKey& key) {
  const auto company = company_until_.find(key.object);
  if (company == company_until_.end() || company->second <= loop_.now()) {
    chunks_.take(key);
    return;
  }
  to_drop_.emplace_back(loop_.now() + kReferralLife, key);
  drop_due();
}

void Crowd::drop_due() {
  while (!to_drop_.empty() && (to_drop_.size() > kMaxChunksKept || to_drop_.front().first <= loop_.now())) {
    chunks_.take(to_drop_.front().second);
    to_drop_.pop_front();
  }
  if (!to_drop_.empty()) drop_timer_.start(to_drop_.front().first);
}

}  // namespace wick::files
