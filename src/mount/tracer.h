// Learns how processes end that are not our children, and that tell the mount nothing as they do.
//
// Linux forgets a process's exit status once its parent has reaped it, but it tells a tracer first. So a
// thread of ours attaches with `ptrace`, and lets everything pass. It needs nothing newer than Linux 3.4.
#pragma once

#include <sys/types.h>

#include <memory>
#include <mutex>
#include <set>

namespace wick::mount {

// A process and its forks, each until it ends or runs another program. They are traced while this lives.
class Lineage {
 public:
  // The number is of our own pid namespace. Null if Linux refuses: a debugger may have the process, or Yama
  // may forbid it. Blocks the system thread.
  static std::shared_ptr<Lineage> trace(pid_t process);

  // Whether a signal has ended the process, or crashed one of its forks. True already while their memory is
  // being unmapped.
  bool killed() const;

 private:
  class Tracer;

  void note_death(pid_t process, int signal) const;

  pid_t first_ = 0;
  std::set<pid_t> members_;
  mutable bool killed_ = false;
  std::shared_ptr<void> traced_;
};

}  // namespace wick::mount
