// Opens files of a mount that this same loop serves.
//
// The loop may make only calls that Linux can answer without it. So a system thread has Linux learn the name,
// and the loop then opens it from Linux's cache.
#pragma once

#include <memory>

#include "platform/linux/descriptor.h"
#include "wick/linux_loop.h"
#include "wick/threads.h"

namespace wick::mount {

class InodeOpener {
 public:
  InodeOpener(LinuxLoop& loop, Descriptor root) : loop_(loop), root_(std::move(root)), answered_(loop) {}

  // The file's name is its number. May block.
  Result<Descriptor> open(uint64_t number, Instant deadline);

  // Has Linux learn the name, and any attributes that it has been told to forget. Blocks.
  Result<void> look_up(uint64_t number, Instant deadline);

 private:
  Result<void> start_thread();
  Descriptor open_cached(uint64_t number) const;

  LinuxLoop& loop_;
  Descriptor root_;
  Descriptor socket_;
  uint64_t asked_ = 0;
  uint64_t answers_ = 0;
  Signal answered_;
  std::unique_ptr<LinuxLoop::Watch> watch_;
};

}  // namespace wick::mount
