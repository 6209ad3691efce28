#include "mount/pages/shared_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <numeric>

#include "client/files/file_cache.h"
#include "protocol/outage.h"

namespace wick::mount {
namespace {

using files::kChunkSize;

// Linux takes about half a millisecond to find pages for this many chunks.
constexpr size_t kChunksInABatch = 8;
// Linux does not ask for pages that it cannot find room for, and a fetch may fail.
constexpr Duration kBatchPatience = 100ms;

// Linux 6.5's system call, which Debian 12's headers lack.
constexpr long kCacheStat = 451;
struct CacheStat {
  uint64_t cached = 0, dirty = 0, writeback = 0, evicted = 0, recently_evicted = 0;
};

}  // namespace

std::shared_ptr<SharedFile> SharedFile::add_reader(Descriptor descriptor, const Client& client,
                                                   const files::OpenFile& file,
                                                   std::shared_ptr<Reading> reading) {
  if (!descriptor_) descriptor_ = std::make_shared<Descriptor>(std::move(descriptor));
  reading->used_here = used_;
  // The client's watcher belongs to a mount that a fetch can outlive.
  last_reader_ = std::make_shared<Reader>(Client{client.session, client.login, client.timeout}, file,
                                          std::move(reading));
  readers_.push_front(last_reader_);
  return {this, [self = shared_from_this(), reader = readers_.begin()](SharedFile*) {
            self->readers_.erase(reader);
            if (self->readers_.empty()) self->descriptor_ = nullptr;
          }};
}

bool SharedFile::all_readers_lock(uint64_t serial) const {
  return std::ranges::all_of(readers_, [=](const auto& each) { return each->reading->locked_as == serial; });
}

void SharedFile::become(const files::OpenFile& file, uint64_t version) {
  key_ = file.key({});
  version_ = version;
  given_ = loaded_ = {};
  for (auto& reader : readers_)
    last_reader_ = reader = std::make_shared<Reader>(reader->client, file, reader->reading);
}

Result<std::vector<Bytes>> SharedFile::read(uint64_t offset, size_t size, Cause cause) {
  const uint64_t end = std::min(offset + size, this->size());
  if (cause == Cause::demand) {
    for (uint64_t chunk = offset / kChunkSize; chunk * kChunkSize < end; ++chunk) missed(chunk);
  }
  const Instant started = loop_.now();
  ++fetching_;
  const Finally done([&] {
    --fetching_;
    answered_.notify_all();
    const Instant now = loop_.now();
    const Duration waited = now - std::max(started, std::exchange(waits_counted_until_, now));
    for (const auto& reader : readers_) reader->reading->waited += waited;
  });
  std::vector<Bytes> parts;
  for (uint64_t at = offset; at < end; at += parts.back().size()) {
    const bool whole = at % kChunkSize == 0 && (end - at >= kChunkSize || end == this->size());
    parts.push_back(WICK_TRY(fetch(at / kChunkSize, whole)).slice(at % kChunkSize, end - at));
    // The file has been replaced by a shorter version.
    if (parts.back().empty()) break;
  }
  return parts;
}

// One reader's capability may have been revoked while another's is good.
Result<Bytes> SharedFile::fetch(uint64_t chunk, bool last_use) {
  std::vector readers(readers_.begin(), readers_.end());
  if (readers.empty()) readers.push_back(last_reader_);
  Result<Bytes> bytes;
  for (const auto& reader : readers) {
    files::Fetcher& fetcher = reader->client.session.file_cache().fetcher;
    bytes = fetcher.get(reader->file, {0, chunk}, reader->client.timeout);
    if (bytes) given_.add(chunk);
    if (bytes && last_use) fetcher.done_with(reader->file, {0, chunk});
    if (bytes || is_silence(bytes.error())) break;
  }
  return bytes;
}

void SharedFile::missed(uint64_t chunk) {
  note_use(chunk);
  const std::shared_ptr<const Reader> newest = newest_reader();
  if (newest->client.session.file_cache().prefetcher.note_miss(newest->file, chunk)) {
    for (uint64_t each = 0; each < files::TreeShape(size()).count(0); ++each) prefetch(each);
  }
  ReadAhead::Window window = read_ahead_.on_miss(chunk);
  window.end = std::min(window.end, files::TreeShape(size()).count(0));
  if (window.first >= window.end) return;
  // These chunks go only into the node's own cache, so that a program's reads of them still reach the mount
  // and are noticed.
  const uint64_t fetched_until = window.sequential && descriptor_ ? window.first + 1 : window.end;
  for (uint64_t each = window.first; each < fetched_until; ++each) prefetch(each);
  std::vector<uint64_t> rest(window.end - fetched_until);
  if (rest.empty()) return;
  std::iota(rest.begin(), rest.end(), fetched_until);
  for (const uint64_t each : rest) note_use(each);
  threads_.spawn(
      [self = shared_from_this(), rest = std::move(rest)] { self->load(rest, self->stream_window_); });
}

// Fetches the chunk into the node's own cache, but not into Linux's pages.
void SharedFile::prefetch(uint64_t chunk) {
  if (given_.contains(chunk)) return;
  const Reader& reader = *newest_reader();
  reader.client.session.file_cache().prefetcher.add(reader.file, chunk, reader.client.timeout);
}

void SharedFile::note_use(uint64_t chunk) {
  used_->add(chunk);
  last_reader_->reading->missed.add(chunk);
  for (const auto& reader : readers_) reader->reading->missed.add(chunk);
}

// Linux tells how many of the file's pages it has, but not which.
bool SharedFile::still_has(std::span<const uint64_t> chunks) const {
  if (!descriptor_ || !loaded_.contains_all(chunks)) return false;
  uint64_t bytes = 0;
  for (const uint64_t chunk : loaded_)
    bytes += std::min(kChunkSize, size() - std::min(size(), chunk * kChunkSize));
  const std::array<uint64_t, 2> whole_file = {};
  CacheStat pages;
  return syscall(kCacheStat, descriptor(), whole_file.data(), &pages, 0) == 0 && pages.evicted == 0 &&
         pages.cached * getpagesize() >= bytes;
}

void SharedFile::load(std::span<const uint64_t> chunks, Semaphore& window) {
  if (still_has(chunks)) return;
  const size_t batches = (chunks.size() + kChunksInABatch - 1) / kChunksInABatch;
  std::ignore =
      parallel_for(loop_, batches, kWidestWindow / kChunksInABatch, [&](size_t index) -> Result<void> {
        const auto rest = chunks.subspan(index * kChunksInABatch);
        const auto batch = rest.first(std::min(rest.size(), kChunksInABatch));
        const Semaphore::Held room = window.acquire(batch.size());
        const std::shared_ptr<const Descriptor> file = descriptor_;
        if (!file) return fail(Code::not_found);
        // The calls leave while Linux is finding pages.
        for (const uint64_t chunk : batch) prefetch(chunk);
        // This only queues requests, so it ends without the loop's help.
        loop_.offload([&] {
          for (const uint64_t chunk : batch)
            posix_fadvise(file->get(), static_cast<off_t>(chunk * kChunkSize), kChunkSize,
                          POSIX_FADV_WILLNEED);
        });
        loaded_.add_all(batch);
        while (!given_.contains_all(batch)) {
          if (!answered_.wait(loop_.now() + kBatchPatience) && fetching_ == 0) break;
        }
        return {};
      });
}

}  // namespace wick::mount
