// Reads files under /proc. What is missing or forbidden reads as empty.
#pragma once

#include <dirent.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <charconv>
#include <climits>
#include <iterator>
#include <sstream>
#include <string>
#include <vector>

#include "platform/linux/descriptor.h"
#include "platform/linux/read_file.h"

namespace wick::mount {

// The number after `label` in a file of "Label:\tvalue" lines, or 0.
inline uint64_t field(std::string_view text, std::string_view label, int base = 10) {
  const size_t at = text.find(fmt::format("\n{}:\t", label));
  if (at == std::string_view::npos) return 0;
  text.remove_prefix(std::min(text.find_first_not_of(' ', at + label.size() + 3), text.size()));
  uint64_t value = 0;
  std::from_chars(text.begin(), text.end(), value, base);
  return value;
}

// A process gives up its memory just before it closes its files for the last time.
inline bool is_exiting(std::string_view status) { return !status.contains("\nVmSize:"); }
// `execve` closes files after it has dropped the old program, and before it has loaded the new one.
inline bool is_in_execve(std::string_view status) {
  return !is_exiting(status) && field(status, "VmExe") == 0;
}

struct FileIdentity {
  std::string device;  // MAJOR:MINOR
  uint64_t number = 0;
};

// For the file that a path leads to. Its file system is not asked, so this cannot hang on it.
inline FileIdentity identity_at(int folder, const std::string& path) {
  struct statx file = {};
  if (statx(folder, path.c_str(), AT_STATX_DONT_SYNC | AT_EMPTY_PATH, 0, &file) != 0) return {};
  return {fmt::format("{}:{}", file.stx_dev_major, file.stx_dev_minor), file.stx_ino};
}
inline std::string device_at(int folder, const std::string& path) { return identity_at(folder, path).device; }

class ProcFolder {
 public:
  explicit ProcFolder(int descriptor) : descriptor_(fcntl(descriptor, F_DUPFD_CLOEXEC, 0)) {}

  std::string read(pid_t process, std::string_view name) const {
    return wick::read_file(descriptor_.get(), fmt::format("{}/{}", process, name));
  }

  FileIdentity identity_of(pid_t process, std::string_view link) const {
    const std::string path = fmt::format("{}/{}", process, link);
    FileIdentity identity = identity_at(descriptor_.get(), path);
    if (identity.number != 0 || identity.device.empty()) return identity;
    // A plain user's node is outside its jobs' mounts, and `statx` tells such a process only the device.
    const Descriptor file(openat(descriptor_.get(), path.c_str(), O_PATH | O_CLOEXEC));
    identity.number =
        field(wick::read_file(AT_FDCWD, fmt::format("/proc/thread-self/fdinfo/{}", file.get())), "ino");
    return identity;
  }
  std::string device_of(pid_t process, std::string_view link) const {
    return device_at(descriptor_.get(), fmt::format("{}/{}", process, link));
  }

  // Opens the same nameless pipe, for writes that do not block. This process may have more authority than
  // that one, so nothing else is opened.
  Descriptor pipe_written_by(pid_t process, int descriptor) const {
    const std::string link = fmt::format("{}/fd/{}", process, descriptor);
    const Descriptor found(openat(descriptor_.get(), link.c_str(), O_PATH | O_CLOEXEC));
    const std::string own = fmt::format("/proc/thread-self/fd/{}", found.get());
    const std::string info = read(process, fmt::format("fdinfo/{}", descriptor));
    std::array<char, PATH_MAX + 1> name = {};
    std::ignore = readlink(own.c_str(), name.data(), PATH_MAX);
    if (name.data() != fmt::format("pipe:[{}]", field(info, "ino")) ||
        (field(info, "flags", 8) & O_ACCMODE) != O_WRONLY)
      return {};
    return Descriptor(open(own.c_str(), O_WRONLY | O_NONBLOCK | O_CLOEXEC));
  }

  // The string at that address of the process's memory.
  std::string string_at(pid_t process, uint64_t address) const {
    const Descriptor memory(
        openat(descriptor_.get(), fmt::format("{}/mem", process).c_str(), O_RDONLY | O_CLOEXEC));
    std::array<char, PATH_MAX + 1> text = {};
    std::ignore = pread(memory.get(), text.data(), PATH_MAX, static_cast<off_t>(address));
    return text.data();
  }

  // Whether Linux shows this process what it shows only to those who could trace the other.
  bool may_inspect(pid_t process) const {
    char first = 0;
    return readlinkat(descriptor_.get(), fmt::format("{}/ns/user", process).c_str(), &first, 1) > 0;
  }

  std::vector<std::string> list(const std::string& path) const {
    std::vector<std::string> names;
    DIR* folder = fdopendir(openat(descriptor_.get(), path.c_str(), O_RDONLY | O_CLOEXEC));
    if (folder == nullptr) return names;
    while (const dirent* entry = readdir(folder)) {
      if (entry->d_name[0] != '.') names.emplace_back(entry->d_name);
    }
    closedir(folder);
    return names;
  }

  // The processes or threads in a folder.
  std::vector<pid_t> numbers(const std::string& path) const {
    std::vector<pid_t> found;
    for (const std::string& name : list(path)) {
      pid_t number = 0;
      if (std::from_chars(name.data(), name.data() + name.size(), number).ec == std::errc())
        found.push_back(number);
    }
    return found;
  }

  std::vector<pid_t> children(pid_t process, pid_t thread) const {
    std::istringstream text(read(process, fmt::format("task/{}/children", thread)));
    return {std::istream_iterator<pid_t>(text), {}};
  }

 private:
  Descriptor descriptor_;
};

}  // namespace wick::mount
