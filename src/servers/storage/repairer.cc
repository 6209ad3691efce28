#include "servers/storage/repairer.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "platform/encoding.h"

namespace wick::files {
namespace {

constexpr size_t kChunksChecked = 8;
constexpr size_t kMaxDamaged = 1 << 16;
constexpr size_t kMendWidth = 16;
// One failure may be a moment's. A blob that no audit has looked at counts after two minutes of them.
constexpr int kFailuresOfAFile = 2;
constexpr int kFailuresOfAnyBlob = 24;
constexpr Duration kRetryAfter = 5s;
constexpr Duration kTidyEvery = 5s;
constexpr Duration kRecoveryCheckEvery = 10ms;

// 50 MB or 2,000 chunks a second, which covers 15 TB in four days. Up to four disks share that. At a quarter
// of it, a disk reads 400 TB a year, which is within what hard disks are rated for.
constexpr size_t kMostSharingAPace = 4;
constexpr Duration kScrubTimePerByte = 20ns;
constexpr Duration kScrubTimePerChunk = 500us;
// It also takes only a fifth of a further disk's time, counting its waits, and so gives way to other work.
constexpr int kYieldFactor = 5;
constexpr Duration kLongestYield = 5s;
constexpr Duration kScrubBurst = 20ms;
constexpr size_t kScrubPage = 256;
constexpr int kHurryFactor = 10;
// Each read waits for the disk and for other threads, so one at a time falls far behind that pace on a busy
// server.
constexpr size_t kHurriedBlobs = 32;  // For all disks together.
// A disk that has shown no damage for this long is left to the slow scrub.
constexpr Duration kHurryFor = 5min;
// The scrub after a start leaves its disk alone for this long for each read of a client, but slows down by no
// more than the factor, since the operator is waiting for it.
constexpr Duration kWayForARead = 500us;
constexpr Duration kWayForASeek = 10ms;
constexpr int kMostSlowedByReads = 5;
constexpr Duration kLeastScrubRest = 20s;
constexpr Duration kMostScrubRest = 24h;
constexpr Duration kClosingNoticedWithin = 1min;
// Linux's cache hides damage on the device, so the hurried passes read past it, and one other this often.
constexpr Duration kScrubDeviceEvery = 24h;

}  // namespace

Repairer::Repairer(Loop& loop, Holdings& holdings, Restorer& restorer)
    : loop_(loop), holdings_(holdings), restorer_(restorer), reported_(loop_), threads_(loop_) {
  threads_.spawn([this] { keep_mending(); });
  threads_.spawn([this] { holdings_.shelves().attend_each([this](Shelf& shelf) { keep_tidying(shelf); }); });
  threads_.spawn([this] { holdings_.shelves().attend_each([this](Shelf& shelf) { keep_tracing(shelf); }); });
  threads_.spawn(
      [this] { holdings_.shelves().attend_each([this](Shelf& shelf) { keep_scrubbing(shelf); }); });
}

Result<void> Repairer::check(const BlobSummary& blob) {
  if (!WICK_TRY(holdings_.is_sealed(blob.id)))
    return fail(Code::corrupt, "this server has no copy of the file");
  const auto read = [&](Position position, const Hash& hash) -> Result<Bytes> {
    const Result<void> sound = holdings_.confirm(blob.id, hash);
    if (!sound && sound.error().code == Code::corrupt) report(blob.id);
    if (!sound) return fail(sound.error());
    return position.level == 0 ? Bytes() : holdings_.read_verified(blob.id, hash, DiskPriority::repair);
  };
  const Position root = TreeShape(blob.size).root();
  return visit_below(loop_, root, WICK_TRY(read(root, blob.root)), kChunksChecked, read);
}

void Repairer::report(const BlobId& blob) {
  if (damaged_.size() == kMaxDamaged && !damaged_.contains(blob)) {
    has_dropped_reports_ = true;
    return;
  }
  damaged_[blob].reported_again = true;
  reported_.notify_one();
}

void Repairer::note_listing(const BlobId& blob, bool listed) {
  const auto found = damaged_.find(blob);
  if (found != damaged_.end() && found->second.failures > 0) found->second.listed = listed;
}

size_t Repairer::unmended() const {
  const auto is_untraced = [](const ShelfPointer& shelf) {
    return shelf->shared_chunks.has_untraced_damage();
  };
  return std::ranges::count_if(damaged_ | std::views::values, &Damage::matters) +
         std::ranges::count_if(holdings_.shelves().all(), is_untraced) + (has_dropped_reports_ ? 1 : 0);
}

size_t Repairer::unmendable() const {
  const size_t count = std::ranges::count_if(damaged_ | std::views::values, [](const Damage& damage) {
    return damage.failures >= (damage.listed == true ? kFailuresOfAFile : kFailuresOfAnyBlob) &&
           damage.matters();
  });
  // So many leave no room for the reports that were dropped.
  return count + (has_dropped_reports_ && count > kMaxDamaged / 2 ? 1 : 0);
}

bool Repairer::is_unmendable(const BlobId& blob) const {
  const auto found = damaged_.find(blob);
  return found != damaged_.end() && found->second.has_no_good_copy;
}

uint64_t Repairer::request_scrub() {
  requested_.notify_all();
  return ++last_request_;
}

bool Repairer::has_scrubbed(uint64_t request) const {
  const auto has = [&](const ShelfPointer& shelf) {
    return shelf->served_request >= std::max(request, repeated_request_) &&
           shelf->scrubbed_opening == shelf->store.openings();
  };
  return holdings_.shelves().is_settled() && std::ranges::all_of(holdings_.shelves().all(), has);
}

bool Repairer::is_hurrying(const Shelf& shelf) const {
  return loop_.now() < shelf.hurry_until || shelf.served_request < last_request_;
}

bool Repairer::has_checked() const {
  return std::ranges::all_of(holdings_.shelves().all(), [&](const ShelfPointer& shelf) {
    return shelf->tidied_opening == shelf->store.openings() &&
           shelf->hurried_opening == shelf->store.openings() && !is_hurrying(*shelf);
  });
}

Result<void> Repairer::mend(const BlobId& blob) {
  const Result<Seal> seal = holdings_.seal_of(blob);
  // If the whole blob is missing, the audit finds that out.
  if (!seal) return seal.error().code == Code::corrupt ? Result<void>() : fail(seal.error());
  WICK_TRY(restorer_.restore(seal->blob, {}, Need::upkeep));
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
      Damage& damage = damaged_.at(blobs[index]);
      damage.reported_again = false;
      if (const Result<void> mended = mend(blobs[index])) {
        if (!damage.reported_again) damaged_.erase(blobs[index]);
      } else {
        ++damage.failures;
        damage.has_no_good_copy = mended.error().code == Code::corrupt;
        all_mended = false;
      }
      return {};
    });
    if (damaged_.size() <= kMaxDamaged / 2 && std::exchange(has_dropped_reports_, false))
      repeated_request_ = request_scrub();
    if (!all_mended) loop_.sleep_for(kRetryAfter);
  }
}

void Repairer::keep_tidying(Shelf& shelf) {
  while (!shelf.store.is_closed()) {
    if (!shelf.store.access()) continue;
    const uint64_t opening = shelf.store.openings();
    if (const auto incomplete = holdings_.tidy(shelf)) {
      for (const BlobId& blob : *incomplete) report(blob);
      if (std::exchange(shelf.tidied_opening, opening) != opening) requested_.notify_all();
    }
    shelf.store.await_opening(opening, loop_.now() + kTidyEvery);
  }
}

void Repairer::keep_tracing(Shelf& shelf) {
  SharedChunks& shared = shelf.shared_chunks;
  while (!shelf.store.is_closed()) {
    shared.await_damage(loop_.now() + kClosingNoticedWithin);
    if (shared.has_untraced_damage() && !shared.trace_damage([&](const BlobId& blob) { report(blob); }))
      shelf.store.rest(kRetryAfter);
  }
}

void Repairer::keep_pace(Shelf& shelf, Instant started, std::span<const Chunk> read) {
  Duration pace{};
  for (const Chunk& chunk : read)
    pace += std::max(kScrubTimePerChunk, std::ssize(chunk.bytes) * kScrubTimePerByte);
  pace *= static_cast<int64_t>(std::min(holdings_.shelves().size(), kMostSharingAPace));
  const auto reads = static_cast<int64_t>(shelf.client_reads.exchange(0));
  if (is_hurrying(shelf)) {
    pace /= kHurryFactor;
    // It does not give way once it has found damage, or if it was asked for.
    if (shelf.hurry_until != Instant::max() && shelf.served_request == last_request_) {
      const Duration given =
          std::min(reads * (shelf.disk ? kWayForASeek : kWayForARead), (kMostSlowedByReads - 1) * pace);
      pace += given;
      shelf.hurry_until += given;
    }
  } else if (shelf.disk) {
    pace = std::max(pace, std::min(kLongestYield, kYieldFactor * (loop_.now() - started)));
  }
  Instant& until = shelf.scrubbed_until;
  until = std::max(until, started - kScrubBurst) + pace;
  // The scrub sleeps only after a burst, since a sleep for each small file would keep the loop spinning.
  if (until > loop_.now() + kScrubBurst / 4) loop_.sleep_until(until);
}

Result<void> Repairer::verify(Shelf& shelf, Pass& pass, const BlobSummary& blob) {
  if (!shelf.shared_chunks.recovered()) return still_reading();
  const auto read_one = [&](const Hash& hash) -> Result<Bytes> {
    const Instant started = loop_.now();
    const Chunk chunk{hash, WICK_TRY(shelf.read_verified(blob.id, hash, DiskPriority::scrub))};
    keep_pace(shelf, started, {&chunk, 1});
    return chunk.bytes;
  };
  const auto verify_run = [&](std::span<const Hash> all) -> Result<void> {
    const std::shared_ptr<void> turn = pass.turns.take_turn({all.begin(), all.end()});
    std::vector<Hash> hashes;
    std::vector<Location> locations;
    for (const Hash& hash : all) {
      const Location location = WICK_TRY(shelf.locate(blob.id, hash)).value_or(Location());
      if (pass.sound.contains(location)) continue;
      hashes.push_back(hash);
      locations.push_back(location);
    }
    if (hashes.empty()) {
      // Looking the chunks up counts as reading a small one.
      keep_pace(shelf, loop_.now(), std::array<Chunk, 1>());
      return {};
    }
    const Semaphore::Held memory = shelf.scrub_memory.acquire(hashes.size());
    const Instant started = loop_.now();
    const auto run = shelf.read_run(blob.id, hashes, DiskPriority::scrub).value_or(std::vector<Chunk>());
    const std::vector<Hash> sound = sound_among(loop_, run);
    keep_pace(shelf, started, run);
    // Any other is read by itself, which finds out what is wrong with it.
    for (const Hash& hash : hashes) {
      if (std::ranges::count(sound, hash) == 0) WICK_TRY(read_one(hash));
    }
    std::vector<LeafFiles::Placed> placed;
    for (size_t index = 0; index < hashes.size(); ++index) {
      // A chunk that has been mended meanwhile was read somewhere else.
      if (WICK_TRY(shelf.locate(blob.id, hashes[index])) != locations[index]) continue;
      pass.sound.insert(locations[index]);
      const auto chunk = std::ranges::find(run, hashes[index], &Chunk::hash);
      if (std::ranges::count(sound, hashes[index]) > 0) placed.push_back({locations[index], *chunk});
    }
    WICK_TRY(shelf.store.access()).leaves().store_missing(std::move(placed));
    return {};
  };
  return visit_runs(loop_, blob.size, WICK_TRY(read_one(blob.root)), 1, read_one, verify_run);
}

// False if the blob has just been moved or erased.
Result<bool> Repairer::scrub_blob(Shelf& shelf, Pass& pass, const BlobSummary& blob) {
  const Result<void> verified = verify(shelf, pass, blob);
  if (verified) return true;
  if (verified.error().code != Code::corrupt) return fail(verified.error());
  if (!WICK_TRY(WICK_TRY(shelf.store.access()).index().seal_of(blob.id))) return false;
  // A report for which there is no room would cost another pass.
  while (damaged_.size() == kMaxDamaged && unmendable() < kMaxDamaged / 2 && shelf.store.rest(kRetryAfter)) {
  }
  report(blob.id);
  if (is_hurrying(shelf)) shelf.hurry_until = Instant::max();
  return true;
}

// A blob that goes before the scrub reaches it may have lent its chunks to one that the scrub has passed.
Result<void> Repairer::scrub_latecomers(Shelf& shelf, Pass& pass) {
  for (bool found_all = false; shelf.latecomers && !std::exchange(found_all, true);) {
    for (const BlobSummary& blob : std::exchange(*shelf.latecomers, {}))
      found_all &= WICK_TRY(scrub_blob(shelf, pass, blob));
  }
  return {};
}

Result<void> Repairer::scrub_once(Shelf& shelf, uint64_t request) {
  while (!(shelf.store.is_open() && shelf.shared_chunks.recovered()) &&
         shelf.store.rest(kRecoveryCheckEvery)) {
  }
  const uint64_t opening = shelf.store.openings();
  if (std::exchange(shelf.hurried_opening, opening) != opening) shelf.hurry_until = loop_.now() + kHurryFor;
  const Instant began = loop_.now();
  const bool scrubs_device = is_hurrying(shelf) || began >= shelf.device_scrubbed_at + kScrubDeviceEvery;
  WICK_TRY(shelf.store.access()).volumes().set_scrubs_device(scrubs_device);
  if (is_hurrying(shelf)) shelf.latecomers.emplace();
  const Finally stop_listing([&] { shelf.latecomers.reset(); });
  Pass pass{RecentChunks(loop_)};
  WICK_TRY(scrub_listed(shelf, pass, request));
  WICK_TRY(scrub_latecomers(shelf, pass));
  // The reads went through open descriptors, which outlast the volumes' names.
  const ChunkStore::Access access = WICK_TRY(shelf.store.access());
  WICK_TRY(access.volumes().check_names());
  if (access.volumes().are_outdated() || shelf.store.openings() != opening) return still_reading();
  shelf.scrubbed_opening = opening;
  if (scrubs_device) shelf.device_scrubbed_at = began;
  return {};
}

// It ends early if there is a later request, or if the index has been opened again.
Result<void> Repairer::scrub_listed(Shelf& shelf, Pass& pass, uint64_t request) {
  // The scrub starts at a random blob and wraps around, or a server that restarts daily would never reach the
  // end.
  BlobId start;
  loop_.fill_random(start);
  std::string from(view_of(start));
  bool wrapped = false;
  while (request == last_request_ && shelf.hurried_opening == shelf.store.openings()) {
    const std::vector<Seal> page = WICK_TRY(WICK_TRY(shelf.store.access()).index().seals(from, kScrubPage));
    const auto is_due = [&](const Seal& seal) { return !wrapped || seal.blob.id < start; };
    const size_t due = std::ranges::count_if(page, is_due);
    const size_t width =
        is_hurrying(shelf) ? kHurriedBlobs / std::clamp<size_t>(holdings_.shelves().size(), 1, kHurriedBlobs)
                           : 1;
    WICK_TRY(parallel_for(loop_, due, width, [&](size_t index) -> Result<void> {
      WICK_TRY(scrub_blob(shelf, pass, page[index].blob));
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
  while (!shelf.store.is_closed()) {
    const Instant started = loop_.now();
    const uint64_t request = last_request_;
    const auto rest = [&](Duration time) {
      const Instant end = loop_.now() + time;
      while (loop_.now() < end && last_request_ == request &&
             shelf.hurried_opening == shelf.store.openings() && !shelf.store.is_closed())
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
