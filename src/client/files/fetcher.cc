#include "client/files/fetcher.h"

#include "client/files/leaf_hashes.h"
#include "client/files/tracker.h"
#include "protocol/for_ever.h"

namespace wick::files {
namespace {

constexpr uint64_t kLeastStripedSize = 8 << 20;
constexpr size_t kMaxMovedFiles = 4096;
// This size covers every node of a hash tree, for which all the chunks below it wait.
constexpr size_t kShortRead = kFanOut * sizeof(Hash);
// The second holder is asked too once it could have answered so many times over.
constexpr int kTimesOfTheOtherHolder = 4;
constexpr Duration kLeastWaitForAPart = 50ms;
// A shorter wait for each turn may be one burst's.
constexpr Duration kWaitOfAFullLink = 10ms;
constexpr Duration kFullLinksMemory = 2s;

}  // namespace

struct Fetcher::Wanted {
  const OpenFile& file;
  Position position;
  Duration timeout;
  Instant asked;
  Instant finish_by = kNever;
  Leaves leaves = kAllLeaves;  // With no gap.
  bool is_prefetch = false;
  PartProof proof = PartProof();
  proto::ReadRequest request = {};
  proto::PeerAdvice advice = {};
  std::optional<Bytes> bytes = std::nullopt;

  Extent in_chunk() const { return Extent::of_leaves(0, leaves).within({0, file.shape().size_at(position)}); }
  size_t size() const { return in_chunk().size(); }
  bool is_part() const { return size() < file.shape().size_at(position); }
};

Fetcher::Fetcher(Session& session, ChunkCache& chunks, Holders& holders, Hasher& hasher, Couriers& couriers)
    : session_(session),
      loop_(session.loop()),
      chunks_(chunks),
      holders_(holders),
      hasher_(hasher),
      couriers_(couriers),
      storage_(session.kernel()),
      ranges_(session.kernel(), couriers),
      pool_(session.options().serve_peers
                ? std::make_unique<Pool>(session, chunks, holders, couriers, ranges_,
                                         std::bind_front(&Fetcher::hash_at, this))
                : nullptr),
      background_(loop_) {}

Result<Bytes> Fetcher::get(const OpenFile& file, Position position, Duration timeout, Instant finish_by) {
  const ChunkKey key = file.key(position);
  if (auto bytes = chunks_.find(key)) return std::move(*bytes);
  Wanted wanted{file, position, timeout, loop_.now(), finish_by};
  chunks_.outwait_claim(key, timeout, finish_by);
  if (auto bytes = chunks_.await(key, deadline_of(wanted))) return std::move(*bytes);
  const ChunkCache::Claim claim = chunks_.claim(key, timeout);
  return fetch(std::move(wanted));
}

Result<Bytes> Fetcher::get_part(const OpenFile& file, Extent part, Duration timeout, Instant finish_by) {
  const uint64_t chunk = part.begin / kChunkSize;
  const size_t offset = part.begin % kChunkSize;
  // A small file may still be in its commit, where nobody vouches for parts of it.
  if (file.size <= kChunkSize) return WICK_TRY(get(file, {}, timeout, finish_by)).slice(offset, part.size());
  const ChunkKey key = file.key({0, chunk});
  if (auto bytes = chunks_.find_part(key, offset, part.size())) return std::move(*bytes);
  const Leaves leaves = part.leaves_in(chunk);
  Wanted wanted{file, key.position, timeout, loop_.now(), finish_by, leaves};
  // One call brings all that is lacking, and whatever lies between.
  const Leaves gaps = lacking(file, chunk, leaves);
  const Leaves own = gaps == 0 ? 0 : Extent::of_leaves(0, gaps).leaves_in(0);
  if (own != leaves) {
    if (own != 0) {
      const ChunkCache::Claim claim = chunks_.claim(key, timeout, own);
      WICK_TRY(fetch({file, key.position, timeout, wanted.asked, finish_by, own}));
    }
    chunks_.outwait_claim(key, timeout, finish_by, leaves);
    if (auto bytes = chunks_.await_part(key, offset, part.size(), deadline_of(wanted)))
      return std::move(*bytes);
  }
  const ChunkCache::Claim claim = chunks_.claim(key, timeout, leaves);
  return WICK_TRY(fetch(std::move(wanted))).slice(offset % kLeafSize, part.size());
}

Result<void> Fetcher::bring(const OpenFile& file, uint64_t chunk, Leaves leaves, Duration timeout) {
  while (const Leaves run = first_run(lacking(file, chunk, leaves))) {
    leaves &= ~run;
    const ChunkCache::Claim claim = chunks_.claim(file.key({0, chunk}), timeout, run);
    WICK_TRY(fetch({file, {0, chunk}, timeout, loop_.now(), kNever, run, true}));
  }
  return {};
}

Leaves Fetcher::lacking(const OpenFile& file, uint64_t chunk, Leaves leaves) const {
  const ChunkKey key = file.key({0, chunk});
  return leaves & Extent{0, file.size}.leaves_in(chunk) & ~chunks_.held(key) & ~chunks_.expected(key);
}

bool Fetcher::lacks(const OpenFile& file, Extent extent) const {
  return std::ranges::any_of(
      extent.chunks(), [&](uint64_t chunk) { return lacking(file, chunk, extent.leaves_in(chunk)) != 0; });
}

uint64_t Fetcher::first_gap(const OpenFile& file, Extent extent) const {
  for (const uint64_t chunk : extent.chunks()) {
    if (const Leaves gaps = lacking(file, chunk, extent.leaves_in(chunk)))
      return Extent::of_leaves(chunk, gaps).begin;
  }
  return std::min(extent.end, file.size);
}

// For a step that begins now. The steps before it may rightly have outlasted the timeout.
Instant Fetcher::deadline_of(const Wanted& wanted) const {
  return std::min(std::max(wanted.asked, last_arrival_) + wanted.timeout, wanted.finish_by);
}

void Fetcher::get_soon(const OpenFile& file, Position position, Duration timeout) {
  if (!chunks_.has_or_expects(file.key(position))) fetch_soon(file, position, kAllLeaves, timeout);
}

void Fetcher::get_soon(const OpenFile& file, Extent extent, Duration timeout) {
  for (const uint64_t chunk : extent.chunks()) {
    for (Leaves left = lacking(file, chunk, extent.leaves_in(chunk)); left != 0; left &= ~first_run(left))
      fetch_soon(file, {0, chunk}, first_run(left), timeout);
  }
}

void Fetcher::fetch_soon(const OpenFile& file, Position position, Leaves leaves, Duration timeout) {
  timeout = never_for_ever(timeout);
  const size_t charge =
      ChunkCache::charge_for(std::min(file.shape().size_at(position), std::popcount(leaves) * kLeafSize));
  if (position.level == 0 && bytes_on_the_way_ + charge > chunks_.window()) return;
  bytes_on_the_way_ += charge;
  ChunkCache::Claim claim = chunks_.claim(file.key(position), timeout, leaves);
  background_.spawn([this, file, position, leaves, timeout, charge, claim = std::move(claim)] {
    // An error can be ignored: whoever needs the chunk fetches it again, and gets the error then.
    std::ignore = fetch({file, position, timeout, loop_.now(), kNever, leaves});
    bytes_on_the_way_ -= charge;
  });
}

Result<Bytes> Fetcher::fetch(Wanted wanted) {
  const OpenFile& file = wanted.file;
  const Position position = wanted.position;
  const bool is_root = position == file.shape().root();
  if (!is_root) get_soon(file, position.parent(), wanted.timeout);
  const Position named = is_root ? position : position.parent();
  wanted.request.set_is_short(wanted.size() <= kShortRead);
  if (wanted.is_part()) {
    wanted.proof = PartProof(chunks_.leaf_hashes(file.key(position)));
    wanted.request.set_leaves(wanted.leaves);
    wanted.request.set_wants_leaf_hashes(wanted.proof.hashes().empty());
  }
  proto::ChunkRequest& chunk = *wanted.request.add_chunks();
  if (is_root || chunks_.find(file.key(named))) {
    chunk = file.request_for(WICK_TRY(hash_above(wanted, position)));
  } else {
    chunk = file.request_for(WICK_TRY(hash_above(wanted, named)));
    chunk.set_child(position.slot());
  }

  // A reader who waits for a small file is spared a referral's round trip.
  const bool is_shared = pool_ && position.level == 0 &&
                         (file.size > kChunkSize || (wanted.is_prefetch && file.size >= kLeastSharedSize));
  if (!is_shared) WICK_TRY(race_holders(wanted, places_of(file), true));
  const bool is_peers_copy = is_shared && WICK_TRY(from_pool(wanted)) == Pool::Source::peer;
  if (wanted.is_part()) {
    chunks_.put_part(file.key(position), wanted.in_chunk().begin, *wanted.bytes);
    chunks_.keep_leaf_hashes(file.key(position), wanted.proof.hashes());
  } else {
    chunks_.put(file.key(position), *wanted.bytes);
  }
  if (is_peers_copy) chunks_.note_peers_copy(file.key(position));
  return std::move(*wanted.bytes);
}

Result<Hash> Fetcher::hash_at(const OpenFile& file, Position position, Duration timeout) {
  return hash_above({file, position, timeout, loop_.now()}, position);
}

// A node is short, so it overtakes chunks, and is given no more time than remains.
Result<Hash> Fetcher::hash_above(const Wanted& wanted, Position position) {
  if (position == wanted.file.shape().root()) return wanted.file.content.root;
  const Bytes node = WICK_TRY(get(wanted.file, position.parent(), wanted.timeout, deadline_of(wanted)));
  return child_hash(node, position.slot());
}

Result<bool> Fetcher::is_right(Wanted& wanted, const Pool::Sent& sent) {
  const Bytes& bytes = sent.bytes;
  if (bytes.size() != wanted.size()) return false;
  const Hash expected = WICK_TRY(hash_above(wanted, wanted.position));
  if (!wanted.is_part()) return hasher_.hash(bytes) == expected;
  const Bytes found = sent.own_hashes.empty() ? leaf_hashes_of(bytes) : sent.own_hashes;
  return wanted.proof.admits(expected, std::countr_zero(wanted.leaves), found.view(),
                             sent.leaf_hashes.view());
}

Result<void> Fetcher::accept(Wanted& wanted, const Pool::Sent& sent) {
  if (!WICK_TRY(is_right(wanted, sent))) {
    ++loop_.counter("file_bad_chunks_received_total");
    return fail(Code::corrupt, "every copy of the file that can be reached is damaged");
  }
  wanted.bytes = sent.bytes;
  last_arrival_ = loop_.now();
  return {};
}

void Fetcher::note_link(const Candidate& holder) {
  if (wait_at(holder) >= kWaitOfAFullLink) links_full_until_ = loop_.now() + kFullLinksMemory;
}

Duration Fetcher::wait_at(const Candidate& holder) {
  const kernel::LinkQueue queue = ranges_.queue_at(holder.port);
  return loop_.now() < queue.until ? queue.wait : Duration();
}

Places Fetcher::places_of(const OpenFile& file) const {
  const auto found = moved_.find(file.capability.object);
  return found == moved_.end() ? file.content.places : found->second;
}

// Every node starts with the same holder for the same turn, so only one has it in memory. A third copy
// comes last, since most entries do not name it.
Result<std::vector<Candidate>> Fetcher::holders_at(const Places& places, uint64_t turn, Instant deadline) {
  std::vector<Candidate> found;
  for (size_t copy = 0; copy < places.size(); ++copy) {
    const ServerId server = places[copy < kCopies ? (turn + copy) % std::min(kCopies, places.size()) : copy];
    const auto holder = WICK_TRY(holders_.find(server, deadline));
    if (holder) found.push_back(*holder);
  }
  return found;
}

std::optional<Candidate> Fetcher::first_holder(const OpenFile& file, Instant deadline) {
  const auto holders = holders_at(places_of(file), file.capability.object, deadline);
  if (!holders || holders->empty()) return std::nullopt;
  const auto lively =
      std::ranges::find_if(*holders, [&](const auto& one) { return !holders_.suspected(one); });
  return lively == holders->end() ? holders->back() : *lively;
}

Result<void> Fetcher::race_holders(Wanted& wanted, const Places& places, bool may_ask_catalogue) {
  const uint64_t turn = wanted.file.turn(wanted.position.index);
  Race race{.candidates = WICK_TRY(holders_at(places, turn, deadline_of(wanted))),
            .patience = holders_.read_patience().for_bytes(wanted.size()),
            .retry_until = deadline_of(wanted),
            .silence = Race::Silence::probed};
  // When many nodes read one file, every read is slow, and asking both holders would only double the load.
  if (pool_ && pool_->in_crowd()) race.patience = race.limit = pool_->patience_in_crowd();
  const bool is_timed = pool_ && pool_->runs_frames() && (wanted.is_part() || wanted.position.level > 0);
  if (is_timed) put_faster_first(race);
  // An offer is for the tracker, which is the first holder.
  if (!is_timed && wanted.is_part() && wanted.request.offer().port().empty()) spare_full_link(race);
  if (may_ask_catalogue) race.candidates.push_back(Candidate::last_resort());
  return holders_.race(race, [&](const Candidate& candidate) {
    if (candidate.kind != Candidate::Kind::holder) return from_new_places(wanted, places);
    if (!is_timed) return from_holder(wanted, candidate);
    const auto timed = times_.time(candidate.server);
    return from_holder(wanted, candidate);
  });
}

// Only the usual first holder has the chunk in memory, so it keeps its place unless it is much slower.
void Fetcher::put_faster_first(Race& race) {
  if (race.candidates.size() < 2) return;
  const auto expected = [&](const Candidate& holder) {
    return std::max({times_.expected(holder.server), times_.usual(), wait_at(holder)});
  };
  if (expected(race.candidates[0]) > 2 * expected(race.candidates[1]))
    std::swap(race.candidates[0], race.candidates[1]);
  race.first_limit = std::max(kLeastWaitForAPart, kTimesOfTheOtherHolder * expected(race.candidates[1]));
}

// Files are placed by chance, so some servers' links fill while others have room.
void Fetcher::spare_full_link(Race& race) {
  std::vector<Candidate>& holders = race.candidates;
  if (holders.size() >= 2 && wait_at(holders[0]) > kWaitOfAFullLink + 2 * wait_at(holders[1]))
    std::swap(holders[0], holders[1]);
}

// Neighbouring lanes have different couriers, and a holder has channels to few.
proto::StorageStub Fetcher::stub_for(const Candidate& holder, size_t lane, size_t bytes) {
  return proto::StorageStub(couriers_.kernel_for(kCopies * holder.server + lane, bytes, hasher_.expected()));
}

Result<void> Fetcher::by_range(Wanted& wanted, const Candidate& holder) {
  const Instant started = loop_.now();
  const PartRanges::Answer answer = WICK_TRY(ranges_.from_holder(
      holder.server, holder.port,
      {wanted.file, wanted.position.index, wanted.leaves, wanted.request.wants_leaf_hashes(),
       !wanted.is_prefetch, deadline_of(wanted), wanted.finish_by}));
  holders_.read_patience().learn(loop_.now() - started, wanted.size());
  holders_.heard_from(holder.port);
  wanted.proof.trust(answer.leaf_digest.view());
  return accept_from(holder, wanted, {answer.bytes, answer.leaf_hashes, answer.own_hashes});
}

Result<void> Fetcher::from_holder(Wanted& wanted, const Candidate& holder) {
  const bool has_keys = ranges_.keys_at(holder.server, wanted.file).has_value();
  if (has_keys && wanted.is_part() && wanted.request.offer().port().empty()) {
    Result<void> read = by_range(wanted, holder);
    if (read || (read.error().code != Code::unavailable && read.error().code != Code::denied)) return read;
  }
  if (wanted.file.size > kChunkSize && (wanted.is_part() || wanted.position.level > 0)) {
    wanted.request.mutable_keys_for()->set_root(std::string(view_of(wanted.file.content.root)));
    wanted.request.mutable_keys_for()->set_size(wanted.file.size);
  }
  const size_t copy = holder.server == wanted.file.content.places[0] ? 0 : 1;
  // One channel is limited by a core at each end, so a large file has two to each holder.
  const size_t stripe = wanted.file.size >= kLeastStripedSize ? wanted.position.index / kCopies % 2 : 0;
  const auto expecting = hasher_.expect(wanted.size());
  Bytes bytes;
  const Instant started = loop_.now();
  const Via via{.deadline = deadline_of(wanted), .reply_bulk = &bytes, .stretch_until = wanted.finish_by};
  // Ranges go on the channel of the node's own kernel, which only a call opens.
  proto::StorageStub stub =
      wanted.is_part() ? storage_ : stub_for(holder, copy + kCopies * stripe, wanted.size());
  proto::ReadReply reply = WICK_TRY(stub.read({holder.port}, wanted.request, via));
  ranges_.keep_keys(holder.server, wanted.file, reply.keys());
  holders_.read_patience().learn(loop_.now() - started, wanted.size());
  holders_.heard_from(holder.port);
  wanted.proof.trust(reply.leaf_digest());
  if (reply.has_queue()) holders_.note_queue(holder.port);
  const bool refers = wanted.request.has_offer() && !reply.advice().peers().empty();
  // Another holder's map would pass for the tracker's, and say that no peer has the tracker's chunks.
  if (reply.has_advice() && holder.server != tracker_of(wanted.file, wanted.position.index))
    reply.mutable_advice()->clear_map();
  if (refers || wanted.advice.peers().empty()) wanted.advice = std::move(*reply.mutable_advice());
  if (refers) {
    holders_.learn_round_trip(loop_.now() - started);
    return {};
  }
  for (const proto::ChunkOutcome& outcome : reply.chunks()) {
    if (outcome.error_code() != 0)
      return fail(static_cast<Code>(outcome.error_code()), outcome.error_message());
  }
  return accept_from(holder, wanted, {bytes, Bytes(std::move(*reply.mutable_leaf_hashes()))});
}

Result<void> Fetcher::accept_from(const Candidate& holder, Wanted& wanted, const Pool::Sent& sent) {
  note_link(holder);
  Result<void> accepted = accept(wanted, sent);
  if (!accepted && accepted.error().code == Code::corrupt) {
    const Instant deadline = std::min(deadline_of(wanted), loop_.now() + never_for_ever(wanted.timeout));
    background_.spawn([this, complaint = wanted.request, holder, deadline]() mutable {
      complaint.set_complaint(true);
      std::ignore = storage_.read({holder.port}, complaint, {deadline});
    });
  }
  return accepted;
}

// When holders are slow, every chunk of a file comes here at once, so they share one question. Its answer is
// recent enough, since a copy that has moved stays at its old holder for much longer.
Result<Places> Fetcher::ask_catalogue(const Wanted& wanted, Bytes& carried) {
  const uint64_t object = wanted.file.capability.object;
  const bool shared = wanted.file.size > kChunkSize;
  while (shared && questions_.contains(object)) {
    const std::shared_ptr<std::optional<Places>> answer = questions_.at(object);
    if (!question_ended_.wait(deadline_of(wanted)))
      return fail(Code::timeout, "the file's group did not answer in time");
    if (*answer) return **answer;
  }
  const auto answer = std::make_shared<std::optional<Places>>();
  if (shared) questions_[object] = answer;
  const Finally end([&] {
    if (shared) questions_.erase(object);
    question_ended_.notify_all();
  });
  ++loop_.counter("file_places_asked_total");
  const auto now = WICK_TRY(
      proto::FileCatalogueStub(session_.kernel())
          .open(wanted.file.capability, {}, {.deadline = deadline_of(wanted), .reply_bulk = &carried}));
  return answer->emplace(WICK_TRY(Content::parse(now.content())).places);
}

Result<void> Fetcher::from_new_places(Wanted& wanted, const Places& tried) {
  const Capability& capability = wanted.file.capability;
  Bytes carried;
  const Places places = WICK_TRY(ask_catalogue(wanted, carried));
  if (!carried.empty()) return accept(wanted, {carried});
  if (WICK_TRY(holders_at(places, 0, deadline_of(wanted))).empty())
    return fail(Code::corrupt, "the servers that held the file have gone");
  const auto remember = [&] {
    if (moved_.size() >= kMaxMovedFiles) moved_.clear();
    moved_[capability.object] = places;
  };
  Places others = places;
  for (const ServerId server : tried) others = without(others, server);
  // A carried file may have reached its holders since they were asked.
  if (places.size() < tried.size() + others.size() || wanted.file.size <= kMaxCarriedSize) {
    remember();
    return race_holders(wanted, places, false);
  }
  if (others.empty()) return fail(Code::io, "the servers that held the file have gone");
  // The other holders may only be slow. Then they must not be asked again.
  WICK_TRY(race_holders(wanted, others, false));
  remember();
  return {};
}

Result<Pool::Source> Fetcher::from_pool(Wanted& wanted) {
  const auto from_holders = [&](const proto::PeerOffer& offer) -> Result<proto::PeerAdvice> {
    *wanted.request.mutable_offer() = offer;
    WICK_TRY(race_holders(wanted, places_of(wanted.file), true));
    if (wanted.bytes) wanted.advice.clear_peers();
    if (!wanted.bytes && (offer.insists() || wanted.advice.peers().empty()))
      return fail(Code::unavailable, "the file's holder sent no bytes");
    return std::move(wanted.advice);
  };
  return pool_->fetch({wanted.file, wanted.position.index, wanted.is_part() ? wanted.leaves : kAllLeaves,
                       !wanted.is_prefetch, wanted.proof, [&] { return deadline_of(wanted); }, from_holders,
                       [&](const Pool::Sent& sent) { return accept(wanted, sent); }});
}

}  // namespace wick::files
