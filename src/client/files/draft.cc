// A draft is a sparse map of the chunks that have been written, over a saved base or over zeros.
//
// A written chunk starts as a buffer. It is frozen when it is sent, and its memory is given up once two
// servers have it. Writing to it again starts from a copy. Any chunk may be stored shorter than the file's
// size now makes it: the rest is zeros. A chunk that is not being filled may have patches, which lie over it.
#include <array>
#include <map>
#include <set>

#include "client/files/draft_base.h"
#include "client/files/draft_patches.h"
#include "client/files/draft_piece.h"
#include "client/files/file_cache.h"
#include "client/files/staging.h"

namespace wick {
namespace {

using files::Chunk;
using files::ChunkKey;
using files::Hash;
using files::kChunkSize;
using files::Piece;
using files::Staging;

// Up to this many chunks travel in the call that seals the upload, so a small save is a single round trip.
constexpr size_t kChunksWithSeal = 8;
// A write up to this size changes nothing if it fails. No write of a mount is larger.
constexpr size_t kLargestWholeWrite = 1 << 20;
constexpr size_t kMostAwaited = 16;
constexpr size_t kMostKept = 64 << 20;
constexpr uint64_t kLeastPatchedSize = 4 << 20;
constexpr int kMaxCarriedAtOnce = 4;
constexpr size_t kUploadWidth = 32;
constexpr uint64_t kMostChunksUncounted = 1 << 12;
constexpr uint64_t kMostCarriedOver = 1 << 14;
constexpr Duration kSpillRetryPause = 200ms;

Bytes resized(const Bytes& bytes, size_t size) {
  if (bytes.size() >= size) return bytes.slice(0, size);
  std::string padded(bytes.view());
  padded.resize(size);
  return Bytes(std::move(padded));
}

class ChunkedDraft : public Draft {
 public:
  ChunkedDraft(const Client& client, const File* base) : client_(client) {
    if (base != nullptr) rebase(*base);
  }

  uint64_t size() const override { return size_; }

  Result<void> write(uint64_t offset, std::string_view data) override {
    WICK_TRY(require_size(offset, data.size()));
    const Semaphore::Held turn = lock_.acquire();
    while (!data.empty()) {
      const size_t size = data.size() <= kLargestWholeWrite ? data.size() : kChunkSize - offset % kChunkSize;
      WICK_TRY(write_whole(offset, data.substr(0, size)));
      offset += size;
      data.remove_prefix(size);
    }
    return {};
  }

  Result<Bytes> read(uint64_t offset, size_t size) override {
    const Semaphore::Held turn = lock_.acquire();
    const uint64_t end = offset >= size_ ? offset : offset + std::min<uint64_t>(size, size_ - offset);
    std::string out;
    out.reserve(end - offset);
    while (offset < end) {
      const size_t length = std::min(end - offset, kChunkSize - offset % kChunkSize);
      const Bytes stored = WICK_TRY(load(offset / kChunkSize)).slice(offset % kChunkSize, length);
      out.append(stored.view()).append(length - stored.size(), '\0');
      offset += length;
    }
    return Bytes(std::move(out));
  }

  Result<void> truncate(uint64_t size) override {
    WICK_TRY(require_size(size, 0));
    const Semaphore::Held turn = lock_.acquire();
    if (size == size_) return {};
    const auto last = pieces_.find(size / kChunkSize);
    const size_t kept = size % kChunkSize;
    if (kept > 0 &&
        (patches_.has(size / kChunkSize) || (last != pieces_.end() && last->second->size() > kept))) {
      WICK_TRY(wait_for_memory());
      const Bytes old = WICK_TRY(load_unpatched(size / kChunkSize));
      Piece& piece = writable(size / kChunkSize, old);
      piece.shorten(std::min(kept, piece.size()));
    }
    patches_.erase(files::TreeShape(size).count(0));
    pieces_.erase(pieces_.lower_bound(files::TreeShape(size).count(0)), pieces_.end());
    base_size_ = std::min(base_size_, size);
    size_ = size;
    uploaded_.reset();
    return {};
  }

  Result<Upload> upload() override {
    const Semaphore::Held turn = lock_.acquire();
    if (size_ == 0) return Upload{};
    if (base_size_ > 0) WICK_TRY(files::OpenFile::from(base_));
    saving_ = cache_.saves_in_progress;
    // Carrying the bytes in the commit saves a waiting writer one round of syncs, but costs the servers more.
    // So it is done only while few saves are in progress.
    if (size_ <= files::kMaxCarriedSize && saving_.use_count() - 1 <= kMaxCarriedAtOnce) return carry();
    const uint64_t count = files::TreeShape(size_).count(0);
    // The hashes take memory even for holes, which cost a program nothing.
    Semaphore::Held room = count > kMostChunksUncounted ? cache_.large_trees.acquire() : Semaphore::Held();
    uploading_ = true;
    const Finally done([&] {
      uploading_ = false;
      cache_.draft_memory.wake();
    });
    while (!can_seal()) WICK_TRY(wait_patiently([&](Instant until) { spills_changed_.wait(until); }));
    // Yielding lets the latest puts choose their holders.
    if (!putting_.empty()) loop_.yield();
    const std::shared_ptr<Staging> staging = open_staging();
    std::vector<Hash> hashes(count);
    std::vector<Hash> stored;
    std::vector<Chunk> rest = WICK_TRY(gather(staging, hashes, stored));

    Uploaded result{hashes.front()};
    result.nodes = files::build_nodes(loop_, std::move(hashes));
    room = {};
    for (const Chunk& node : result.nodes) {
      if (&node == &result.nodes.back() || result.nodes.size() <= kChunksWithSeal) {
        rest.push_back(node);
      } else if (stored.empty() || stored.back() != node.hash) {
        WICK_TRY(staging->put(node));
        stored.push_back(node.hash);
      }
    }
    // A file of one chunk that was sent early is its own root, which the seal must carry.
    if (rest.empty()) rest.push_back({result.first, WICK_TRY(load(0))});
    Upload sealed = WICK_TRY(
        cache_.draft_memory.note(staging->seal_renewably(size_, std::move(stored), std::move(rest))));
    uploaded_ = std::move(result);
    return sealed;
  }

  void saved_as(const File& file) override {
    saving_.reset();
    const auto saved = files::OpenFile::from(file);
    if (!uploaded_ || !saved || saved->size != size_ || saved->content.root != uploaded_->root()) return;
    const Semaphore::Held turn = lock_.acquire(1, loop_.now());
    if (!turn || !file.capability.allows(kRead)) return;
    for (const auto& [index, piece] : pieces_) {
      if (piece->size() != saved->shape().size_at({0, index}) || patches_.has(index)) continue;
      const auto bytes =
          piece->in_memory() ? piece->bytes() : cache_.chunks.take(ChunkKey::unsaved(piece->hash()));
      if (bytes) cache_.chunks.put(saved->key({0, index}), *bytes);
    }
    // The base's cached chunks are entered under the new file too, so that the next edit or read need not
    // fetch them.
    const auto base = files::OpenFile::from(base_);
    for (uint64_t index = 0; base && index < std::min(base_size_ / kChunkSize, kMostCarriedOver); ++index) {
      auto bytes = is_unchanged(index) ? cache_.chunks.take(base->key({0, index})) : std::nullopt;
      if (bytes) cache_.chunks.put(saved->key({0, index}), *std::move(bytes));
    }
    files::Position position = {1, 0};
    for (const Chunk& node : uploaded_->nodes) {
      cache_.chunks.put(saved->key(position), node.bytes);
      if (++position.index == saved->shape().count(position.level)) position = {position.level + 1, 0};
    }
    spills_.cancel();
    pieces_.clear();
    patches_.erase(0);
    staging_.reset();
    rebase(file);
  }

  void read_base_with(const Capability& capability) {
    if (!base_.capability.same_object(capability)) return;
    base_.capability = capability;
    base_hold_ = cache_.holds.hold(capability);
  }

 private:
  struct Uploaded {
    Hash first;  // The first data chunk's.
    std::vector<Chunk> nodes = {};

    const Hash& root() const { return nodes.empty() ? first : nodes.back().hash; }
  };

  struct Put {
    const Staging* staging = nullptr;
    Chunk chunk;
  };

  static Result<void> require_size(uint64_t offset, uint64_t size) {
    if (offset <= files::kMaxFileSize && size <= files::kMaxFileSize - offset) return {};
    return fail(Code::too_large, "a file can be at most 1 TiB");
  }

  // The seal need not wait for the last few chunks that are on their way, since the holders do.
  bool can_seal() const { return spilling_ == putting_.size() && putting_.size() <= kMostAwaited; }

  Result<Upload> carry() {
    if (pieces_.contains(0)) pieces_[0]->freeze();
    const Bytes bytes = resized(WICK_TRY(load(0)), size_);
    uploaded_ = Uploaded{files::sha256(bytes.view())};
    proto::UploadProof proof;
    proof.set_size(size_);
    return Upload{proof.SerializeAsString(), bytes};
  }

  void rebase(const File& file) {
    base_ = file;
    base_hold_ = cache_.holds.hold(file.capability);
    size_ = base_size_ = file.size;
  }

  std::shared_ptr<Staging> open_staging() {
    if (!staging_ || staging_->sealed()) {
      // The base's holders can borrow whatever stays unchanged.
      const auto base = files::OpenFile::from(base_);
      const files::Places preferred =
          base && base_size_ > kChunkSize ? base->content.places : files::Places();
      staging_ = std::make_shared<Staging>(client_, Staging::new_secret(loop_), preferred);
    }
    return staging_;
  }

  // Whether it is a full chunk that the base has too. A file of one chunk is its root, which is not shared.
  bool is_unchanged(uint64_t index) const {
    return !pieces_.contains(index) && !patches_.has(index) && (index + 1) * kChunkSize <= base_size_ &&
           std::min(base_.size, size_) > kChunkSize;
  }

  Result<Bytes> load(uint64_t index) { return patches_.apply(index, WICK_TRY(load_unpatched(index))); }

  Result<Bytes> load_unpatched(uint64_t index) {
    if (const auto found = pieces_.find(index); found != pieces_.end()) {
      const std::shared_ptr<Piece> piece = found->second;
      return piece->in_memory() ? piece->bytes() : piece->staging()->get(piece->hash());
    }
    const uint64_t offset = index * kChunkSize;
    if (offset >= base_size_) return Bytes();
    return Files(client_).read(base_, offset, std::min<uint64_t>(kChunkSize, base_size_ - offset));
  }

  // The part of a write that lies in one chunk.
  struct Part {
    uint64_t index = 0;
    size_t start = 0;
    std::string_view data;
    bool is_patch = false;
    Bytes old;  // The chunk without its patches, unless none of that is needed.
  };

  // It first waits for all that it needs, and then changes the draft without blocking.
  Result<void> write_whole(uint64_t offset, std::string_view data) {
    std::array<Part, kLargestWholeWrite / kChunkSize + 1> room;
    size_t count = 0;
    for (size_t done = 0; done < data.size(); done += room[count++].data.size()) {
      const size_t start = (offset + done) % kChunkSize;
      room[count] = {(offset + done) / kChunkSize, start, data.substr(done, kChunkSize - start)};
      room[count].is_patch = can_patch(room[count]);
    }
    const std::span parts(room.data(), count);
    if (!std::ranges::all_of(parts, &Part::is_patch)) WICK_TRY(wait_for_memory());
    for (Part& part : parts) {
      if (!part.is_patch && part.data.size() < kChunkSize) part.old = WICK_TRY(load_unpatched(part.index));
    }
    uploaded_.reset();
    for (const Part& part : parts)
      part.is_patch ? patches_.add(part.index, part.start, part.data) : write_piece(part);
    size_ = std::max(size_, offset + data.size());
    return {};
  }

  // False if it must go into a piece instead. A write that makes the file longer is likely to be continued.
  bool can_patch(const Part& part) const {
    const auto found = pieces_.find(part.index);
    return size_ >= kLeastPatchedSize && part.index * kChunkSize + part.start + part.data.size() <= size_ &&
           (found == pieces_.end() || !found->second->filling()) &&
           patches_.can_take(part.index, part.data.size());
  }

  void write_piece(const Part& part) {
    Piece& piece = writable(part.index, part.old);
    const bool was_full = piece.seems_full();
    piece.write(part.start, part.data);
    // A writer that has filled a chunk, or rewritten it up to its end, is unlikely to come back to it. It may
    // be computing, so sending the chunk now shortens the close.
    if (piece.seems_full() && (!was_full || part.start + part.data.size() == kChunkSize)) spill(part.index);
  }

  // The result is good until the caller next blocks.
  Piece& writable(uint64_t index, const Bytes& old) {
    const auto found = pieces_.find(index);
    if (found != pieces_.end() && found->second->filling()) return *found->second;
    auto piece = std::make_shared<Piece>(cache_.draft_memory, patches_.apply(index, old).view(),
                                         old.size() + patches_.bytes_in(index), index > 0 ? kChunkSize : 0);
    unsent_.insert(index);
    patches_.erase(index, index + 1);
    return *(pieces_[index] = std::move(piece));
  }

  Result<void> wait_for_memory() {
    spill_error_.reset();
    std::optional<Error>& refusal = cache_.draft_memory.refusal;
    for (refusal.reset(); cache_.draft_memory.full();) {
      if (spill_error_) return fail(*spill_error_);
      // Other drafts hold the memory, and the servers have no room for those either.
      if (refusal && refusal->code == Code::no_space) return fail(*refusal);
      WICK_TRY(wait_patiently([&](Instant until) { cache_.draft_memory.shed_and_wait(until); }));
    }
    return {};
  }

  // All of the writer's waits share one timeout, which starts again when the servers take any draft's chunk.
  // One server may take a chunk again and again, while no second one does.
  Result<void> wait_patiently(const std::function<void(Instant until)>& wait) {
    const Instant start = loop_.now();
    wait(std::min(start + kSpillRetryPause, client_.deadline()));
    waited_ += loop_.now() - start;
    if (chunks_taken_ != cache_.draft_memory.chunks_taken && !cache_.draft_memory.refusal) waited_ = {};
    chunks_taken_ = cache_.draft_memory.chunks_taken;
    if (waited_ < client_.timeout && loop_.now() < client_.finish_by) return {};
    waited_ = {};
    return fail(Code::timeout, "the servers are not taking the file's bytes");
  }

  void shed() {
    if (uploading_) return;
    for (const uint64_t index : std::set(unsent_)) spill(index);
  }

  void spill(uint64_t index) {
    const auto found = pieces_.find(index);
    if (unsent_.erase(index) == 0 || found == pieces_.end()) return;
    found->second->set_sending(true);
    ++spilling_;
    std::shared_ptr<void> ended(this, [this](void*) {
      --spilling_;
      spills_changed_.notify_all();
    });
    spills_.spawn([this, index, piece = found->second, ended = std::move(ended)] {
      // The upload came before this thread could start, and has room for the chunk in its one call.
      if (uploading_ && size_ <= kChunksWithSeal * kChunkSize) return put_back(index, *piece);
      const Semaphore::Held slot = cache_.spill_slots.acquire();
      // After one failure the other chunks are not tried for a while, or each would wait out its own timeout
      // in turn.
      const bool failing = loop_.now() < spill_failed_at_ + kSpillRetryPause;
      if (piece.use_count() == 1 || (!failing && send(*piece, open_staging()))) return;
      loop_.sleep_for(kSpillRetryPause);
      if (piece.use_count() > 1) put_back(index, *piece);
    });
  }

  // Marks the piece as unsent again. It is sent when memory runs short, or with the upload.
  void put_back(uint64_t index, Piece& piece) {
    if (!piece.in_memory()) return;
    unsent_.insert(index);
    piece.set_sending(false);
  }

  bool send(Piece& piece, const std::shared_ptr<Staging>& staging) {
    const Bytes bytes = piece.bytes();
    const Chunk chunk{staging->is_long_stream() ? cache_.hasher.hash_in_stream({&bytes, 1}).front()
                                                : cache_.hasher.hash(bytes),
                      bytes};
    putting_[&piece] = {staging.get(), chunk};
    const Finally ended([&] { putting_.erase(&piece); });
    spills_changed_.notify_all();
    if (const Result<void> sent = cache_.draft_memory.note(staging->put(chunk)); !sent) {
      spill_error_ = sent.error();
      spill_failed_at_ = loop_.now();
      return false;
    }
    move_to(piece, staging, chunk);
    return true;
  }

  void move_to(Piece& piece, const std::shared_ptr<Staging>& staging, const Chunk& chunk) {
    // A long file keeps only its start there. New pages cost more than fetching the rest again would.
    if (pieces_.size() <= std::min(cache_.chunks.capacity() / 2, kMostKept) / kChunkSize)
      cache_.chunks.put(ChunkKey::unsaved(chunk.hash), chunk.bytes);
    piece.stored_in(staging, chunk);
  }

  // The holders erase the chunks that a seal does not list. So a piece that differs from its sealed chunk,
  // by patches or by padding, takes those bytes.
  void settle_piece(uint64_t index, const Bytes& sealed) {
    const auto found = pieces_.find(index);
    if (found == pieces_.end() || (!patches_.has(index) && found->second->size() == sealed.size())) return;
    found->second = std::make_shared<Piece>(cache_.draft_memory, sealed.view(), sealed.size(), sealed.size());
    found->second->freeze();
    patches_.erase(index, index + 1);
    unsent_.insert(index);
  }

  // Fills in every data chunk's hash. Each chunk ends up either in the staging and listed in `stored`, or in
  // the result.
  Result<std::vector<Chunk>> gather(const std::shared_ptr<Staging>& staging, std::vector<Hash>& hashes,
                                    std::vector<Hash>& stored) {
    const files::TreeShape shape(size_);
    std::vector<uint64_t> loose;
    std::optional<uint64_t> first_hole;
    std::vector<bool> is_other_hole(hashes.size());
    Staging::Positions shared;
    const files::OpenFile base = WICK_TRY(files::OpenFile::from(base_));
    for (uint64_t index = 0; index < hashes.size(); ++index) {
      const auto found = pieces_.find(index);
      const size_t size = shape.size_at({0, index});
      if (patches_.has(index)) {
        loose.push_back(index);
        continue;
      }
      if (found != pieces_.end()) {
        Piece& piece = *found->second;
        piece.freeze();
        if (piece.staging() == staging && piece.size() == size) {
          stored.push_back(hashes[index] = piece.hash());
          continue;
        }
        if (const auto put = putting_.find(&piece);
            put != putting_.end() && put->second.staging == staging.get() && piece.size() == size) {
          staging->count_on(put->second.chunk);
          stored.push_back(hashes[index] = put->second.chunk.hash);
          continue;
        }
      } else if (is_unchanged(index)) {
        hashes[index] = WICK_TRY(cache_.fetcher.hash_at(base, {0, index}, client_.timeout));
        if (shared.emplace(hashes[index], index).second) stored.push_back(hashes[index]);
        if (index % files::kFanOut == files::kFanOut - 1) loop_.yield();
        continue;
      } else if (index * kChunkSize >= base_size_ && size == kChunkSize) {
        if (first_hole) {
          is_other_hole[index] = true;
          continue;
        }
        first_hole = index;
      }
      loose.push_back(index);
    }

    if (!shared.empty()) staging->share_with(base, std::move(shared));
    const bool with_seal = loose.size() <= kChunksWithSeal;
    std::vector<Chunk> rest(with_seal ? loose.size() : 0);
    const auto take = [&](size_t number) -> Result<void> {
      const uint64_t index = loose[number];
      const Bytes bytes = resized(WICK_TRY(load(index)), shape.size_at({0, index}));
      const Chunk chunk{hashes[index] = cache_.hasher.hash(bytes), bytes};
      settle_piece(index, bytes);
      if (with_seal) {
        rest[number] = chunk;
        return {};
      }
      WICK_TRY(staging->put(chunk));
      stored.push_back(chunk.hash);
      if (pieces_.contains(index)) {
        move_to(*pieces_[index], staging, chunk);
        unsent_.erase(index);
      }
      return {};
    };
    WICK_TRY(loose.size() == 1 ? take(0) : parallel_for(loop_, loose.size(), kUploadWidth, take));
    for (uint64_t index = 0; index < hashes.size(); ++index) {
      if (is_other_hole[index]) hashes[index] = hashes[*first_hole];
    }
    return rest;
  }

  Client client_;
  Loop& loop_ = client_.session.loop();
  FileCache& cache_ = client_.session.file_cache();
  Semaphore lock_{loop_, 1};

  uint64_t size_ = 0;
  File base_;
  uint64_t base_size_ = 0;  // How much of the base has not been truncated away.
  std::shared_ptr<void> base_hold_;
  std::map<uint64_t, std::shared_ptr<Piece>> pieces_;
  files::Patches patches_{cache_.draft_memory};
  std::set<uint64_t> unsent_;  // Pieces that are in memory and are not being sent.

  std::shared_ptr<Staging> staging_;
  std::optional<Uploaded> uploaded_;  // The last upload, which is reused until the draft changes.
  bool uploading_ = false;
  std::shared_ptr<void> saving_;
  Duration waited_{};
  uint64_t chunks_taken_ = 0;
  std::optional<Error> spill_error_;
  Instant spill_failed_at_ = Instant::min();
  std::shared_ptr<void> enrolment_ = cache_.draft_memory.enrol([this] { shed(); });
  size_t spilling_ = 0;
  // The pieces that have been hashed and are on their way to the servers.
  std::map<const Piece*, Put> putting_;
  Signal spills_changed_{loop_};
  Threads spills_{loop_};
};

}  // namespace

void files::read_base_with(Draft& draft, const Capability& capability) {
  dynamic_cast<ChunkedDraft&>(draft).read_base_with(capability);
}

std::unique_ptr<Draft> Files::draft(const File* base) {
  return std::make_unique<ChunkedDraft>(client_, base);
}

}  // namespace wick
