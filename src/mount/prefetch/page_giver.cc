#include "mount/prefetch/page_giver.h"

#include "client/files/file_cache.h"

namespace wick::mount {
namespace {

// Waking a helper thread takes about as long as storing one chunk.
constexpr size_t kChunksInABatch = 4;
constexpr size_t kBatchesOfAFileAtOnce = 24;
constexpr Duration kPatience = 250ms;

}  // namespace

bool PageGiver::may_give(const Inode& file) const {
  return !file.was_opened && !file.pages_pushed && !file.writing && !file.superseded &&
         !givings_.contains(file.id) && file.entry.capability.allows(kRead);
}

void PageGiver::give(KernelCache& kernel_cache, const InodeRef& file, std::vector<uint64_t> chunks) {
  const auto saved = files::OpenFile::from(file->entry.file());
  if (!saved || chunks.empty()) return;
  file->pages_pushed = true;
  givings_.try_emplace(file->id);
  threads_.spawn([this, &kernel_cache, file, saved = *saved, chunks = std::move(chunks)] {
    const size_t batches = (chunks.size() + kChunksInABatch - 1) / kChunksInABatch;
    // The job will hear of an error if it reads those bytes.
    std::ignore = parallel_for(loop_, batches, kBatchesOfAFileAtOnce, [&](size_t batch) {
      const auto rest = std::span(chunks).subspan(batch * kChunksInABatch);
      return give_some(kernel_cache, *file, saved, rest.first(std::min(kChunksInABatch, rest.size())));
    });
    givings_.erase(file->id);
    changed_.notify_all();
  });
}

// No verdict is needed, since only an open leads to the pages, and that asks for one.
Result<void> PageGiver::give_some(KernelCache& kernel_cache, const Inode& file, const files::OpenFile& saved,
                                  std::span<const uint64_t> chunks) {
  const Semaphore::Held batch = batches_.acquire();
  if (file.was_opened) return {};
  FileCache& cache = client_.session.file_cache();
  const auto extent_of = [&](uint64_t chunk) {
    return files::Extent::of_chunk(chunk).within({0, saved.size});
  };
  for (const uint64_t chunk : chunks) cache.fetcher.get_soon(saved, extent_of(chunk), client_.timeout);
  std::vector<Bytes> parts;
  for (const uint64_t chunk : chunks) {
    parts.push_back(WICK_TRY(cache.fetcher.get_part(saved, extent_of(chunk), client_.timeout)));
    if (chunk == 0) cache.patterns.note_first_bytes(saved.capability.object, parts.back().view());
  }

  const Semaphore::Held helper = helpers_.acquire();
  if (file.was_opened) return {};
  size_t& stores = ++givings_.at(file.id).stores;
  loop_.offload([&] {
    for (size_t index = 0; index < parts.size(); ++index)
      kernel_cache.push_pages(file, parts[index].view(), chunks[index] * files::kChunkSize);
  });
  --stores;
  changed_.notify_all();
  loop_.counter("prefetch_chunks_given_total") += std::ssize(parts);
  return {};
}

void PageGiver::await(const Inode& file) {
  changed_.wait_for([&] { return file.was_opened || !givings_.contains(file.id); }, loop_.now() + kPatience);
}

void PageGiver::stop(Inode& file) {
  file.was_opened = true;
  changed_.wait_for([&] { return !givings_.contains(file.id) || givings_.at(file.id).stores == 0; });
}

}  // namespace wick::mount
