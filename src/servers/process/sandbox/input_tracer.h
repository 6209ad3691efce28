// A program that tests its input without blocking is never found in that call. So a helper process traces the
// calls of a job that is idle, and whose `wick run` has gone. That interrupts a call as a pause and a resume
// do.
#pragma once

#include <sys/types.h>

namespace wick::process {

// For the keeper.
class InputTracer {
 public:
  // Whether a process has been seen testing the pipe since the last `forget`. If not, the tracing goes on for
  // a while.
  bool has_seen_test(int pipe);
  void forget() { seen_ = false; }
  // For each child that the keeper has reaped.
  void note_exit(pid_t pid, int status);
  // The helper ends soon.
  void stop() const;

 private:
  pid_t helper_ = 0;
  bool seen_ = false;
};

}  // namespace wick::process
