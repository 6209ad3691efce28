// Room for the log and the store on a disk that is filling up. Removing a file is itself a logged change, so
// a disk that was quite full could never be emptied.
//
// Once space runs low, a file of zeros claims some of what is left. Whenever the log or the store finds the
// disk full, a part of that file is given back.
#pragma once

#include <memory>

#include "platform/disk.h"
#include "wick/threads.h"

namespace wick::replica {

class Reserve {
 public:
  Reserve(Loop& loop, Disk& disk) : loop_(loop), disk_(disk), busy_(loop, 1) {}

  // Keeps the reserve topped up. Run it as a thread.
  [[noreturn]] void keep();
  // Call after a disk error, before trying again.
  void wait_out(const Error& error);
  // Whether what is left should go only to removals.
  bool running_out() const { return running_out_; }
  // What may go to things that only save time. It ends well before `running_out`, since erasing is slow.
  uint64_t spare_bytes() const { return spare_bytes_; }
  // The error that is being waited out, or nothing.
  std::string trouble() const { return loop_.now() < failing_until_ ? last_error_.message : ""; }
  // Whether that error is only a lack of space, so that what the disk holds can still be read.
  bool is_only_full() const { return last_error_.code == Code::no_space; }

 private:
  Result<void> top_up();
  Result<bool> release();
  Result<DiskFile*> file();

  Loop& loop_;
  Disk& disk_;
  Semaphore busy_;
  std::unique_ptr<DiskFile> file_;
  bool running_out_ = false;
  uint64_t spare_bytes_ = UINT64_MAX;
  Instant next_complaint_{};
  Error last_error_{Code::io};
  Instant failing_until_ = Instant::min();
};

}  // namespace wick::replica
