// POSIX record locks, which children do not inherit, and pidfds, which never come to mean another process.
#include "node/local/node_process.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <spawn.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <vector>

#include "client/connect/local_files.h"
#include "platform/linux/programs.h"
#include "platform/linux/string_list.h"
#include "wick/threads.h"

namespace wick {
namespace {

// The number of this process's descriptor for the lock, or -1.
int open_lock(const Path& lock) {
  std::error_code error;
  for (std::filesystem::directory_iterator at("/proc/self/fd", error), end; !error && at != end;
       at.increment(error)) {
    std::error_code ignored;
    if (!std::filesystem::equivalent(at->path(), lock, ignored)) continue;
    const int number = std::stoi(at->path().filename());
    if ((::fcntl(number, F_GETFL) & O_ACCMODE) == O_RDWR) return number;
  }
  return -1;
}

}  // namespace

void hand_lock_on(const Folder& folder, const std::string& name) {
  if (const int number = open_lock(folder.lock(name)); number >= 0) ::fcntl(number, F_SETFD, 0);
}

Result<Descriptor> lock_node(const Folder& folder, const std::string& name) {
  // One that was handed on must be used in place of a new one, since closing either would give the lock up.
  Descriptor file(open_lock(folder.lock(name)));
  if (file) {
    ::fcntl(file.get(), F_SETFD, FD_CLOEXEC);
  } else {
    file = Descriptor(::open(folder.lock(name).c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0644));
  }
  if (!file) return system_error("cannot open " + folder.lock(name).string());
  const flock whole{.l_type = F_WRLCK};
  if (::fcntl(file.get(), F_SETLK, &whole) != 0) return fail(Code::exists, name + " is running already");
  return file;
}

std::optional<pid_t> node_pid(const Folder& folder, const std::string& name) {
  const Descriptor file(::open(folder.lock(name).c_str(), O_RDONLY | O_CLOEXEC));
  flock holder{.l_type = F_RDLCK};
  if (!file || ::fcntl(file.get(), F_GETLK, &holder) != 0 || holder.l_type == F_UNLCK) return std::nullopt;
  return holder.l_pid;
}

std::vector<std::string> node_arguments(const Folder& folder, const std::string& name) {
  return {"node", "run", name, "--dir", folder.path};
}

NodeProcess::NodeProcess(pid_t pid) : handle_(static_cast<int>(::syscall(SYS_pidfd_open, pid, 0))) {}

Result<NodeProcess> NodeProcess::start(const Folder& folder, const std::string& name) {
  posix_spawn_file_actions_t actions;
  posix_spawnattr_t attributes;
  ::posix_spawn_file_actions_init(&actions);
  ::posix_spawnattr_init(&attributes);
  const Finally cleaning([&] {
    ::posix_spawn_file_actions_destroy(&actions);
    ::posix_spawnattr_destroy(&attributes);
  });
  ::posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  ::posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, folder.log(name).c_str(),
                                     O_WRONLY | O_CREAT | O_APPEND, 0600);
  ::posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  ::posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  ::posix_spawn_file_actions_addchdir_np(&actions, "/");
  ::posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);

  const Path program = wick_program();
  std::vector<std::string> words = node_arguments(folder, name);
  words.insert(words.begin(), program);
  pid_t pid = 0;
  errno = ::posix_spawn(&pid, program.c_str(), &actions, &attributes, as_pointers(words).data(), environ);
  if (errno != 0) return system_error("cannot start " + name);
  NodeProcess process(pid);
  if (!process.handle_) return system_error("cannot watch " + name);
  return process;
}

Result<NodeProcess> NodeProcess::find(const Folder& folder, const std::string& name) {
  const std::optional<pid_t> pid = node_pid(folder, name);
  if (pid == 0) return fail(Code::denied, name + " runs in another pid namespace; give the command there");
  if (pid) {
    NodeProcess process(*pid);
    if (!process.handle_ && errno != ESRCH) return system_error("cannot watch " + name);
    // The number may have passed to another process before the handle was opened.
    if (process.handle_ && node_pid(folder, name) == pid) return process;
  }
  return fail(Code::not_found, fmt::format("{0} is not running; `wick node start {0}` starts it", name));
}

Result<void> NodeProcess::signal(int number) const {
  if (::syscall(SYS_pidfd_send_signal, handle_.get(), number, nullptr, 0) == 0 || errno == ESRCH) return {};
  return system_error("cannot signal the node");
}

bool NodeProcess::wait_for_exit(Duration patience) const {
  pollfd exit{handle_.get(), POLLIN, 0};
  return ::poll(&exit, 1, static_cast<int>(std::max(patience, 0ns) / 1ms)) > 0;
}

std::string last_words(const Folder& folder, const std::string& name) {
  const Descriptor file(::open(folder.log(name).c_str(), O_RDONLY | O_CLOEXEC));
  std::string tail(1024, '\0');
  const off_t start = std::max<off_t>(::lseek(file.get(), 0, SEEK_END) - std::ssize(tail), 0);
  tail.resize(std::max<ssize_t>(::pread(file.get(), tail.data(), tail.size(), start), 0));
  if (tail.ends_with('\n')) tail.pop_back();
  tail.erase(0, tail.rfind('\n') + 1);
  return tail.starts_with("wick: ") ? tail.substr(6) : "see " + folder.log(name).string();
}

void raise_descriptor_limit() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace wick
