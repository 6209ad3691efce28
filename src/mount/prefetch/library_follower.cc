#include "mount/prefetch/library_follower.h"

#include <ranges>

#include "client/files/file_cache.h"
#include "client/leases/permits.h"

namespace wick::mount {
namespace {

using files::kChunkSize;

constexpr size_t kMostFolders = 64;
constexpr size_t kMostTried = 32768;
constexpr uint64_t kMostBytes = 256 << 20;
// A larger table or segment is mostly data that the loader does not touch.
constexpr uint64_t kLongestExtent = 8 << 20;
// This much arrives in the time of the round trip that a second read would take.
constexpr uint64_t kFetchedWhole = 1 << 20;
constexpr size_t kLibrariesAtOnce = 64;
constexpr size_t kListedTogether = 4;
constexpr std::string_view kSearchPathVariable = "LD_LIBRARY_PATH=";

}  // namespace

LibraryFollower::LibraryFollower(const CommandLine& command, const PathFetcher& fetcher,
                                 PrefillQueue& prefill, IsExpected is_expected)
    : command_(command), fetcher_(fetcher), prefill_(prefill), is_expected_(std::move(is_expected)) {
  for (const std::string_view variable : command.environment) {
    if (!variable.starts_with(kSearchPathVariable)) continue;
    for (const auto folder : std::views::split(variable.substr(kSearchPathVariable.size()), ':'))
      add_folder(command.directory, {folder.begin(), folder.end()});
  }
}

void LibraryFollower::follow(const std::string& path, const File& file) {
  if (bytes_ >= kMostBytes || !followed_.insert(file.capability.object).second) return;
  const auto open = files::OpenFile::from(file);
  if (!open) return;
  const Client& client = fetcher_.client();
  // `Files::read` would take these reads for a stream, and fetch megabytes after them.
  const ElfLayout::Read read = [&](ElfLayout::Extent extent) -> Result<Bytes> {
    std::string bytes;
    for (uint64_t at = extent.offset; at < file.size && bytes.size() < extent.size;
         at = extent.offset + bytes.size()) {
      const files::Extent whole = files::Extent::of_chunk(at / kChunkSize).within({0, file.size});
      const Bytes chunk =
          WICK_TRY(client.session.file_cache().fetcher.get_part(*open, whole, client.timeout));
      bytes += chunk.view().substr(at % kChunkSize, extent.size - bytes.size());
    }
    return Bytes(std::move(bytes));
  };
  const Result<ElfLayout> layout = ElfLayout::read_from(read);
  if (!layout) return;
  fetch_start(*open, *layout);
  prefill_.expect(path);
  if (starts_.size() % kListedTogether == 0) prefill_.start();
  const auto [libraries, search_path] = layout->dependencies(read).value_or(ElfLayout::Dependencies());
  const std::string_view home = folder_of(path);
  // A script may have set the search path, which then shows only in where the first libraries are found.
  add_folder(home, ".");
  for (std::string_view folder : search_path) {
    const bool beside = folder.starts_with("$ORIGIN") || folder.starts_with("${ORIGIN}");
    if (beside) folder.remove_prefix(std::min(folder.find('/'), folder.size() - 1) + 1);
    add_folder(beside ? home : command_.directory, folder);
  }
  if (missing_.size() < kMostTried) missing_.insert(libraries.begin(), libraries.end());
  look_for_missing();
}

void LibraryFollower::fetch_start(const files::OpenFile& file, const ElfLayout& layout) {
  const Client& client = fetcher_.client();
  std::vector<uint64_t> chunks;
  const auto add = [&](ElfLayout::Extent extent) {
    const uint64_t end = std::min(extent.offset + std::min(extent.size, kLongestExtent), file.size);
    for (uint64_t at = extent.offset; at < end; at += kChunkSize - at % kChunkSize) {
      if (std::ranges::count(chunks, at / kChunkSize) == 0 && chunks.size() < kMostBytes / kChunkSize)
        chunks.push_back(at / kChunkSize);
    }
  };
  if (file.size <= kFetchedWhole) add({0, file.size});
  std::ranges::for_each(layout.read_at_start(), add);
  bytes_ += std::min(file.size, chunks.size() * kChunkSize);
  for (const uint64_t chunk : chunks) client.session.file_cache().prefetcher.add(file, chunk, client.timeout);
  starts_[file.capability.object] = std::move(chunks);
}

std::vector<uint64_t> LibraryFollower::start_of(uint64_t object) const {
  const auto found = starts_.find(object);
  return found == starts_.end() ? std::vector<uint64_t>() : found->second;
}

void LibraryFollower::add_folder(std::string_view from, std::string_view folder) {
  if (auto path = command_.locate(from, folder); path && folders_.size() < kMostFolders)
    folders_.insert(*std::move(path));
}

void LibraryFollower::look_for_missing() {
  std::vector<std::string> paths;
  for (const std::string& name : missing_) {
    for (const std::string& folder : folders_) {
      const auto path = tried_.size() < kMostTried ? command_.locate(folder, name) : std::nullopt;
      if (path && tried_.insert(*path).second) paths.push_back(*path);
    }
  }
  if (paths.empty()) return;
  const std::vector<std::optional<Entry>> entries = fetcher_.resolve(paths).entries;
  std::vector<size_t> found;
  std::vector<Capability> capabilities;
  for (size_t index = 0; index < paths.size(); ++index) {
    const std::optional<Entry>& entry = entries[index];
    if (!entry || entry->kind != EntryKind::file || !entry->capability.allows(kRead)) continue;
    missing_.erase(paths[index].substr(paths[index].rfind('/') + 1));
    if (is_expected_(paths[index])) continue;
    found.push_back(index);
    capabilities.push_back(entry->capability);
  }
  Session& session = fetcher_.client().session;
  session.permits().prefetch(capabilities);
  session.loop().counter("prefetch_libraries_total") += std::ssize(found);
  std::ignore = parallel_for(session.loop(), found.size(), kLibrariesAtOnce, [&](size_t each) {
    follow(paths[found[each]], entries[found[each]]->file());
    return Result<void>();
  });
}

}  // namespace wick::mount
