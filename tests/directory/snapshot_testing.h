// What the tests of snapshots share.
#pragma once

#include <fmt/format.h>

#include <map>
#include <string>

#include "directory/name_space.h"
#include "wick/snapshots.h"

namespace wick::test {

// By path from the top: the mode, and a file's bytes, a symlink's text or a slash.
using Picture = std::map<std::string, std::string>;

inline std::string shown(uint32_t mode, std::string_view content) {
  return fmt::format("{:o} {}", mode, content);
}

inline Result<void> add_to_picture(NameSpace& names, const Target& directory, const std::string& path,
                                   Picture& picture) {
  return names.list(directory, [&](const Entry& entry) -> Result<void> {
    const std::string below = path + "/" + entry.name;
    if (entry.kind == EntryKind::file) {
      const Bytes bytes = WICK_TRY(Files(names.client()).read(entry.file(), 0, entry.size));
      picture[below] = shown(entry.mode, bytes.view());
    } else {
      picture[below] = shown(entry.mode, entry.kind == EntryKind::symlink ? entry.content : "/");
    }
    return entry.home ? add_to_picture(names, {entry.capability}, below, picture) : Result<void>();
  });
}

inline Result<Picture> picture_of(NameSpace& names, const std::string& path) {
  Picture picture;
  WICK_TRY(add_to_picture(names, names.at(path), "", picture));
  return picture;
}

// Long enough for the history to be swept, and for whatever has no reference to be reclaimed.
inline constexpr Duration kTimeToReclaim = 3min;

inline bool is_gone(NameSpace& names, const Capability& file) {
  const auto info = names.info(file);
  return !info && info.error().code == Code::not_found;
}

}  // namespace wick::test
