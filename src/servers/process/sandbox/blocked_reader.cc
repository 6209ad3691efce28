#include "servers/process/sandbox/blocked_reader.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>
#include <filesystem>
#include <sstream>

#include "platform/linux/read_file.h"
#include "servers/process/sandbox/proc_folders.h"
#include "servers/process/sandbox/system.h"

namespace wick::process {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kMostWatched = 1 << 16;
constexpr uint64_t kIdleTicks = 5;  // Of 10 ms, between two looks.
constexpr int kIdleLooks = 6;

// Empty if the thread's memory cannot be read.
template <typename Item>
std::vector<Item> read_array(const fs::path& thread, uint64_t address, uint64_t count) {
  std::vector<Item> items(std::min(count, kMostWatched));
  const Descriptor memory(open((thread / "mem").c_str(), O_RDONLY | O_CLOEXEC));
  const ssize_t size = pread(memory.get(), items.data(), items.size() * sizeof(Item), address);
  items.resize(std::max<ssize_t>(size, 0) / sizeof(Item));
  return items;
}

std::vector<uint64_t> polled(const fs::path& thread, uint64_t address, uint64_t count) {
  std::vector<uint64_t> descriptors;
  for (const pollfd& each : read_array<pollfd>(thread, address, count)) {
    if ((each.events & (POLLIN | POLLRDNORM)) != 0) descriptors.push_back(each.fd);
  }
  return descriptors;
}

std::vector<uint64_t> selected(const fs::path& thread, uint64_t count, uint64_t address) {
  const std::vector<uint8_t> bits = read_array<uint8_t>(thread, address, (count + 7) / 8);
  std::vector<uint64_t> descriptors;
  for (uint64_t each = 0; each < std::min(count, 8 * bits.size()); ++each) {
    if ((bits[each / 8] >> each % 8 & 1) != 0) descriptors.push_back(each);
  }
  return descriptors;
}

std::vector<uint64_t> in_epoll(const fs::path& thread, uint64_t epoll) {
  std::istringstream lines(read_file(AT_FDCWD, thread / "fdinfo" / std::to_string(epoll)));
  std::vector<uint64_t> descriptors;
  for (std::string line; std::getline(lines, line);) {
    std::string label;
    uint64_t descriptor = 0;
    uint32_t events = 0;
    std::istringstream(line) >> label >> descriptor >> label >> std::hex >> events;
    if (line.starts_with("tfd:") && (events & EPOLLIN) != 0) descriptors.push_back(descriptor);
  }
  return descriptors;
}

// The descriptors from which the thread is waiting for something to read.
std::vector<uint64_t> awaited_by(const fs::path& thread, bool or_polling) {
  std::istringstream call(read_file(AT_FDCWD, thread / "syscall"));
  long number = -1;
  uint64_t first = 0;
  uint64_t second = 0;
  if (!(call >> number >> std::hex >> first >> second)) return {};
  if (number == SYS_read || number == SYS_readv || number == SYS_splice || number == SYS_tee) return {first};
  if (!or_polling) return {};
  switch (number) {
    case SYS_poll:
    case SYS_ppoll:
      return polled(thread, first, second);
    case SYS_select:
    case SYS_pselect6:
      return selected(thread, first, second);
    case SYS_epoll_wait:
    case SYS_epoll_pwait:
    case SYS_epoll_pwait2:
      return in_epoll(thread, first);
    case SYS_ioctl:
      return second == FIONREAD ? std::vector{first} : std::vector<uint64_t>();
    default:
      return {};
  }
}

bool is_reading(const fs::path& thread, const std::string& pipe_name, bool or_polling) {
  return std::ranges::any_of(awaited_by(thread, or_polling), [&](uint64_t descriptor) {
    // This avoids `stat`, which on a file of the name space may wait for the servers.
    std::error_code error;
    return fs::read_symlink(thread / "fd" / std::to_string(descriptor), error) == pipe_name;
  });
}

// As the links in /proc show it.
std::string name_of(int pipe) {
  struct stat status{};
  fstat(pipe, &status);
  return fmt::format("pipe:[{}]", status.st_ino);
}

// By all the processes, and the children that they have waited for.
uint64_t ticks_used(int proc) {
  constexpr int kFieldsBeforeTimes = 11;  // After the name.
  uint64_t total = 0;
  any_numbered_in(fmt::format("/proc/self/fd/{}", proc), [&](const fs::path& process) {
    if (process.filename() == "1") return false;  // The keeper, which may be busy measuring memory.
    const std::string text = read_file(AT_FDCWD, process / "stat");
    std::istringstream fields(text.substr(text.rfind(')') + 1));
    std::string skipped;
    for (int field = 0; field < kFieldsBeforeTimes; ++field) fields >> skipped;
    for (uint64_t field = 0, ticks = 0; field < 4 && fields >> ticks; ++field) total += ticks;
    return false;
  });
  return total;
}

}  // namespace

bool InputWatch::is_awaited(int proc, int pipe) {
  const uint64_t before = std::exchange(ticks_used_, ticks_used(proc));
  const bool idle = ticks_used_ >= before && ticks_used_ - before <= kIdleTicks;
  idle_looks_ = idle ? idle_looks_ + 1 : 0;
  return has_blocked_reader(proc, pipe, is_idle());
}

bool InputWatch::is_idle() const { return idle_looks_ >= kIdleLooks; }

bool is_testing(const fs::path& thread, int pipe) { return is_reading(thread, name_of(pipe), true); }

bool has_blocked_reader(int proc, int pipe, bool or_polling) {
  const std::string name = name_of(pipe);
  return any_numbered_in(fmt::format("/proc/self/fd/{}", proc), [&](const fs::path& process) {
    return any_numbered_in(process / "task",
                           [&](const fs::path& thread) { return is_reading(thread, name, or_polling); });
  });
}

}  // namespace wick::process
