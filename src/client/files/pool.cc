#include "client/files/pool.h"

#include "client/files/extent.h"
#include "client/files/tracker.h"
#include "client/leases/leases.h"
#include "client/leases/permits.h"

namespace wick::files {
namespace {

// A live peer may itself be waiting for the chunk, behind a chain of others.
constexpr Duration kLeastPatience = 500ms;
constexpr Duration kMostPatience = 5s;
// Asking the holder as well costs little, so it is not put off for long.
constexpr Duration kLeastWaitForAGuess = 4ms;
constexpr int kPatiencesInLimit = 8;
// Among many readers, more chunks in flight than this only lengthen the peers' queues.
constexpr size_t kChunksInACrowd = 32;
constexpr uint64_t kLeastStreamedSize = 8 << 20;
constexpr Duration kTimeForATrip = 200ms;
constexpr int kTripsInABurst = 64;
constexpr size_t kMostMeetings = 4;           // At once.
constexpr size_t kMostEvictionsNoted = 4096;  // For each holder.

}  // namespace

// One read's dealings with peers.
class Pool::Search {
 public:
  Search(Pool& pool, const Read& read, std::string name) : pool_(pool), read_(read) {
    request_.set_name(std::move(name));
    request_.set_index(read.chunk);
    request_.set_leaves(read.leaves);
    request_.set_wants_leaf_hashes(read.leaves != kAllLeaves && read.proof.hashes().empty());
  }

  Result<Source> run() {
    // The slot is taken first, so that no peer is referred to a chunk that is still waiting for one here.
    const Semaphore::Held slot = is_stream() && pool_.in_crowd() ? pool_.slots_.acquire() : Semaphore::Held();
    // A reader of a larger file takes long enough for a peer to pay.
    if (pool_.is_hurried() && read_.file.size < kLeastStreamedSize) {
      offer_.set_is_hurried(true);
      pool_.hurried_bytes_ -= std::min(pool_.hurried_bytes_, Extent::of_leaves(0, read_.leaves).size());
    }
    if (read_.leaves != kAllLeaves && !offer_.is_hurried()) start_guess();
    if (has_guessed_ && guess_is_enough()) return Source::peer;
    if (may_skip_tracker()) {
      WICK_TRY(read_.from_holders({}));
      note_gain(Source::holder);
      return Source::holder;
    }
    pool_.introduce(spot_.holder, offer_);
    offer_.set_chunk(spot_.chunk);
    pool_.maps_.tell_gains(spot_, offer_);
    const proto::PeerAdvice advice = WICK_TRY(read_.from_holders(offer_));
    pool_.maps_.update(spot_, advice.map());
    if (advice.peers().empty()) return Source::holder;
    // The holders have nothing to spare, or a map will save the next tiles their referrals.
    if (offer_.is_hurried() || read_.leaves != kAllLeaves) pool_.hurried_bytes_ = 0;
    WICK_TRY(race_peers(advice));
    return source_;
  }

 private:
  bool is_stream() const { return read_.leaves == kAllLeaves && read_.file.size >= kLeastStreamedSize; }
  static Candidate candidate_for(const Peer& peer) {
    return {.port = peer.port, .kind = Candidate::Kind::peer};
  }

  bool has_keys_at(ServerId holder) const {
    return read_.leaves != kAllLeaves && pool_.ranges_.keys_at(holder, read_.file);
  }

  // A failed guess, a new peer or a missing map is a reason to take the way of calls, but only so often.
  // Otherwise an overload would send ever more reads to the holders' first loops.
  bool affords_trip() { return has_trip_ = has_trip_ || pool_.trips_to_trackers_.spend(1, loop_.now()); }

  bool may_skip_tracker() {
    if (!has_guessed_ && has_keys_at(spot_.holder) && pool_.maps_.version(spot_) != 0) return true;
    const auto has_keys = std::bind_front(&Search::has_keys_at, this);
    if (std::ranges::none_of(read_.file.content.places, has_keys) || affords_trip()) return false;
    if (has_guessed_) pool_.maps_.drop(spot_, peers_.front());
    return true;
  }

  // Without keys, as from an earlier release, the holder hears of it with the next read there.
  void note_gain(Source source) {
    if (const std::optional<RangeKeys> keys = pool_.ranges_.keys_at(spot_.holder, read_.file)) {
      pool_.teller_.note_gain(spot_, read_.leaves, *keys, source == Source::holder);
    } else {
      pool_.maps_.note_gain(spot_, read_.leaves);
    }
  }

  // A first call to a peer waits for a channel and a verdict, so a busy reader makes it on the side.
  void meet(const Peer& peer) {
    if (pool_.meetings_.size() >= kMostMeetings || !pool_.meeting_.insert(peer.port).second) return;
    proto::PeerRequest request = request_;
    request.set_leaves(read_.leaves & -read_.leaves);
    request.clear_wants_leaf_hashes();
    pool_.meetings_.spawn([&pool = pool_, peer, request] {
      const Finally met([&] { pool.meeting_.erase(peer.port); });
      Kernel& kernel = pool.session_.kernel();
      kernel.hint(peer.port, peer.address);
      const auto reply =
          proto::PeerCacheStub(kernel).fetch({peer.port}, request, {pool.loop_.now() + kLeastPatience});
      if (reply) pool.ranges_.keep_ticket(peer.port, reply->ticket());
      if (!reply && reply.error().code != Code::io) pool.holders_.shun(peer.port);
    });
  }

  // The peer does not wait for what it lacks, since only a holder can tell that it is not waiting for this
  // node.
  void start_guess() {
    offer_.set_map_version(pool_.maps_.version(spot_));
    const std::optional<Peer> peer = pool_.maps_.guess(spot_, read_.leaves);
    if (!peer) return;
    if (pool_.holders_.suspected(candidate_for(*peer))) return offer_.set_map_version(0);
    if (has_keys_at(spot_.holder) && !pool_.ranges_.has_met(peer->port) && !affords_trip())
      return meet(*peer);
    read_.proof.trust(pool_.maps_.leaf_digest(spot_));
    peers_.push_back(*peer);
    has_guessed_ = true;
    guessing_.spawn([this, peer = *peer, request = request_] {
      guessed_ = ask(peer, request);
      guess_answered_.notify_all();
    });
  }

  // With no holder to do it, the capability is checked here, as it is for bytes from the node's own cache.
  bool guess_is_enough() {
    if (!read_.proof.can_judge() || pool_.maps_.has_much_to_tell(spot_)) return false;
    const Duration patience = std::clamp(2 * pool_.peer_time_.at(loop_.now()), kLeastWaitForAGuess,
                                         pool_.holders_.read_patience().for_bytes(0));
    const Instant until = std::min(loop_.now() + patience, read_.deadline());
    const std::shared_ptr<void> leases_wanted = pool_.session_.leases().want();
    // A guess that is given up would otherwise never show how slow peers have become.
    const Finally timed([&] {
      if (!guessed_ && loop_.now() >= until) pool_.peer_time_.add(patience, loop_.now());
    });
    if (!pool_.session_.permits().check(read_.file.capability, ObjectKind::file, kRead, until) ||
        !guess_answered_.wait_for([&] { return guessed_.has_value(); }, until) || !*guessed_)
      return false;
    if (const Result<void> accepted = read_.accept(**guessed_); !accepted) {
      guessed_ = fail(accepted.error());
      return false;
    }
    ++loop_.counter("file_reads_without_holder_total");
    note_gain(Source::peer);
    return true;
  }

  Result<void> race_peers(const proto::PeerAdvice& advice) {
    request_.set_waits(true);
    if (advice.may_be_waiting() && is_stream()) pool_.crowded_until_ = loop_.now() + 4 * kLeastPatience;
    for (const proto::Peer& peer : advice.peers()) peers_.push_back(WICK_TRY(Peer::from(peer)));
    // A first call to a peer also waits for a channel and for verdicts.
    const Duration usual =
        2 * pool_.holders_.read_patience().for_bytes(Extent::of_leaves(0, read_.leaves).size());
    const Duration patience = advice.may_be_waiting()
                                  ? pool_.patience_in_crowd()
                                  : std::clamp(2 * pool_.peer_time_.at(loop_.now()), usual, kMostPatience);
    // At least half of the time is kept for the holders.
    const Duration share = (read_.deadline() - loop_.now()) / (2 * std::ssize(peers_));
    Race race{.patience = patience,
              .limit = std::min(kPatiencesInLimit * patience, share),
              .retry_until = {},
              .silence = Race::Silence::probed};
    for (const Peer& peer : peers_) {
      // The node's own kernel sends the probes.
      pool_.session_.kernel().hint(peer.port, peer.address);
      race.candidates.push_back(candidate_for(peer));
    }
    race.candidates.push_back(Candidate::last_resort());
    return pool_.holders_.race(race, [&](const Candidate& candidate) {
      return candidate.kind == Candidate::Kind::peer
                 ? from_peer(*std::ranges::find(peers_, candidate.port, &Peer::port))
                 : insist();
    });
  }

  Result<Sent> ask(const Peer& peer, const proto::PeerRequest& request) {
    const Instant asked = loop_.now();
    Result<Sent> sent =
        read_.leaves != kAllLeaves && !request.waits() ? by_range(peer, request) : fail(Code::unavailable);
    if (!sent && sent.error().code == Code::unavailable) sent = by_call(peer, request);
    if (sent) pool_.peer_time_.add(loop_.now() - asked, loop_.now());
    return sent;
  }

  Result<Sent> by_range(const Peer& peer, const proto::PeerRequest& request) {
    const auto answer =
        pool_.ranges_.from_peer(peer, request.name(),
                                {read_.file, read_.chunk, read_.leaves, request.wants_leaf_hashes(),
                                 read_.is_awaited, read_.deadline()});
    if (!answer) return fail(answer.error().code == Code::denied ? Code::io : answer.error().code);
    return Sent{answer->bytes, answer->leaf_hashes, answer->own_hashes};
  }

  Result<Sent> by_call(const Peer& peer, const proto::PeerRequest& request) {
    Kernel& kernel = pool_.couriers_.kernel_for(std::hash<Port>()(peer.port), is_stream() ? kChunkSize : 0,
                                                kChunksInACrowd * kChunkSize);
    kernel.hint(peer.port, peer.address);
    Bytes bytes;
    proto::PeerReply reply = WICK_TRY(proto::PeerCacheStub(kernel).fetch(
        {peer.port}, request, {.deadline = read_.deadline(), .reply_bulk = &bytes}));
    pool_.ranges_.keep_ticket(peer.port, reply.ticket());
    return Sent{std::move(bytes), Bytes(std::move(*reply.mutable_leaf_hashes()))};
  }

  Result<void> from_peer(const Peer& peer) {
    const bool is_guess = peer.port == peers_.front().port && std::exchange(has_guessed_, false);
    ++loop_.counter(is_guess ? "file_peer_guesses_total" : "file_referrals_total");
    if (is_guess) guess_answered_.wait_for([&] { return guessed_.has_value(); });
    const Result<Sent> sent = is_guess ? *guessed_ : ask(peer, request_);
    if (sent && read_.accept(*sent)) {
      source_ = Source::peer;
      return {};
    }
    if (is_guess) pool_.maps_.doubt(spot_);
    if (sent || sent.error().code != Code::io) pool_.holders_.shun(peer.port);
    // A peer is not trusted, so its error is replaced by one that cannot end the race.
    return fail(Code::io);
  }

  Result<void> insist() {
    ++loop_.counter("file_peer_misses_total");
    offer_.set_insists(true);
    offer_.clear_evicted();
    offer_.clear_map_version();
    for (const Peer& peer : peers_) {
      proto::Peer& miss = *offer_.add_misses() = peer.wire();
      miss.set_was_silent(pool_.holders_.suspected(candidate_for(peer)));
    }
    WICK_TRY(read_.from_holders(offer_));
    return {};
  }

  Pool& pool_;
  Loop& loop_ = pool_.loop_;
  const Read& read_;
  const PeerMaps::Spot spot_{tracker_of(read_.file, read_.chunk), read_.file.capability.object, read_.chunk};
  proto::PeerRequest request_;
  proto::PeerOffer offer_;
  std::vector<Peer> peers_;   // Best first.
  bool has_guessed_ = false;  // The first has been asked already, and the race has yet to look at its answer.
  bool has_trip_ = false;
  std::optional<Result<Sent>> guessed_;
  Source source_ = Source::holder;
  Signal guess_answered_{loop_};
  Threads guessing_{loop_};
};

Pool::Pool(Session& session, ChunkCache& chunks, Holders& holders, Couriers& couriers, PartRanges& ranges,
           LeafDigests::HashAt hash_at)
    : session_(session),
      loop_(session.loop()),
      chunks_(chunks),
      holders_(holders),
      couriers_(couriers),
      ranges_(ranges),
      peers_(session, chunks),
      digests_(session, holders, ranges, std::move(hash_at)),
      slots_(loop_, kChunksInACrowd),
      trips_to_trackers_(kTimeForATrip, kTripsInABurst * kTimeForATrip) {
  chunks.on_evicted = std::bind_front(&Pool::note_eviction, this);
}

Duration Pool::patience_in_crowd() const {
  return std::clamp(2 * peer_time_.at(loop_.now()), kLeastPatience, kMostPatience);
}

Result<Pool::Source> Pool::fetch(const Read& read) {
  std::optional<std::string> name = peers_.share(read.file);
  if (!name) {
    WICK_TRY(read.from_holders({}));
    return Source::holder;
  }
  peers_.note_taken(Extent::of_leaves(0, read.leaves).size());
  std::erase_if(shots_, [](const auto& shot) { return shot.second.expired(); });
  if (read.leaves != kAllLeaves && !shots_.empty()) return fetch_among_mates(read, *name);
  return Search(*this, read, *std::move(name)).run();
}

void Pool::introduce(ServerId holder, proto::PeerOffer& offer) {
  offer.set_port(peers_.port().wire());
  offer.set_udp_port(session_.kernel().address().udp_port);
  for (auto& untold = evicted_[holder]; !untold.empty() && offer.evicted_size() < kMostEvictionsTold;
       untold.pop_front()) {
    const auto [object, chunk] = untold.front();
    const OpenFile* file = peers_.shared(object);
    if (file != nullptr && chunks_.held(file->key({0, chunk})) != 0) continue;
    proto::PeerOffer::Evicted& gone = *offer.add_evicted();
    gone.set_file(object);
    gone.set_chunk(chunk);
  }
}

void Pool::note_eviction(const ChunkKey& key) {
  const OpenFile* file = peers_.shared(key.object);
  if (file == nullptr || key.position.level > 0) return;
  auto& untold = evicted_[tracker_of(*file, key.position.index)];
  if (untold.size() < kMostEvictionsNoted) untold.emplace_back(key.object, key.position.index);
}

}  // namespace wick::files
