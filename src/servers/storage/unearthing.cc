#include "servers/storage/unearthing.h"

#include <spdlog/spdlog.h>

namespace wick::files {
namespace {

constexpr size_t kMostSought = 1 << 18;
constexpr size_t kMostLacking = 1 << 20;
// Files are found to be lost in batches, each of which should share one search.
constexpr Duration kGatherTime = 1s;
constexpr int kRestFactor = 4;

class Search {
 public:
  Search(Shelf& shelf, const ChunkStore::Access& access) : shelf_(shelf), access_(access) {}

  // What lies under a node is known only once that has been found, so there may be a pass for each level.
  Result<void> run(const Blobs& blobs) {
    do {
      lacking_.clear();
      has_found_node_ = false;
      for (const auto& [id, blob] : blobs)
        WICK_TRY(list_lacking(blob, blob.root, TreeShape(blob.size).root().level));
      for (const auto& [volume, size] : std::map(access_.volumes().sizes())) {
        if (lacking_.empty()) break;
        WICK_TRY(access_.volumes().visit(volume, std::bind_front(&Search::take, this)));
      }
    } while (has_found_node_ && ++passes_ <= TreeShape(kMaxFileSize).root().level);
    if (found_ > 0) spdlog::warn("found {} chunks in the volumes that their index did not list", found_);
    return found_ > 0 ? access_.index().flush() : Result<void>();
  }

 private:
  struct Lack {
    const BlobSummary* blob;
    uint32_t level;
  };

  Result<void> list_lacking(const BlobSummary& blob, const Hash& hash, uint32_t level) {
    shelf_.loop.yield();
    if (Result<void> sound = shelf_.confirm(blob.id, hash); !sound) {
      if (sound.error().code != Code::corrupt) return sound;
      if (lacking_.size() < kMostLacking) lacking_[hash].push_back({&blob, level});
    } else if (level > 0) {
      for (const Hash& child :
           distinct_children(WICK_TRY(shelf_.read_verified(blob.id, hash, DiskPriority::repair))))
        WICK_TRY(list_lacking(blob, child, level - 1));
    }
    return {};
  }

  Result<void> take(const Record& record) {
    const auto lacks = lacking_.find(record.chunk.hash);
    if (lacks == lacking_.end() || !access_.volumes().uncache(record.location)) return {};
    const Result<Bytes> bytes = access_.volumes().read(record.location, DiskPriority::read);
    if (!bytes || hash_of(shelf_.loop, *bytes) != record.chunk.hash) return {};
    shelf_.shared_chunks.note_sound(record.location);
    for (const Lack& lack : std::exchange(lacks->second, {})) {
      if (WICK_TRY(list_for(*lack.blob, record))) {
        ++found_;
        has_found_node_ |= lack.level > 0;
      } else {
        lacks->second.push_back(lack);
      }
    }
    if (lacks->second.empty()) lacking_.erase(lacks);
    return {};
  }

  // A blob has its own root, and shares only full chunks.
  Result<bool> list_for(const BlobSummary& blob, const Record& record) {
    ChunkIndex& index = access_.index();
    if (record.chunk.hash != blob.root) {
      if (record.blob != blob.id && record.location.size != kChunkSize) return false;
      WICK_TRY(index.share({{{blob.id, record.chunk.hash, record.location}}}));
      return true;
    }
    if (record.blob != blob.id || !record.is_root()) return false;
    const std::optional<Seal> seal = WICK_TRY(index.seal_of(blob.id));
    WICK_TRY(index.restore({blob, std::max(record.stamp, seal ? seal->stamp : 0), record.location}));
    return true;
  }

  Shelf& shelf_;
  const ChunkStore::Access& access_;
  std::map<Hash, std::vector<Lack>> lacking_;
  bool has_found_node_ = false;
  uint32_t passes_ = 0;
  size_t found_ = 0;
};

}  // namespace

Result<void> unearth(Shelf& shelf, const Blobs& blobs) {
  const Semaphore::Held no_compaction = shelf.compaction.acquire();
  const ChunkStore::Access access = WICK_TRY(shelf.store.access());
  ++shelf.loop.counter("file_volume_searches_total");
  return Search(shelf, access).run(blobs);
}

Unearther::Unearther(Loop& loop, Shelves& shelves) : loop_(loop), shelves_(shelves) {
  threads_.spawn([this] { run(); });
}

void Unearther::seek(const BlobSummary& blob) {
  if (std::exchange(sought_at_, shelves_.changes()) != shelves_.changes()) sought_.clear();
  if (sought_.size() == kMostSought || !sought_.insert(blob.id).second) return;
  waiting_[blob.id] = blob;
  work_.notify_one();
}

void Unearther::run() {
  while (true) {
    work_.wait_for([&] { return !waiting_.empty(); });
    loop_.sleep_for(kGatherTime);
    const Instant started = loop_.now();
    if (const Blobs blobs = std::exchange(waiting_, {}); !search(blobs)) {
      for (const auto& [id, blob] : blobs) sought_.erase(id);
    }
    loop_.sleep_for(kRestFactor * (loop_.now() - started));
  }
}

Result<void> Unearther::search(const Blobs& blobs) {
  const std::vector<ShelfPointer> shelves = WICK_TRY(shelves_.open());
  return parallel_for(loop_, shelves.size(), shelves.size(),
                      [&](size_t index) { return unearth(*shelves[index], blobs); });
}

}  // namespace wick::files
