#include "mount/prefetch/live_profile.h"

#include "client/files/file_cache.h"
#include "protocol/profile.pb.h"

namespace wick::mount {
namespace {

using files::Leaves;

// A job that picks fewer parts out of its files makes no call.
constexpr size_t kTilesOfAFrame = 32;
constexpr size_t kMostKnown = 1 << 17;
constexpr int kMostTold = 1024;
constexpr Duration kPauseAfterAFailure = 2s;
constexpr size_t kPartsAtOnce = 64;
// Beyond its lead, two of a job's guesses in three must be right. The lead starts short, since what a frame
// that keeps up with the others has not read is what it never will.
constexpr uint64_t kFirstLead = 2 << 20;
constexpr uint64_t kBytesReadForOneOfLead = 16;
constexpr uint64_t kLongestLead = 32 << 20;

uint64_t size_of(Leaves leaves) { return std::popcount(leaves) * files::kLeafSize; }

}  // namespace

LiveProfile::LiveProfile(const Client& client, ProfileStore& profiles, std::string key)
    : client_(client),
      profiles_(profiles),
      key_(std::move(key)),
      has_read_(client.session.loop()),
      may_fetch_(client.session.loop()),
      threads_(client.session.loop()) {}

LiveProfile::Known* LiveProfile::known_at(const Spot& spot) {
  return known_.size() < kMostKnown || known_.contains(spot) ? &known_[spot] : nullptr;
}

void LiveProfile::opened(const File& file, std::shared_ptr<const ChunkSet> read) {
  const auto open = files::OpenFile::from(file);
  if (!open || !opened_.emplace(file.capability.object, Opened{*open, std::move(read)}).second) return;
  while (auto waiting = unopened_.extract(file.capability.object)) due_.push_back(waiting.mapped());
  may_fetch_.notify_one();
}

void LiveProfile::note_read(uint64_t object, files::Extent read) {
  const files::ReadPatterns& patterns = client_.session.file_cache().patterns;
  // Streams and programs are fetched ahead by other means.
  if (!opened_.contains(object) || read.begin == 0 || patterns.is_program(object) ||
      patterns.continues_stream(object, read.begin))
    return;
  for (const uint64_t chunk : read.chunks()) {
    Known* known = known_at({object, chunk});
    if (known == nullptr) continue;
    const Leaves leaves = read.leaves_in(chunk);
    bytes_read_ += size_of(leaves);
    bytes_of_hits_ += size_of(leaves & known->guessed);
    known->guessed &= ~leaves;
    if (const Leaves news = leaves & ~known->on_board) untold_[{object, chunk}] |= news;
    known->on_board |= leaves;
  }
  if (++tiles_read_ == kTilesOfAFrame) {
    threads_.spawn([this] { keep_trading(); });
    threads_.spawn([this] { keep_fetching(); });
  }
  has_read_.notify_one();
  if (!due_.empty()) may_fetch_.notify_one();
}

void LiveProfile::take(const Part& part) {
  Known* known = known_at(part.spot);
  if (known == nullptr || due_.size() + unopened_.size() >= kMostKnown) return;
  known->on_board |= part.leaves;
  if (opened_.contains(part.spot.first)) {
    due_.push_back(part);
  } else {
    unopened_.emplace(part.spot.first, part);
  }
}

// A job that has stopped reading stops calling.
void LiveProfile::keep_trading() {
  Loop& loop = client_.session.loop();
  proto::LiveReads reads;
  while (true) {
    reads.clear_parts();
    while (!untold_.empty() && reads.parts_size() < 3 * kMostTold) {
      const auto part = untold_.extract(untold_.begin());
      for (const uint64_t number : {part.key().first, part.key().second, part.mapped()})
        reads.add_parts(number);
    }
    const size_t tiles_told = tiles_read_;
    const std::optional<proto::LiveParts> reply = profiles_.trade(key_, reads);
    ++loop.counter("prefetch_live_trades_total");
    if (reply) {
      reads.set_board(reply->board());
      reads.set_seen(reply->seen());
      for (int at = 0; at + 2 < reply->parts_size(); at += 3)
        take({{reply->parts(at), reply->parts(at + 1)}, reply->parts(at + 2)});
      may_fetch_.notify_one();
    }
    loop.sleep_for(reply ? std::chrono::milliseconds(reply->pause_ms()) : kPauseAfterAFailure);
    const bool may_be_more = !untold_.empty() || (reply && !reply->parts().empty());
    has_read_.wait_for([&] { return may_be_more || tiles_read_ > tiles_told; });
  }
}

void LiveProfile::keep_fetching() {
  Loop& loop = client_.session.loop();
  FileCache& cache = client_.session.file_cache();
  const std::shared_ptr<void> sharers = cache.profiles_followed;
  const auto lead = [&] {
    return std::min({kFirstLead + bytes_read_ / kBytesReadForOneOfLead, kLongestLead,
                     cache.chunks.capacity() / 2 / static_cast<uint64_t>(sharers.use_count())});
  };
  Semaphore slots(loop, kPartsAtOnce);
  Threads calls(loop);
  for (size_t count = 1;; ++count) {
    if (count % kMostTold == 0) loop.yield();
    may_fetch_.wait_for([&] { return !due_.empty() && bytes_guessed_ < lead() + bytes_of_hits_ * 3 / 2; });
    Semaphore::Held slot = slots.acquire();
    const Part part = due_.front();
    due_.pop_front();
    const auto [object, chunk] = part.spot;
    const Opened& opened = opened_.at(object);
    if (chunk >= opened.file.shape().count(0)) continue;
    const auto visit = opened.read->visits.find(chunk);
    const Leaves unread = part.leaves & ~(visit == opened.read->visits.end() ? 0 : visit->second.leaves);
    const Leaves leaves = cache.fetcher.lacking(opened.file, chunk, unread);
    if (leaves == 0) continue;
    known_.at(part.spot).guessed |= leaves;
    bytes_guessed_ += size_of(leaves);
    loop.counter("prefetch_live_bytes_total") += static_cast<int64_t>(size_of(leaves));
    calls.spawn([this, &cache, &opened, number = chunk, leaves, slot = std::move(slot)] {
      std::ignore = cache.fetcher.bring(opened.file, number, leaves, client_.timeout);
    });
  }
}

}  // namespace wick::mount
