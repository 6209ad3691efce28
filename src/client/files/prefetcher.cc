#include "client/files/prefetcher.h"

#include <map>

#include "protocol/for_ever.h"

namespace wick::files {
namespace {

constexpr size_t kMaxQueued = 256 << 20;
constexpr size_t kBatchFiles = 128;
constexpr size_t kBatchBytes = 512 << 10;

}  // namespace

Prefetcher::Prefetcher(Loop& loop, ChunkCache& chunks, Holders& holders, Hasher& hasher, Fetcher& fetcher)
    : loop_(loop),
      chunks_(chunks),
      holders_(holders),
      hasher_(hasher),
      fetcher_(fetcher),
      changed_(loop_),
      calls_(loop_),
      runner_(loop_) {}

void Prefetcher::add(const OpenFile& file, uint64_t chunk, Duration timeout) {
  Guess guess{file, {0, chunk}, never_for_ever(timeout)};
  if (queued_ + on_the_way_ + guess.charge() > std::min(kMaxQueued, chunks_.capacity() / 2)) {
    ++loop_.counter("file_prefetches_dropped_total");
    return;
  }
  if (!chunks_.plan(guess.key())) return;
  queued_ += guess.charge();
  queue_.push_back(std::move(guess));
  if (runner_.size() == 0) runner_.spawn([this] { run(); });
}

void Prefetcher::run() {
  while (!queue_.empty()) {
    // Waits until half the window is free, because filling each small gap as it opened would make ever
    // smaller batches.
    changed_.wait_for([&] { return on_the_way_ <= chunks_.window() / 2; });
    start_some();
  }
}

void Prefetcher::start_some() {
  std::map<ServerId, Batch> batches;
  const auto send = [&](Batch& batch) {
    const size_t charge = batch.charge;
    start(charge, [this, batch = std::exchange(batch, {})]() mutable { fetch(batch); });
  };
  while (!queue_.empty() && on_the_way_ <= chunks_.window()) {
    Guess guess = std::move(queue_.front());
    queue_.pop_front();
    queued_ -= guess.charge();
    const auto holder = fetcher_.first_holder(guess.file, loop_.now() + guess.timeout);
    if (!chunks_.end_plan(guess.key())) continue;
    on_the_way_ += guess.charge();
    // A batch gets no referral to peers. That is worth a copy only to a short job, which will soon be
    // waiting.
    const Pool* pool = fetcher_.pool();
    const bool is_shared = pool != nullptr && guess.size() >= kLeastSharedSize &&
                           (!pool->is_hurried() || on_the_way_ > 2 * kBatchBytes);
    if (guess.file.size > kChunkSize || is_shared || !holder) {
      // An error can be ignored: whoever needs the chunk fetches it again, and gets the error then.
      start(guess.charge(), [this, guess] {
        std::ignore = fetcher_.bring(guess.file, guess.position.index, kAllLeaves, guess.timeout);
      });
      continue;
    }
    guess.claim = chunks_.claim(guess.key(), guess.timeout);
    Batch& batch = batches[holder->server];
    batch.holder = *holder;
    batch.bytes += guess.size();
    batch.charge += guess.charge();
    batch.files.push_back(std::move(guess));
    if (batch.files.size() >= kBatchFiles || batch.bytes >= kBatchBytes) send(batch);
  }
  for (auto& [server, batch] : batches) {
    if (!batch.files.empty()) send(batch);
  }
}

void Prefetcher::start(size_t charge, Task work) {
  calls_.spawn([this, charge, work = std::move(work)]() mutable {
    work();
    on_the_way_ -= charge;
    changed_.notify_one();
  });
}

void Prefetcher::fetch(Batch& batch) {
  const Race race{.candidates = {batch.holder, Candidate::last_resort()},
                  .patience = holders_.read_patience().for_bytes(batch.bytes),
                  .retry_until = {},
                  .silence = Race::Silence::probed};
  std::ignore = holders_.race(race, [&](const Candidate& candidate) {
    return candidate.kind == Candidate::Kind::holder ? from_holder(batch) : one_by_one(batch);
  });
}

// Fetches the batch from its one holder. It fails unless every file has arrived.
Result<void> Prefetcher::from_holder(Batch& batch) {
  const auto expecting = hasher_.expect(batch.bytes);
  proto::ReadRequest request;
  for (const Guess& guess : batch.files)
    *request.add_chunks() = guess.file.request_for(guess.file.content.root);
  Bytes bulk;
  const auto reply = fetcher_.stub_for(batch.holder, batch.holder.server / 2 % kCopies, batch.bytes)
                         .read({batch.holder.port}, request,
                               {.deadline = loop_.now() + batch.files.front().timeout, .reply_bulk = &bulk});
  if (!reply || reply->chunks_size() != request.chunks_size()) return fail(Code::io);
  holders_.heard_from(batch.holder.port);

  std::vector<Bytes> parts;
  for (size_t offset = 0; const proto::ChunkOutcome& outcome : reply->chunks())
    offset += parts.emplace_back(bulk.slice(offset, outcome.size())).size();
  const std::vector<Hash> hashes = hasher_.hash_all(parts);
  const auto buffer = chunks_.share(bulk);
  Result<void> outcome;
  for (size_t index = 0; index < parts.size(); ++index) {
    Guess& guess = batch.files[index];
    if (parts[index].size() == guess.file.size && hashes[index] == guess.file.content.root) {
      chunks_.put(guess.key(), std::move(parts[index]), buffer);
      guess.claim.reset();
    } else {
      outcome = fail(Code::io);
    }
  }
  return outcome;
}

// Fetches each file separately, since their second holders differ. The kernel still packs the calls into
// shared packets.
Result<void> Prefetcher::one_by_one(Batch& batch) {
  ++loop_.counter("file_batches_split_total");
  return parallel_for(loop_, batch.files.size(), batch.files.size(), [&](size_t index) -> Result<void> {
    Guess& guess = batch.files[index];
    if (std::exchange(guess.claim, nullptr))
      std::ignore = fetcher_.get(guess.file, guess.position, guess.timeout);
    return {};
  });
}

}  // namespace wick::files
