// A FUSE connection, read on the node's loop so that an answer from a cache needs no other system thread.
#pragma once

#include <functional>
#include <memory>

#include "mount/files/releases.h"
#include "mount/fuse/busy_poll.h"
#include "mount/fuse/fuse.h"
#include "wick/linux_loop.h"

namespace wick::mount {

// The largest write that Linux is allowed to send.
inline constexpr size_t kMaxWrite = 1 << 20;
inline constexpr size_t kMessageSize = kMaxWrite + 4096;

class Connection final : public RequestQueue {
 public:
  using Message = std::shared_ptr<char[]>;

  // `descriptor` is an open /dev/fuse that has been mounted. It is closed on failure too.
  static Result<std::unique_ptr<Connection>> take_over(LinuxLoop& loop, int descriptor,
                                                       const fuse_lowlevel_ops& operations, void* owner);
  explicit Connection(LinuxLoop& loop) : loop_(loop), reads_(loop), busy_poll_(loop) {}

  const std::shared_ptr<fuse_session>& session() const { return session_; }

  // Starts serving. `on_request` is called before each operation. Neither function may block.
  void listen(std::function<void(const fuse_in_header&)> on_request, std::function<void()> on_end);
  void drain() override;
  ReadsInHand& reads() override { return reads_; }
  // Whether a descriptor that bypasses the pages can have a shared mapping, as from Linux 6.6 on.
  bool maps_direct_files() const { return maps_direct_files_; }
  // Ends the connection, so that every call that waits for it fails.
  void end();
  // The request that is being dispatched, for an operation that needs its bytes after it has returned.
  const Message& message() const { return message_; }

 private:
  bool receive();

  LinuxLoop& loop_;
  std::shared_ptr<fuse_session> session_;
  std::function<void(const fuse_in_header&)> on_request_;
  std::function<void()> on_end_;
  Message message_;
  bool maps_direct_files_ = false;
  ReadsInHand reads_;
  BusyPoll busy_poll_;
  std::unique_ptr<LinuxLoop::Watch> watch_;
};

}  // namespace wick::mount
