// The filters among the processes that a command has left behind, such as the `tee` of `exec > >(tee log)`.
// They are told from the others by what they hold, and not by what they are doing.
//
// A filter's parent has gone, and so has whoever was feeding it. So its input has ended or been closed, or is
// kept open only by processes that were started after it. And it still has something to lose: unread input,
// the job's output, or a file of the name space, which a subshell may yet open. Its children and its readers
// go with it.
//
// Background processes inherit such inputs too. So one with nothing left to read is no filter if the records
// prove that it was never given a pipe, and has taken nothing from one. Where they show nothing, it is one.
#pragma once

#include <sys/types.h>

#include <array>
#include <cstdint>
#include <string>
#include <vector>

namespace wick::process {

// The inode numbers of the pipes that are the job's own input, output and errors.
using JobStreams = std::array<uint64_t, 3>;

struct Filters {
  std::vector<pid_t> members;
  std::vector<pid_t> others;   // The rest of the job's processes.
  bool awaits_others = false;  // One of those keeps a filter's input from ending.
  bool has_draft = false;      // They are writing a file of the name space, other than by appending.
  uint64_t unread = 0;         // Bytes of their input.
  std::string name;            // Of one of them.
};

// For the keeper. A process that is just starting may be taken for a filter, until the next look.
Filters find_filters(const JobStreams& streams);

}  // namespace wick::process
