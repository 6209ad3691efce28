// One look in /proc at the processes of a sandbox: what each holds, and whether it is working.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <map>
#include <optional>
#include <string>

namespace wick::process {

struct SeenProcess {
  pid_t parent = 0;
  std::string name;
  // Its standard input is a pipe, other than the job's own input. Some programs use a socket for that.
  bool reads_pipe = false;
  // A file of the name space that it has open for writing, other than for appending or as a standard error.
  std::optional<std::string> written_file;
  bool is_resting = true;  // Each thread is waiting for a time, for input or for another process.
  bool is_doomed = false;  // It has been sent SIGKILL.
  uint64_t switches = 0;   // This changes whenever a thread has run and gone back to sleep.
  uint64_t ticks = 0;      // Of processor time, with that of the children that have ended.
};

using Census = std::map<pid_t, SeenProcess>;

// For the keeper, which is left out, as are zombies. It asks the mount nothing. `jobs_input` is the inode
// number of the pipe that is the job's input.
Census take_census(uint64_t jobs_input);

}  // namespace wick::process
