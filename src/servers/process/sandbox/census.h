// One look in /proc at the processes of a sandbox: what each holds, and whether it is working.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>

namespace wick::process {

struct SeenProcess {
  pid_t parent = 0;
  std::string name;
  // Its standard input is a pipe, other than the job's own input. Some programs use a socket for that.
  bool reads_pipe = false;
  // A file of the name space that it has open for writing, unless that is a *log*. A log is appended to, or
  // is some process's standard error, and is no declared output.
  std::optional<std::string> written_file;
  bool feeds_pipe = false;  // It can write to a pipe that another of them reads.
  // The `written_file` of a process to which such pipes lead. A pipe that is some process's standard error is
  // a log, and so counts only on the way to a declared output.
  std::optional<std::string> fed_file;
  bool is_resting = true;  // Each thread is waiting for a time, for input or for another process.
  bool is_doomed = false;  // It has been sent SIGKILL.
  uint64_t switches = 0;   // This changes whenever a thread has run and gone back to sleep.
  uint64_t ticks = 0;      // Of processor time, with that of the children that have ended.
};

using Census = std::map<pid_t, SeenProcess>;

struct JobFiles {
  uint64_t input = 0;             // The inode number of the pipe that is the job's input.
  std::set<std::string> outputs;  // The last names of its declared outputs.
};

// For the keeper, which is left out, as are zombies. It asks the mount nothing.
Census take_census(const JobFiles& job);

}  // namespace wick::process
