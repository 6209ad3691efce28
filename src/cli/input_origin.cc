#include "cli/input_origin.h"

#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>

#include "platform/linux/read_file.h"

namespace wick::cli {
namespace {

namespace fs = std::filesystem;

fs::path folder_of(pid_t process) { return "/proc/" + std::to_string(process); }

// It is 0 if there is none to be seen.
pid_t parent_of(pid_t process) {
  constexpr std::string_view kLabel = "\nPPid:";
  const std::string status = read_file(AT_FDCWD, folder_of(process) / "status");
  const size_t at = status.find(kLabel);
  return at == std::string::npos ? 0 : std::atoi(&status[at + kLabel.size()]);
}

// A script may run the command for each line of the pipe.
bool is_wrapper(pid_t process) {
  const std::string own = '\0' + read_file(AT_FDCWD, "/proc/self/cmdline");
  const std::string words = read_file(AT_FDCWD, folder_of(process) / "cmdline");
  if (!words.ends_with(own)) return false;
  const size_t second = words.find('\0') + 1;
  std::error_code error;
  return second > words.size() - own.size() ||
         fs::file_size(folder_of(process) / "cwd" / &words[second], error) == 0 || error;
}

// As far as this one process shows.
InputOrigin origin_by(pid_t process, const fs::path& input, bool wraps = false) {
  InputOrigin origin = InputOrigin::pipeline;
  std::error_code error;
  for (fs::directory_iterator at(folder_of(process) / "fd", error), end; at != end; at.increment(error)) {
    std::error_code refusal;
    const fs::path file = fs::read_symlink(at->path(), refusal);
    if (refusal == std::errc::permission_denied) return InputOrigin::hidden;
    if (file != input || (wraps && at->path().filename() == "0")) continue;
    if (at->path().filename() == "0") return InputOrigin::inherited;
    const bool reads = (at->symlink_status(refusal).permissions() & fs::perms::owner_read) != fs::perms::none;
    if (origin != InputOrigin::shared) origin = reads ? InputOrigin::shared : InputOrigin::caller;
  }
  return error ? InputOrigin::hidden : origin;
}

// The pipelines of ksh are sockets, whose modes it sets to say which way they go.
bool is_two_way_socket() {
  struct stat status{};
  return fstat(STDIN_FILENO, &status) == 0 && S_ISSOCK(status.st_mode) && (status.st_mode & S_IWUSR) != 0;
}

}  // namespace

InputOrigin origin_of_input() {
  std::error_code error;
  const fs::path input = fs::read_symlink("/proc/self/fd/0", error);
  pid_t caller = getppid();
  bool leads_session = getsid(0) == getpid();
  for (; is_wrapper(caller); caller = parent_of(caller)) {
    if (origin_by(caller, input, true) == InputOrigin::caller) return InputOrigin::caller;
    leads_session |= getsid(0) == caller;
  }
  const InputOrigin origin = origin_by(caller, input);
  if (origin != InputOrigin::inherited && is_two_way_socket()) return InputOrigin::hidden;
  if (origin != InputOrigin::pipeline) return origin;
  // Whoever has adopted an orphan says nothing of where its input came from.
  if (!leads_session && getsid(caller) != getsid(0)) return InputOrigin::hidden;
  for (pid_t above = parent_of(caller); above != 0; above = parent_of(above)) {
    const InputOrigin further = origin_by(above, input);
    if (further == InputOrigin::caller) return further;
    if (further == InputOrigin::inherited || further == InputOrigin::shared) return InputOrigin::shared;
  }
  return caller == getppid() && !leads_session ? InputOrigin::pipeline : InputOrigin::wrapped;
}

}  // namespace wick::cli
