#include "platform/linux/relist.h"

#include <dirent.h>
#include <fcntl.h>
#include <linux/openat2.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>

namespace wick {

Descriptor open_beneath(int root, const char* path, uint64_t flags) {
  const open_how how = {.flags = flags | O_DIRECTORY, .resolve = RESOLVE_BENEATH | RESOLVE_NO_XDEV};
  return Descriptor(static_cast<int>(syscall(SYS_openat2, root, path, &how, sizeof how)));
}

void relist(int root, const char* path, int64_t more) {
  const Descriptor folder = open_beneath(root, path, O_RDONLY);
  std::array<char, 16 << 10> entries;
  while (folder && getdents64(folder.get(), entries.data(), entries.size()) > 0 &&
         lseek(folder.get(), 0, SEEK_CUR) == more) {
    // Linux asks for attributes with the names only at the start of a listing.
    lseek(folder.get(), 0, SEEK_SET);
  }
}

}  // namespace wick
