// Makes a path's versions rise when its directories are made again, without relying on any clock.
//
// A new directory starts above its parent, and an empty one that is removed leaves its version to its parent.
// But a tree that is moved away or destroyed may have higher versions in any group. Its name is then marked
// as vacated, and the next `mkdir` of that name starts above the last version of every group.
#pragma once

#include <string_view>

#include "servers/directory/name_group.h"

namespace wick::directory {

// Within a command, once the directory has its new version.
void note_vacated(stored::Directory& directory, std::string_view name);
void note_floor(stored::Directory& directory, const stored::Step::Put& put);

bool may_be_vacated(const stored::Directory& directory, std::string_view name);
// Asks every group, so `parent` must have been read before.
Result<void> raise_floor(NameGroup& names, const stored::Directory& parent, stored::Step::Put& put);

Result<stored::DirectoryCounters> latest_counters(NameGroup& names);

}  // namespace wick::directory
