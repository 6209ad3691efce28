// How a workstation's program finds its mount's index. Nothing here allocates or takes a lock.
#pragma once

#include <fcntl.h>
#include <linux/openat2.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "preload/index_layout.h"

namespace wick::preload {

#ifdef WICK_ON_DESK
inline constexpr bool kOnDesk = true;
#else
inline constexpr bool kOnDesk = false;
#endif

// Names the folder on which the index's mount is.
inline constexpr const char* kFolderVariable = "WICK_INDEX";

// Calls `visit` with the first four numbers of each line of the table of mounts: its id, its parent's, and
// the two parts of its device. False if the table could not be read.
inline bool each_mount(const auto& visit) {
  const long table = syscall(SYS_openat, AT_FDCWD, "/proc/self/mountinfo", O_RDONLY | O_CLOEXEC);
  std::array<uint32_t, 4> numbers = {};
  size_t field = 0;
  std::array<char, 1024> text;
  long size = 0;
  while ((size = syscall(SYS_read, table, text.data(), text.size())) > 0) {
    for (const char letter : std::string_view(text.data(), size)) {
      if (letter == '\n') {
        visit(numbers);
        numbers = {};
        field = 0;
      } else if (letter == ' ' || letter == ':') {
        ++field;
      } else if (field < numbers.size()) {
        numbers[field] = numbers[field] * 10 + (letter - '0');
      }
    }
  }
  syscall(SYS_close, table);
  return size == 0;
}

// Whether another file system is mounted inside this one, or may be. The index would not know of it.
inline bool may_be_covered(const struct statx& root) {
  std::array<uint32_t, 16> own;
  size_t count = 0;
  bool is_covered = false;
  const auto note_own = [&](const auto& line) {
    if (line[2] == root.stx_dev_major && line[3] == root.stx_dev_minor) own[count++ % own.size()] = line[0];
  };
  const auto note_inside = [&](const auto& line) {
    is_covered |= std::count(own.begin(), own.begin() + count, line[1]) > 0;
  };
  return !each_mount(note_own) || count > own.size() || !each_mount(note_inside) || is_covered;
}

// Whether the absolute path has no symlink, dots or doubled slash.
inline bool is_real_path(const char* path) {
  const std::string_view text = path;
  if (text.contains("//") || text.contains("/./") || text.contains("/../") || text.ends_with("/.") ||
      text.ends_with("/.."))
    return false;
  open_how how = {.flags = O_PATH | O_CLOEXEC, .resolve = RESOLVE_NO_SYMLINKS};
  const long opened = syscall(SYS_openat2, AT_FDCWD, path, &how, sizeof how);
  return opened >= 0 && syscall(SYS_close, opened) == 0;
}

// Gives a descriptor and the mount's page, or -1.
inline int open_desk_index(const char* folder, const struct statx& root, size_t& page) {
  IndexOffer offer;
  struct stat file;
  if (syscall(SYS_getxattr, folder, kOfferAttribute, &offer, sizeof offer) != sizeof offer ||
      offer.path.back() != '\0' || offer.page >= kPagesBeforeHeap ||
      syscall(SYS_newfstatat, AT_FDCWD, offer.path.data(), &file, 0) != 0 || file.st_dev != offer.device ||
      file.st_ino != offer.inode || may_be_covered(root))
    return -1;
  page = offer.page;
  return static_cast<int>(syscall(SYS_openat, AT_FDCWD, offer.path.data(), O_RDONLY | O_CLOEXEC));
}

}  // namespace wick::preload
