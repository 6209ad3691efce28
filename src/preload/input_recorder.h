// Makes the records of input_records.h. Each function leaves `errno` as it was.
#pragma once

#include <poll.h>
#include <sys/ioctl.h>
#include <sys/resource.h>

#include <array>
#include <atomic>
#include <charconv>
#include <optional>

#include "preload/input_records.h"
#include "preload/job_view.h"

namespace wick::preload {

class InputRecorder {
 public:
  void made_pipe(int exit) {
    const KeptErrno kept;
    if (struct statx pipe; identify(exit, "", pipe)) {
      last_made_ = pipe.stx_ino;
      its_maker_ = own_id();
    }
  }

  void started_program() {
    const KeptErrno kept;
    const std::optional<Pipe> pipe = input_pipe();
    if (!pipe || !was_given_to_another(*pipe)) return;
    const bool is_spent = input_is_spent();
    if (const auto last = is_spent ? number_in("/proc/sys/kernel/ns_last_pid") : std::nullopt)
      record(path_of(kSpent, *pipe, kNobody), {*last, now()});
    const Text path = path_of(kInherited, *pipe, own_id());
    // Linux does not count what is received from a socket.
    if (has_had_children() || (pipe->is_socket && !is_spent)) {
      record(path, {});
    } else if (is_spent) {
      record(path, {kAnyCount});
    } else {
      record_count(path);
    }
  }

  void replaced_input() {
    const KeptErrno kept;
    last_reader_ = 0;
    if (const std::optional<Pipe> pipe = input_pipe()) was_given_to_another(*pipe);
  }

  // This shows what the count cannot: a read before the process's first program, or a splice. The parent
  // counts too, since a script reads through the commands that it starts.
  void has_read_input() {
    const uint64_t process = own_id();
    if (last_reader_.exchange(process) == process) return;
    const KeptErrno kept;
    if (const std::optional<Pipe> pipe = input_pipe()) {
      record(path_of(kRead, *pipe, process), {});
      record(path_of(kRead, *pipe, syscall(SYS_getppid)), {});
    }
  }

  // For a call in which the C library reads files of its own.
  auto without_counting(auto call) {
    const bool is_counted = count_ != 0 && count_ + kPeekSize == bytes_read() && counted_process_ == own_id();
    const auto result = call();
    const KeptErrno kept;
    count_ = 0;
    if (is_counted) {
      syscall(SYS_unlinkat, AT_FDCWD, count_path_.data(), 0);
      record_count(count_path_);
    }
    return result;
  }

 private:
  using Numbers = std::initializer_list<uint64_t>;
  using Text = std::array<char, 96>;

  // This much of a file holds its first number.
  static constexpr size_t kPeekSize = 32;

  struct KeptErrno {
    ~KeptErrno() { errno = value; }
    int value = errno;
  };

  struct Pipe {
    uint64_t mount;
    uint64_t inode;
    bool is_socket;
  };

  static uint64_t own_id() { return syscall(SYS_getpid); }

  static uint64_t now() {
    timespec time = {};
    syscall(SYS_clock_gettime, CLOCK_BOOTTIME, &time);
    return time.tv_sec * 1'000'000'000 + time.tv_nsec;
  }

  static std::optional<Pipe> input_pipe() {
    struct statx file;
    if (!identify(STDIN_FILENO, "", file, STATX_TYPE | STATX_INO | STATX_MNT_ID)) return std::nullopt;
    if (!S_ISFIFO(file.stx_mode) && !S_ISSOCK(file.stx_mode)) return std::nullopt;
    return Pipe{file.stx_mnt_id, file.stx_ino, S_ISSOCK(file.stx_mode)};
  }

  static bool input_is_spent() {
    pollfd state{STDIN_FILENO, POLLRDHUP, 0};
    int unread = 0;
    return syscall(SYS_poll, &state, 1, 0) == 1 && syscall(SYS_ioctl, STDIN_FILENO, FIONREAD, &unread) == 0 &&
           unread == 0;
  }

  static bool has_had_children() {
    rusage usage = {};
    return syscall(SYS_getrusage, RUSAGE_CHILDREN, &usage) != 0 || usage.ru_minflt != 0;
  }

  static std::optional<uint64_t> first_number(const Text& text) {
    std::optional<uint64_t> number;
    for (const char letter : text) {
      if (letter >= '0' && letter <= '9') {
        number = number.value_or(0) * 10 + (letter - '0');
      } else if (number) {
        break;
      }
    }
    return number;
  }

  static std::optional<uint64_t> number_in(const char* path) {
    const KeptErrno kept;
    const long file = syscall(SYS_openat, AT_FDCWD, path, O_RDONLY | O_CLOEXEC);
    if (file < 0) return std::nullopt;
    Text text = {};
    syscall(SYS_read, file, text.data(), kPeekSize);
    syscall(SYS_close, file);
    return first_number(text);
  }

  // By this thread, including this look. The keeper asks for the whole process's, so another thread's reading
  // shows.
  static uint64_t bytes_read() { return number_in("/proc/thread-self/io").value_or(0) + kPeekSize; }

  // If nobody has had the pipe, this records that the caller was given it.
  bool was_given_to_another(const Pipe& pipe) {
    const Text path = path_of(kGiven, pipe, kNobody);
    const uint64_t process = own_id();
    if (Text text = {}; syscall(SYS_readlinkat, AT_FDCWD, path.data(), text.data(), text.size()) > 0)
      return first_number(text) != uint64_t{kNobody} && first_number(text) != process;
    return !record(path, {process == its_maker_ && pipe.inode == last_made_ ? kNobody : process, now()});
  }

  void record_count(const Text& path) {
    const uint64_t count = bytes_read();
    count_path_ = path;
    counted_process_ = own_id();
    count_ = record(path, {count}) ? count : 0;
  }

  static void write_numbers(char* at, Text& text, Numbers numbers) {
    for (const uint64_t number : numbers) {
      at = std::to_chars(at, text.end() - 2, number).ptr;
      *at++ = ' ';
    }
  }

  static Text path_of(InputRecord kind, const Pipe& pipe, uint64_t process) {
    Text path = {};
    char* end = std::ranges::copy(std::string_view(kInputRecordsPath), path.data()).out;
    *end = '/';
    write_numbers(end + 1, path, {kind, pipe.mount, pipe.inode, process});
    return path;
  }

  static bool record(const Text& path, Numbers contents) {
    Text text = {' '};
    write_numbers(text.data(), text, contents);
    return syscall(SYS_symlinkat, text.data(), AT_FDCWD, path.data()) == 0;
  }

  std::atomic<uint64_t> last_reader_ = 0;
  std::atomic<uint64_t> last_made_ = 0;
  std::atomic<uint64_t> its_maker_ = 0;

  // The count that this program has recorded, or 0 if it has none or has read more since.
  std::atomic<uint64_t> count_ = 0;
  uint64_t counted_process_ = 0;
  Text count_path_ = {};
};

inline constinit InputRecorder input_recorder;

}  // namespace wick::preload
