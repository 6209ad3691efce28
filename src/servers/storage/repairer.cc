#include "servers/storage/repairer.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "client/files/file_cache.h"
#include "client/locate/locator.h"
#include "platform/encoding.h"
#include "servers/storage/records.wick.h"
#include "servers/storage/usage_survey.h"

namespace wick::files {
namespace {

constexpr size_t kChunksOfOneBlob = 32;
constexpr size_t kChunksInAll = 256;
constexpr size_t kChunksOfThirdCopies = 32;
constexpr size_t kChunksChecked = 8;
constexpr Duration kPullTime = 10s;
// A pull waits behind its source's own clients, and asking a second source would only lengthen a second
// queue.
constexpr Duration kPullPatience = 1s;
constexpr Duration kPullLimit = 5s;
constexpr size_t kMaxDamaged = 1 << 16;
constexpr size_t kMendWidth = 16;
constexpr Duration kRetryAfter = 5s;
constexpr Duration kTidyEvery = 5s;
constexpr Duration kRecoveryCheckEvery = 10ms;

// 50 MB or 2,000 chunks a second, which covers 15 TB in four days. Up to four disks share that. At a quarter
// of it, a disk reads 400 TB a year, which is within what hard disks are rated for.
constexpr size_t kMostSharingAPace = 4;
constexpr Duration kScrubTimePerByte = 20ns;
constexpr Duration kScrubTimePerChunk = 500us;
constexpr Duration kScrubBurst = 20ms;
constexpr size_t kScrubPage = 256;
constexpr int kHurryFactor = 10;
// Each read waits for the disk and for other threads, so one at a time falls far behind that pace on a busy
// server.
constexpr size_t kHurriedBlobs = 32;
constexpr size_t kHurriedChunksOfOneBlob = 4;
// A disk that has shown no damage for this long is left to the slow scrub.
constexpr Duration kHurryFor = 5min;
constexpr Duration kLeastScrubRest = 20s;
constexpr Duration kMostScrubRest = 24h;
constexpr Duration kClosingNoticedWithin = 1min;
// Linux's cache hides damage on the device, but emptying it slows the next reads.
constexpr Duration kUncacheEvery = 24h;

}  // namespace

Repairer::Repairer(ServerContext& context, Holdings& holdings)
    : context_(context),
      loop_(context.loop()),
      holdings_(holdings),
      reported_(loop_),
      pulls_(loop_, kChunksInAll),
      third_pulls_(loop_, kChunksOfThirdCopies),
      threads_(loop_) {
  threads_.spawn([this] { keep_mending(); });
  threads_.spawn([this] { holdings_.shelves().attend_each([this](Shelf& shelf) { keep_tidying(shelf); }); });
  threads_.spawn(
      [this] { holdings_.shelves().attend_each([this](Shelf& shelf) { keep_scrubbing(shelf); }); });
}

// The file's known holders come first. The other servers matter when the holders are unknown, or have just
// changed.
Result<std::vector<Candidate>> Repairer::sources(const Places& places) {
  const Instant deadline = loop_.now() + kPullTime;
  const auto map = WICK_TRY(context_.session.locator().map(deadline));
  std::vector<Candidate> found;
  for (const proto::ServerRecord& server : map->servers()) {
    if (server.id() == context_.self) continue;
    const auto source = WICK_TRY(context_.session.file_cache().holders.find(server.id(), deadline));
    if (source) found.push_back(*source);
  }
  std::ranges::sort(found, {}, [&](const Candidate& source) {
    return std::pair(context_.replicas.absence(source.server) > 1s,
                     std::ranges::count(places, source.server) == 0);
  });
  return found;
}

Result<Bytes> Repairer::pull(const BlobId& blob, const Hash& hash, std::vector<Candidate>& sources) {
  proto::BlobChunk request;
  request.set_blob(std::string(view_of(blob)));
  request.set_hash(std::string(view_of(hash)));
  const Race race{.candidates = sources, .patience = kPullPatience, .limit = kPullLimit, .retry_until = {}};
  Bytes found;
  WICK_TRY(context_.session.file_cache().holders.race(race, [&](const Candidate& source) -> Result<void> {
    Bytes bytes;
    WICK_TRY(proto::CopiesStub(context_.kernel())
                 .pull(context_.keys.server_pass(), request,
                       {.deadline = loop_.now() + kPullTime, .to = source.port, .reply_bulk = &bytes}));
    if (hash_of(loop_, bytes) != hash) return fail(Code::corrupt, "another server's copy is damaged too");
    found = std::move(bytes);
    const auto good = std::ranges::find(sources, source.server, &Candidate::server);
    std::rotate(sources.begin(), good, good + 1);
    return {};
  }));
  return found;
}

Result<proto::Receipt> Repairer::restore(const BlobSummary& blob, const Places& places, Need need,
                                         const std::optional<BlobId>& lender) {
  WICK_TRY(require_admitted(context_));
  std::vector<Candidate> from = WICK_TRY(sources(places));
  const bool is_first_third = need == Need::third_copy && places.size() == kCopies;
  const Position top = TreeShape(blob.size).root();
  const bool has_part = WICK_TRY(holdings_.has_part_of(blob.id));
  const auto obtain = [&](Position position, const Hash& hash) -> Result<Bytes> {
    const bool is_root = position == top;
    const bool is_data = position.level == 0 && !is_root;
    const Semaphore::Held slot = (need == Need::third_copy ? third_pulls_ : pulls_).acquire();
    if (Result<Bytes> here = has_part || top.level > 1
                                 ? holdings_.read_verified(blob.id, hash, DiskPriority::repair)
                                 : lacking();
        here || here.error().code != Code::corrupt)
      return here;
    if (lender && is_data && WICK_TRY(holdings_.borrow(blob.id, *lender, {&hash, 1})).front()) return Bytes();
    const std::shared_ptr<void> turn = is_data ? recent_.take_turn({hash}) : nullptr;
    if (const std::optional<BlobId> version = recent_.blob_with(hash); version && is_data) {
      WICK_TRY(holdings_.borrow(blob.id, *version, {&hash, 1}));
      if (Result<Bytes> borrowed = holdings_.read_verified(blob.id, hash, DiskPriority::repair))
        return borrowed;
      // Borrowing counts as writing, so trying again and again would keep an unwanted blob from being erased.
      recent_.forget(hash);
    }
    const Chunk chunk{hash, WICK_TRY(pull(blob.id, hash, from))};
    loop_.counter(is_first_third ? "file_third_copy_bytes_total" : "file_bytes_restored_total") +=
        static_cast<int64_t>(chunk.bytes.size());
    if (!is_root) WICK_TRY(holdings_.put(blob.id, {&chunk, 1}, need, Lane::background));
    if (is_data) recent_.note(chunk, blob.id);
    return chunk.bytes;
  };
  const Chunk root{blob.root, WICK_TRY(obtain(top, blob.root))};
  WICK_TRY(visit_below(loop_, top, root.bytes, kChunksOfOneBlob, obtain));
  return holdings_.seal(blob.id, blob.size, {&root, 1}, need, Lane::background);
}

Result<void> Repairer::check(const BlobSummary& blob) {
  if (!WICK_TRY(holdings_.is_sealed(blob.id)))
    return fail(Code::corrupt, "this server has no copy of the file");
  const auto read = [&](Position, const Hash& hash) {
    Result<Bytes> bytes = holdings_.read_verified(blob.id, hash, DiskPriority::repair);
    if (!bytes && bytes.error().code == Code::corrupt) report(blob.id);
    return bytes;
  };
  return visit_below(loop_, TreeShape(blob.size).root(), WICK_TRY(read({}, blob.root)), kChunksChecked, read);
}

void Repairer::report(const BlobId& blob) {
  if (damaged_.size() < kMaxDamaged && damaged_.emplace(blob, Mending::untried).second)
    reported_.notify_one();
}

size_t Repairer::unmendable() const {
  return damaged_.size() - std::ranges::count(damaged_ | std::views::values, Mending::untried);
}

bool Repairer::is_unmendable(const BlobId& blob) const {
  const auto found = damaged_.find(blob);
  return found != damaged_.end() && found->second == Mending::no_good_copy;
}

uint64_t Repairer::request_scrub() {
  requested_.notify_all();
  return ++last_request_;
}

bool Repairer::has_scrubbed(uint64_t request) const {
  const auto has = [&](const ShelfPointer& shelf) { return shelf->served_request >= request; };
  return holdings_.shelves().is_settled() && std::ranges::all_of(holdings_.shelves().all(), has);
}

bool Repairer::is_hurrying(const Shelf& shelf) const {
  return loop_.now() < shelf.hurry_until || shelf.served_request < last_request_;
}

bool Repairer::has_checked() const {
  return std::ranges::all_of(holdings_.shelves().all(), [&](const ShelfPointer& shelf) {
    return shelf->tidied_opening == shelf->store.openings() && !is_hurrying(*shelf);
  });
}

Result<void> Repairer::mend(const BlobId& blob) {
  const Result<Seal> seal = holdings_.seal_of(blob);
  // If the whole blob is missing, the audit finds that out.
  if (!seal) return seal.error().code == Code::corrupt ? Result<void>() : fail(seal.error());
  WICK_TRY(restore(seal->blob, {}, Need::upkeep));
  spdlog::info("mended blob {}", to_hex(view_of(blob)));
  ++loop_.counter("file_blobs_mended_total");
  return {};
}

void Repairer::keep_mending() {
  while (true) {
    reported_.wait_for([&] { return !damaged_.empty(); });
    const auto reported = damaged_ | std::views::keys;
    const std::vector<BlobId> blobs(reported.begin(), reported.end());
    bool all_mended = true;
    std::ignore = parallel_for(loop_, blobs.size(), kMendWidth, [&](size_t index) -> Result<void> {
      if (const Result<void> mended = mend(blobs[index])) {
        damaged_.erase(blobs[index]);
      } else {
        damaged_[blobs[index]] =
            mended.error().code == Code::corrupt ? Mending::no_good_copy : Mending::failed;
        all_mended = false;
      }
      return {};
    });
    if (!all_mended) loop_.sleep_for(kRetryAfter);
  }
}

void Repairer::keep_tidying(Shelf& shelf) {
  while (!shelf.store.is_closed()) {
    if (!shelf.store.access()) continue;
    const uint64_t opening = shelf.store.openings();
    if (const auto incomplete = holdings_.tidy(shelf)) {
      for (const BlobId& blob : *incomplete) report(blob);
      shelf.tidied_opening = opening;
    }
    shelf.store.await_opening(opening, loop_.now() + kTidyEvery);
  }
}

Result<void> Repairer::verify(Shelf& shelf, const BlobSummary& blob) {
  if (!shelf.shared_chunks.recovered()) return still_reading();
  const auto sharing = static_cast<int64_t>(std::min(holdings_.shelves().size(), kMostSharingAPace));
  const auto read = [&](Position, const Hash& hash) -> Result<Bytes> {
    Bytes bytes = WICK_TRY(shelf.read_verified(blob.id, hash, DiskPriority::scrub));
    const Duration pace =
        sharing * std::max(kScrubTimePerChunk, static_cast<int64_t>(bytes.size()) * kScrubTimePerByte);
    Instant& until = shelf.scrubbed_until;
    until = std::max(until, loop_.now() - kScrubBurst) + (is_hurrying(shelf) ? pace / kHurryFactor : pace);
    // The scrub sleeps only after a burst, since a sleep for each small file would keep the loop spinning.
    if (until > loop_.now() + kScrubBurst / 4) loop_.sleep_until(until);
    return bytes;
  };
  const size_t width = is_hurrying(shelf) ? kHurriedChunksOfOneBlob : 1;
  return visit_below(loop_, TreeShape(blob.size).root(), WICK_TRY(read({}, blob.root)), width, read);
}

// It ends early if there is a later request.
Result<void> Repairer::scrub_once(Shelf& shelf, uint64_t request) {
  while (!shelf.shared_chunks.recovered() && shelf.store.rest(kRecoveryCheckEvery)) {
  }
  if (shelf.served_request < request || loop_.now() >= shelf.uncached_at + kUncacheEvery) {
    WICK_TRY(shelf.store.access()).volumes().uncache();
    shelf.uncached_at = loop_.now();
  }
  // The scrub starts at a random blob and wraps around, or a server that restarts daily would never reach the
  // end.
  BlobId start;
  loop_.fill_random(start);
  std::string from(view_of(start));
  bool wrapped = false;
  while (request == last_request_) {
    const std::vector<Seal> page = WICK_TRY(WICK_TRY(shelf.store.access()).index().seals(from, kScrubPage));
    const auto is_due = [&](const Seal& seal) { return !wrapped || seal.blob.id < start; };
    const size_t due = std::ranges::count_if(page, is_due);
    WICK_TRY(
        parallel_for(loop_, due, is_hurrying(shelf) ? kHurriedBlobs : 1, [&](size_t index) -> Result<void> {
          Result<void> verified = verify(shelf, page[index].blob);
          if (verified || verified.error().code != Code::corrupt) return verified;
          // It may have just been moved or erased.
          if (!WICK_TRY(WICK_TRY(shelf.store.access()).index().seal_of(page[index].blob.id))) return {};
          report(page[index].blob.id);
          if (is_hurrying(shelf)) shelf.hurry_until = Instant::max();
          return {};
        }));
    if (due < page.size()) return {};
    if (page.size() == kScrubPage) {
      from = std::string(view_of(page.back().blob.id)) + '\0';
    } else if (std::exchange(wrapped, true)) {
      return {};
    } else {
      from.clear();
    }
  }
  return fail(Code::busy);
}

void Repairer::keep_scrubbing(Shelf& shelf) {
  shelf.hurry_until = loop_.now() + kHurryFor;
  while (!shelf.store.is_closed()) {
    const Instant started = loop_.now();
    const uint64_t request = last_request_;
    const auto rest = [&](Duration time) {
      const Instant end = loop_.now() + time;
      while (loop_.now() < end && last_request_ == request && !shelf.store.is_closed())
        requested_.wait(std::min(end, loop_.now() + kClosingNoticedWithin));
    };
    if (!scrub_once(shelf, request)) {
      rest(kRetryAfter);
      continue;
    }
    shelf.served_request = request;
    shelf.hurry_until = {};
    ++loop_.counter("file_scrubs_total");
    rest(std::clamp(4 * (loop_.now() - started), kLeastScrubRest, kMostScrubRest));
  }
}

}  // namespace wick::files
