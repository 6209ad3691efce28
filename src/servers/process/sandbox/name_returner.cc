#include "servers/process/sandbox/name_returner.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstring>
#include <string>

#include "platform/linux/descriptor.h"
#include "platform/linux/helper_thread.h"
#include "platform/linux/relist.h"
#include "protocol/name_returns.h"
#include "protocol/prefill.h"

namespace wick::process {
namespace {

void carry_out(const std::string& order) {
  const Descriptor root(open("/wick", O_PATH | O_CLOEXEC));
  Descriptor folder;
  for (const char* step = order.data(); step < order.data() + order.size(); step += std::strlen(step) + 1) {
    const char* text = step + 1;
    struct statx ignored = {};
    switch (static_cast<ReturnStep>(*step)) {
      case ReturnStep::list:
        relist(root.get(), text, kMoreToPrefill);
        break;
      case ReturnStep::enter:
        folder = open_beneath(root.get(), text, O_PATH);
        break;
      case ReturnStep::ask:
        statx(folder.get(), text, AT_SYMLINK_NOFOLLOW | AT_STATX_FORCE_SYNC, STATX_SIZE, &ignored);
        break;
    }
  }
}

}  // namespace

bool start_returning_names(int socket) {
  std::string order(kLargestReturnOrder, '\0');
  const ssize_t size = recv(socket, order.data(), order.size(), 0);
  if (size <= 0) return false;
  order.resize(size);
  // The mount orders again if nothing comes of this.
  start_helper_thread([socket, order = std::move(order)] {
    ReturnerNews news = {.thread = gettid()};
    send(socket, &news, sizeof news, MSG_NOSIGNAL);
    carry_out(order);
    news.has_ended = 1;
    send(socket, &news, sizeof news, MSG_NOSIGNAL);
  });
  return true;
}

}  // namespace wick::process
