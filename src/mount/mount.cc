// Reads a FUSE connection on the node's loop, so that an answer from the cache needs no other system thread.
#include "mount/mount.h"

#include <fcntl.h>
#include <sys/uio.h>
#include <unistd.h>

#include <cerrno>

#include "mount/dispatcher.h"
#include "mount/foresight.h"
#include "mount/vigil.h"

namespace wick {
namespace {

constexpr size_t kMessageSize = mount::kMaxWrite + 4096;

// All of a loop's mounts share one buffer, and get another only while a write is holding on to it.
std::shared_ptr<char[]> message_buffer() {
  thread_local std::shared_ptr<char[]> spare;
  if (spare.use_count() != 1) spare = std::make_shared_for_overwrite<char[]>(kMessageSize);
  return spare;
}

// libfuse 3.14 leaves this flag out of its reply to INIT. Without it, lookups in one directory take turns,
// and those that wait for their turn cannot be killed.
thread_local uint32_t missing_init_flags = 0;

ssize_t write_reply(int descriptor, iovec* parts, int count, void* /*owner*/) {
  if (const uint32_t flags = std::exchange(missing_init_flags, 0); flags != 0 && count == 2) {
    static_cast<fuse_init_out*>(parts[1].iov_base)->flags |= flags;
  }
  return writev(descriptor, parts, count);
}

ssize_t read_message(int descriptor, void* buffer, size_t size, void* /*owner*/) {
  return read(descriptor, buffer, size);
}

class FuseMount final : public Mount {
 public:
  explicit FuseMount(LinuxLoop& loop) : vigil_(loop), ended_(loop) {}

  Result<void> start(LinuxLoop& loop, const Client& client, const MountOptions& options) {
    char program[] = "wick";
    char* arguments[] = {program};
    fuse_args parsed = {.argc = 1, .argv = arguments};
    const auto& operations = mount::Dispatcher::operations();
    fuse_session* session = fuse_session_new(&parsed, &operations, sizeof operations, &dispatcher_);
    fuse_opt_free_args(&parsed);
    if (session != nullptr) session_.reset(session, fuse_session_destroy);
    const fuse_custom_io io = {.writev = write_reply, .read = read_message};
    const int descriptor = options.fuse_descriptor;
    if (!session_ || fuse_session_custom_io(session, &io, descriptor) != 0) {
      close(descriptor);
      return fail(Code::io, "libfuse could not take over the mount");
    }
    fcntl(descriptor, F_SETFL, O_NONBLOCK);
    fcntl(descriptor, F_SETFD, FD_CLOEXEC);

    dispatcher_.emplace(loop, client, options, session_);
    name_watch_ = client.session.name_cache().watch(dispatcher_->tree.kernel_cache);
    requests_ = &loop.counter("mount_requests_total");
    descriptor_watch_ = loop.watch(descriptor, [this] { receive(); });
    return {};
  }

  std::string prepare_for(std::string_view directory, std::span<const std::string> arguments) override {
    mount::Tree& tree = dispatcher_->tree;
    dispatcher_->threads.spawn(
        [&tree, guesses = mount::guess_from(directory, arguments)] { foresee(tree, guesses); });
    return tree.index.file_for_job();
  }

  Result<void> settle(bool command_succeeded) override {
    mount::Tree& tree = dispatcher_->tree;
    WICK_TRY(tree.drafts.settle());
    return command_succeeded ? tree.open_changes.settle() : Result<void>();
  }
  void abandon() override { dispatcher_->tree.drafts.abandon(); }
  bool in_use() override { return std::exchange(asked_, false) || dispatcher_->tree.inodes.any_open(); }
  void wait_until_unmounted() override {
    ended_.wait_for([&] { return unmounted_; });
  }

 private:
  // The loop calls again while more is waiting, after the operation just started has had its turn.
  void receive() {
    std::shared_ptr<char[]> message = message_buffer();
    const ssize_t size = read(fuse_session_fd(session_.get()), message.get(), kMessageSize);
    if (size < 0) {
      if (errno != EAGAIN && errno != EINTR && errno != ENOENT) end();
      return;
    }
    ++*requests_;
    asked_ = true;
    vigil_.on_request();
    // Reads and writes may have been queued long ago, in the background.
    const auto& header = *reinterpret_cast<const fuse_in_header*>(message.get());
    if (header.opcode != FUSE_READ && header.opcode != FUSE_WRITE) {
      dispatcher_->tree.kernel_cache.heard_from(static_cast<pid_t>(header.pid));
    }
    if (header.opcode == FUSE_INIT) missing_init_flags = FUSE_PARALLEL_DIROPS;
    const fuse_buf buffer = {.size = static_cast<size_t>(size), .mem = message.get()};
    dispatcher_->message = std::move(message);
    fuse_session_process_buf(session_.get(), &buffer);
    dispatcher_->message = nullptr;
  }

  void end() {
    unmounted_ = true;
    dispatcher_->tree.drafts.connection_ended();
    ended_.notify_all();
    descriptor_watch_ = nullptr;
  }

  std::shared_ptr<fuse_session> session_;
  std::optional<mount::Dispatcher> dispatcher_;
  std::shared_ptr<void> name_watch_;
  std::unique_ptr<LinuxLoop::Watch> descriptor_watch_;
  int64_t* requests_ = nullptr;
  bool asked_ = false;
  bool unmounted_ = false;
  mount::Vigil vigil_;
  Signal ended_;
};

}  // namespace

Result<std::unique_ptr<Mount>> Mount::serve(LinuxLoop& loop, const Client& client,
                                            const MountOptions& options) {
  auto mount = std::make_unique<FuseMount>(loop);
  WICK_TRY(mount->start(loop, client, options));
  return mount;
}

}  // namespace wick
