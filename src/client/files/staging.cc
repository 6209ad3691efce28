#include "client/files/staging.h"

#include "client/file_cache.h"

namespace wick::files {
namespace {

constexpr size_t kSecretSize = 16;
// Changing servers in mid-stream means sending much of the file again, so a slow sync must not cause it.
constexpr Duration kStreamPatience = 500ms;
constexpr Duration kStreamLimit = 5s;
constexpr Duration kRelayPause = 2s;
constexpr size_t kCompleteWidth = 32;

}  // namespace

std::string Staging::new_secret(Loop& loop) {
  std::array<uint8_t, kSecretSize> secret{};
  loop.fill_random(secret);
  return std::string(view_of(secret));
}

Staging::Staging(const Client& client, std::string secret, const Places& preferred)
    : client_(client),
      holders_(client.session.file_cache().holders),
      storage_(client.session.kernel()),
      secret_(std::move(secret)),
      preferred_(preferred),
      keeper_(client.session.loop()) {}

Staging::~Staging() {
  for (const Copy& copy : copies_) {
    if (copy.chunks.empty()) continue;
    client_.session.file_cache().errands.spawn([storage = storage_, pass = client_.login.file_pass,
                                                request = request_for(),
                                                via = Via{client_.deadline(), copy.holder.port}] {
      std::ignore = storage.release(pass, request, via);
    });
  }
}

proto::UploadChunk Staging::request_for(const Hash& hash) const {
  proto::UploadChunk request;
  request.set_secret(secret_);
  request.set_hash(std::string(view_of(hash)));
  return request;
}

// Those that have the most of this upload come first.
Result<Race> Staging::plan_race(size_t more_bytes) {
  if (copies_.empty()) {
    std::vector<Candidate> servers = WICK_TRY(holders_.shuffled(client_.deadline()));
    std::ranges::partition(
        servers, [&](const Candidate& one) { return std::ranges::count(preferred_, one.server) > 0; });
    for (size_t index = copies_.size(); index < servers.size(); ++index) copies_.push_back({servers[index]});
  }
  std::vector<const Copy*> order;
  order.reserve(copies_.size());
  for (const Copy& copy : copies_) order.push_back(&copy);
  std::ranges::sort(order, std::greater(), [&](const Copy* copy) {
    return std::tuple(!copy->refused, copy->chunks.size(), copies_.data() - copy);
  });
  Race race{.needed = kCopies,
            .patience = holders_.save_patience().for_bytes(puts_ * kChunkSize + more_bytes),
            .retry_until = client_.deadline()};
  if (is_stream()) {
    race.patience = kStreamPatience;
    race.limit = kStreamLimit;
  }
  for (const Copy* copy : order) race.candidates.push_back(copy->holder);
  return race;
}

Staging::Copy& Staging::copy_at(const Candidate& holder) {
  return *std::ranges::find(copies_, holder.server, [](const Copy& copy) { return copy.holder.server; });
}

Result<proto::Receipt> Staging::store(Copy& copy, std::span<const Chunk> chunks, const Bytes& bulk,
                                      uint64_t seal_size, Copy* relay_to) {
  proto::StoreRequest request;
  request.set_secret(secret_);
  request.set_seal_size(seal_size);
  if (relay_to != nullptr) request.set_relay_to(relay_to->holder.server);
  for (const Chunk& chunk : chunks) request.add_sizes(chunk.bytes.size());
  auto reply = storage_.store(client_.login.file_pass, request, {client_.deadline(), copy.holder.port, bulk});
  copy.refused = !reply;
  if (!reply) return fail(reply.error());
  for (Copy* taker : {&copy, reply->relayed() ? relay_to : nullptr}) {
    if (taker == nullptr) continue;
    holders_.heard_from(taker->holder.port);
    if (seal_size == 0) taker->chunks.insert(chunks.front().hash);
  }
  return std::move(*reply->mutable_receipt());
}

// The holder to send the next chunk to, and the one that it should pass it on to; or two nulls.
std::pair<Staging::Copy*, Staging::Copy*> Staging::choose_relay(const Race& race) {
  // A short file would still be waiting for the second hop when it is closed.
  if (!is_stream() || !relay_choice_.relay()) return {};
  if (race.candidates.size() < kCopies || client_.session.loop().now() < relay_paused_until_) return {};
  // The two that the race will start with.
  const Candidate& first = race.candidates.front();
  const auto apart = std::ranges::find_if(race.candidates,
                                          [&](const Candidate& one) { return one.machine != first.machine; });
  auto [head, tail] =
      std::pair(&copy_at(first), &copy_at(apart == race.candidates.end() ? race.candidates[1] : *apart));
  for (const Copy* copy : {head, tail}) {
    if (copy->refused || holders_.suspected(copy->holder)) return {};
  }
  if ((head < tail) == (++relays_ % 2 == 0)) std::swap(head, tail);
  return {head, tail};
}

Result<void> Staging::put(const Chunk& chunk) {
  Loop& loop = client_.session.loop();
  if (keeper_.size() == 0) keeper_.spawn([this] { keep_alive(); });
  ++puts_;
  const Race race = WICK_TRY(plan_race(0));
  const std::pair<Copy*, Copy*> relay = choose_relay(race);
  bool head_answered = false;
  Signal answered(loop);
  const Finally count([&] { relay_choice_.on_chunk_stored(loop.now()); });
  return holders_.race(race, [&](const Candidate& holder) -> Result<void> {
    Copy& copy = copy_at(holder);
    const Finally tell_tail([&] {
      head_answered |= &copy == relay.first;
      answered.notify_all();
    });
    if (&copy == relay.second) {
      // For as long as the other shows signs of life, since the chunk may be in a long queue.
      const Instant limit = loop.now() + kStreamLimit;
      while (!answered.wait_for([&] { return head_answered; }, loop.now() + kRelayTime / 2) &&
             loop.now() < limit && loop.now() < holders_.last_heard(relay.first->holder.port) + kRelayTime) {
      }
      if (!copy.chunks.contains(chunk.hash)) relay_paused_until_ = loop.now() + kRelayPause;
    }
    if (copy.chunks.contains(chunk.hash)) return {};
    WICK_TRY(store(copy, {&chunk, 1}, chunk.bytes, 0, &copy == relay.first ? relay.second : nullptr));
    return {};
  });
}

Result<Bytes> Staging::get(const Hash& hash) {
  if (auto cached = client_.session.file_cache().chunks.find(ChunkKey::unsaved(hash)))
    return std::move(*cached);
  Race race{.patience = holders_.read_patience().for_bytes(kChunkSize), .retry_until = client_.deadline()};
  for (const Copy& copy : copies_) {
    if (copy.chunks.contains(hash)) race.candidates.push_back(copy.holder);
  }
  Bytes found;
  WICK_TRY(holders_.race(race, [&](const Candidate& holder) -> Result<void> {
    Bytes bytes;
    WICK_TRY(storage_.read_back(client_.login.file_pass, request_for(hash),
                                {.deadline = race.retry_until, .to = holder.port, .reply_bulk = &bytes}));
    if (hash_of(client_.session.loop(), bytes) != hash) {
      return fail(Code::corrupt, "the servers have lost part of the unsaved file; write it again");
    }
    found = std::move(bytes);
    return {};
  }));
  return found;
}

Result<void> Staging::complete(Copy& copy, std::span<const Hash> stored) {
  std::vector<Hash> lacking;
  std::ranges::copy_if(stored, std::back_inserter(lacking),
                       [&](const Hash& hash) { return !copy.chunks.contains(hash); });
  if (lacking.empty()) return {};
  return parallel_for(client_.session.loop(), lacking.size(), kCompleteWidth,
                      [&](size_t index) -> Result<void> {
                        if (copy.chunks.contains(lacking[index])) return {};
                        const Chunk chunk{lacking[index], WICK_TRY(get(lacking[index]))};
                        WICK_TRY(store(copy, {&chunk, 1}, chunk.bytes, 0));
                        ++client_.session.loop().counter("file_chunks_sent_again_total");
                        return {};
                      });
}

Result<proto::UploadProof> Staging::seal(uint64_t size, std::span<const Hash> stored,
                                         std::span<const Chunk> rest) {
  sealed_ = true;
  Loop& loop = client_.session.loop();
  const Bytes bulk = join(rest);

  Race race = WICK_TRY(plan_race(bulk.size()));
  if (is_stream()) race.limit = 24h;

  proto::UploadProof proof;
  Instant first_receipt = kNever;
  const auto finish_copy = [&](const Candidate& holder) -> Result<void> {
    Copy& copy = copy_at(holder);
    WICK_TRY(complete(copy, stored));
    const Instant started = loop.now();
    auto receipt = store(copy, rest, bulk, size);
    if (!receipt && receipt.error().code == Code::corrupt && !stored.empty()) {
      // It has lost chunks that it once had, as after a restart on an empty disk.
      copy.chunks.clear();
      WICK_TRY(complete(copy, stored));
      receipt = store(copy, rest, bulk, size);
    }
    proto::Receipt given = WICK_TRY(std::move(receipt));
    if (stored.empty()) holders_.save_patience().learn(loop.now() - started, bulk.size());
    first_receipt = std::min(first_receipt, loop.now());
    if (std::cmp_less(proof.receipts_size(), kCopies)) *proof.add_receipts() = std::move(given);
    return {};
  };
  WICK_TRY(holders_.race(race, finish_copy));
  if (loop.now() - first_receipt > kStreamLimit) {
    // Receipts expire, and the first has waited while the second copy was made.
    proof.clear_receipts();
    race.candidates = WICK_TRY(plan_race(0)).candidates;
    WICK_TRY(holders_.race(race, finish_copy));
  }
  proof.set_size(size);
  proof.set_blob(std::string(view_of(blob_of(secret_))));
  proof.set_root(std::string(view_of(rest.back().hash)));
  return proof;
}

void Staging::keep_alive() {
  Loop& loop = client_.session.loop();
  while (true) {
    Threads calls(loop);
    for (const Copy& copy : copies_) {
      if (copy.chunks.empty()) continue;
      calls.spawn([&] {
        std::ignore = storage_.keep(client_.login.file_pass, request_for(), {kNever, copy.holder.port});
      });
    }
    loop.sleep_for(kKeepPeriod);
  }
}

}  // namespace wick::files
