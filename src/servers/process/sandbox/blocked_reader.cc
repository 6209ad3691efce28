#include "servers/process/sandbox/blocked_reader.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <filesystem>
#include <sstream>

#include "platform/linux/read_file.h"
#include "servers/process/sandbox/system.h"

namespace wick::process {
namespace {

namespace fs = std::filesystem;

bool is_reading(const fs::path& thread, const std::string& pipe_name) {
  std::istringstream call(read_file(AT_FDCWD, thread / "syscall"));
  long number = -1;
  unsigned long descriptor = 0;
  if (!(call >> number >> std::hex >> descriptor)) return false;
  if (number != SYS_read && number != SYS_readv && number != SYS_splice && number != SYS_tee) return false;
  // This avoids `stat`, because the file may be in a mount that this same loop serves.
  std::error_code error;
  return fs::read_symlink(thread / "fd" / std::to_string(descriptor), error) == pipe_name;
}

// Entries come and go meanwhile, which is no error.
template <typename Test>
bool any_in(const fs::path& folder, Test test) {
  std::error_code error;
  for (fs::directory_iterator at(folder, error); at != fs::directory_iterator(); at.increment(error)) {
    if (std::atoi(at->path().filename().c_str()) > 0 && test(at->path())) return true;
  }
  return false;
}

}  // namespace

bool has_blocked_reader(int proc, int pipe) {
  struct stat status{};
  if (fstat(pipe, &status) != 0) return false;
  const std::string name = fmt::format("pipe:[{}]", status.st_ino);
  return any_in(fmt::format("/proc/self/fd/{}", proc), [&](const fs::path& process) {
    return any_in(process / "task", [&](const fs::path& thread) { return is_reading(thread, name); });
  });
}

}  // namespace wick::process
