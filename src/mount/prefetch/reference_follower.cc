#include "mount/prefetch/reference_follower.h"

#include <algorithm>
#include <ranges>

#include "mount/prefetch/references.h"

namespace wick::mount {
namespace {

// Conditions such as `#ifdef` are not evaluated, so a file may seem to need far more than it does.
constexpr size_t kMostTried = 32768;
// Data can look like paths, and trying those takes the loop from the job. So the files that a job opens are
// followed only while the paths that are tried keep leading to something.
constexpr size_t kTriesAtFirst = 1024;
constexpr size_t kTriesForEachFind = 64;
constexpr uint64_t kMostBytes = 64 << 20;
constexpr size_t kMostSearchFolders = 32;
// A scene mentions all its textures, and a frame may read only a few tiles of each.
constexpr uint64_t kMostBytesOfLargeMentions = 8 << 20;
// Of more than this, the first few would save too small a share of the waiting to be worth their bytes.
constexpr uint64_t kHopelessMentions = 8 * kMostBytesOfLargeMentions;

size_t hash_of_stem(std::string_view path) {
  const size_t name = path.rfind('/') + 1;
  const size_t dot = path.rfind('.');
  return std::hash<std::string_view>()(dot > name ? path.substr(0, dot) : path);
}

}  // namespace

void ReferenceFollower::follow_command() {
  add_search_folder(*command_.locate(command_.directory, "."));
  std::vector<std::string> paths = command_.paths();
  in_command_.insert(paths.begin(), paths.end());
  for (const std::string& path : paths) note_mention(path);
  follow(fetch(paths));
}

void ReferenceFollower::follow_file(std::string path, File file) {
  if (tried_.size() > kTriesAtFirst + kTriesForEachFind * finds_) return;
  if (!is_large(file) && followed_.insert(file.capability.object).second)
    follow({{std::move(path), std::move(file)}});
}

void ReferenceFollower::add_search_folder(std::string_view folder) {
  if (search_folders_.size() < kMostSearchFolders && std::ranges::count(search_folders_, folder) == 0)
    search_folders_.emplace_back(folder);
}

std::vector<ReferenceFollower::Found> ReferenceFollower::namesakes_in(std::string_view folder,
                                                                      std::span<const Entry> entries) {
  std::vector<Found> found;
  std::string path = std::string(folder).append(folder.empty() ? "" : "/");
  for (const size_t name = path.size(); const Entry& entry : entries) {
    if (entry.kind != EntryKind::file || tried_.size() >= kMostTried) continue;
    path.replace(name, std::string::npos, entry.name);
    if (stems_.contains(hash_of_stem(path)) && !is_large(entry.file()) && tried_.insert(path).second)
      found.push_back({path, entry.file()});
  }
  return found;
}

// False if it has been tried already.
bool ReferenceFollower::note_mention(const std::string& path) {
  stems_.insert(hash_of_stem(path));
  return tried_.insert(path).second;
}

// Both of these return the files that may be text.
std::vector<ReferenceFollower::Found> ReferenceFollower::fetch(std::span<const std::string> paths) {
  const std::vector<std::optional<Entry>> entries = fetcher_.resolve(paths).entries;
  std::vector<Found> wanted;
  for (size_t index = 0; index < paths.size(); ++index) {
    const std::optional<Entry>& entry = entries[index];
    if (entry && entry->kind == EntryKind::directory) add_search_folder(paths[index]);
    if (entry && entry->kind == EntryKind::file) wanted.push_back({paths[index], entry->file()});
  }
  finds_ += wanted.size();
  return fetch_bytes(std::move(wanted));
}

std::vector<ReferenceFollower::Found> ReferenceFollower::fetch_bytes(std::vector<Found> wanted) {
  std::vector<Found> found;
  std::vector<File> files;
  const auto is_large_mention = [&](const Found& each) {
    return is_large(each.file) && !is_in_command(each.path);
  };
  uint64_t mentioned = 0;
  for (const Found& each : wanted | std::views::filter(is_large_mention))
    mentioned += std::min(each.file.size, files::kBytesPrefetched);
  for (Found& each : wanted) {
    if (bytes_ >= kMostBytes) break;
    prefill_.expect(each.path);
    if (is_expected_(each.path) || !followed_.insert(each.file.capability.object).second) continue;
    const uint64_t bytes = std::min(each.file.size, files::kBytesPrefetched);
    if (is_large_mention(each)) {
      if (mentioned > kHopelessMentions || bytes_of_large_mentions_ + bytes > kMostBytesOfLargeMentions)
        continue;
      bytes_of_large_mentions_ += bytes;
    }
    bytes_ += bytes;
    files.push_back(each.file);
    if (!is_large(each.file)) found.push_back(std::move(each));
  }
  Files(fetcher_.client()).prefetch(files);
  prefill_.start();
  return found;
}

void ReferenceFollower::follow(std::vector<Found> files) {
  while (!files.empty() && tried_.size() < kMostTried) {
    std::vector<std::string> paths;
    for (const Found& each : files) {
      const Bytes text = Files(fetcher_.client()).read(each.file, 0, each.file.size).value_or(Bytes());
      for (const std::string_view reference : references_in(text.view())) {
        for (const std::string_view path : paths_in_word(reference))
          add_candidates(folder_of(each.path), path, paths);
      }
      // The job's own requests must not wait behind guesses.
      fetcher_.client().session.loop().yield();
    }
    files = fetch(paths);
  }
}

void ReferenceFollower::add_candidates(std::string_view folder, std::string_view reference,
                                       std::vector<std::string>& paths) {
  const auto add = [&](std::string_view from) {
    const auto path = tried_.size() < kMostTried ? command_.locate(from, reference) : std::nullopt;
    if (path && note_mention(*path)) paths.push_back(*path);
  };
  add(folder);
  if (!reference.starts_with('/')) std::ranges::for_each(search_folders_, add);
}

}  // namespace wick::mount
