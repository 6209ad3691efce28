#include "servers/process/sandbox/launcher.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <poll.h>
#include <sched.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <climits>
#include <csignal>
#include <cstring>
#include <deque>
#include <random>

#include "platform/linux/read_file.h"
#include "servers/process/sandbox/keeper.h"
#include "servers/process/sandbox/notes.h"
#include "servers/process/sandbox/own_program.h"
#include "servers/process/sandbox/template.h"

namespace wick::process {
namespace {

constexpr int kNodeSocket = 3;
constexpr size_t kMostInHand = 32;
constexpr uint64_t kLauncherNamespaces = CLONE_NEWPID | CLONE_NEWUTS;
constexpr uint64_t kSandboxNamespaces = CLONE_NEWPID | CLONE_NEWIPC | CLONE_NEWUTS;

// Renames the process, so that `ps` tells it from the node, and jobs do not see the node's command line.
void rename_process() {
  constexpr std::string_view kName = "wick-sandbox";
  const size_t size = read_file(AT_FDCWD, "/proc/self/cmdline").size();
  if (size == 0) return;
  std::memset(program_invocation_name, 0, size);
  kName.copy(program_invocation_name, size - 1);
  prctl(PR_SET_NAME, program_invocation_name);
}

void forget_the_node(int socket) {
  dup2(socket, kNodeSocket);
  close_range(kNodeSocket + 1, ~0U, 0);
  const Descriptor null(open("/dev/null", O_RDWR | O_CLOEXEC));
  for (const int standard : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) dup2(null.get(), standard);

  // This uses the system call, because `signal` will not reset the two signals that the C library keeps for
  // itself.
  const std::array<uint64_t, 4> default_action{};
  for (int number = 1; number < NSIG; ++number) {
    syscall(SYS_rt_sigaction, number, default_action.data(), nullptr, NSIG / CHAR_BIT);
  }
  sigset_t none;
  sigemptyset(&none);
  sigprocmask(SIG_SETMASK, &none, nullptr);
  prctl(PR_SET_TIMERSLACK, 50'000);
  umask(022);
  setsid();
  rename_process();
}

Result<void> ask_for_identity() {
  std::array<char, 16> pid{};
  WICK_TRY(must(readlink("/proc/self", pid.data(), pid.size() - 1), "find the launcher in /proc"));
  WICK_TRY(send_note(kNodeSocket, {Note::Kind::map_me, std::atoi(pid.data())}));
  WICK_TRY(expect_note(kNodeSocket, Note::Kind::start));
  return {};
}

// Root that may not mount, as in a container, may still have the right to give jobs another account.
Result<void> grant_identity(int socket) {
  const std::string launcher =
      "/proc/" + std::to_string(WICK_TRY(expect_note(socket, Note::Kind::map_me)).note.value);
  const auto map_both = [&](const char* file, unsigned own, unsigned jobs) {
    return write_file(AT_FDCWD, launcher + file, fmt::format("{0} {0} 1\n{1} {1} 1", own, jobs));
  };
  const Identity own{geteuid(), getegid()};
  if (own.uid == 0 && map_both("/uid_map", own.uid, kJobAccount.uid)) {
    WICK_TRY(map_both("/gid_map", own.gid, kJobAccount.gid));
  } else {
    // A FUSE mount's root starts out owned by 0, and Linux refuses writes under an owner that is not mapped.
    WICK_TRY(map_identity(AT_FDCWD, launcher, own, Identity{0, 0}));
  }
  return send_note(socket, {.kind = Note::Kind::start});
}

// For the first of the requests.
Result<void> start_sandbox(const Template& shared, std::deque<Received>& requests, uint32_t turn) {
  const pid_t pid = fork_into(kSandboxNamespaces);
  if (pid == 0) {
    close(kNodeSocket);
    Received request = std::move(requests.front());
    requests.clear();  // No sandbox may hold another's socket or network.
    keep_sandbox(shared, request.descriptors[0].get(), turn, request.note.value != 0,
                 std::move(request.descriptors[1]));
  }
  return must(pid, "make a sandbox");
}

// An *edition* numbers a build of the jobs' root. One check of the machine answers everyone who asked before
// it.
void tell_edition(Template& shared, const LauncherOptions& options, const std::vector<Descriptor>& askers) {
  if (askers.empty()) return;
  const Result<void> current = shared.refresh(options);
  const Note answer = current ? Note{.kind = Note::Kind::ready, .edition = shared.edition}
                              : Note::failure(current.error().message);
  for (const Descriptor& socket : askers) std::ignore = send_note(socket.get(), answer);
}

// Otherwise they could only read and execute it, so a machine that cannot hide it may still run jobs.
bool jobs_own_program() {
  struct stat program{};
  return geteuid() != 0 && stat("/proc/self/exe", &program) == 0 && program.st_uid == geteuid();
}

bool has_request() {
  pollfd node{kNodeSocket, POLLIN, 0};
  return poll(&node, 1, 0) > 0;
}

Result<void> serve_node(const LauncherOptions& options, const GpuFiles& gpu_files, bool own_users,
                        bool must_disown) {
  if (own_users) WICK_TRY(ask_for_identity());
  if (Result<void> disowned = disown_program(); !disowned && must_disown) return disowned;
  signal(SIGCHLD, SIG_IGN);
  Template shared = WICK_TRY(Template::build(options, gpu_files));
  WICK_TRY(send_note(kNodeSocket, {.kind = Note::Kind::ready}, {shared.root.segments.get()}));

  uint32_t turn = std::random_device()();
  // Editions are told before sandboxes are built, because a job is waiting for each edition, and most
  // sandboxes are only spares.
  std::deque<Received> builds;
  for (;;) {
    std::vector<Descriptor> askers;
    while ((builds.empty() && askers.empty()) ||
           (builds.size() + askers.size() < kMostInHand && has_request())) {
      std::optional<Received> request = receive_note(kNodeSocket);
      if (!request) return {};
      request->descriptors.resize(2);
      if (request->note.kind == Note::Kind::build) {
        builds.push_back(std::move(*request));
      } else {
        askers.push_back(std::move(request->descriptors[0]));
      }
    }
    tell_edition(shared, options, std::exchange(askers, {}));
    if (builds.empty()) continue;
    if (const Result<void> started = start_sandbox(shared, builds, turn++); !started)
      std::ignore = send_note(builds.front().descriptors[0].get(), Note::failure(started.error().message));
    builds.pop_front();
  }
}

}  // namespace

Result<std::unique_ptr<Launcher>> Launcher::start(const LauncherOptions& options) {
  if (access("/dev/fuse", R_OK | W_OK) != 0) {
    return fail(Code::io, errno == ENOENT
                              ? "jobs need /dev/fuse, which is missing: run `modprobe fuse`"
                              : "jobs need access to /dev/fuse: run `chmod 666 /dev/fuse` as root");
  }
  std::optional<Cgroups> cgroups;
  if (options.cgroup) {
    Result<Cgroups> taken = Cgroups::take_over(*options.cgroup);
    if (taken) cgroups = std::move(*taken);
    if (!taken) spdlog::warn("jobs get no cgroups: {}", taken.error().message);
  }
  GpuTable gpus = options.takes_gpus ? GpuTable::claim(find_gpus(options.shown)) : GpuTable();
  DescriptorPair sockets = WICK_TRY(make_note_sockets());
  const bool must_disown = jobs_own_program();
  pid_t pid = fork_into(kLauncherNamespaces);
  const bool own_users = pid < 0 && errno == EPERM;
  if (own_users) pid = fork_into(kLauncherNamespaces | CLONE_NEWUSER);
  if (pid == 0) {
    forget_the_node(sockets[1].get());
    const Result<void> served = serve_node(options, gpus.all_files(), own_users, must_disown);
    if (!served) std::ignore = send_note(kNodeSocket, Note::failure(served.error().message));
    _exit(0);
  }
  if (pid < 0 && (errno == EPERM || errno == ENOSPC || errno == EINVAL)) {
    return fail(Code::io,
                "jobs need user namespaces, which this machine refuses: allow them with the sysctls "
                "user.max_user_namespaces and kernel.unprivileged_userns_clone");
  }
  WICK_TRY(must(pid, "start the launcher of jobs"));

  sockets[1] = {};
  auto launcher = std::make_unique<Launcher>(pid, std::move(sockets[0]));
  if (cgroups) WICK_TRY(cgroups->move_node_out());
  launcher->cgroups_ = std::move(cgroups);
  gpus.set_launcher(pid);
  launcher->gpus_ = std::move(gpus);
  if (own_users) WICK_TRY(grant_identity(launcher->socket_.get()));
  launcher->segment_folder_ =
      std::move(WICK_TRY(expect_note(launcher->socket_.get(), Note::Kind::ready)).descriptors.at(0));
  return launcher;
}

Launcher::~Launcher() {
  socket_ = {};
  waitpid(pid_, nullptr, 0);
}

Result<void> check_sandbox() {
  const auto launcher = WICK_TRY(Launcher::start({.host_name = "check"}));
  DescriptorPair sockets = WICK_TRY(make_note_sockets());
  WICK_TRY(send_note(launcher->socket(), {.kind = Note::Kind::build}, {sockets[1].get()}));
  sockets[1] = {};
  WICK_TRY(expect_note(sockets[0].get(), Note::Kind::ready));
  return {};
}

}  // namespace wick::process
