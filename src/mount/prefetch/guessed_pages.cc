#include "mount/prefetch/guessed_pages.h"

#include "client/files/file_cache.h"
#include "client/leases/leases.h"
#include "client/leases/permits.h"
#include "mount/fuse/page_reads.h"

namespace wick::mount {
namespace {

using files::Extent;
using files::kChunkSize;

constexpr uint64_t kChunksForASignpost = 16;
// A read may be a stray one, and some signposts are never read.
constexpr size_t kMostShownByASignpost = 3 * kChunksForASignpost;
constexpr size_t kMostGuesses = 4096;
// A fault's own fill waits behind so many.
constexpr size_t kFillsInABatch = 32;
constexpr uint64_t kBytesInABatch = 512 << 10;
constexpr Duration kPatience = 20ms;

bool is_signpost(uint64_t object, uint64_t chunk) { return (object + chunk) % kChunksForASignpost == 0; }

// The file's last page may be growing.
files::Leaves whole_leaves(const files::OpenFile& file, uint64_t chunk) {
  return Extent{0, file.size - file.size % files::kLeafSize}.leaves_in(chunk);
}

}  // namespace

bool GuessedPages::can_push() const { return fills_.have_worked() && getpagesize() == files::kLeafSize; }

void GuessedPages::wake_pusher() {
  if (pusher_.size() == 0) pusher_.spawn([this] { keep_pushing(); });
  has_work_.notify_one();
}

void GuessedPages::opened(Inode& file) { opened_[file.entry.capability.object] = file.weak_from_this(); }

void GuessedPages::note_guess(const files::OpenFile& file, uint64_t chunk, files::Leaves leaves) {
  if (!can_push()) return;
  const auto found = opened_.find(file.capability.object);
  const InodeRef inode = found == opened_.end() ? nullptr : found->second.lock();
  const std::optional<files::Leaves> quiet = inode ? quiet_leaves(*inode, chunk) : std::nullopt;
  if (!quiet) return;
  const bool is_left_out = is_signpost(file.capability.object, chunk);
  if (!is_left_out) leaves &= *quiet;
  leaves &= whole_leaves(file, chunk);
  for (; leaves != 0 && to_push_.size() < kMostGuesses; leaves &= ~files::first_run(leaves)) {
    if (unread_.size() == kMostGuesses) unread_.pop_front();
    unread_.push_back({inode, file.key({0, chunk}), Extent::of_leaves(chunk, files::first_run(leaves))});
    if (!is_left_out) to_push_.push_back(unread_.back());
  }
  wake_pusher();
}

void GuessedPages::note_read(const Inode& file, Extent read) {
  const uint64_t object = file.entry.capability.object;
  if (unread_.empty() || !is_signpost(object, read.begin / kChunkSize)) return;
  const auto signpost = std::ranges::find_if(unread_, [&](const Guess& guess) {
    return guess.key.object == object && read.within(guess.part).size() > 0;
  });
  if (signpost == unread_.end()) return;
  const size_t count = std::min<size_t>(signpost - unread_.begin(), kMostShownByASignpost);
  unread_.erase(signpost);
  for (size_t shown = 0; shown < count; ++shown) {
    const Guess guess = std::move(unread_.front());
    unread_.pop_front();
    const InodeRef inode = guess.inode.lock();
    if (inode && !is_signpost(guess.key.object, guess.key.position.index)) on_read_(*inode, guess.part);
  }
}

std::optional<files::Leaves> GuessedPages::quiet_leaves(const Inode& inode, uint64_t chunk) const {
  if (!inode.chunks_read) return std::nullopt;
  return linux_guesses_.declined_in_mapping(inode.entry.capability.object, chunk);
}

// Linux shows a page to whoever has the file open, so none is pushed without a verdict.
bool GuessedPages::may_push(const Inode& inode, const Guess& guess) const {
  const files::ChunkKey& key = guess.key;
  const uint64_t chunk = key.position.index;
  if ((guess.part.leaves_in(chunk) & ~quiet_leaves(inode, chunk).value_or(0)) != 0) return false;
  const auto file = files::OpenFile::from(inode.entry.file());
  return file && file->key(key.position) == key && may_be_filled(inode) && !inode.has_stale_pages &&
         !inode.size_in_linux && !inode.emptied && file->capability.allows(kRead) &&
         client_.session.permits().known(file->capability) &&
         client_.session.leases().use(group_of(key.object)) > loop_.now();
}

void GuessedPages::keep_pushing() {
  files::ChunkCache& chunks = client_.session.file_cache().chunks;
  while (true) {
    has_work_.wait_for([&] { return !to_push_.empty(); });
    std::vector<std::pair<Guess, Bytes>> arrived;
    const Instant deadline = loop_.now() + kPatience;
    for (size_t count = 0, size = 0; count < kFillsInABatch && size < kBytesInABatch && !to_push_.empty();
         ++count) {
      Guess guess = std::move(to_push_.front());
      to_push_.pop_front();
      size += guess.part.size();
      if (auto bytes =
              chunks.await_part(guess.key, guess.part.begin % kChunkSize, guess.part.size(), deadline))
        arrived.emplace_back(std::move(guess), *std::move(bytes));
    }
    // Nothing blocks from here until the fills are under way.
    std::vector<PageFills::Fill> fills;
    for (auto& [guess, bytes] : arrived) {
      const InodeRef inode = guess.inode.lock();
      if (!inode || !may_push(*inode, guess)) continue;
      fills.push_back({inode->id, guess.part.begin, {std::move(bytes)}});
      ++loop_.counter("prefetch_tiles_pushed_total");
    }
    fills.empty() ? loop_.yield() : fills_.push(std::move(fills));
  }
}

}  // namespace wick::mount
