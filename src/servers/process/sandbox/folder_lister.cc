#include "servers/process/sandbox/folder_lister.h"

#include <dirent.h>
#include <fcntl.h>
#include <linux/openat2.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <cstring>
#include <thread>

#include "protocol/prefill.h"
#include "servers/process/sandbox/notes.h"
#include "servers/process/sandbox/system.h"

namespace wick::process {
namespace {

void list(int root, const char* path) {
  const open_how how = {.flags = O_RDONLY | O_DIRECTORY, .resolve = RESOLVE_BENEATH | RESOLVE_NO_XDEV};
  const Descriptor folder(static_cast<int>(syscall(SYS_openat2, root, path, &how, sizeof how)));
  std::array<char, 16 << 10> entries;
  while (folder && getdents64(folder.get(), entries.data(), entries.size()) > 0 &&
         lseek(folder.get(), 0, SEEK_CUR) == kMoreToPrefill) {
    // Linux asks for attributes with the names only at the start of a listing.
    lseek(folder.get(), 0, SEEK_SET);
  }
}

void serve(const Descriptor& socket, const Descriptor& root) {
  const pid_t self = gettid();
  send(socket.get(), &self, sizeof self, MSG_NOSIGNAL);
  std::array<char, kLargestPrefillOrder + 1> order;
  for (ssize_t size = 0; (size = recv(socket.get(), order.data(), kLargestPrefillOrder, 0)) > 0;) {
    order[size] = '\0';
    for (const char* path = order.data(); path < order.data() + size; path += std::strlen(path) + 1)
      list(root.get(), path);
  }
}

}  // namespace

Result<Descriptor> start_folder_lister() {
  DescriptorPair sockets = WICK_TRY(make_note_sockets());
  Descriptor root = WICK_TRY(must_open(AT_FDCWD, "/wick", O_PATH));
  std::thread(serve, std::move(sockets[1]), std::move(root)).detach();
  return std::move(sockets[0]);
}

}  // namespace wick::process
