// Makes the records of input_records.h. Each function leaves `errno` as it was.
#pragma once

#include <array>
#include <atomic>
#include <charconv>

#include "preload/input_records.h"
#include "preload/job_view.h"

namespace wick::preload {

class InputRecorder {
 public:
  void made_pipe(int exit) {
    const int saved = errno;
    if (struct statx pipe; identify(exit, "", pipe)) {
      last_made_ = pipe.stx_ino;
      its_maker_ = syscall(SYS_getpid);
    }
    errno = saved;
  }

  // For when a program starts, and whenever its standard input has been replaced.
  void has_input() const {
    const int saved = errno;
    if (struct statx file; identify(STDIN_FILENO, "", file, STATX_TYPE | STATX_INO | STATX_MNT_ID) &&
                           (S_ISFIFO(file.stx_mode) || S_ISSOCK(file.stx_mode))) {
      record(file);
    }
    errno = saved;
  }

 private:
  using Text = std::array<char, 64>;

  static void write_pair(char* at, Text& text, uint64_t first, uint64_t second) {
    at = std::to_chars(at, text.end() - 2, first).ptr;
    *at = ' ';
    *std::to_chars(at + 1, text.end() - 1, second).ptr = '\0';
  }

  void record(const struct statx& pipe) const {
    Text path;
    char* name = std::ranges::copy(std::string_view(kInputRecordsPath), path.data()).out;
    *name = '/';
    write_pair(name + 1, path, pipe.stx_mnt_id, pipe.stx_ino);
    const long process = syscall(SYS_getpid);
    timespec now = {};
    syscall(SYS_clock_gettime, CLOCK_BOOTTIME, &now);
    Text text;
    write_pair(text.data(), text, process == its_maker_ && pipe.stx_ino == last_made_ ? kNobody : process,
               now.tv_sec * 1'000'000'000 + now.tv_nsec);
    syscall(SYS_symlinkat, text.data(), AT_FDCWD, path.data());
  }

  std::atomic<uint64_t> last_made_ = 0;
  std::atomic<long> its_maker_ = 0;
};

inline constinit InputRecorder input_recorder;

}  // namespace wick::preload
