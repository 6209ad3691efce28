// Linux would take 32 pages for each scattered tile of a mapping, only for the mount to decline them. So the
// library tells it not to, if the mount will read around the faults by itself.
#pragma once

#include <cerrno>

#include "preload/job_view.h"

namespace wick::preload {

// For what `mmap` has returned. It leaves `errno` as it was.
inline void* advise_on_mapping(void* address, size_t size, int protection, int flags, int descriptor) {
  constexpr size_t kSmallestAdvised = 2 << 20;  // A smaller file is soon fetched whole.
  if (address == MAP_FAILED || size < kSmallestAdvised || protection != PROT_READ ||
      (flags != MAP_SHARED && flags != MAP_PRIVATE))
    return address;
  const int saved = errno;
  if (struct statx file; identify(descriptor, "", file) && job_view.is_on_mount(file) &&
                         syscall(SYS_ioctl, descriptor, kTellOfMapping, 0) == 0)
    syscall(SYS_madvise, address, size, MADV_RANDOM);
  errno = saved;
  return address;
}

}  // namespace wick::preload
