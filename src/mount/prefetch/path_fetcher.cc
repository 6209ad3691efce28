#include "mount/prefetch/path_fetcher.h"

#include <ranges>

#include "client/files/file_cache.h"
#include "client/leases/leases.h"
#include "client/leases/permits.h"
#include "client/names/cached_directories.h"
#include "protocol/safety_times.h"

namespace wick::mount {
namespace {

constexpr size_t kFilesAtOnce = 16;
constexpr size_t kMostEntriesOfATree = 4096;
constexpr uint64_t kMostBytesOfATree = 32 << 20;
constexpr size_t kChunksOfAFileAtOnce = 8;
// Most programs have started by then, and their own reads keep the leases running.
constexpr Duration kKeptFreshFor = 3s;

}  // namespace

PrefetchedPaths PathFetcher::resolve(std::span<const std::string> paths, std::string_view hints) const {
  PrefetchedPaths found = client_.session.name_cache()
                              .prefetch(client_, {.root = client_.login.root,
                                                  .paths = paths,
                                                  .hints = hints,
                                                  .mounted_at = mounted_at_,
                                                  .claimed = claimed_})
                              .value_or(PrefetchedPaths());
  found.entries.resize(paths.size());
  return found;
}

PrefetchedPaths PathFetcher::resolve(std::span<const Profile::Use* const> uses,
                                     std::string_view hints) const {
  std::vector<std::string> paths;
  paths.reserve(uses.size());
  for (const Profile::Use* use : uses)
    paths.push_back(use->need == Need::listing ? use->path + '/' : use->path);
  return resolve(paths, hints);
}

void PathFetcher::fetch(std::span<const Profile::Use* const> uses,
                        std::span<const std::optional<Entry>> entries) {
  std::vector<File> small;
  std::vector<Capability> capabilities;
  std::vector<size_t> large;
  for (size_t index = 0; index < uses.size(); ++index) {
    const std::optional<Entry>& entry = entries[index];
    if (uses[index]->need != Need::contents || !entry || entry->kind != EntryKind::file) continue;
    if (!is_large(entry->file())) {
      small.push_back(entry->file());
    } else if (entry->capability.allows(kRead)) {
      large.push_back(index);
      capabilities.push_back(entry->capability);
    }
  }
  client_.session.permits().prefetch(capabilities);
  Files(client_).prefetch(small);
  // No chunk can be verified before the root of its file's tree has come.
  for (const size_t index : large | std::views::take(kFilesAtOnce)) {
    if (const auto file = files::OpenFile::from(entries[index]->file()))
      client_.session.file_cache().fetcher.get_soon(*file, file->shape().root(), client_.timeout);
  }
  std::ignore = parallel_for(client_.session.loop(), large.size(), kFilesAtOnce, [&](size_t each) {
    fetch_chunks(entries[large[each]]->file(), *uses[large[each]]);
    return Result<void>();
  });
}

void PathFetcher::keep_fresh(std::span<const Profile::Use* const> uses, std::string_view hints) const {
  Session& session = client_.session;
  const auto life_changes = [&] {
    uint64_t count = 0;
    proto::LeaseRequest unsent;
    for (GroupId group = 0; group < kMostGroups; ++group)
      count += session.leases().ask(group, unsent).life_changes;
    return count;
  };
  uint64_t seen = life_changes();
  for (const Instant until = session.loop().now() + kKeptFreshFor; session.loop().now() < until;) {
    session.loop().sleep_for(kRenewWhenLeft / 2);
    // A profile need not name the folders on its paths, so every lease that the node has is renewed.
    std::ignore = session.leases().expect_use();
    const uint64_t before = std::exchange(seen, life_changes());
    if (seen == before) continue;
    const PrefetchedPaths found = resolve(uses, hints);
    std::vector<Capability> files;
    for (size_t index = 0; index < uses.size(); ++index) {
      const std::optional<Entry>& entry = found.entries[index];
      if (uses[index]->need == Need::contents && entry && entry->kind == EntryKind::file)
        files.push_back(entry->capability);
    }
    session.permits().prefetch(files);
  }
}

void PathFetcher::fetch_starts(std::span<const std::string> paths) const {
  std::vector<File> files;
  for (const std::optional<Entry>& entry : resolve(paths).entries) {
    if (entry && entry->kind == EntryKind::file) files.push_back(entry->file());
  }
  Files(client_).prefetch(files);
}

void PathFetcher::fetch_tree(const std::string& top) const {
  size_t entries = 0;
  uint64_t bytes = 0;
  const auto has_room = [&] { return entries < kMostEntriesOfATree && bytes < kMostBytesOfATree; };
  for (std::vector<std::string> folders = {top + '/'}; !folders.empty() && has_room();) {
    const std::vector<std::string> level = std::exchange(folders, {});
    std::vector<File> files;
    for (size_t index = 0; const std::optional<Entry>& folder : resolve(level).entries) {
      const std::string& path = level[index++];
      const CachedDirectory* cached =
          folder ? client_.session.name_cache().cached(folder->capability) : nullptr;
      if (cached == nullptr) continue;
      cached->each_entry({}, [&](const Entry& entry) {
        if (entry.kind == EntryKind::directory) folders.push_back(path + entry.name + '/');
        if (entry.kind == EntryKind::file) bytes += files.emplace_back(entry.file()).size;
        ++entries;
        return has_room();
      });
    }
    Files(client_).prefetch(files);
  }
}

void PathFetcher::fetch_chunks(const File& file, const Profile::Use& use) {
  FileCache& cache = client_.session.file_cache();
  const uint64_t budget = cache.chunks.capacity() / 2;
  std::vector<uint64_t> chunks;
  for (const uint64_t chunk : use.chunks) {
    if (chunk >= files::TreeShape(file.size).count(0) || bytes_guessed_ >= budget) continue;
    bytes_guessed_ += files::kChunkSize;
    chunks.push_back(chunk);
  }
  if (chunks.empty()) return;
  if (const auto open = files::OpenFile::from(file)) {
    std::ignore = parallel_for(client_.session.loop(), chunks.size(), kChunksOfAFileAtOnce,
                               [&](size_t each) -> Result<void> {
                                 WICK_TRY(cache.fetcher.get(*open, {0, chunks[each]}, client_.timeout));
                                 return {};
                               });
  }
}

}  // namespace wick::mount
