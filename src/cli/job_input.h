// This process's standard input, as a job's.
//
// What the command does not read must stay for the next reader, as in a `while read` loop. So the first piece
// is only looked at, and is taken once the command has read it all. From then on the input is streamed ahead.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <string>

#include "wick/linux_loop.h"
#include "wick/threads.h"

namespace wick::cli {

class JobInput {
 public:
  // With `replayed`, all of it is kept, for several attempts to read.
  JobInput(LinuxLoop& loop, bool replayed);

  // The input that could be read without waiting, which is submitted with the job.
  const std::string& start() const { return kept_; }
  bool ended() const { return ended_; }

  // As `InputSource`.
  Result<std::string> at(uint64_t offset);
  // Leaves the input just after the bytes that the command read, if it can still be put there.
  void leave_at(uint64_t offset);

 private:
  Result<void> read_more();
  void take_peeked(size_t size);

  LinuxLoop& loop_;
  bool replayed_;
  mode_t type_ = 0;
  off_t origin_ = 0;  // If the input is a file, its offset when the command began.
  std::string kept_;
  size_t peeked_ = 0;  // This many bytes of `kept_` have been read without being consumed from the input.
  uint64_t dropped_ = 0;
  bool ended_ = false;
  Semaphore reading_;
};

}  // namespace wick::cli
