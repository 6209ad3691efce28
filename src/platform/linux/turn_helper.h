// The threads that make Linux take a file's lock for a mount: see mount/freshness/kernel_turns.h.
//
// They work for a packet socket. Each `TurnOrder` has one of them set the file's access time to the order's
// token, and the order is sent back once that call has returned.
#pragma once

#include <array>
#include <cstdint>
#include <functional>

#include "platform/linux/descriptor.h"

namespace wick {

struct TurnOrder {
  int64_t token = 0;
  uint64_t inode_number = 0;
  std::array<char, 64> path = {};  // From the mount's root, and ended by a NUL.
};

// Makes the order's call on the file at that path. False if it fails. Blocks the system thread.
bool make_turn_call(const TurnOrder& order, int folder, const char* path);

// Gives the mount's end of the socket, whose closing ends the threads. `carry_out` runs on several at once.
// They inherit no descriptor, so that one which Linux holds up cannot keep a killed mount's connection open.
Result<Descriptor> start_turn_helper(std::function<void(const TurnOrder&)> carry_out);

}  // namespace wick
