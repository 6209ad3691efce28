// A process that has closed a draft and kept it mapped. FUSE tells nothing of its end: the file's release
// comes later and names nobody, just as it does after `munmap`.
#pragma once

#include <memory>

#include "mount/tracer.h"
#include "platform/linux/descriptor.h"

namespace wick::mount {

class ProcFolder;

class Mapper {
 public:
  // `lost`: it could not be traced, and was reaped before Linux was asked how it ended.
  enum class Fate : uint8_t { well, lost, killed };

  // For a process that is waiting for the mount, by its number in `proc`. Blocks the system thread.
  Mapper(const ProcFolder& proc, pid_t process);

  bool traced() const { return lineage_ != nullptr; }
  Fate fate() const;

 private:
  pid_t process_;  // In our own pid namespace.
  std::shared_ptr<Lineage> lineage_;
  Descriptor untraced_;
};

}  // namespace wick::mount
