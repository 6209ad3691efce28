#include "client/files/reading.h"

#include "client/files/file_cache.h"
#include "client/leases/leases.h"
#include "client/leases/permits.h"

namespace wick {
namespace {

using files::Extent;
using files::kChunkSize;
using files::OpenFile;

// In chunks. The window widens as the reader keeps going.
constexpr uint64_t kFirstWindow = 16;
constexpr uint64_t kWidestWindow = 64;

Extent extent_of(const File& file, uint64_t offset, uint64_t size) {
  return {offset, offset >= file.size ? offset : offset + std::min(size, file.size - offset)};
}

Result<void> check(const Client& client, const Capability& capability) {
  return client.session.permits().check(capability, ObjectKind::file, kRead, client.deadline());
}

Result<OpenFile> open_for(const Client& client, const File& saved, Extent read) {
  // An entry that lacks the read right has no description either, so this check comes first and gives the
  // better error.
  if (!saved.capability.allows(kRead)) WICK_TRY(check(client, saved.capability));
  OpenFile file = WICK_TRY(OpenFile::from(saved));
  if (read.size() == 0) WICK_TRY(check(client, saved.capability));
  return file;
}

// The read's part of one chunk. If that must be fetched, the call also brings what is wanted around it. What
// is wanted after the chunk comes in the background.
Result<Bytes> get_part(const Client& client, const OpenFile& file, uint64_t chunk, Extent read,
                       Extent wanted) {
  files::Fetcher& fetcher = client.session.file_cache().fetcher;
  const Extent part = read.within(Extent::of_chunk(chunk));
  const bool is_miss = fetcher.lacks(file, part);
  if (part.begin == read.begin && !is_miss) {
    // Without a lease, each read of a stream would wait for a verdict, however far ahead its bytes had come.
    const bool is_stream = wanted.end > read.end + kChunkSize;
    const std::shared_ptr<void> expected = is_stream ? client.session.leases().want() : nullptr;
    WICK_TRY(check(client, file.capability));
  }
  const Extent asked = is_miss ? wanted.within(Extent::of_chunk(chunk)) : part;
  fetcher.get_soon(file, Extent{asked.end, wanted.end}, client.timeout);
  return WICK_TRY(fetcher.get_part(file, asked, client.timeout, client.finish_by))
      .slice(part.begin - asked.begin, part.size());
}

// Gives `take` each chunk's number and its part of the read, in any order.
Result<void> get_parts(const Client& client, const OpenFile& file, Extent read,
                       const std::function<void(uint64_t, Bytes)>& take) {
  if (read.size() == 0) return {};
  FileCache& cache = client.session.file_cache();
  const uint64_t first = read.chunks().front();
  const uint64_t last = read.chunks().back();
  const bool is_miss = last > first + 1 || cache.fetcher.lacks(file, read);
  const files::ReadPatterns::Advice advice = cache.patterns.note(file, read, is_miss);
  // Mates have the tiles, and the rest of the file would come from the servers.
  const files::Pool* pool = cache.fetcher.pool();
  if (advice.whole_file && file.size <= cache.chunks.capacity() / 4 &&
      (pool == nullptr || !pool->has_mates() || cache.patterns.is_program(file.capability.object))) {
    for (const uint64_t chunk : Extent{0, file.size}.chunks())
      cache.prefetcher.add(file, chunk, client.timeout);
  }
  const auto get = [&](size_t count) -> Result<void> {
    const uint64_t chunk = first + count;
    const Extent wanted = chunk == last ? advice.wanted : advice.wanted.within(Extent::of_chunk(chunk));
    Bytes part = WICK_TRY(get_part(client, file, chunk, read, wanted));
    if (read.begin == 0 && chunk == 0) cache.patterns.note_first_bytes(file.capability.object, part.view());
    take(chunk, std::move(part));
    return {};
  };
  return first == last ? get(0) : parallel_for(client.session.loop(), last - first + 1, kWidestWindow, get);
}

}  // namespace

Result<std::vector<Bytes>> files::read_parts(const Client& client, const File& saved, uint64_t offset,
                                             size_t size) {
  const Extent read = extent_of(saved, offset, size);
  const OpenFile file = WICK_TRY(open_for(client, saved, read));
  std::vector<Bytes> parts(read.chunks().size());
  WICK_TRY(get_parts(client, file, read, [&](uint64_t chunk, Bytes part) {
    parts[chunk - offset / kChunkSize] = std::move(part);
  }));
  return parts;
}

Result<Bytes> Files::read(const File& saved, uint64_t offset, size_t size) {
  const Extent read = extent_of(saved, offset, size);
  const OpenFile file = WICK_TRY(open_for(client_, saved, read));
  if (read.chunks().size() <= 1) {
    Bytes only;
    WICK_TRY(get_parts(client_, file, read, [&](uint64_t /*chunk*/, Bytes part) { only = std::move(part); }));
    return only;
  }
  const std::shared_ptr<void> held = hold(saved);
  // The parts go straight to their places, so even a small cache is no limit on how many are on their way.
  const auto whole = std::make_shared_for_overwrite<char[]>(read.size());
  WICK_TRY(get_parts(client_, file, read, [&](uint64_t chunk, const Bytes& part) {
    std::ranges::copy(part.view(), whole.get() + (std::max(offset, chunk * kChunkSize) - offset));
  }));
  return Bytes(whole, {whole.get(), read.size()});
}

Result<void> Files::stream(const File& saved, uint64_t offset, uint64_t size,
                           const std::function<Result<void>(const Bytes&)>& sink) {
  const Extent read = extent_of(saved, offset, size);
  const OpenFile file = WICK_TRY(open_for(client_, saved, read));
  const std::shared_ptr<void> held = hold(saved);
  for (const uint64_t chunk : read.chunks()) {
    const uint64_t window = std::min(kWidestWindow, kFirstWindow + 4 * chunk);
    const Extent wanted = read.within({0, Extent::of_chunk(chunk + window).end});
    WICK_TRY(sink(WICK_TRY(get_part(client_, file, chunk, read, wanted))));
  }
  return {};
}

}  // namespace wick
