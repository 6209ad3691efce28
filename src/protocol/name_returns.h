// How a job's mount takes back the names that it has let Linux keep.
//
// A name's timeout is replaced whenever Linux asks for it again, and only a process inside the sandbox can
// cause that. So the sandbox's keeper starts a thread for each packet that it gets on a packet socket. That
// thread sends a `ReturnerNews` before its first call and after its last.
//
// A packet is a list of steps. Each is a `ReturnStep` and a text, ended by a NUL.
#pragma once

#include <sys/types.h>

#include <cstddef>
#include <cstdint>

namespace wick {

inline constexpr size_t kLargestReturnOrder = 64 << 10;

enum class ReturnStep : char {
  // A path from the root. It lists that folder as protocol/prefill.h says, which needs the folder's lock.
  list = 'l',
  // A path from the root, for the steps that follow.
  enter = 'e',
  // A name. It asks for its attributes, which the mount refuses with ESTALE. Linux then looks the name up
  // again, without any lock.
  ask = 'a',
};

struct ReturnerNews {
  pid_t thread = 0;
  uint32_t has_ended = 0;
};

}  // namespace wick
