#include "cli/input_origin.h"

#include <sys/stat.h>
#include <unistd.h>

#include <chrono>
#include <filesystem>
#include <sstream>
#include <thread>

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

// An interpreter has read its script, while `flock` only holds its file.
bool holds_unread(pid_t process, const fs::path& file) {
  std::error_code error;
  const fs::path name = fs::canonical(file, error);
  if (error) return false;
  bool holds = false;
  for (fs::directory_iterator at(folder_of(process) / "fd", error), end; at != end; at.increment(error)) {
    std::error_code closed;
    if (fs::read_symlink(at->path(), closed) != name) continue;
    if (!read_file(AT_FDCWD, folder_of(process) / "fdinfo" / at->path().filename()).starts_with("pos:\t0\n"))
      return false;
    holds = true;
  }
  return holds;
}

// A script may run the command for each line of the pipe.
bool is_wrapper(pid_t process) {
  const std::string own = '\0' + read_file(AT_FDCWD, "/proc/self/cmdline");
  const std::string words = read_file(AT_FDCWD, folder_of(process) / "cmdline");
  if (!words.ends_with(own)) return false;
  const size_t second = words.find('\0') + 1;
  if (second > words.size() - own.size()) return true;
  const fs::path file = folder_of(process) / "cwd" / &words[second];
  std::error_code error;
  return fs::file_size(file, error) == 0 || error || holds_unread(process, file);
}

// Waits until it has slept, or has had time to go on with what it was doing.
void let_settle(pid_t process) {
  using namespace std::chrono_literals;
  constexpr int kFieldsBeforeTimes = 10;
  const uint64_t most_ticks = sysconf(_SC_CLK_TCK) / 20;
  const auto give_up = std::chrono::steady_clock::now() + 10s;
  for (uint64_t first = UINT64_MAX; std::chrono::steady_clock::now() < give_up;) {
    const std::string status = read_file(AT_FDCWD, folder_of(process) / "stat");
    std::istringstream fields(status.substr(status.rfind(')') + 1));
    char state = 0;
    fields >> state;
    std::string skipped;
    for (int count = 0; count < kFieldsBeforeTimes; ++count) fields >> skipped;
    uint64_t user = 0;
    uint64_t system = 0;
    if (!(fields >> user >> system) || state == 'S' || state == 'Z') return;
    first = std::min(first, user + system);
    if (user + system - first >= most_ticks) return;
    std::this_thread::sleep_for(1ms);
  }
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

// A parent closes its copy of a pipe only after it has forked, and a feeder writes only then.
InputOrigin settled_origin_by(pid_t process, const fs::path& input, bool wraps = false) {
  const InputOrigin origin = origin_by(process, input, wraps);
  if (origin != InputOrigin::shared && origin != InputOrigin::caller) return origin;
  let_settle(process);
  return origin_by(process, input, wraps);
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
    if (settled_origin_by(caller, input, true) == InputOrigin::caller) return InputOrigin::caller;
    leads_session |= getsid(0) == caller;
  }
  const InputOrigin origin = settled_origin_by(caller, input);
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
