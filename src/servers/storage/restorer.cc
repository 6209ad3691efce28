#include "servers/storage/restorer.h"

#include "client/files/file_cache.h"
#include "client/locate/locator.h"
#include "servers/storage/records.wick.h"
#include "servers/storage/usage_survey.h"

namespace wick::files {
namespace {

// Both are for each disk, up to so many disks.
constexpr size_t kChunksInAll = 256;
constexpr size_t kChunksOfThirdCopies = 48;
constexpr size_t kMostDisksCounted = 12;
constexpr size_t kRunsOfOneBlob = 4;
// It starts again whenever bytes come from the source.
constexpr Duration kPullTime = 10s;
// A pull waits behind its source's own clients, and asking a second source would only lengthen a second
// queue.
constexpr Duration kPullPatience = 1s;
constexpr Duration kPullLimit = 5s;
// However long the way in stays full, a pull for a third copy starts this often.
constexpr Duration kLongestYield = 5s;
constexpr Duration kLookForRoom = 10ms;

}  // namespace

class Restorer::Restoration {
 public:
  Restoration(Restorer& restorer, const BlobSummary& blob, const Places& places, Need need,
              const std::optional<BlobId>& lender)
      : restorer_(restorer), blob_(blob), places_(places), need_(need), lender_(lender) {}

  Result<proto::Receipt> run() {
    WICK_TRY(find_sources());
    may_be_here_ = WICK_TRY(holdings_.has_part_of(blob_.id));
    const TreeShape shape(blob_.size);
    if (shape.count(0) <= kChunksInARun) return restore_small(shape);
    const Chunk root{blob_.root, WICK_TRY(root_bytes())};
    // A chunk may be under several nodes, as that of a hole is.
    may_be_here_ |= shape.root().level > 1;
    WICK_TRY(visit_runs(loop_, blob_.size, root.bytes, kRunsOfOneBlob,
                        std::bind_front(&Restoration::restore_node, this),
                        std::bind_front(&Restoration::restore_run, this)));
    return holdings_.seal(blob_.id, blob_.size, {&root, 1}, need_, Lane::background);
  }

 private:
  using Keeper = std::function<Result<void>(std::vector<Chunk>)>;

  bool is_first_third() const { return need_ == Need::third_copy && places_.size() == kCopies; }

  Semaphore::Held take_memory(size_t chunks) {
    const size_t disks = std::clamp<size_t>(holdings_.shelves().size(), 1, kMostDisksCounted);
    return (is_first_third() ? restorer_.third_pulls_ : restorer_.pulls_)
        .acquire(chunks * kMostDisksCounted / disks);
  }

  // A third copy comes first, since it was written in runs. The servers that are not listed matter when the
  // holders are unknown, or have just changed.
  Result<void> find_sources() {
    const Instant deadline = loop_.now() + kPullTime;
    const auto map = WICK_TRY(context_.session.locator().map(deadline));
    for (const proto::ServerRecord& server : map->servers()) {
      if (server.id() == context_.self) continue;
      if (const auto source = WICK_TRY(cache_.holders.find(server.id(), deadline)))
        sources_.push_back(*source);
    }
    std::ranges::sort(sources_, {}, [&](const Candidate& source) {
      return std::pair(context_.replicas.absence(source.server) > 1s,
                       std::find(places_.rbegin(), places_.rend(), source.server) - places_.rbegin());
    });
    return {};
  }

  // Adds what one source has of these chunks to `at_hand_`. No hashes stand for the whole of a small blob.
  Result<void> pull(std::span<const Hash> hashes) {
    proto::PullRequest request;
    request.set_blob(std::string(view_of(blob_.id)));
    for (const Hash& hash : hashes) request.add_hashes(std::string(view_of(hash)));
    const size_t size =
        hashes.empty() ? blob_.size : std::min<uint64_t>(blob_.size, hashes.size() * kChunkSize);
    ++restorer_.pulls_under_way_;
    const Finally ended([&] { --restorer_.pulls_under_way_; });
    if (is_first_third() && size > kMaxCarriedSize) restorer_.await_spare_capacity();
    const Race race{.candidates = sources_,
                    .patience = kPullPatience,
                    .limit = kPullLimit,
                    .retry_until = {},
                    .waits_for_turns = true};
    return cache_.holders.race(race, [&](const Candidate& source) -> Result<void> {
      Bytes bulk;
      Kernel& kernel =
          cache_.couriers.kernel_for(source.server, size, is_first_third() ? blob_.size : SIZE_MAX);
      const proto::PullReply reply =
          WICK_TRY(proto::CopiesStub(kernel).pull(context_.keys.server_pass(), request,
                                                  {.deadline = loop_.now() + kPullTime,
                                                   .to = source.port,
                                                   .reply_bulk = &bulk,
                                                   .stretch_until = kNever}));
      restorer_.last_pulled_ = loop_.now();
      std::vector<Bytes> chunks;
      for (const uint32_t length : reply.sizes())
        chunks.push_back(std::exchange(bulk, bulk.slice(length)).slice(0, length));
      bool is_of_use = false;
      for (size_t index = 0; const Hash& hash : cache_.hasher.hash_all(chunks)) {
        const Bytes& bytes = chunks[index++];
        if (!hashes.empty() && std::ranges::count(hashes, hash) == 0) continue;
        at_hand_[hash] = bytes;
        is_of_use = true;
      }
      if (!is_of_use) return fail(Code::corrupt, "another server's copy is damaged too");
      const auto good = std::ranges::find(sources_, source.server, &Candidate::server);
      std::rotate(sources_.begin(), good, good + 1);
      return {};
    });
  }

  Result<std::vector<Chunk>> fetch(std::span<const Hash> hashes) {
    for (std::vector<Hash> left(hashes.begin(), hashes.end());;) {
      std::erase_if(left, [&](const Hash& hash) { return at_hand_.contains(hash); });
      if (left.empty()) break;
      WICK_TRY(pull(left));
    }
    std::vector<Chunk> chunks;
    for (const Hash& hash : hashes) {
      chunks.push_back({hash, std::move(at_hand_.extract(hash).mapped())});
      loop_.counter(is_first_third() ? "file_third_copy_bytes_total" : "file_bytes_restored_total") +=
          static_cast<int64_t>(chunks.back().bytes.size());
    }
    return chunks;
  }

  Result<bool> is_sound_here(const Hash& hash) { return holdings_.has_sound(blob_.id, hash); }

  // Nothing unless it is here and sound.
  Result<std::optional<Bytes>> read_here(const Hash& hash) {
    if (!WICK_TRY(is_sound_here(hash))) return std::nullopt;
    return WICK_TRY(holdings_.read_verified(blob_.id, hash, DiskPriority::repair));
  }

  Result<Bytes> root_bytes() {
    if (const auto here = may_be_here_ ? WICK_TRY(read_here(blob_.root)) : std::nullopt) return *here;
    if (blob_.size > kChunkSize && blob_.size <= kChunksInARun * kChunkSize && !lender_) WICK_TRY(pull({}));
    return WICK_TRY(fetch({&blob_.root, 1})).front().bytes;
  }

  Result<bool> borrow_from_a_version(const Hash& hash) {
    const std::optional<BlobId> version = restorer_.recent_.blob_with(hash);
    if (!version) return false;
    WICK_TRY(holdings_.borrow(blob_.id, *version, {&hash, 1}));
    if (is_sound_here(hash).value_or(false)) return true;
    // Borrowing counts as writing, so trying again and again would keep an unwanted blob from being erased.
    restorer_.recent_.forget(hash);
    return false;
  }

  // Hands `keep` those of these distinct data chunks that are not here and cannot be borrowed.
  Result<void> obtain(std::span<const Hash> hashes, const Keeper& keep) {
    std::vector<Hash> lacking;
    for (const Hash& hash : hashes) {
      if (may_be_here_ && WICK_TRY(is_sound_here(hash))) continue;
      if (!lender_ || !WICK_TRY(holdings_.borrow(blob_.id, *lender_, {&hash, 1})).front())
        lacking.push_back(hash);
    }
    const std::shared_ptr<void> turn = restorer_.recent_.take_turn(lacking);
    std::vector<Hash> wanted;
    for (const Hash& hash : lacking) {
      if (!WICK_TRY(borrow_from_a_version(hash))) wanted.push_back(hash);
    }
    const std::vector<Chunk> chunks = WICK_TRY(fetch_or_keep_some(wanted));
    WICK_TRY(keep(chunks));
    for (const Chunk& chunk : chunks) restorer_.recent_.note(chunk.hash, chunk.bytes.size(), blob_.id);
    return {};
  }

  // The rest may be on a server that is up only when the source of these is not.
  Result<std::vector<Chunk>> fetch_or_keep_some(std::vector<Hash> hashes) {
    Result<std::vector<Chunk>> all = fetch(hashes);
    if (all) return all;
    std::erase_if(hashes, [&](const Hash& hash) { return !at_hand_.contains(hash); });
    WICK_TRY(put(WICK_TRY(fetch(hashes))));
    return all;
  }

  Result<void> put(std::span<const Chunk> chunks) {
    return chunks.empty() ? Result<void>() : holdings_.put(blob_.id, chunks, need_, Lane::background);
  }

  Result<Bytes> restore_node(const Hash& hash) {
    if (const std::optional<Bytes> here = WICK_TRY(read_here(hash))) return *here;
    const std::vector<Chunk> node = WICK_TRY(fetch({&hash, 1}));
    WICK_TRY(put(node));
    return node.front().bytes;
  }

  Result<void> restore_run(std::span<const Hash> hashes) {
    const Semaphore::Held memory = take_memory(hashes.size());
    return obtain(hashes, [&](const std::vector<Chunk>& chunks) { return put(chunks); });
  }

  Result<proto::Receipt> restore_small(const TreeShape& shape) {
    const Semaphore::Held memory = take_memory(shape.count(0));
    const bool has_tree = shape.root().level > 0;
    const Chunk root{blob_.root, WICK_TRY(root_bytes())};
    proto::Receipt receipt;
    WICK_TRY(obtain(
        distinct_children(has_tree ? root.bytes : Bytes()), [&](std::vector<Chunk> chunks) -> Result<void> {
          chunks.push_back(root);
          receipt = WICK_TRY(holdings_.seal(blob_.id, blob_.size, chunks, need_, Lane::background));
          return {};
        }));
    return receipt;
  }

  Restorer& restorer_;
  ServerContext& context_ = restorer_.context_;
  Loop& loop_ = context_.loop();
  FileCache& cache_ = context_.session.file_cache();
  Holdings& holdings_ = restorer_.holdings_;
  const BlobSummary& blob_;
  const Places& places_;
  Need need_;
  const std::optional<BlobId>& lender_;
  bool may_be_here_ = false;
  std::vector<Candidate> sources_;  // Best first.
  std::map<Hash, Bytes> at_hand_;   // Fetched and verified, and not yet used.
};

Restorer::Restorer(ServerContext& context, Holdings& holdings)
    : context_(context),
      holdings_(holdings),
      recent_(context.loop()),
      pulls_(context.loop(), kChunksInAll * kMostDisksCounted),
      third_pulls_(context.loop(), kChunksOfThirdCopies * kMostDisksCounted) {}

void Restorer::await_spare_capacity() {
  Loop& loop = context_.loop();
  kernel::Ranges* own = kernel::Ranges::of(context_.kernel());
  if (own == nullptr) return;
  const Semaphore::Held first_in_line = yielding_.acquire();
  // The pull before this one may be about to fill the link again.
  if (loop.now() < last_full_ + kPullPatience) loop.sleep_for(kLookForRoom);
  for (const Instant limit = loop.now() + kLongestYield; own->senders_waiting() > 0 && loop.now() < limit;) {
    last_full_ = loop.now();
    loop.sleep_for(kLookForRoom);
  }
}

bool Restorer::is_fetching() const {
  return pulls_under_way_ > 0 || context_.loop().now() < last_pulled_ + kPullTime;
}

Result<proto::Receipt> Restorer::once_for_all(const BlobId& blob,
                                              const std::function<Result<proto::Receipt>()>& run) {
  const auto [entry, is_first] = thirds_.try_emplace(blob);
  if (is_first) entry->second = std::make_shared<Result<proto::Receipt>>(fail(Code::unavailable));
  const auto outcome = entry->second;
  if (!is_first) {
    third_ended_.wait_for([&] { return !thirds_.contains(blob) || thirds_.at(blob) != outcome; });
    return *outcome;
  }
  const Finally ended([&] {
    thirds_.erase(blob);
    third_ended_.notify_all();
  });
  return *outcome = run();
}

Result<proto::Receipt> Restorer::restore(const BlobSummary& blob, const Places& places, Need need,
                                         const std::optional<BlobId>& lender) {
  WICK_TRY(require_admitted(context_));
  const auto run = [&] { return Restoration(*this, blob, places, need, lender).run(); };
  Result<proto::Receipt> receipt = need == Need::third_copy ? once_for_all(blob.id, run) : run();
  const bool is_holder = places.empty() || std::ranges::count(places, context_.self) > 0;
  if (!receipt && receipt.error().code == Code::corrupt && is_holder) unearther_.seek(blob);
  return receipt;
}

}  // namespace wick::files
