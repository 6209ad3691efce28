#include "mount/prefetch/inputs.h"

#include "mount/fuse/inode_path.h"

namespace wick::mount {

void Inputs::start(CommandLine command) {
  if (caches_ == nullptr) return;
  const auto look_up_claimed = [this](const Capability& directory,
                                      std::string_view name) -> std::optional<const Entry*> {
    const ClaimedRef own = claimed_.find(directory);
    if (!own) return std::nullopt;
    // What the job has made itself is not at the servers to be fetched.
    const Entry* entry = own->find(name);
    return entry != nullptr && entry->version < kFirstOwnVersion ? entry : nullptr;
  };
  prefetcher_.emplace(client_, std::move(command), caches_->profiles, prefill_, look_up_claimed);
}

void Inputs::finish() {
  if (prefetcher_) std::move(*prefetcher_).learn();
  prefetcher_.reset();
}

std::deque<PrefillQueue::Name>& Inputs::to_prefill(const Inode& directory) {
  return prefill_.waiting(path_of(directory).value_or("/"));
}

void Inputs::looked_up(const Inode& parent, std::string_view name, bool exists) {
  if (const auto folder = prefetcher_ ? path_of(parent) : std::nullopt)
    prefetcher_->looked_up(*folder, name, exists);
}

void Inputs::saw_entries(const Inode& directory, std::span<const Entry> entries) {
  if (const auto folder = prefetcher_ ? path_of(directory) : std::nullopt)
    prefetcher_->saw_entries(*folder, entries);
}

bool Inputs::listed(const Inode& directory) {
  auto path = prefetcher_ ? path_of(directory) : std::nullopt;
  return path && prefetcher_->listed(std::move(*path));
}

bool Inputs::opened(Inode& inode) {
  const auto path = prefetcher_ && !inode.writing ? path_of(inode) : std::nullopt;
  if (!path) return false;
  if (is_large(inode.entry.file()) && !inode.chunks_read) inode.chunks_read = std::make_shared<ChunkSet>();
  return prefetcher_->opened(*path, inode.entry, inode.chunks_read);
}

void Inputs::read(const Inode& file, uint64_t offset, size_t size) {
  if (!file.chunks_read) return;
  const uint64_t end = std::min(offset + size, file.entry.size);
  for (uint64_t chunk = offset / files::kChunkSize; chunk * files::kChunkSize < end; ++chunk)
    file.chunks_read->add(chunk);
}

}  // namespace wick::mount
