#include "mount/pages/inode_opener.h"

#include <fcntl.h>
#include <linux/openat2.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <latch>

#include "platform/linux/helper_thread.h"

namespace wick::mount {
namespace {

constexpr int kOpenFlags = O_RDONLY | O_CLOEXEC;
constexpr int kMostTries = 100;

// If the node is killed while this thread waits for it, Linux ends the wait only once /dev/fuse is closed. So
// the thread has a table of descriptors of its own, without that one.
void keep_only(int one, int other) {
  const auto [low, high] = std::minmax(one, other);
  close_range(high + 1, ~0U, CLOSE_RANGE_UNSHARE);
  close_range(low + 1, high - 1, 0);
  close_range(0, low - 1, 0);
}

// It opens and closes each file, since Linux asks the mount about the first open and the first close too.
void serve(int socket, int root) {
  for (uint64_t number = 0; recv(socket, &number, sizeof number, MSG_WAITALL) == sizeof number;) {
    const Descriptor file(openat(root, std::to_string(number).c_str(), kOpenFlags));
    struct stat attributes;
    fstat(file.get(), &attributes);
    close(dup(file.get()));
    send(socket, "", 1, MSG_NOSIGNAL);
  }
}

}  // namespace

Result<void> InodeOpener::start_thread() {
  std::array<int, 2> ends = {};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0)
    return system_error("cannot make a socket");
  Descriptor ours(ends[0]);
  const Descriptor theirs(ends[1]);
  const auto has_its_table = std::make_shared<std::latch>(1);
  const auto thread = [has_its_table, socket = theirs.get(), root = root_.get()] {
    keep_only(socket, root);
    has_its_table->count_down();
    serve(socket, root);
  };
  if (!start_helper_thread(thread)) return fail(Code::io, "cannot start a thread");
  has_its_table->wait();
  socket_ = std::move(ours);
  watch_ = loop_.watch(socket_.get(), [this] {
    std::array<char, 256> answers;
    answers_ += std::max<ssize_t>(recv(socket_.get(), answers.data(), answers.size(), MSG_DONTWAIT), 0);
    answered_.notify_all();
  });
  return {};
}

Descriptor InodeOpener::open_cached(uint64_t number) const {
  const open_how how = {.flags = kOpenFlags, .resolve = RESOLVE_CACHED};
  return Descriptor(
      static_cast<int>(syscall(SYS_openat2, root_.get(), std::to_string(number).c_str(), &how, sizeof how)));
}

Result<void> InodeOpener::look_up(uint64_t number, Instant deadline) {
  if (!socket_) WICK_TRY(start_thread());
  if (send(socket_.get(), &number, sizeof number, MSG_DONTWAIT | MSG_NOSIGNAL) != sizeof number ||
      !answered_.wait_for([this, ours = ++asked_] { return answers_ >= ours; }, deadline)) {
    return fail(Code::busy, "too many shared files are being opened");
  }
  return {};
}

Result<Descriptor> InodeOpener::open(uint64_t number, Instant deadline) {
  if (Descriptor cached = answers_ > 0 ? open_cached(number) : Descriptor()) return cached;
  WICK_TRY(look_up(number, deadline));
  // A mount or unmount anywhere on the machine makes Linux give up a walk that must stay in its cache.
  Descriptor opened = open_cached(number);
  for (int tries = 1; !opened && errno == EAGAIN && tries < kMostTries; ++tries) opened = open_cached(number);
  if (!opened) return system_error("cannot open a shared file");
  return opened;
}

}  // namespace wick::mount
