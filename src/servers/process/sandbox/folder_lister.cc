#include "servers/process/sandbox/folder_lister.h"

#include <fcntl.h>
#include <sys/socket.h>

#include <cstring>
#include <thread>

#include "platform/linux/relist.h"
#include "protocol/prefill.h"
#include "servers/process/sandbox/notes.h"
#include "servers/process/sandbox/system.h"

namespace wick::process {
namespace {

void serve(const Descriptor& socket, const Descriptor& root) {
  const pid_t self = gettid();
  send(socket.get(), &self, sizeof self, MSG_NOSIGNAL);
  std::array<char, kLargestPrefillOrder + 1> order;
  for (ssize_t size = 0; (size = recv(socket.get(), order.data(), kLargestPrefillOrder, 0)) > 0;) {
    order[size] = '\0';
    for (const char* path = order.data(); path < order.data() + size; path += std::strlen(path) + 1)
      relist(root.get(), path, kMoreToPrefill);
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
