#include "mount/prefetch/warm_up.h"

#include <ranges>

#include "client/files/file_cache.h"
#include "client/leases/permits.h"
#include "mount/prefetch/path_fetcher.h"
#include "mount/prefetch/sidecars.h"

namespace wick::mount {
namespace {

constexpr uint64_t kMostBytes = 128 << 20;
constexpr uint64_t kMostBytesOfSmallFiles = 16 << 20;
constexpr uint64_t kShareOfCache = 4;
// Nobody is waiting, so this should not crowd out the jobs that are.
constexpr size_t kChunksAtOnce = 16;

struct Software {
  explicit Software(uint64_t room) : room(room) {}

  // Large files other than programs are left out, since the next job will probably have others.
  void add(const Profile::Use& use, const File& file) {
    const auto opened = files::OpenFile::from(file);
    if (!opened || !file.capability.allows(kRead)) return;
    if (!is_large(file) && file.size <= std::min(room, room_for_small)) {
      room -= file.size;
      room_for_small -= file.size;
      small.push_back(file);
      capabilities.push_back(file.capability);
    } else if (is_large(file) && use.is_program()) {
      for (const uint64_t chunk : use.chunks | std::views::keys) {
        if (room < files::kChunkSize || chunk >= files::Extent{0, file.size}.chunks().size()) break;
        room -= files::kChunkSize;
        chunks.emplace_back(*opened, chunk);
      }
      capabilities.push_back(file.capability);
    }
  }

  uint64_t room;
  uint64_t room_for_small = kMostBytesOfSmallFiles;
  std::vector<File> small;
  std::vector<std::pair<files::OpenFile, uint64_t>> chunks;
  std::vector<Capability> capabilities;
};

}  // namespace

void warm_up(const Client& client, const CommandLine& command, ProfileStore& profiles) {
  Profile profile;
  for (const std::string& key : ProfileStore::keys_of(command, client.login.root)) {
    if (profile.empty()) profile = profiles.get(key);
  }
  std::vector<const Profile::Use*> uses = profile.likely();
  std::erase_if(uses, [](const Profile::Use* use) { return Sidecars::is_pattern(use->path); });
  if (uses.empty()) return;

  Session& session = client.session;
  FileCache& cache = session.file_cache();
  const PrefetchedPaths found = PathFetcher(client, command.roots(), nullptr).resolve(uses, profile.hints);
  Software software(std::min<uint64_t>(kMostBytes, cache.chunks.capacity() / kShareOfCache));
  for (size_t index = 0; index < uses.size(); ++index) {
    const std::optional<Entry>& entry = found.entries[index];
    if (uses[index]->need == Need::contents && entry && entry->kind == EntryKind::file)
      software.add(*uses[index], entry->file());
  }
  session.permits().prefetch(software.capabilities);
  Files(client).prefetch(software.small);
  std::ignore = parallel_for(session.loop(), software.chunks.size(), kChunksAtOnce, [&](size_t index) {
    const auto& [file, chunk] = software.chunks[index];
    return cache.fetcher.bring(file, chunk, files::kAllLeaves, client.timeout);
  });
  ++session.loop().counter("prefetch_warm_ups_total");
}

}  // namespace wick::mount
