#include "mount/prefetch/inputs.h"

#include "client/files/file_cache.h"
#include "mount/files/writing.h"
#include "mount/fuse/inode_path.h"
#include "mount/prefetch/scattered_reads.h"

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
  prefetcher_->live().on_guess = std::bind_front(&GuessedPages::note_guess, &guessed_);
}

void Inputs::finish() {
  if (prefetcher_) std::move(*prefetcher_).learn();
  prefetcher_.reset();
}

std::deque<std::string>& Inputs::to_prefill(const Inode& directory) {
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

void Inputs::listed(const Inode& directory) {
  auto path = prefetcher_ ? path_of(directory) : std::nullopt;
  if (path) prefetcher_->listed(std::move(*path));
}

void Inputs::give_pages(KernelCache& kernel_cache, const InodeRef& file) {
  if (!prefetcher_ || !is_large(file->entry.file()) || !pages_.may_give(*file)) return;
  const auto path = path_of(*file);
  if (!path) return;
  if (!file->chunks_read) file->chunks_read = std::make_shared<ChunkSet>();
  prefetcher_->choose_pages(*path, file->entry.file(), *file->chunks_read);
  pages_.give(kernel_cache, file, file->chunks_read->given);
}

bool Inputs::opened(Inode& inode) {
  const auto path = prefetcher_ && !inode.writing ? path_of(inode) : std::nullopt;
  if (!path) return false;
  if (is_large(inode.entry.file()) && !inode.chunks_read) inode.chunks_read = std::make_shared<ChunkSet>();
  if (inode.chunks_read) {
    guessed_.opened(inode);
    for (const uint64_t chunk : inode.chunks_read->given)
      prefetcher_->read(inode.entry.capability.object, files::Extent::of_chunk(chunk));
  }
  return prefetcher_->opened(*path, inode.entry, inode.chunks_read);
}

// Whether the read's bytes would be fetched only because they were asked for. The first such reads bring
// their whole files instead.
bool Inputs::fetches_alone(const Inode& file, files::Extent read) {
  const auto saved = files::OpenFile::from(file.entry.file());
  if (!saved) return false;
  FileCache& cache = client_.session.file_cache();
  const bool is_costly = is_fetched_alone(cache, *saved, read);
  if (!is_costly || !prefetcher_ || !prefetcher_->affords_whole(saved->size)) return is_costly;
  cache.fetcher.get_soon(*saved, read, client_.timeout);
  cache.fetcher.get_soon(*saved, files::Extent{0, saved->size}, client_.timeout);
  return false;
}

bool Inputs::declines(pid_t thread, const Inode& file, files::Extent read) {
  if (!file.chunks_read ||
      !guesses_.declines(thread, file.entry.capability.object, read, fetches_alone(file, read)))
    return false;
  ++client_.session.loop().counter("prefetch_guesses_declined_total");
  return true;
}

LinuxGuesses::Wider Inputs::widen(pid_t thread, const Inode& file, files::Extent read) {
  if (!file.chunks_read) return {read, read};
  const auto saved = files::OpenFile::from(file.entry.file());
  if (!saved) return {read, read};
  const FileCache& cache = client_.session.file_cache();
  const uint64_t object = saved->capability.object;
  return guesses_.widen(thread, object, read, limit_for_widening(cache, *saved, read));
}

void Inputs::read(const Inode& file, files::Extent read) {
  if (!file.chunks_read) return;
  guessed_.note_read(file, read);
  const uint64_t object = file.entry.capability.object;
  // A database is opened for writing even to be read, and such reads are never declined.
  if (file.writing && !file.writing->draft) fetches_alone(file, read);
  file.chunks_read->add(read.within({0, file.entry.size}), reads_++);
  file.chunks_read->is_program |= client_.session.file_cache().patterns.is_program(object);
  if (prefetcher_) prefetcher_->read(object, read);
}

void Inputs::read_unseen(const Inode& file, files::Extent read) {
  if (!file.chunks_read) return;
  file.chunks_read->add(read, reads_++);
  if (prefetcher_) prefetcher_->read(file.entry.capability.object, read, LiveProfile::Read::unseen);
}

}  // namespace wick::mount
