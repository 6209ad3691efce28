// The resource limits that a job takes over from its submitter. The others follow from the size of a machine,
// or guard it, so the processor sets them.
#pragma once

#include <sys/resource.h>

#include <cstdint>

namespace wick {

struct PassedLimit {
  uint32_t resource;
  const char* unit;
};

inline constexpr PassedLimit kPassedLimits[] = {
    {RLIMIT_NOFILE, "open files"},       {RLIMIT_STACK, "bytes of stack"},
    {RLIMIT_CPU, "s of processor time"}, {RLIMIT_FSIZE, "bytes in a file"},
    {RLIMIT_DATA, "bytes of data"},      {RLIMIT_AS, "bytes of address space"}};

}  // namespace wick
