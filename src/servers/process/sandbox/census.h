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
  // is some process's standard error.
  std::optional<std::string> written_file;
  bool is_awaited = false;  // It or an ancestor does one of those two.

  // A file with a declared output's name that it has open for writing.
  std::optional<std::string> held_output;
  std::set<uint64_t> held_outputs;  // The inode numbers of all such files.
  bool holds_it_as_stream = true;   // Each such file is its standard output or error.
  // These four are only for one that is not awaited. A *stage* can write to a pipe that an awaited one
  // reads, other than the pipe which the command gave its own output to.
  bool is_stage = false;
  std::optional<std::string> fed_output;  // The `held_output` to which such pipes lead.
  std::optional<std::string> fed_file;    // Likewise a `written_file`, if it is a stage of that pipeline.
  bool may_add_to_result = false;         // It reaches an output in any way, or a `written_file` as a stage.

  uint64_t started = 0;    // In clock ticks.
  bool is_resting = true;  // Each thread is waiting for a time, for input or for another process.
  bool is_asleep = false;  // One of them waits only for a time.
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
