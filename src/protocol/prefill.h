// How a job's mount has Linux learn many names at once.
//
// Linux takes names only in answer to a request, and only a process inside the sandbox may make one. So a
// thread of the sandbox's keeper lists whichever folders the mount tells it to, over a packet socket. It
// first sends its thread id. Each packet to it is paths from the root, each ended by a NUL. It reads each
// folder from the start, again and again, until the answer leaves any offset but `kMoreToPrefill`.
#pragma once

#include <cstddef>
#include <cstdint>

namespace wick {

inline constexpr size_t kLargestPrefillOrder = 32 << 10;
inline constexpr int64_t kMoreToPrefill = 1;

}  // namespace wick
