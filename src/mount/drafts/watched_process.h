// A process of the mount's own pid namespace, whose end can be read even after it has gone.
//
// From 6.15 on, Linux gives the holder of a pidfd the exit status of any process, once its parent has
// collected it. Before that moment only /proc has it, and shows it to those who could trace the process.
#pragma once

#include "mount/drafts/processes.h"
#include "platform/linux/descriptor.h"

namespace wick::mount {

enum class End : uint8_t { unknown, clean, killed };

// What /proc shows of a thread's end. It is unknown while the thread runs.
End end_of(const Processes& processes, pid_t thread);

class WatchedProcess {
 public:
  WatchedProcess(const Processes& processes, pid_t process);

  End end() const;
  // For one that is exiting. Blocks until its parent has collected it, or until the deadline.
  End wait_for_end(Instant deadline) const;

 private:
  End collected_end() const;

  const Processes& processes_;
  pid_t process_;
  Descriptor handle_;
};

}  // namespace wick::mount
