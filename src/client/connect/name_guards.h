// What the command and the Python client check before they remove or replace a name that a user has typed.
#pragma once

#include <string_view>

#include "wick/names.h"

namespace wick {

inline bool is_link_to_directory(const Entry& entry) {
  return entry.kind == EntryKind::directory && !entry.home;
}

// As in POSIX, dots name nothing that can be removed or moved.
Result<void> check_removable(std::string_view text);

// The servers replace a link as they would an empty directory. Whoever moves or links something there has
// most likely meant to put it inside. So a link to a directory that has names gives way only to another such
// link. As with `mv`, one hard link is not moved onto another of the same file.
Result<Entry> guarded_rename(Names& names, const Target& from, const Target& to,
                             const NameOptions& options = {});
Result<Entry> guarded_link(Names& names, const Target& target, const Capability& capability,
                           const NameOptions& options);

}  // namespace wick
