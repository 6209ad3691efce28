// The numbers that process servers, the run service and their clients agree on.
#pragma once

#include <cstddef>
#include <cstdint>

#include "wick/time.h"

namespace wick {

inline constexpr uint64_t kPoolObject = 1;   // Starts and stops attempts. Only the run service holds it.
inline constexpr uint64_t kSpawnObject = 2;  // Makes processes and segments. Users are given it with `w`.
// An attempt's process is numbered by its epoch, which lies between these two. The process server numbers
// its other objects from the second.
inline constexpr uint64_t kFirstEpoch = uint64_t{1} << 40;
inline constexpr uint64_t kFirstOwnObject = uint64_t{1} << 63;

inline constexpr Duration kPulseInterval = 2s;
inline constexpr Duration kInputPulse = 5s;
inline constexpr Duration kLongestInputWait = 30s;
// Whoever has found an attempt running may act for it for this long from when they asked. The run service
// waits as long before it records an ending that leaves calls in doubt.
inline constexpr Duration kAttemptLease = 1s;
inline constexpr uint32_t kMaxSlots = 4096;
// The fences of spawned processes have slots of their own.
inline constexpr uint32_t kFirstSpawnedSlot = 2 * kMaxSlots;
inline constexpr uint32_t kSpawnedSlots = 1024;

// For each of a process's two streams.
inline constexpr size_t kInlineLog = 8 << 10;
inline constexpr size_t kLogLimit = 16 << 20;
inline constexpr size_t kMostOutputAtOnce = 1 << 20;  // Of each stream, in one reply.
inline constexpr size_t kMaxLogPieces = 32;           // In one call.

}  // namespace wick
