#include "mount/prefetch/playback.h"

#include <fmt/format.h>

#include "client/files/file_cache.h"
#include "client/names/name_cache.h"

namespace wick::mount {
namespace {

constexpr size_t kMostFetches = 64;

// A frame that is far larger than the last is fetched only in part.
void fetch_frame(const Client& client, const Capability& directory, std::string_view name,
                 uint64_t usual_size) {
  const auto found = client.session.name_cache().lookup(client, directory, name);
  if (!found || !found->value || found->value->kind != EntryKind::file) return;
  const File saved = found->value->file();
  const auto file = files::OpenFile::from(saved);
  if (!file || !saved.capability.allows(kRead)) return;
  Files(client).prefetch({&saved, 1});
  for (uint64_t chunk = 0; chunk * files::kChunkSize < std::min(saved.size, 2 * usual_size); ++chunk)
    client.session.file_cache().prefetcher.add(*file, chunk, client.timeout);
}

}  // namespace

// A file counts as played once its middle is read, since a browser reads only each header.
void Playback::note_read(const Inode& file, uint64_t offset, size_t size) {
  const uint64_t whole = file.entry.size;
  if (!file.parent || file.writing || whole <= files::kChunkSize || offset > whole / 2 ||
      offset + size <= whole / 2 || std::exchange(last_played_, file.id) == file.id ||
      fetches_.size() >= kMostFetches)
    return;
  const Capability directory = file.parent->entry.capability;
  auto paths = sequences_.after(fmt::format("{}/{}", directory.object, file.entry.name), whole);
  if (paths.empty()) return;
  const uint64_t usual_size = std::min<uint64_t>(whole, client_.session.file_cache().chunks.capacity() / 4);
  fetches_.spawn([this, directory, usual_size, paths = std::move(paths)] {
    for (const std::string_view path : paths)
      fetch_frame(client_, directory, path.substr(path.find('/') + 1), usual_size);
  });
}

}  // namespace wick::mount
