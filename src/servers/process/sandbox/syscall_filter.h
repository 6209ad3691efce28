// The system calls that jobs may not make: those that leave or rearrange the sandbox, and those that reach
// parts of Linux which namespaces do not divide.
#pragma once

#include <string>

#include "platform/linux/descriptor.h"
#include "wick/error.h"

namespace wick::process {

// Compiled once by the launcher, and loaded by each job.
class SyscallFilter {
 public:
  static Result<SyscallFilter> for_every_job();
  // Keeps a job on its cores. Its requests for others succeed and do nothing, since renderers insist on them.
  static Result<SyscallFilter> for_pinned_job();
  // For a job whose memory is measured without a cgroup. Secret memory passes for a mapped file.
  static Result<SyscallFilter> for_metered_job();
  // See raw_locks.h.
  static Result<SyscallFilter> for_raw_locks();

  SyscallFilter() = default;
  explicit SyscallFilter(std::string program) : program_(std::move(program)) {}

  // For this process and all that it starts.
  Result<void> load() const;
  // Gives the descriptor at which its calls wait. Inside a container that listens to calls itself, Linux
  // allows no second one, and they give `ENOSYS`.
  Result<Descriptor> load_with_listener() const;

 private:
  Result<int> install(unsigned flags) const;

  std::string program_;
};

}  // namespace wick::process
