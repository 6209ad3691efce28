#include "client/files/staging.h"

#include <ranges>

#include "client/files/file_cache.h"
#include "client/locate/locator.h"
#include "protocol/for_ever.h"
#include "protocol/keep_alive.h"
#include "protocol/outage.h"

namespace wick::files {
namespace {

constexpr size_t kSecretSize = 16;
// Changing servers in mid-stream means sending much of the file again, so a slow sync must not cause it.
constexpr Duration kStreamPatience = 500ms;
constexpr Duration kStreamLimit = 5s;
constexpr Duration kRelayPause = 2s;
constexpr uint64_t kChunksBeforeCouriers = 16;
// Sending fewer chunks again costs less than waiting for a server that may be dead.
constexpr size_t kHeadStart = 32;
constexpr Duration kTimeToSendAChunk = 2ms;
constexpr size_t kCompleteWidth = 32;
constexpr size_t kBorrowWidth = 4;
constexpr size_t kMostSpareBytes = 64 << 20;
constexpr Duration kArrivalCheckPeriod = 10ms;
constexpr Duration kRosterCheckPeriod = 1s;
// A server that misses more has been silent for about as long as the servers wait before they copy its files.
constexpr int kMostUnansweredKeeps = 3;

std::unexpected<Error> part_lost() {
  return fail(Code::corrupt, "the servers have lost part of the unsaved file; write it again");
}

// It changes each time that the server starts.
uint64_t life_of(const proto::ClusterMap& map, ServerId server) {
  const proto::ServerRecord* record = find_server(map, server);
  return record == nullptr ? 0 : record->address_version();
}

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
  drop_spares();
  for (const Copy& copy : copies_) {
    if (!copy.chunks.empty() || (copy.asked && is_large())) release(copy);
  }
}

void Staging::release(const Copy& copy) {
  const Instant deadline =
      std::min(client_.deadline(), client_.session.loop().now() + never_for_ever(client_.timeout));
  client_.session.file_cache().errands.spawn(
      [storage = storage_, pass = client_.login.file_pass, request = request_for(),
       via = Via{deadline, copy.holder.port}] { std::ignore = storage.release(pass, request, via); });
}

proto::UploadChunk Staging::request_for(const Hash& hash) const {
  proto::UploadChunk request;
  request.set_secret(secret_);
  request.set_hash(std::string(view_of(hash)));
  return request;
}

Result<void> Staging::follow_roster() {
  const auto map = WICK_TRY(client_.session.locator().map(client_.deadline()));
  if (roster_version_ == map->version()) return {};
  std::vector<Candidate> servers = WICK_TRY(holders_.shuffled(client_.deadline()));
  std::ranges::partition(
      servers, [&](const Candidate& one) { return std::ranges::count(preferred_, one.server) > 0; });
  for (Copy& copy : copies_) {
    std::erase_if(servers, [&](const Candidate& one) { return one.server == copy.holder.server; });
    if (const proto::ServerRecord* server = find_server(*map, copy.holder.server))
      copy.state = server->state();
  }
  for (const Candidate& server : servers) {
    copies_.push_back({server, copies_.size()});
    copies_.back().checked_life = life_of(*map, server.server);
  }
  roster_version_ = map->version();
  return {};
}

// Lists the servers to try, starting with those that already have the most of this upload.
Result<std::vector<Candidate>> Staging::candidates() {
  WICK_TRY(follow_roster());
  std::vector<size_t> order;
  for (size_t index = 0; index < copies_.size(); ++index) {
    if (copies_[index].takes_chunks()) order.push_back(index);
  }
  const auto held = [&](size_t index) {
    const Copy& copy = copies_[index];
    const bool lends = lender_ && std::ranges::count(lender_->content.places, copy.holder.server) > 0;
    return copy.chunks.size() + copy.arriving.size() + (lends ? shared_.size() : 0);
  };
  // A chunk can go anywhere, but a seal makes its server fetch all that it lacks.
  std::ranges::sort(order, std::greater(), held);
  const size_t others_have = order.size() > kCopies ? held(order[kCopies]) : 0;
  const auto has_head_start = [&](size_t index) { return sealed_ && held(index) > others_have + kHeadStart; };
  std::ranges::sort(order, std::greater(), [&](size_t index) {
    return std::tuple(has_head_start(index) || !copies_[index].refused, copies_[index].sealed, held(index),
                      copies_.size() - index);
  });
  std::vector<Candidate> best_first;
  best_first.reserve(order.size());
  for (const size_t index : order)
    best_first.emplace_back(copies_[index].holder).has_head_start = has_head_start(index);
  return best_first;
}

Result<Race> Staging::plan_race(size_t more_bytes) {
  Race race{.candidates = WICK_TRY(candidates()),
            .needed = kCopies,
            .patience = holders_.save_patience().for_bytes(puts_ * kChunkSize + more_bytes),
            .retry_until = client_.deadline(),
            .waits_for_turns = true,
            .look_again = [this] { return candidates().value_or(std::vector<Candidate>()); }};
  // The map may be from before the second server joined.
  if (race.candidates.size() < kCopies) WICK_TRY(client_.session.locator().refresh(client_.deadline()));
  if (is_stream()) {
    race.patience = kStreamPatience;
    race.limit = kStreamLimit;
  }
  return race;
}

Result<void> Staging::race_to_store(const Race& race, const Holders::Ask& attempt) {
  Result<void> stored = holders_.race(race, attempt);
  if (stored || stored.error().message != kMakingRoom) return stored;
  return fail(
      Code::no_space,
      "the disks are full; third copies are giving way, which helps only if the file fits on one disk");
}

Staging::Copy& Staging::copy_at(const Candidate& holder) {
  return *std::ranges::find(copies_, holder.server, [](const Copy& copy) { return copy.holder.server; });
}

Result<proto::Receipt> Staging::store(Copy& copy, std::span<const Chunk> chunks, const Bytes& bulk,
                                      proto::StoreRequest request, Copy* relay_to) {
  std::vector<Copy*> takers;
  if (request.seal_size() == 0)
    takers = relay_to != nullptr ? std::vector{&copy, relay_to} : std::vector{&copy};
  const Hash& hash = chunks.front().hash;
  for (Copy* taker : takers) {
    taker->arriving.insert(hash);
    taker->asked = true;
  }
  const Finally ended([&] {
    for (Copy* taker : takers) taker->arriving.erase(taker->arriving.find(hash));
  });
  request.set_secret(secret_);
  if (relay_to != nullptr) request.set_relay_to(relay_to->holder.server);
  for (const Chunk& chunk : chunks) request.add_sizes(chunk.bytes.size());
  request.set_in_long_stream(is_long_stream());
  request.set_is_large(is_large());
  // A short upload would end before a courier had opened its channel.
  const size_t expected = puts_ > kChunksBeforeCouriers ? puts_ * kChunkSize : 0;
  Kernel& kernel = client_.session.file_cache().couriers.kernel_for(copy.lane, bulk.size(), expected);
  const bool is_small = request.seal_size() == bulk.size() && bulk.size() <= kMaxCarriedSize;
  auto reply = is_small
                   ? client_.session.file_cache().small_stores.store(client_, copy.holder.port, request, bulk)
                   : proto::StorageStub(kernel).store(client_.login.file_pass, request,
                                                      {.deadline = client_.deadline(),
                                                       .to = copy.holder.port,
                                                       .bulk = bulk,
                                                       .stretch_until = client_.finish_by});
  copy.refused = !reply;
  if (!reply) return fail(reply.error());
  ++client_.session.file_cache().draft_memory.chunks_taken;
  for (Copy* taker : {&copy, reply->relayed() ? relay_to : nullptr}) {
    if (taker == nullptr) continue;
    holders_.heard_from(taker->holder.port);
    if (request.seal_size() == 0) taker->chunks.insert(hash);
  }
  return std::move(*reply->mutable_receipt());
}

bool Staging::takes_turns(const Copy& copy) {
  return client_.session.loop().now() < holders_.takes_turns_until(copy.holder.port);
}

// The holder to send the next chunk to, and the one that it should pass it on to; or two nulls.
std::pair<Staging::Copy*, Staging::Copy*> Staging::choose_relay(const Race& race) {
  // A short file is not relayed, because its close would have to wait for the second hop.
  if (!is_stream() || !relay_choice_.relay()) return {};
  if (race.candidates.size() < kCopies || client_.session.loop().now() < relay_paused_until_) return {};
  // These are the two holders that the race would start with.
  const Candidate& first = race.candidates.front();
  const auto apart = std::ranges::find_if(race.candidates,
                                          [&](const Candidate& one) { return one.machine != first.machine; });
  auto [head, tail] =
      std::pair(&copy_at(first), &copy_at(apart == race.candidates.end() ? race.candidates[1] : *apart));
  for (const Copy* copy : {head, tail}) {
    if (copy->refused || holders_.suspected(copy->holder)) return {};
  }
  if ((head->holder.server < tail->holder.server) == (++relays_ % 2 == 0)) std::swap(head, tail);
  return {head, tail};
}

void Staging::share_with(const OpenFile& file, Positions chunks) {
  lender_ = file;
  shared_ = std::move(chunks);
}

// The cache mostly has the same buffers, but may drop them.
void Staging::keep_spare(const Chunk& chunk) {
  FileCache& cache = client_.session.file_cache();
  is_large_ = is_large_ || puts_ >= kChunksInALargeUpload ||
              cache.spare_bytes + chunk.bytes.size() > std::min(cache.chunks.capacity() / 2, kMostSpareBytes);
  if (is_large_) return drop_spares();
  if (spares_.emplace(chunk.hash, chunk.bytes).second) cache.spare_bytes += chunk.bytes.size();
}

void Staging::drop_spares() {
  for (const Bytes& bytes : spares_ | std::views::values)
    client_.session.file_cache().spare_bytes -= bytes.size();
  spares_.clear();
}

Result<void> Staging::put(const Chunk& chunk) {
  Loop& loop = client_.session.loop();
  if (keeper_.size() == 0) {
    keeper_.spawn([this] { keep_chunks(); });
    keeper_.spawn([this] { keep_two_copies(); });
  }
  ++puts_;
  keep_spare(chunk);
  Race race = WICK_TRY(plan_race(0));
  const std::pair<Copy*, Copy*> relay = choose_relay(race);
  for (Candidate& candidate : race.candidates) {
    if (&copy_at(candidate) == relay.second) candidate.fed_by = relay.first->holder.port;
  }
  bool head_answered = false;
  Signal answered(loop);
  const Finally count([&] { relay_choice_.on_chunk_stored(loop.now()); });
  return race_to_store(race, [&](const Candidate& holder) -> Result<void> {
    Copy& copy = copy_at(holder);
    const Finally tell_tail([&] {
      head_answered |= &copy == relay.first;
      answered.notify_all();
    });
    if (&copy == relay.second) {
      // Waits for as long as the relaying holder shows signs of life, since the chunk may be in a long queue.
      const Instant limit = loop.now() + kStreamLimit;
      const auto is_coming = [&] {
        return takes_turns(*relay.first) ||
               loop.now() < std::min(limit, holders_.last_heard(relay.first->holder.port) + kRelayTime);
      };
      while (!answered.wait_for([&] { return head_answered; }, loop.now() + kRelayTime / 2) && is_coming()) {
      }
      if (!copy.chunks.contains(chunk.hash)) relay_paused_until_ = loop.now() + kRelayPause;
    }
    if (copy.chunks.contains(chunk.hash)) return {};
    WICK_TRY(store(copy, {&chunk, 1}, chunk.bytes, {}, &copy == relay.first ? relay.second : nullptr));
    return {};
  });
}

// While this writer was silent, a holder may have passed the chunk to any other server.
std::vector<Candidate> Staging::sources_of(const Hash& hash) const {
  std::vector<Candidate> sources;
  for (const bool listed : {true, false}) {
    for (const Copy& copy : copies_) {
      if (copy.state != proto::ServerRecord::GONE && copy.chunks.contains(hash) == listed)
        sources.push_back(copy.holder);
    }
  }
  return sources;
}

Result<Bytes> Staging::get(const Hash& hash) {
  if (const auto found = unconfirmed_.find(hash); found != unconfirmed_.end()) return found->second;
  if (const auto found = spares_.find(hash); found != spares_.end()) return found->second;
  if (auto cached = client_.session.file_cache().chunks.find(ChunkKey::unsaved(hash)))
    return std::move(*cached);
  if (const auto shared = shared_.find(hash); shared != shared_.end()) {
    const File file = {lender_->capability, lender_->size, lender_->content.wire()};
    return Files(client_).read(file, shared->second * kChunkSize, kChunkSize);
  }
  // The map may be from before this writer slept.
  const auto look = [&] {
    std::ignore = follow_roster();
    return sources_of(hash);
  };
  const Race race{.candidates = look(),
                  .patience = holders_.read_patience().for_bytes(kChunkSize),
                  .retry_until = client_.deadline(),
                  .look_again = look};
  if (race.candidates.empty()) return part_lost();
  Bytes found;
  WICK_TRY(holders_.race(race, [&](const Candidate& holder) -> Result<void> {
    Bytes bytes;
    WICK_TRY(storage_.read_back(client_.login.file_pass, request_for(hash),
                                {.deadline = race.retry_until, .to = holder.port, .reply_bulk = &bytes}));
    if (hash_of(client_.session.loop(), bytes) != hash) return part_lost();
    found = std::move(bytes);
    return {};
  }));
  return found;
}

Result<void> Staging::borrow(Copy& copy, std::span<const Hash> hashes) {
  std::vector<Hash> wanted;
  std::ranges::copy_if(hashes, std::back_inserter(wanted), [&](const Hash& hash) {
    return shared_.contains(hash) && !copy.chunks.contains(hash);
  });
  const size_t calls = (wanted.size() + kFanOut - 1) / kFanOut;
  return parallel_for(client_.session.loop(), calls, kBorrowWidth, [&](size_t call) -> Result<void> {
    const auto page =
        std::span(wanted).subspan(call * kFanOut).first(std::min(kFanOut, wanted.size() - call * kFanOut));
    proto::BorrowRequest request;
    request.set_secret(secret_);
    *request.mutable_lender() = lender_->request_for(lender_->content.root);
    for (const Hash& hash : page) request.add_hashes(std::string(view_of(hash)));
    const auto reply =
        WICK_TRY(storage_.borrow(client_.login.file_pass, request, {client_.deadline(), copy.holder.port}));
    holders_.heard_from(copy.holder.port);
    for (size_t index = 0; index < std::min<size_t>(page.size(), reply.lent_size()); ++index) {
      if (reply.lent(static_cast<int>(index))) copy.chunks.insert(page[index]);
    }
    return {};
  });
}

Result<void> Staging::complete(Copy& copy, std::span<const Hash> stored) {
  if (lender_) WICK_TRY(borrow(copy, stored));
  std::vector<Hash> lacking;
  std::ranges::copy_if(stored, std::back_inserter(lacking),
                       [&](const Hash& hash) { return !copy.chunks.contains(hash); });
  if (lacking.empty()) return {};
  return parallel_for(client_.session.loop(), lacking.size(), kCompleteWidth,
                      [&](size_t index) -> Result<void> {
                        if (copy.chunks.contains(lacking[index])) return {};
                        const Chunk chunk{lacking[index], WICK_TRY(get(lacking[index]))};
                        WICK_TRY(store(copy, {&chunk, 1}, chunk.bytes));
                        ++client_.session.loop().counter("file_chunks_sent_again_total");
                        return {};
                      });
}

// The first try counts on the chunks that are still arriving. The second sends them again. The third is for a
// server that has lost chunks that it once had, as after a restart on an empty disk.
Result<proto::Receipt> Staging::seal_copy(Copy& copy, uint64_t size, std::span<const Hash> stored,
                                          std::span<const Chunk> rest, const Bytes& bulk) {
  proto::StoreRequest request;
  request.set_secret(secret_);
  request.set_seal_size(size);
  if (copy.sealed) {
    // On a slow link, sending the bytes again could take longer than a receipt lasts.
    auto again = storage_.store(client_.login.file_pass, request, {client_.deadline(), copy.holder.port});
    if (again) return std::move(*again->mutable_receipt());
    copy.sealed = false;
    if (is_silence(again.error())) return fail(again.error());
  }
  std::vector<Hash> others;
  for (const Hash& hash : stored) {
    if (unconfirmed_.contains(hash) && copy.arriving.contains(hash) && !copy.chunks.contains(hash)) {
      request.add_awaited(std::string(view_of(hash)));
    } else {
      others.push_back(hash);
    }
  }
  const auto send = [&](std::span<const Hash> needed) -> Result<proto::Receipt> {
    WICK_TRY(complete(copy, needed));
    return store(copy, rest, bulk, request);
  };
  auto receipt = send(others);
  const auto lacks_chunks = [&] {
    return !receipt && receipt.error().code == Code::corrupt && !stored.empty();
  };
  if (lacks_chunks() && request.awaited_size() > 0) {
    // The seal is short, and has overtaken chunks that are waiting for their turns.
    const auto awaits_turns = [&](const Copy& any) { return !any.arriving.empty() && takes_turns(any); };
    while (!copy.arriving.empty() && std::ranges::any_of(copies_, awaits_turns))
      client_.session.loop().sleep_for(kArrivalCheckPeriod);
    request.clear_awaited();
    receipt = send(stored);
  }
  if (lacks_chunks()) {
    copy.chunks.clear();
    receipt = send(stored);
  }
  if (!receipt && receipt.error().message == kDiskHangs && !std::exchange(copy.has_hung, true))
    std::erase_if(copy.chunks, [&](const Hash& hash) { return spares_.contains(hash); });
  copy.sealed = receipt.has_value();
  if (receipt) copy.chunks.insert(stored.begin(), stored.end());
  return receipt;
}

Result<proto::UploadProof> Staging::seal(uint64_t size, std::span<const Hash> stored,
                                         std::span<const Chunk> rest) {
  sealed_ = true;
  Loop& loop = client_.session.loop();
  const Bytes bulk = join(rest);

  Race race = WICK_TRY(plan_race(bulk.size()));
  if (is_stream()) {
    race.limit = 24h;
    // Most suspects were only slow to answer a read. Their probes get as long as passing them over would
    // take.
    const auto is_passed_over = [&](const Candidate& one) {
      return !one.has_head_start && holders_.suspected(one);
    };
    for (size_t left = std::min(stored.size(), kHeadStart);
         left > 0 && std::ranges::any_of(race.candidates | std::views::take(kCopies), is_passed_over); --left)
      loop.sleep_for(kTimeToSendAChunk);
  }

  proto::UploadProof proof;
  Instant first_receipt = kNever;
  const auto finish_copy = [&](const Candidate& holder) -> Result<void> {
    const Instant started = loop.now();
    proto::Receipt given = WICK_TRY(seal_copy(copy_at(holder), size, stored, rest, bulk));
    if (stored.empty()) holders_.save_patience().learn(loop.now() - started, bulk.size());
    first_receipt = std::min(first_receipt, loop.now());
    if (std::cmp_less(proof.receipts_size(), kCopies)) *proof.add_receipts() = std::move(given);
    return {};
  };
  WICK_TRY(race_to_store(race, finish_copy));
  if (loop.now() - first_receipt > kStreamLimit) {
    // The first receipt may have expired while the second copy was being made, so both are asked for again.
    proof.clear_receipts();
    race.candidates = WICK_TRY(plan_race(0)).candidates;
    WICK_TRY(race_to_store(race, finish_copy));
  }
  unconfirmed_.clear();
  proof.set_size(size);
  if (lender_) proof.set_base(lender_->capability.object);
  proof.set_blob(std::string(view_of(blob_of(secret_))));
  proof.set_root(std::string(view_of(rest.back().hash)));
  return proof;
}

Result<Upload> Staging::seal_renewably(uint64_t size, std::vector<Hash> stored, std::vector<Chunk> rest) {
  Upload upload{WICK_TRY(seal(size, stored, rest)).SerializeAsString()};
  // The pointer is weak, because an upload may be destroyed on any thread, and a staging only on its loop.
  upload.renew = [weak = weak_from_this(), size,
                  chunks = std::make_shared<std::pair<std::vector<Hash>, std::vector<Chunk>>>(
                      std::move(stored), std::move(rest))]() -> Result<std::string> {
    const std::shared_ptr<Staging> staging = weak.lock();
    if (!staging) return fail(Code::timeout, "the upload was not committed in time; save the file again");
    WICK_TRY(staging->client_.session.locator().refresh(staging->client_.deadline()));
    ++staging->client_.session.loop().counter("file_uploads_renewed_total");
    return WICK_TRY(staging->seal(size, chunks->first, chunks->second)).SerializeAsString();
  };
  return upload;
}

// Puts these chunks on two servers again, since this copy of them no longer counts.
Result<void> Staging::replace(Copy& copy, std::span<const Hash> hashes) {
  return parallel_for(client_.session.loop(), hashes.size(), kCompleteWidth,
                      [&](size_t index) -> Result<void> {
                        Result<Bytes> bytes = get(hashes[index]);
                        // No server has it. The draft may have replaced it, and it must not hold up the
                        // others.
                        if (!bytes && bytes.error().code == Code::corrupt) {
                          copy.chunks.erase(hashes[index]);
                          return {};
                        }
                        const Chunk chunk{hashes[index], WICK_TRY(std::move(bytes))};
                        // A copy that stays in the race must be sent the chunk again. Any other may be needed
                        // as a source until then.
                        if (copy.takes_chunks()) copy.chunks.erase(chunk.hash);
                        if (const Result<void> stored = put(chunk); !stored) {
                          copy.chunks.insert(chunk.hash);
                          return stored;
                        }
                        if (!copy.takes_chunks()) copy.chunks.erase(chunk.hash);
                        return {};
                      });
}

// The server may have come back on a blank or an old disk.
Result<void> Staging::check_after_restart(Copy& copy) {
  const uint64_t life = life_of(*client_.session.locator().known(), copy.holder.server);
  if (life == copy.checked_life) return {};
  const std::vector<Hash> hashes(copy.chunks.begin(), copy.chunks.end());
  for (size_t first = 0; first < hashes.size(); first += kFanOut) {
    const auto page = std::span(hashes).subspan(first, std::min(kFanOut, hashes.size() - first));
    proto::CheckRequest request;
    request.set_secret(secret_);
    for (const Hash& hash : page) request.add_hashes(std::string(view_of(hash)));
    const Via via{client_.session.loop().now() + kStreamLimit, copy.holder.port};
    const auto reply = WICK_TRY(storage_.check(client_.login.file_pass, request, via));
    std::vector<Hash> lost;
    for (int index = 0; index < std::min<int>(std::ssize(page), reply.held_size()); ++index) {
      if (!reply.held(index)) lost.push_back(page[index]);
    }
    WICK_TRY(replace(copy, lost));
  }
  copy.checked_life = life;
  return {};
}

// No catalogue lists an unfinished upload, so only its writer can make its copies again.
void Staging::keep_two_copies() {
  std::vector<uint64_t> told;
  bool told_large = false;
  Threads telling(client_.session.loop());
  while (true) {
    // The holders count the upload as short of copies while one of them may have lost its own.
    if (std::vector<uint64_t> holders = relied_on(); holders != told || told_large != is_large()) {
      told_large = is_large();
      told = std::move(holders);
      telling.cancel();
      send_keeps(telling, false);
    }
    client_.session.loop().sleep_for(kRosterCheckPeriod);
    if (!follow_roster()) continue;
    // The loop uses an index, since copies may be added meanwhile. After a failure the next round tries
    // again.
    for (size_t index = 0; index < copies_.size(); ++index) {
      Copy& copy = copies_[index];
      if (copy.takes_chunks() && copy.unanswered_keeps <= kMostUnansweredKeeps) {
        std::ignore = check_after_restart(copy);
        continue;
      }
      const std::vector<Hash> all(copy.chunks.begin(), copy.chunks.end());
      if (!replace(copy, all)) continue;
      copy.unanswered_keeps = 0;
      if (!all.empty() && copy.chunks.empty() && !copy.takes_chunks()) release(copy);
    }
  }
}

std::vector<uint64_t> Staging::relied_on() const {
  std::vector<uint64_t> holders;
  for (const Copy& copy : copies_) {
    if (!copy.chunks.empty()) holders.insert(holders.end(), {copy.holder.server, copy.checked_life});
  }
  return holders;
}

// Only those that are sent at the regular pace are `counted`, as a measure of a server's silence.
void Staging::send_keeps(Threads& calls, bool counted) {
  proto::UploadChunk request = request_for();
  request.set_is_large(is_large());
  for (const uint64_t number : relied_on()) request.add_holders(number);
  for (Copy& copy : copies_) {
    if (copy.chunks.empty()) continue;
    if (counted) ++copy.unanswered_keeps;
    calls.spawn([this, &copy, request] {
      if (storage_.keep(client_.login.file_pass, request, {kNever, copy.holder.port}))
        copy.unanswered_keeps = 0;
    });
  }
}

void Staging::keep_chunks() {
  keep_alive(client_.session.loop(), kKeepPeriod, [this](Threads& calls) {
    send_keeps(calls, true);
    return true;
  });
}

}  // namespace wick::files
