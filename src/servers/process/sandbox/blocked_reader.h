// Linux does not tell a pipe's writer that somebody waits for it, so this asks what each thread is doing.
#pragma once

#include <cstdint>
#include <filesystem>

namespace wick::process {

// Whether a thread listed in the folder `proc` is in a read of the pipe or, with `or_polling`, is blocked in
// a `poll`, `select` or `epoll_wait` that includes it.
bool has_blocked_reader(int proc, int pipe, bool or_polling = false);

// Whether the thread, a folder in /proc, is in a call that reads the pipe or asks if it could.
bool is_testing(const std::filesystem::path& thread, int pipe);

// Programs such as ffmpeg poll their input without needing any, so polling counts only in a job that has been
// doing nothing else.
class InputWatch {
 public:
  // Ask every few seconds.
  bool is_awaited(int proc, int pipe);
  bool is_idle() const;

 private:
  uint64_t ticks_used_ = 0;
  int idle_looks_ = 0;
};

}  // namespace wick::process
