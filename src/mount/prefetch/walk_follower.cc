#include "mount/prefetch/walk_follower.h"

#include <algorithm>

#include "mount/prefetch/command_line.h"

namespace wick::mount {
namespace {

constexpr size_t kMostFolders = 4096;
constexpr size_t kFewestOpened = 4;

}  // namespace

void WalkFollower::listed(std::string_view folder, std::span<const Entry> entries) {
  if (listed_.size() < kMostFolders)
    listed_[std::string(folder)].files += std::ranges::count(entries, EntryKind::file, &Entry::kind);
}

std::optional<std::string> WalkFollower::opened(std::string_view path) {
  std::string top(folder_of(path));
  const auto folder = listed_.find(top);
  if (folder == listed_.end()) return std::nullopt;
  auto& [files, opened] = folder->second;
  ++opened;
  if (opened < kFewestOpened || 2 * opened < files) return std::nullopt;
  while (!top.empty() && listed_.contains(std::string(folder_of(top)))) top.resize(folder_of(top).size());
  if (!given_.insert(top).second) return std::nullopt;
  return top;
}

}  // namespace wick::mount
