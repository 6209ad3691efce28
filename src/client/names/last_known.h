// What the name cache last knew, whether or not its lease still runs. It is good only for guessing.
#pragma once

#include <ranges>

#include "client/names/cached_directories.h"
#include "client/names/name_cache.h"

namespace wick {

// Never blocks.
inline std::optional<Capability> last_known_directory(NameCache& cache, Capability directory,
                                                      std::string_view path) {
  for (const auto name : path | std::views::split('/')) {
    if (name.empty()) continue;
    const CachedDirectory* cached = cache.cached(directory);
    const CachedDirectory::Answer* answer =
        cached != nullptr ? cached->find(std::string_view(name)) : nullptr;
    if (answer == nullptr || !*answer || (*answer)->kind != EntryKind::directory) return std::nullopt;
    directory = (*answer)->capability;
  }
  return directory;
}

}  // namespace wick
