#include "servers/process/sandbox/keeper.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <net/if.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/resource.h>
#include <sys/signalfd.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <csignal>

#include "platform/linux/read_file.h"
#include "preload/index_layout.h"
#include "servers/process/sandbox/alias.h"
#include "servers/process/sandbox/command.h"
#include "servers/process/sandbox/memory_meter.h"
#include "servers/process/sandbox/notes.h"

namespace wick::process {
namespace {

// At the few GB a second with which a process can touch new memory, this lets it overshoot by tens of MB.
constexpr int kMeterMilliseconds = 20;

Result<DescriptorPair> make_pipe(Identity owner) {
  std::array<int, 2> ends{};
  WICK_TRY(must(pipe2(ends.data(), O_CLOEXEC), "make a pipe"));
  // Opening /dev/stdout checks the pipe's owner.
  WICK_TRY(must(fchown(ends[0], owner.uid, owner.gid), "give a pipe to the job"));
  return DescriptorPair{Descriptor(ends[0]), Descriptor(ends[1])};
}

// Enters a new network namespace, and returns a handle on it.
Result<Descriptor> make_network_here() {
  WICK_TRY(must(unshare(CLONE_NEWNET), "make a network namespace"));
  const Descriptor any(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ifreq loopback{};
  std::string_view("lo").copy(loopback.ifr_name, IFNAMSIZ);
  loopback.ifr_flags = IFF_UP;
  WICK_TRY(must(ioctl(any.get(), SIOCSIFFLAGS, &loopback), "bring up the job's loopback"));
  return must_open(AT_FDCWD, "/proc/self/ns/net", O_RDONLY);
}

// Linux tells every network namespace of the machine's own user namespace about each FUSE mount that comes
// or goes, which is slow with hundreds of them. So a helper makes this one in a user namespace of its own.
Result<Descriptor> make_empty_network() {
  const pid_t helper = fork_into(CLONE_NEWUSER | CLONE_FILES);
  if (helper == 0) {
    Result<Descriptor> made = make_network_here();
    _exit(made ? made->release() : 0);  // The two share their descriptors, which are few.
  }
  int status = 0;
  if (helper > 0) waitpid(helper, &status, 0);
  if (!WIFEXITED(status) || WEXITSTATUS(status) == 0) return make_network_here();
  return Descriptor(WEXITSTATUS(status));
}

// A connection outlives its job by a minute, and the next job would see it and find its port taken.
bool connections_linger() {
  const std::string counts =
      read_file(AT_FDCWD, "/proc/self/net/sockstat") + read_file(AT_FDCWD, "/proc/self/net/sockstat6");
  return !counts.contains("TCP: inuse 0 ") || !counts.contains(" tw 0 ") ||
         (counts.contains("TCP6:") && !counts.contains("TCP6: inuse 0\n"));
}

Result<Descriptor> enter_empty_network(Descriptor used) {
  if (used && setns(used.get(), CLONE_NEWNET) == 0 && !connections_linger()) return used;
  Descriptor made = WICK_TRY(make_empty_network());
  WICK_TRY(must(setns(made.get(), CLONE_NEWNET), "enter a network namespace"));
  return made;
}

Result<void> cover_with_text(const std::string& path, std::string_view text) {
  const std::string staged = "/tmp/staged";
  WICK_TRY(write_file(AT_FDCWD, staged, text));
  WICK_TRY(bind(staged, path));
  return must(unlink(staged.c_str()), "remove a file");
}

class Keeper {
 public:
  Keeper(const Template& shared, int socket) : shared_(shared), socket_(socket) {}

  Result<void> build(bool network, Descriptor empty_network) {
    WICK_TRY(mount_memory("/tmp", "mode=1777"));
    if (network) {
      WICK_TRY(cover_with_text("/etc/hosts", shared_.hosts));
      WICK_TRY(cover_with_text("/etc/resolv.conf", shared_.resolver));
    } else {
      empty_network = WICK_TRY(enter_empty_network(std::move(empty_network)));
    }
    WICK_TRY(mount_proc());
    WICK_TRY(make_read_only("/proc"));
    all_segments_ = WICK_TRY(must_open(AT_FDCWD, "/segments", O_PATH));
    WICK_TRY(mount_memory("/segments", "mode=755"));
    WICK_TRY(make_read_only("/segments"));

    const DescriptorPair input = WICK_TRY(make_pipe(shared_.outside));
    const DescriptorPair out = WICK_TRY(make_pipe(shared_.outside));
    const DescriptorPair err = WICK_TRY(make_pipe(shared_.outside));
    plan_ = Descriptor(memfd_create("plan", MFD_CLOEXEC));
    WICK_TRY(must(plan_.get(), "make a file in memory"));
    const Descriptor gate(eventfd(0, EFD_CLOEXEC));
    WICK_TRY(must(gate.get(), "make an eventfd"));
    WICK_TRY(fork_command({input[0].get(), out[1].get(), err[1].get()}, gate.get()));
    // Every spare's descriptors wait in a socket, and all of one user's count against the sender's limit.
    if (rlimit files{}; getrlimit(RLIMIT_NOFILE, &files) == 0) {
      files.rlim_cur = files.rlim_max;
      setrlimit(RLIMIT_NOFILE, &files);
    }
    // Made after the fork, so that the node's descriptor is the only one: its death must end the connection.
    const Descriptor fuse = WICK_TRY(mount_name_space());
    const Descriptor proc = WICK_TRY(must_open(AT_FDCWD, "/proc", O_RDONLY | O_DIRECTORY));
    return send_note(socket_,
                     {Note::Kind::ready, static_cast<int32_t>(shared_.outside.uid), shared_.outside.gid},
                     {fuse.get(), proc.get(), plan_.get(), gate.get(), input[1].get(), out[0].get(),
                      err[0].get(), empty_network.get()});
  }

  // Returns once every process has gone.
  Result<void> watch() {
    std::array<pollfd, 2> sources{{{socket_, POLLIN}, {child_signals_.get(), POLLIN}}};
    while (!reap()) {
      poll(sources.data(), sources.size(), meter_ ? kMeterMilliseconds : -1);
      if (sources[0].revents != 0) {
        const std::optional<Received> order = receive_note(socket_);
        if (!order) _exit(0);
        WICK_TRY(obey(*order));
      }
      if (meter_ && meter_->over_limit()) {
        peak_memory_ = meter_->peak();
        meter_.reset();
        kill(-1, SIGKILL);
        WICK_TRY(send_note(socket_, {.kind = Note::Kind::over_memory}));
      }
    }
    return sweep_up();
  }

 private:
  Result<void> fork_command(const std::array<int, 3>& streams, int gate) {
    DescriptorPair sockets = WICK_TRY(make_note_sockets());
    command_ = fork_into(0);
    if (command_ == 0) await_command(shared_, {streams, plan_.get(), gate, sockets[1].get(), socket_});
    WICK_TRY(must(command_, "start a process"));
    command_socket_ = std::move(sockets[0]);
    sockets[1] = {};

    sigset_t children;
    sigemptyset(&children);
    sigaddset(&children, SIGCHLD);
    sigprocmask(SIG_BLOCK, &children, nullptr);
    child_signals_ = Descriptor(signalfd(-1, &children, SFD_CLOEXEC | SFD_NONBLOCK));
    WICK_TRY(must(child_signals_.get(), "watch for signals"));

    WICK_TRY(expect_note(command_socket_.get(), Note::Kind::ready));
    return {};
  }

  Result<Descriptor> mount_name_space() const {
    Descriptor fuse =
        WICK_TRY(must_open(AT_FDCWD, fmt::format("/proc/self/fd/{}", shared_.fuse_device.get()), O_RDWR));
    // Linux ignores attributes that an invalidation overtakes, so the mode that the root starts with may be
    // used.
    const std::string options = fmt::format("fd={},rootmode=40777,user_id={},group_id={},allow_other",
                                            fuse.get(), shared_.outside.uid, shared_.outside.gid);
    WICK_TRY(must(mount("wick", "/wick", "fuse.wick", MS_NOSUID | MS_NODEV | MS_NOATIME, options.c_str()),
                  "mount /wick"));
    return fuse;
  }

  Result<void> obey(const Received& received) {
    const Note& order = received.note;
    if (order.kind == Note::Kind::start) return start(received.descriptors);
    // A signal is for the command's process group, as a terminal's is.
    kill(order.kind == Note::Kind::signal ? -command_ : -1, order.value);
    return {};
  }

  Result<void> start(const std::vector<Descriptor>& cgroup) {
    const proto::Plan plan = read_plan(plan_.get());
    if (!plan.segments().empty()) WICK_TRY(show_segments(plan));
    if (!plan.index_file().empty()) {
      WICK_TRY(bind(fmt::format("/proc/self/fd/{}/{}", all_segments_.get(), plan.index_file()),
                    preload::kIndexPath));
      WICK_TRY(make_read_only(preload::kIndexPath));
    }
    if (!plan.alias().empty()) WICK_TRY(show_alias(plan));
    if (!cgroup.empty()) {
      WICK_TRY(must(dprintf(cgroup.front().get(), "%d", command_), "put the job in its cgroup"));
    } else if (plan.memory() != 0) {
      meter_.emplace(plan);
    }
    // It fails only if a signal has already killed the command, which `reap` will find.
    std::ignore = send_note(command_socket_.get(), {.kind = Note::Kind::start});
    return {};
  }

  Result<void> show_segments(const proto::Plan& plan) const {
    WICK_TRY(mount_memory("/segments", "mode=755"));
    for (const auto& segment : plan.segments()) {
      const std::string path = "/segments/" + segment.name();
      WICK_TRY(write_file(AT_FDCWD, path, ""));
      WICK_TRY(bind(fmt::format("/proc/self/fd/{}/{}", all_segments_.get(), segment.id()), path));
      if (!segment.writable()) WICK_TRY(make_read_only(path));
    }
    return must(mount(nullptr, "/segments", nullptr, MS_REMOUNT | MS_RDONLY | MS_NOSUID | MS_NODEV, nullptr),
                "make /segments read-only");
  }

  // True once the command itself has exited.
  bool reap() {
    signalfd_siginfo ignored;
    std::ignore = read(child_signals_.get(), &ignored, sizeof ignored);
    for (pid_t pid = 0; (pid = waitpid(-1, &status_, WNOHANG | __WALL)) > 0;) {
      if (pid == command_) return true;
    }
    return false;
  }

  Result<void> sweep_up() {
    // Orphans become this process's children. Without any, spare Linux a walk over every process of the
    // machine.
    if (waitpid(-1, nullptr, WNOHANG | __WALL) >= 0) kill(-1, SIGKILL);
    while (waitpid(-1, nullptr, __WALL) > 0) continue;
    rusage usage{};
    getrusage(RUSAGE_CHILDREN, &usage);
    const auto microseconds = [](timeval time) -> uint64_t { return time.tv_sec * 1'000'000 + time.tv_usec; };
    const uint64_t largest_process = usage.ru_maxrss * 1024;
    return send_note(socket_,
                     {.kind = Note::Kind::exited,
                      .value = status_,
                      .cpu_us = microseconds(usage.ru_utime) + microseconds(usage.ru_stime),
                      .peak_memory = std::max(meter_ ? meter_->peak() : peak_memory_, largest_process)});
  }

  const Template& shared_;
  int socket_;
  Descriptor all_segments_;
  Descriptor plan_;
  Descriptor command_socket_;
  Descriptor child_signals_;
  pid_t command_ = 0;
  int status_ = 0;
  std::optional<MemoryMeter> meter_;
  uint64_t peak_memory_ = 0;
};

}  // namespace

void keep_sandbox(const Template& shared, int socket, bool network, Descriptor empty_network) {
  signal(SIGCHLD, SIG_DFL);
  Keeper keeper(shared, socket);
  Result<void> kept = keeper.build(network, std::move(empty_network));
  if (kept) kept = keeper.watch();
  if (!kept) std::ignore = send_note(socket, Note::failure(kept.error().message));
  // Leaving would unmount /wick, whose last requests the node may not have read yet.
  while (kept && receive_note(socket)) continue;
  _exit(0);
}

}  // namespace wick::process
