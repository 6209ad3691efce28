// How a service with a login of its own has a mount carry its instance's fence, and report its locks.
#pragma once

#include <linux/ioctl.h>

#include <cstdint>

namespace wick {

struct InstanceNews {
  enum class Kind : uint32_t {
    took_port,
    released,  // No successor has had to fence it.
    ended,     // None of its handlers runs any more.
  };

  uint64_t processor = 0;  // These three are the fence.
  uint64_t epoch = 0;
  uint32_t slot = 0;
  Kind kind = Kind::took_port;
};

// An `ioctl` on any file or folder of a mount.
inline constexpr unsigned kTellOfInstance = _IOW('W', 0xc8, InstanceNews);

// Each holder of a claim is reported by itself.
struct LockReport {
  uint64_t claim = 0;
  uint64_t is_taken = 0;  // Otherwise the holder has let go.
};

// Likewise, with the caller's descriptor for the writing end of a pipe. The mount opens that too, and writes
// a `LockReport` for the locks that the caller has now, and for all that it or its descendants take.
inline constexpr unsigned kReportLocks = _IOW('W', 0xc9, int);

}  // namespace wick
