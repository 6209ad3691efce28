#include "platform/linux/relist.h"

#include <dirent.h>
#include <fcntl.h>
#include <linux/openat2.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>

#include "platform/linux/descriptor.h"

namespace wick {

void relist(int root, const char* path, int64_t more) {
  const open_how how = {.flags = O_RDONLY | O_DIRECTORY, .resolve = RESOLVE_BENEATH | RESOLVE_NO_XDEV};
  const Descriptor folder(static_cast<int>(syscall(SYS_openat2, root, path, &how, sizeof how)));
  std::array<char, 16 << 10> entries;
  while (folder && getdents64(folder.get(), entries.data(), entries.size()) > 0 &&
         lseek(folder.get(), 0, SEEK_CUR) == more) {
    // Linux asks for attributes with the names only at the start of a listing.
    lseek(folder.get(), 0, SEEK_SET);
  }
}

}  // namespace wick
