// How a draft stands to what its name has now. A draft belongs to a file, and another machine may have saved
// a new version of that file, or have taken it from the name.
#pragma once

#include "mount/files/writing.h"

namespace wick::mount {

inline bool lost_race(const Error& error) {
  return error.code == Code::version_conflict || error.code == Code::exists;
}

inline uint64_t version_of(const std::optional<Entry>& entry) { return entry ? entry->version : 0; }

// Whether the entry is of the file or directory that programs take this one for.
bool is_version_of(const std::optional<Entry>& entry, const Entry& ours);
// Whether it has the same bytes as well.
bool has_bytes_of(const std::optional<Entry>& entry, const Entry& ours);

// Whether the draft replaces any version of its own file, but no other file.
bool replaces_only_own_file(const Inode& inode);

// How a draft can follow the entry.
enum class Footing : uint8_t { as_it_is, replayed, none };
Footing footing_on(const std::optional<Entry>& current, const Inode& inode);

// Whether a lookup that gives the draft shows that entry or something newer.
bool is_ahead_of(const std::optional<Entry>& current, const Inode& inode);

}  // namespace wick::mount
