// How a service with a login of its own has a mount carry its instance's fence.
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

}  // namespace wick
