// Puts pages into Linux's cache that it has not asked for, so that a tile does not cross FUSE page by page.
//
// Linux locks each page as it takes it. Another reader may hold that lock until this very mount answers it,
// and no signal ends the wait. So the work is done by a system thread that shares no descriptors with the
// node, on a clone of the connection. If the node is killed, Linux then still fails the requests that were in
// hand. Nothing would end a read in the background that it had yet to hand over, so the connection must have
// none: each read belongs to a thread of the job, and ends when that is killed.
// See journal/filling-tiles.md and journal/pushing-guesses.md.
#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "client/files/extent.h"
#include "platform/linux/descriptor.h"
#include "wick/bytes.h"
#include "wick/linux_loop.h"
#include "wick/threads.h"

namespace wick::mount {

class Request;

class PageFills {
 public:
  // Whole pages of an inode, unless they end with it.
  struct Fill {
    uint64_t inode = 0;
    uint64_t offset = 0;
    std::vector<Bytes> pages;
  };

  // The descriptor's number must stay taken for as long as this lives.
  PageFills(LinuxLoop& loop, int fuse_descriptor) : loop_(loop), fuse_(fuse_descriptor), progress_(loop) {}
  PageFills(const PageFills&) = delete;
  ~PageFills() { stop(); }

  // False once the thread has ended. Before 6.2, Linux clones no connection of another user namespace.
  bool possible() const;
  bool have_worked() const { return ended_ > 0 && possible(); }
  // `request` is for `page`, which is one of `pages`, and `bytes` begin with those. It is answered once Linux
  // has taken the others. Nothing may change those bytes of the inode meanwhile: see `outwait`.
  void answer(Request& request, uint64_t inode, uint64_t page, files::Extent pages,
              std::span<const Bytes> bytes);
  // The same holds for these, which nobody has asked for. Blocks until Linux has taken them.
  void push(std::vector<Fill> fills);
  // Call it before the inode's bytes change. Blocks until its fills from before now are over, or until the
  // deadline (false).
  bool outwait(uint64_t inode, Instant deadline = kNever);
  // For when the connection has ended, which the clone would otherwise keep open.
  void stop();

 private:
  struct Filler;

  struct UnderWay {
    uint64_t inode = 0;
    files::Extent pages;
    uint64_t number = 0;
  };

  bool await_fill(uint64_t number, Instant deadline);
  void start();

  LinuxLoop& loop_;
  int fuse_;
  std::shared_ptr<Filler> filler_;
  Descriptor doorbell_;
  std::unique_ptr<LinuxLoop::Watch> watch_;
  std::deque<UnderWay> under_way_;  // The oldest is first.
  uint64_t begun_ = 0;
  uint64_t ended_ = 0;
  Signal progress_;
};

}  // namespace wick::mount
