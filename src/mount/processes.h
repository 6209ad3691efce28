// What FUSE does not tell about the process behind a request, read from /proc.
//
// A process that is in `execve` closes files while holding a lock that much of its /proc folder needs. So
// only `status` and `children`, which take no lock, are read on the loop while it may be in that state.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <memory>
#include <optional>

#include "wick/linux_loop.h"

namespace wick::mount {

class ProcFolder;

// A process that a signal is ending.
struct Death {
  pid_t process = 0;
  int signal = 0;
  pid_t parent = 0;
  bool in_background = false;  // A shell started it with `&`.
  bool only_forked = false;    // It still ran its parent's program.
  bool over = false;           // Its files and mappings have all gone.
};

std::optional<Death> death_of(const ProcFolder& proc, pid_t thread);
// Programs end their helpers with these, and a pipeline ends its earlier commands with SIGPIPE.
bool is_dismissal(int signal);

// It has run no program of its own.
bool has_only_forked(const ProcFolder& proc, pid_t process);

class Processes {
 public:
  Processes(LinuxLoop& loop, int proc_descriptor);

  // The process that a thread belongs to; the thread itself if that is unknown.
  pid_t process_of(pid_t thread) const;
  // Whether the thread has been told to end. Other signals never interrupt calls on a local disk, and
  // programs count on that.
  bool told_to_end(pid_t thread) const;
  // Asleep, stopped or gone, so not in the middle of acting on an answer.
  bool at_rest(pid_t thread) const;

  LinuxLoop& loop() const { return loop_; }
  // Shared with searches that run on threads of their own.
  const std::shared_ptr<const ProcFolder>& folder() const { return folder_; }

 private:
  LinuxLoop& loop_;
  std::shared_ptr<const ProcFolder> folder_;
};

}  // namespace wick::mount
