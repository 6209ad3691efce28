#include "cli/job_input.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>

#include "platform/linux/descriptor.h"

namespace wick::cli {
namespace {

constexpr size_t kStartSize = 16 << 10;
constexpr size_t kPieceSize = 256 << 10;
constexpr size_t kMaxReplayed = 64 << 20;

bool is_readable() {
  pollfd input{STDIN_FILENO, POLLIN, 0};
  return poll(&input, 1, 0) == 1;
}

// Whether the input has ended, so that all its bytes can be read without waiting.
bool is_complete(mode_t type) {
  pollfd input{STDIN_FILENO, POLLRDHUP, 0};
  return type == S_IFREG || poll(&input, 1, 0) == 1;
}

// For a file, FIONREAD would give only the low 32 bits.
off_t bytes_waiting() {
  if (struct stat status{}; fstat(STDIN_FILENO, &status) == 0 && S_ISREG(status.st_mode))
    return status.st_size - lseek(STDIN_FILENO, 0, SEEK_CUR);
  int count = -1;
  ioctl(STDIN_FILENO, FIONREAD, &count);
  return count;
}

// Reading the terminal from the background would stop this process.
bool in_background() {
  const pid_t foreground = tcgetpgrp(STDIN_FILENO);
  return foreground != -1 && foreground != getpgrp();
}

// Reads standard input without consuming the bytes.
ssize_t peek(mode_t type, off_t origin, std::string& piece) {
  if (type == S_IFREG) return pread(STDIN_FILENO, piece.data(), piece.size(), origin);
  if (type == S_IFSOCK) return recv(STDIN_FILENO, piece.data(), piece.size(), MSG_PEEK | MSG_DONTWAIT);
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) return -1;
  const Descriptor copy(ends[0]);
  const Descriptor entrance(ends[1]);
  fcntl(entrance.get(), F_SETPIPE_SZ, fcntl(STDIN_FILENO, F_GETPIPE_SZ));
  const ssize_t size = tee(STDIN_FILENO, entrance.get(), piece.size(), SPLICE_F_NONBLOCK);
  return size > 0 ? read(copy.get(), piece.data(), piece.size()) : size;
}

}  // namespace

JobInput::JobInput(LinuxLoop& loop, bool replayed) : loop_(loop), replayed_(replayed), reading_(loop, 1) {
  if (struct stat status{}; fstat(STDIN_FILENO, &status) == 0) type_ = status.st_mode & S_IFMT;
  if (type_ == S_IFREG) origin_ = lseek(STDIN_FILENO, 0, SEEK_CUR);
  // An error can be ignored here, since `at` will meet it again.
  if (isatty(STDIN_FILENO) != 1 && is_readable()) std::ignore = read_more();
}

void JobInput::take_peeked(size_t size) {
  std::string taken(std::min(size, std::exchange(peeked_, 0)), '\0');
  if (!taken.empty() && is_readable()) std::ignore = read(STDIN_FILENO, taken.data(), taken.size());
}

Result<void> JobInput::read_more() {
  const bool first = kept_.empty() && dropped_ == 0;
  const bool peeking = first && (type_ == S_IFREG || type_ == S_IFIFO || type_ == S_IFSOCK);
  const bool complete = peeking && is_complete(type_);
  std::string piece(first ? kStartSize : kPieceSize, '\0');
  const ssize_t size = peeking ? peek(type_, origin_, piece) : read(STDIN_FILENO, piece.data(), piece.size());
  if (size < 0 && (errno == EINTR || errno == EAGAIN)) return {};
  if (size < 0 && errno != EBADF) return system_error("cannot read the standard input");
  ended_ = size <= 0 || (complete && size == bytes_waiting());
  if (size > 0) kept_.append(piece, 0, static_cast<size_t>(size));
  if (peeking) peeked_ = kept_.size();
  return {};
}

// Others may share the offset and have read on, so it moves only by what this command has read or taken.
void JobInput::leave_at(uint64_t offset) {
  if (peeked_ > 0) return take_peeked(offset);
  const uint64_t taken = dropped_ + kept_.size();
  if (type_ == S_IFREG && taken > offset) lseek(STDIN_FILENO, -static_cast<off_t>(taken - offset), SEEK_CUR);
}

Result<std::string> JobInput::at(uint64_t offset) {
  if (offset < dropped_) return fail(Code::invalid, "the job started again, but its input has been used up");
  // A processor that turns out to be unable to start the command may have been sent the first pieces.
  if (!replayed_ && offset > 4 * kPieceSize) kept_.erase(0, offset - std::exchange(dropped_, offset));
  const auto missing = [&] { return !ended_ && offset == dropped_ + kept_.size(); };
  while (missing()) {
    const Semaphore::Held only_reader = reading_.acquire();
    if (!missing()) break;
    if (kept_.size() > kMaxReplayed) {
      return fail(Code::too_large,
                  "with frames or retries, the input takes at most 64 MiB; put it in a file");
    }
    take_peeked(peeked_);
    if (in_background()) {
      loop_.sleep_for(200ms);
    } else if (is_readable()) {
      WICK_TRY(read_more());
    } else {
      loop_.wait_readable(STDIN_FILENO);
    }
  }
  return kept_.substr(offset - dropped_, kPieceSize);
}

}  // namespace wick::cli
