// The loop on Linux, with what only real programs need: descriptors and other system threads.
#pragma once

#include <memory>

#include "wick/loop.h"

namespace wick {

class LinuxLoop : public Loop {
 public:
  // What to do with no work: spin briefly while that pays and otherwise sleep, or always do one of the two.
  enum class Waiting : uint8_t { adaptive, sleep, spin };
  static std::unique_ptr<LinuxLoop> create(Waiting waiting = Waiting::adaptive);

  // Runs the loop on the calling system thread until `main`, a Wick thread, returns.
  virtual void run(Task main) = 0;

  // The one call that is safe from any system thread. `task` runs on the loop and must not block.
  virtual void post(Task task) = 0;

  // Block until the descriptor is ready or has failed (true), or until the deadline (false). End
  // every wait and watch on a descriptor before closing it.
  virtual bool wait_readable(int descriptor, Instant deadline = kNever) = 0;
  virtual bool wait_writable(int descriptor, Instant deadline = kNever) = 0;

  // Calls `on_readable`, which must not block, whenever there is something to read, until the result is
  // destroyed. Cheaper than `wait_readable` for a busy descriptor.
  class Watch {
   public:
    virtual ~Watch() = default;
  };
  virtual std::unique_ptr<Watch> watch(int descriptor, Task on_readable) = 0;

  // As `bind`, for a UDP socket that is bound to `address` already. It takes the descriptor over.
  virtual std::unique_ptr<Socket> adopt(int descriptor, Address address) = 0;

  // Passes every socket bound from now on through `wrapper`, which may put something in its way.
  using SocketWrapper = std::function<std::unique_ptr<Socket>(std::unique_ptr<Socket>)>;
  virtual void wrap_sockets(SocketWrapper wrapper) = 0;
};

}  // namespace wick
