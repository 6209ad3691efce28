#include "mount/fuse/connection.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/uio.h>
#include <unistd.h>

#include <cerrno>
#include <optional>

#include "platform/linux/descriptor.h"

namespace wick::mount {
namespace {

// A drain reads at most this many requests, since those that are answered at once could keep coming for ever.
constexpr int kMostDrained = 1 << 16;
constexpr uint32_t kDirectIoAllowMmap = 1 << 4;  // In `flags2`.

// All of a loop's mounts share one buffer, and get another only while a write is holding on to it.
Connection::Message message_buffer() {
  thread_local Connection::Message spare;
  if (spare.use_count() != 1) spare = std::make_shared_for_overwrite<char[]>(kMessageSize);
  return spare;
}

// Set while libfuse answers INIT, to the `flags2` that are wanted and that it does not know.
thread_local std::optional<uint32_t> answering_init;

bool is_unmounted(int descriptor) {
  pollfd device = {descriptor, 0, 0};
  return poll(&device, 1, 0) > 0;
}

// libfuse 3.14 leaves parallel lookups out of its reply to INIT.
// Without those, lookups in one directory take turns, and the ones that wait for their turn cannot be killed.
// Nor does it know the flag that set_ids.h needs.
ssize_t write_reply(int descriptor, iovec* parts, int count, void* /*owner*/) {
  if (const auto flags2 = std::exchange(answering_init, std::nullopt); flags2 && count == 2) {
    auto& reply = *static_cast<fuse_init_out*>(parts[1].iov_base);
    reply.flags |= FUSE_PARALLEL_DIROPS | FUSE_HANDLE_KILLPRIV_V2;
    reply.flags2 |= *flags2;
  }
  const ssize_t written = writev(descriptor, parts, count);
  // After `end` the descriptor cannot be written, and after an unmount Linux calls a notice invalid. Neither
  // is more worth a message than an interrupted request is.
  if (written < 0 && (errno == EBADF || (errno == EINVAL && is_unmounted(descriptor)))) errno = ENOENT;
  return written;
}

ssize_t read_message(int descriptor, void* buffer, size_t size, void* /*owner*/) {
  return read(descriptor, buffer, size);
}

}  // namespace

Result<std::unique_ptr<Connection>> Connection::take_over(LinuxLoop& loop, int descriptor,
                                                          const fuse_lowlevel_ops& operations, void* owner) {
  auto connection = std::make_unique<Connection>(loop);
  char program[] = "wick";
  char* arguments[] = {program};
  fuse_args parsed = {.argc = 1, .argv = arguments};
  fuse_session* session = fuse_session_new(&parsed, &operations, sizeof operations, owner);
  fuse_opt_free_args(&parsed);
  if (session != nullptr) connection->session_.reset(session, fuse_session_destroy);
  const fuse_custom_io io = {.writev = write_reply, .read = read_message};
  if (session == nullptr || fuse_session_custom_io(session, &io, descriptor) != 0) {
    close(descriptor);
    return fail(Code::io, "libfuse could not take over the mount");
  }
  fcntl(descriptor, F_SETFL, O_NONBLOCK);
  fcntl(descriptor, F_SETFD, FD_CLOEXEC);
  return connection;
}

void Connection::listen(std::function<void(const fuse_in_header&)> on_request, std::function<void()> on_end) {
  on_request_ = std::move(on_request);
  on_end_ = std::move(on_end);
  watch_ = loop_.watch(fuse_session_fd(session_.get()), [this] { receive(); });
}

// The loop calls again while more is waiting, after the operation just started has had its turn.
bool Connection::receive() {
  Message message = message_buffer();
  const ssize_t size = read(fuse_session_fd(session_.get()), message.get(), kMessageSize);
  if (size < 0) {
    if (errno == EAGAIN || errno == EINTR || errno == ENOENT) return errno != EAGAIN;
    on_end_();
    watch_ = nullptr;
    return false;
  }
  const auto* header = reinterpret_cast<const fuse_in_header*>(message.get());
  // A frame reads a tile every millisecond or so, and would keep a core polling for as long as it ran.
  if (header->opcode != FUSE_READ) busy_poll_.on_request();
  if (header->opcode == FUSE_INIT) {
    const auto& offer = *reinterpret_cast<const fuse_init_in*>(header + 1);
    answering_init = (offer.flags & FUSE_INIT_EXT) != 0 ? offer.flags2 & kDirectIoAllowMmap : 0;
    maps_direct_files_ = answering_init != 0;
  }
  on_request_(*header);
  const fuse_buf buffer = {.size = static_cast<size_t>(size), .mem = message.get()};
  message_ = std::move(message);
  fuse_session_process_buf(session_.get(), &buffer);
  message_ = nullptr;
  return true;
}

void Connection::drain() {
  int count = 0;
  while (watch_ && count < kMostDrained && receive()) ++count;
}

// The descriptor's number stays taken, since libfuse and threads that were left behind still use it.
void Connection::end() {
  if (!std::exchange(watch_, nullptr)) return;
  const Descriptor nothing(open("/dev/null", O_RDONLY | O_CLOEXEC));
  dup3(nothing.get(), fuse_session_fd(session_.get()), O_CLOEXEC);
  on_end_();
}

}  // namespace wick::mount
