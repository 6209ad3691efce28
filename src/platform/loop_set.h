// Several loops of one process, which share nothing but one UDP address and the tasks that they post to each
// other. On Linux each has a system thread. In the simulator they take turns, in an order that the seed
// decides.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "platform/socket.h"
#include "wick/loop.h"

namespace wick {

// Which loop a datagram is for. A label of 16 bits in it chooses a range of loops, and 32 other bits choose
// within the range. Both are big-endian. A datagram that is too short to have them is for loop 0.
struct Steering {
  struct Range {
    uint32_t first = 0;
    uint32_t count = 1;
  };

  size_t loop_for(std::span<const uint8_t> datagram) const;

  uint32_t label_offset = 0;
  uint32_t spread_offset = 0;  // After the label.
  std::map<uint16_t, Range> by_label = {};
  Range otherwise = {};
  uint8_t unsteered = 0;  // A datagram whose first byte has any of these bits is for loop 0 too.
};

// Loop 0 is the one that made the set. Until `start`, it may also make things on the others.
class LoopSet {
 public:
  // Makes a set with that many loops in all.
  using Maker = std::function<Result<std::unique_ptr<LoopSet>>(size_t size)>;

  virtual ~LoopSet() = default;

  virtual size_t size() const = 0;
  virtual Loop& loop(size_t index) = 0;

  // A socket for each loop, all at one address. Each may send, and receives what `steering` gives its loop.
  // They must last until `stop`.
  Result<std::vector<std::unique_ptr<Socket>>> bind(Address address, const Steering& steering);

  virtual void start() = 0;
  // From any loop. The tasks that one loop posts to another run in order, and must not block.
  virtual void post(size_t to, Task task) = 0;
  // Ends the other loops, each after the tasks that loop 0 has posted to it, and then after `last`. Tasks for
  // loop 0 that have not run are dropped. It does not block as a Wick thread does, so destructors may call
  // it.
  virtual void stop(const std::function<void(size_t index)>& last) = 0;

 protected:
  // As `bind`, except that a datagram may arrive at the wrong socket.
  virtual Result<std::vector<std::unique_ptr<Socket>>> bind_roughly(Address address,
                                                                    const Steering& steering) = 0;
};

}  // namespace wick
