#include "mount/prefetch/live_profile.h"

#include "client/files/file_cache.h"
#include "protocol/profile.pb.h"

namespace wick::mount {
namespace {

using files::Leaves;

// A job that picks fewer parts out of its files makes no call.
constexpr size_t kTilesOfAFrame = 32;
constexpr Duration kFirstPauseAfterAFailure = 100ms;
constexpr Duration kLongestPauseAfterAFailure = 10s;
constexpr size_t kPartsAtOnce = 48;
// Guesses that leave together share their packets and their wakings.
constexpr uint64_t kLeastBatch = 512 << 10;
constexpr size_t kStepsInATurn = 1024;
// Beyond its lead, two of a job's guesses in three must be right. The lead starts short, since what a frame
// that keeps up with the others has not read is what it never will.
constexpr uint64_t kFirstLead = 2 << 20;
constexpr uint64_t kBytesReadForOneOfLead = 16;
constexpr uint64_t kLongestLead = 32 << 20;
// A hit may be a stray one, so it corrects the job's position by at most this many turns.
constexpr int64_t kLongestStride = 4;
// News have 29 bits for a turn.
constexpr uint64_t kLastTurn = (1 << 29) - 1;

uint64_t size_of(Leaves leaves) { return std::popcount(leaves) * files::kLeafSize; }

}  // namespace

LiveProfile::LiveProfile(const Client& client, ProfileStore& profiles, std::string_view key,
                         std::string frame)
    : client_(client),
      profiles_(profiles),
      pool_(client.session.file_cache().fetcher.pool()),
      shot_(files::FirstWord()(files::sha256(key))),
      frame_(std::move(frame)),
      has_read_(client.session.loop()),
      may_fetch_(client.session.loop()),
      threads_(client.session.loop()) {}

void LiveProfile::opened(const File& file, std::shared_ptr<const ChunkSet> read) {
  const auto open = files::OpenFile::from(file);
  const std::optional<files::FileTag> tag = open && pool_ != nullptr ? pool_->tag_of(*open) : std::nullopt;
  if (!tag || !tags_.emplace(file.capability.object, *tag).second) return;
  opened_.emplace(*tag, Opened{*open, std::move(read)});
  while (auto waiting = unopened_.extract(*tag)) due_.emplace(waiting.mapped().turn, waiting.mapped());
  may_fetch_.notify_one();
}

void LiveProfile::note_read(uint64_t object, files::Extent read, Read how) {
  const files::ReadPatterns& patterns = client_.session.file_cache().patterns;
  const auto tag = tags_.find(object);
  // Streams and programs are fetched ahead by other means.
  if (tag == tags_.end() || read.begin == 0 || patterns.is_program(object) ||
      patterns.continues_stream(object, read.begin))
    return;
  if (!mates_) mates_ = pool_->mates_for(shot_);
  ++tiles_read_;
  ++position_;
  const auto turn = static_cast<uint32_t>(std::min(tiles_read_, kLastTurn));
  read = read.within({0, opened_.at(tag->second).file.size});
  for (const uint64_t chunk : read.chunks()) {
    const Leaves leaves = read.leaves_in(chunk);
    bytes_read_ += size_of(leaves);
    if (how == Read::seen) pool_->log({{tag->second, chunk, leaves, turn}, object, shot_});
    mates_->note_read({tag->second, chunk}, leaves);
    note_hit({tag->second, chunk}, leaves);
  }
  if (tiles_read_ == kTilesOfAFrame) {
    threads_.spawn([this] { keep_joining(); });
    threads_.spawn([this] { keep_listening(); });
    threads_.spawn([this] { keep_fetching(); });
  }
  has_read_.notify_one();
  if (may_guess(kLeastBatch)) may_fetch_.notify_one();
}

void LiveProfile::note_hit(const files::Mates::Spot& spot, Leaves leaves) {
  const auto found = expected_.find(spot);
  if (found == expected_.end() || (found->second.leaves & leaves) == 0) return;
  Expected& expected = found->second;
  position_ += std::clamp(expected.turn - position_, -kLongestStride, kLongestStride);
  bytes_of_hits_ += size_of(leaves & expected.guessed);
  expected.guessed &= ~leaves;
}

// A job that has stopped reading stops calling.
void LiveProfile::keep_joining() {
  Loop& loop = client_.session.loop();
  proto::JoinRequest request;
  request.set_shot(shot_);
  request.set_port(pool_->port().wire());
  request.set_udp_port(client_.session.kernel().address().udp_port);
  request.set_frame(frame_);
  request.set_is_new(true);
  for (Duration pause = kFirstPauseAfterAFailure;;) {
    const uint64_t tiles = tiles_read_;
    ++loop.counter("prefetch_live_joins_total");
    if (const Result<proto::JoinReply> reply = profiles_.join(request)) {
      request.set_is_new(false);
      for (const proto::JoinReply::Mate& mate : reply->mates()) {
        if (const auto port = Port::from_wire(mate.port()))
          mates_->introduce({*port, Address::unpack(mate.address())}, mate.is_senior());
      }
      mates_->keep_latest(reply->mates_size());
      loop.sleep_for(std::chrono::milliseconds(reply->pause_ms()));
    } else {
      loop.sleep_for(std::exchange(pause, std::min(2 * pause, kLongestPauseAfterAFailure)));
    }
    has_read_.wait_for([&] { return tiles_read_ > tiles; });
  }
}

void LiveProfile::keep_listening() {
  for (size_t seen = 0;; ++seen) {
    if (seen % kStepsInATurn == 0) client_.session.loop().yield();
    mates_->heard().wait_for([&] { return seen < mates_->popular().size(); });
    const files::TaggedPart part = mates_->popular()[seen];
    Expected& expected = expected_[{part.file, part.chunk}];
    if (expected.leaves == 0 || expected.turn < position_) expected.turn = part.turn;
    expected.leaves |= part.leaves;
    if (opened_.contains(part.file)) {
      due_.emplace(part.turn, part);
      may_fetch_.notify_one();
    } else {
      unopened_.emplace(part.file, part);
    }
  }
}

bool LiveProfile::may_guess(uint64_t bytes) {
  if (due_.empty()) return false;
  FileCache& cache = client_.session.file_cache();
  const uint64_t lead = std::min({kFirstLead + bytes_read_ / kBytesReadForOneOfLead, kLongestLead,
                                  cache.chunks.capacity() / 2 / cache.profiles_followed.use_count()});
  bytes = std::min(bytes, lead / 4);
  // Hits earn more guesses, but a node that has most of the tiles would run ever further ahead.
  const uint64_t ahead = std::max<int64_t>(due_.begin()->first - position_, 0) * (bytes_read_ / tiles_read_);
  return bytes_guessed_ + bytes < lead + bytes_of_hits_ * 3 / 2 && ahead + bytes < 2 * lead;
}

void LiveProfile::keep_fetching() {
  Loop& loop = client_.session.loop();
  FileCache& cache = client_.session.file_cache();
  const std::shared_ptr<void> sharers = cache.profiles_followed;
  Semaphore slots(loop, kPartsAtOnce);
  Threads calls(loop);
  for (size_t count = 1;; ++count) {
    if (count % kStepsInATurn == 0) loop.yield();
    Semaphore::Held slot = slots.acquire();
    if (!may_guess(0)) may_fetch_.wait_for([&] { return may_guess(kLeastBatch); });
    const files::TaggedPart part = due_.extract(due_.begin()).mapped();
    const Opened& opened = opened_.at(part.file);
    // What the job has passed by, it has most likely no use for.
    if (part.turn < position_ || part.chunk >= opened.file.shape().count(0)) continue;
    const auto visit = opened.read->visits.find(part.chunk);
    const Leaves unread = part.leaves & ~(visit == opened.read->visits.end() ? 0 : visit->second.leaves);
    const Leaves leaves = cache.fetcher.lacking(opened.file, part.chunk, unread);
    // The fetch must have its claim by the time that anybody waits for it.
    const Finally tell([&] {
      if (on_guess) on_guess(opened.file, part.chunk, unread);
    });
    if (leaves == 0 || !mates_->choose({part.file, part.chunk}, leaves)) continue;
    expected_.at({part.file, part.chunk}).guessed |= leaves;
    bytes_guessed_ += size_of(leaves);
    loop.counter("prefetch_live_bytes_total") += static_cast<int64_t>(size_of(leaves));
    calls.spawn([this, &cache, &opened, chunk = part.chunk, leaves, slot = std::move(slot)] {
      std::ignore = cache.fetcher.bring(opened.file, chunk, leaves, client_.timeout);
    });
  }
}

}  // namespace wick::mount
