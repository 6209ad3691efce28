#include "client/files/hasher.h"

namespace wick::files {
namespace {

constexpr size_t kFullBatch = kHashLanes * kChunkSize;
constexpr Duration kLongestGathering = 3ms;
// A stream of 400 MB/s fills a batch in this time.
constexpr Duration kLongestGatheringForAStream = 10ms;

}  // namespace

// It owns its messages, so a caller that is cancelled need not wait for it.
struct Hasher::Batch {
  explicit Batch(Loop& loop) : hashed(loop) {}

  std::vector<Bytes> messages;
  size_t bytes = 0;
  std::vector<Hash> hashes;
  Signal hashed;
};

Hasher::Hasher(Loop& loop) : loop_(loop), timer_(loop, [this] { start_batch(); }), threads_(loop) {}

std::vector<Hash> Hasher::hash_for(Caller caller, std::span<const Bytes> messages) {
  size_t bytes = 0;
  for (const Bytes& message : messages) bytes += message.size();
  if (bytes <= kHashOnLoopBytes) return sha256_all(messages);
  std::vector<Hash> hashes;
  if (caller == Caller::waiting && bytes <= 2 * kChunkSize && expected_ < kFullBatch &&
      spare_time_.try_to(loop_, [&] { hashes = sha256_all(messages); })) {
    return hashes;
  }

  if (!gathering_) {
    gathering_ = std::make_shared<Batch>(loop_);
    gathers_until_ = kNever;
  }
  const Instant until =
      loop_.now() + (caller == Caller::stream ? kLongestGatheringForAStream : kLongestGathering);
  if (until < gathers_until_) timer_.start(gathers_until_ = until);
  const std::shared_ptr<Batch> batch = gathering_;
  const auto first = std::ssize(batch->messages);
  batch->messages.insert(batch->messages.end(), messages.begin(), messages.end());
  batch->bytes += bytes;
  arrived_ += bytes;
  const Finally hashed([&] { arrived_ -= bytes; });
  if (batch->bytes >= kFullBatch) {
    start_batch();
  } else if (caller == Caller::waiting && expected_ < arrived_ + kFullBatch) {
    gathers_until_ = loop_.now();
    timer_.start_when_idle();
  }
  batch->hashed.wait_for([&] { return !batch->hashes.empty(); });
  return {batch->hashes.begin() + first, batch->hashes.begin() + first + std::ssize(messages)};
}

void Hasher::start_batch() {
  timer_.stop();
  threads_.spawn([this, batch = std::exchange(gathering_, nullptr)] {
    std::vector<Hash> hashes;
    loop_.offload([&] { hashes = sha256_all(batch->messages); });
    batch->hashes = std::move(hashes);
    batch->hashed.notify_all();
  });
}

}  // namespace wick::files
