// A program may pass any address to a system call, and gets EFAULT for a bad one. So the library touches a
// caller's memory only after Linux has, and otherwise passes the call on.
//
// The probes are futex calls that change nothing. A handler for SIGSEGV would be cheaper, but
// the program owns that signal.
#pragma once

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <climits>
#include <cstdint>
#include <cstring>
#include <string_view>

#include "preload/index_layout.h"

namespace wick::preload {

enum class Access : uint8_t { read, write };

// The rights are those of the whole page, so the probe may use the aligned word around the address.
inline bool allows(const void* address, Access access) {
  constexpr long kAddNothing = FUTEX_OP(FUTEX_OP_ADD, 0, FUTEX_OP_CMP_EQ, 0);
  const uintptr_t word = reinterpret_cast<uintptr_t>(address) & ~uintptr_t{3};
  uint32_t own = 0;
  const int saved = errno;
  const long result = access == Access::write
                          ? syscall(SYS_futex, &own, FUTEX_WAKE_OP_PRIVATE, 0L, 0L, word, kAddNothing)
                          : syscall(SYS_futex, word, FUTEX_CMP_REQUEUE_PRIVATE, 0L, 0L, &own, 0L);
  const bool reached = result >= 0 || errno == EAGAIN;
  errno = saved;
  return reached;
}

inline size_t rest_of_page(const void* address) {
  return kPageSize - reinterpret_cast<uintptr_t>(address) % kPageSize;
}

// Empty unless all of it can be read, and it is short enough for Linux.
inline std::string_view readable_path(const char* path) {
  for (size_t size = 0; size < PATH_MAX && allows(path + size, Access::read);) {
    const size_t rest = rest_of_page(path + size);
    const size_t more = strnlen(path + size, rest);
    size += more;
    if (more < rest) return {path, size < PATH_MAX ? size : 0};
  }
  return {};
}

// False, with nothing written, unless there is room for all of it.
inline bool copy_to_caller(void* out, const void* bytes, size_t size) {
  const char* start = static_cast<const char*>(out);
  for (size_t at = 0; at < size; at += rest_of_page(start + at)) {
    if (!allows(start + at, Access::write)) return false;
  }
  std::memcpy(out, bytes, size);
  return true;
}

}  // namespace wick::preload
