// What a name stands for, and how a program says which name it means.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "wick/capability.h"
#include "wick/files.h"

namespace wick {

inline constexpr size_t kMaxNameSize = 255;
inline constexpr size_t kMaxSymlinkSize = 4095;
inline constexpr size_t kMaxPathDepth = 2048;

// A name is 1 to 255 bytes other than `/` and NUL, and is not "." or "..".
Result<void> check_name(std::string_view name);
// In quotes, with whatever is not printable escaped, for messages.
std::string quoted_name(std::string_view name);

enum class EntryKind : uint8_t { other = 0, file = 1, directory = 2, symlink = 3 };

// "file", "directory", "symlink" or "other".
std::string_view kind_name(EntryKind kind);

// `Entry::links`, for a file whose names are counted.
inline constexpr uint32_t kSeveralNames = 2;

struct Entry {
  std::string name;
  Capability capability;  // All zeros for a symlink.
  uint64_t version = 0;
  EntryKind kind = EntryKind::other;
  uint64_t size = 0;
  uint32_t mode = 0;     // Permission bits.
  int64_t modified = 0;  // Nanoseconds since 1970. A directory keeps its own: see `Names::directory_time`.
  // A file's `File::content`, or the path that a symlink points to. For a show on a processor, the member's
  // own capability, in wire form: see docs/internals/shows.md.
  std::string content;
  bool home = false;    // A directory's one home entry, as opposed to a link to it.
  bool sealed = false;  // It is, or is in, a tree that never changes.
  uint64_t serial = 0;  // Chosen when the entry is made, and kept by renames: the mount's inode number.
  int64_t changed = 0;  // When it last changed in any way, in nanoseconds since 1970.
  // Above 1 if a mount has given the file other names, which may have gone since. See
  // docs/internals/drafts.md.
  uint32_t links = 0;
  // Where the servers count those names. Without it, `links` is an earlier release's count.
  uint64_t link_set = 0;
  // If it is a log whose earlier lengths the history has not kept: when the first of those was saved.
  int64_t grown_since = 0;
  // Linux did not show how its writer ended, so that may have been killed halfway.
  bool end_unseen = false;
  bool is_output = false;    // A task has saved it as a declared output.
  bool is_show = false;      // It is a show's home, or the link that a member was given.
  bool is_reserved = false;  // Changing it needs `d` on its directory.

  File file() const { return {capability, size, content}; }
};

// A capability, and the names to follow from it.
struct Target {
  Capability start;
  std::vector<std::string> names = {};  // Never empty strings, "." or "..".

  // Reads `/a/path` or `a/path` (from `root`), `CAPABILITY` or `CAPABILITY/a/path`. `..` never climbs above
  // the start.
  static Result<Target> parse(const Capability& root, std::string_view text);

  Target child(std::string name) const;
};

}  // namespace wick
