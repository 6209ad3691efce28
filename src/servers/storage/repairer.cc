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
constexpr size_t kMostRemembered = 1 << 18;
constexpr size_t kMendWidth = 16;
constexpr Duration kRetryAfter = 5s;
constexpr Duration kTidyEvery = 5s;

// 50 MB or 2,000 chunks a second, which covers 15 TB in four days.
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
// Linux's cache hides damage on the device, but emptying it slows the next reads.
constexpr Duration kUncacheEvery = 24h;

}  // namespace

Repairer::Repairer(ServerContext& context, Holdings& holdings)
    : context_(context),
      loop_(context.loop()),
      holdings_(holdings),
      hurry_until_(loop_.now() + kHurryFor),
      reported_(loop_),
      pulls_(loop_, kChunksInAll),
      third_pulls_(loop_, kChunksOfThirdCopies),
      threads_(loop_) {
  threads_.spawn([this] { keep_mending(); });
  threads_.spawn([this] { keep_tidying(); });
  threads_.spawn([this] { keep_scrubbing(); });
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
  const auto obtain = [&](Position position, const Hash& hash) -> Result<Bytes> {
    const bool is_root = position == top;
    const bool is_data = position.level == 0 && !is_root;
    const Semaphore::Held slot = (need == Need::third_copy ? third_pulls_ : pulls_).acquire();
    if (Result<Bytes> here = holdings_.read_verified(blob.id, hash, DiskPriority::repair);
        here || here.error().code != Code::corrupt)
      return here;
    if (lender && is_data && WICK_TRY(holdings_.borrow(blob.id, *lender, {&hash, 1})).front()) return Bytes();
    // Versions that are copied at the same time take turns with a chunk, so that only the first fetches it.
    chunk_freed_.wait_for([&] { return !being_obtained_.contains(hash); });
    if (is_data) being_obtained_.insert(hash);
    const Finally done([&] {
      if (is_data && being_obtained_.erase(hash) > 0) chunk_freed_.notify_all();
    });
    if (const auto lately = lately_pulled_.find(hash); lately != lately_pulled_.end() && is_data) {
      WICK_TRY(holdings_.borrow(blob.id, BlobId(lately->second), {&hash, 1}));
      if (Result<Bytes> borrowed = holdings_.read_verified(blob.id, hash, DiskPriority::repair))
        return borrowed;
      // Borrowing counts as writing, so trying again and again would keep an unwanted blob from being erased.
      lately_pulled_.erase(hash);
    }
    const Chunk chunk{hash, WICK_TRY(pull(blob.id, hash, from))};
    loop_.counter(is_first_third ? "file_third_copy_bytes_total" : "file_bytes_restored_total") +=
        static_cast<int64_t>(chunk.bytes.size());
    if (!is_root) WICK_TRY(holdings_.put(blob.id, {&chunk, 1}, need, Lane::background));
    if (lately_pulled_.size() == kMostRemembered) lately_pulled_.erase(lately_pulled_.begin());
    if (is_data && chunk.bytes.size() == kChunkSize) lately_pulled_[hash] = blob.id;
    return chunk.bytes;
  };
  const Chunk root{blob.root, WICK_TRY(obtain(top, blob.root))};
  WICK_TRY(visit_below(loop_, top, root.bytes, kChunksOfOneBlob, obtain));
  return holdings_.seal(blob.id, blob.size, {&root, 1}, need, Lane::background);
}

Result<void> Repairer::check(const BlobSummary& blob) {
  if (!WICK_TRY(WICK_TRY(holdings_.chunk_store().access()).index().seal_of(blob.id)))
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

Result<void> Repairer::mend(const BlobId& blob) {
  const std::optional<Seal> seal = WICK_TRY(WICK_TRY(holdings_.chunk_store().access()).index().seal_of(blob));
  // If the whole blob is missing, the audit finds that out.
  if (!seal) return {};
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

void Repairer::keep_tidying() {
  while (true) {
    if (!holdings_.chunk_store().access()) continue;
    const uint64_t opening = holdings_.chunk_store().openings();
    if (const auto incomplete = holdings_.tidy()) {
      for (const BlobId& blob : *incomplete) report(blob);
      checked_opening_ = opening;
    }
    holdings_.chunk_store().await_opening(opening, loop_.now() + kTidyEvery);
  }
}

Result<void> Repairer::verify(const BlobSummary& blob) {
  const auto read = [&](Position, const Hash& hash) -> Result<Bytes> {
    Bytes bytes = WICK_TRY(holdings_.read_verified(blob.id, hash, DiskPriority::scrub));
    const Duration pace =
        std::max(kScrubTimePerChunk, static_cast<int64_t>(bytes.size()) * kScrubTimePerByte);
    scrubbed_until_ =
        std::max(scrubbed_until_, loop_.now() - kScrubBurst) + (is_hurrying() ? pace / kHurryFactor : pace);
    // The scrub sleeps only after a burst, since a sleep for each small file would keep the loop spinning.
    if (scrubbed_until_ > loop_.now() + kScrubBurst / 4) loop_.sleep_until(scrubbed_until_);
    return bytes;
  };
  const size_t width = is_hurrying() ? kHurriedChunksOfOneBlob : 1;
  return visit_below(loop_, TreeShape(blob.size).root(), WICK_TRY(read({}, blob.root)), width, read);
}

// It ends early if there is a later request.
Result<void> Repairer::scrub_once(uint64_t request) {
  if (!has_scrubbed(request) || loop_.now() >= uncached_at_ + kUncacheEvery) {
    WICK_TRY(holdings_.chunk_store().access()).volumes().uncache();
    uncached_at_ = loop_.now();
  }
  // The scrub starts at a random blob and wraps around, or a server that restarts daily would never reach the
  // end.
  BlobId start;
  loop_.fill_random(start);
  std::string from(view_of(start));
  bool wrapped = false;
  while (request == last_request_) {
    const std::vector<Seal> page =
        WICK_TRY(WICK_TRY(holdings_.chunk_store().access()).index().seals(from, kScrubPage));
    const auto is_due = [&](const Seal& seal) { return !wrapped || seal.blob.id < start; };
    const size_t due = std::ranges::count_if(page, is_due);
    WICK_TRY(parallel_for(loop_, due, is_hurrying() ? kHurriedBlobs : 1, [&](size_t index) -> Result<void> {
      Result<void> verified = verify(page[index].blob);
      if (verified || verified.error().code != Code::corrupt) return verified;
      report(page[index].blob.id);
      if (is_hurrying()) hurry_until_ = Instant::max();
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

void Repairer::keep_scrubbing() {
  while (true) {
    const Instant started = loop_.now();
    const uint64_t request = last_request_;
    const auto rest = [&](Duration time) {
      requested_.wait_for([&] { return last_request_ != request; }, loop_.now() + time);
    };
    if (!scrub_once(request)) {
      rest(kRetryAfter);
      continue;
    }
    served_request_ = request;
    hurry_until_ = {};
    ++loop_.counter("file_scrubs_total");
    rest(std::clamp(4 * (loop_.now() - started), kLeastScrubRest, kMostScrubRest));
  }
}

}  // namespace wick::files
