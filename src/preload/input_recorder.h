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
  void has_input() {
    const int saved = errno;
    last_reader_ = 0;
    if (struct statx pipe; input_is_pipe(pipe)) {
      const long process = syscall(SYS_getpid);
      timespec now = {};
      syscall(SYS_clock_gettime, CLOCK_BOOTTIME, &now);
      const long taker = process == its_maker_ && pipe.stx_ino == last_made_ ? kNobody : process;
      record({pipe.stx_mnt_id, pipe.stx_ino},
             {static_cast<uint64_t>(taker), static_cast<uint64_t>(now.tv_sec * 1'000'000'000 + now.tv_nsec)});
    }
    errno = saved;
  }

  // The parent counts too, since a script reads through the commands that it starts.
  void has_read_input() {
    const long process = syscall(SYS_getpid);
    if (last_reader_.exchange(process) == process) return;
    const int saved = errno;
    if (struct statx pipe; input_is_pipe(pipe)) {
      for (const uint64_t reader : {process, syscall(SYS_getppid)})
        record({pipe.stx_mnt_id, pipe.stx_ino, reader}, {});
    }
    errno = saved;
  }

 private:
  using Numbers = std::initializer_list<uint64_t>;
  using Text = std::array<char, 96>;

  static bool input_is_pipe(struct statx& file) {
    return identify(STDIN_FILENO, "", file, STATX_TYPE | STATX_INO | STATX_MNT_ID) &&
           (S_ISFIFO(file.stx_mode) || S_ISSOCK(file.stx_mode));
  }

  static void write_numbers(char* at, Text& text, Numbers numbers) {
    for (const uint64_t number : numbers) {
      at = std::to_chars(at, text.end() - 2, number).ptr;
      *at++ = ' ';
    }
  }

  static void record(Numbers name, Numbers contents) {
    Text path = {};
    char* end = std::ranges::copy(std::string_view(kInputRecordsPath), path.data()).out;
    *end = '/';
    write_numbers(end + 1, path, name);
    Text text = {' '};
    write_numbers(text.data(), text, contents);
    syscall(SYS_symlinkat, text.data(), AT_FDCWD, path.data());
  }

  std::atomic<long> last_reader_ = 0;
  std::atomic<uint64_t> last_made_ = 0;
  std::atomic<long> its_maker_ = 0;
};

inline constinit InputRecorder input_recorder;

}  // namespace wick::preload
