// When a new or emptied file stops being private, and what a death does to it.
//
// This rests on four facts about a thread that is waiting for the mount's answer: which process it is,
// whether a signal is ending it, whether it keeps another copy of the descriptor, and whether the file is its
// standard error. Where Linux hides one, the file is published, as a local disk would keep it.
#pragma once

#include "mount/files/process_facts.h"
#include "mount/files/writing.h"

namespace wick::mount {

class Privacy {
 public:
  Privacy(Loop& loop, const ProcessFacts& processes) : loop_(loop), processes_(processes) {}

  // Makes the file a log if it may be this writer's standard error.
  void note_write(Inode& file, pid_t thread) const;
  // For a close of a private file or a declared output. Ends its privacy, or decides its fate, or does
  // neither.
  void note_close(Inode& file, pid_t thread, bool is_output);

  // Whether the closer of a new log has written nothing, and has only moved its descriptor, as a shell does.
  bool puts_log_in_place(Inode& file, pid_t thread) const;

 private:
  bool keeps_copy(Inode& file, pid_t thread, const Closer& closer) const;
  void watch_for_standard_error(Inode& file, pid_t process);
  Fate fate_after(int signal, bool is_opener, bool is_output) const;

  Loop& loop_;
  const ProcessFacts& processes_;
  Threads watches_{loop_};
};

}  // namespace wick::mount
