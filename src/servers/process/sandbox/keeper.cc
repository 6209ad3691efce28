#include "servers/process/sandbox/keeper.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/resource.h>
#include <sys/signalfd.h>
#include <sys/stat.h>
#include <sys/timerfd.h>
#include <sys/wait.h>

#include <csignal>

#include "platform/linux/mount_table.h"
#include "platform/linux/read_file.h"
#include "platform/linux/turn_helper.h"
#include "preload/index_layout.h"
#include "servers/process/sandbox/accounts.h"
#include "servers/process/sandbox/blocked_reader.h"
#include "servers/process/sandbox/command.h"
#include "servers/process/sandbox/folder_lister.h"
#include "servers/process/sandbox/gpu_mounts.h"
#include "servers/process/sandbox/host_identity.h"
#include "servers/process/sandbox/input_tracer.h"
#include "servers/process/sandbox/interfaces.h"
#include "servers/process/sandbox/leftovers.h"
#include "servers/process/sandbox/licence_relay.h"
#include "servers/process/sandbox/licensing.h"
#include "servers/process/sandbox/memory_meter.h"
#include "servers/process/sandbox/notes.h"
#include "servers/process/sandbox/own_root.h"
#include "servers/process/sandbox/raw_locks.h"
#include "servers/process/sandbox/reservation.h"
#include "servers/process/sandbox/signals.h"
#include "servers/process/sandbox/temporary_folders.h"

namespace wick::process {
namespace {

// Memory is measured this often. A process can touch a few GB of new memory a second, so it can overshoot by
// tens of MB.
constexpr int kMeterMilliseconds = 20;
constexpr std::array kRequestsToEnd = {SIGTERM, SIGINT, SIGHUP, SIGQUIT, SIGKILL};

Result<DescriptorPair> make_pipe(Identity owner) {
  std::array<int, 2> ends{};
  WICK_TRY(must(pipe2(ends.data(), O_CLOEXEC), "make a pipe"));
  // Opening /dev/stdout checks the pipe's owner.
  WICK_TRY(must(fchown(ends[0], owner.uid, owner.gid), "give a pipe to the job"));
  return DescriptorPair{Descriptor(ends[0]), Descriptor(ends[1])};
}

uint64_t inode_of(const Descriptor& file) {
  struct stat status{};
  fstat(file.get(), &status);
  return status.st_ino;
}

// Enters a new network namespace, and returns a handle on it.
Result<Descriptor> make_network_here() {
  WICK_TRY(must(unshare(CLONE_NEWNET), "make a network namespace"));
  WICK_TRY(bring_up("lo"));
  return must_open(AT_FDCWD, "/proc/self/ns/net", O_RDONLY);
}

// Linux tells every network namespace of the machine's own user namespace about each FUSE mount that comes
// or goes, which is slow with hundreds of them. So a helper makes this one in a user namespace of its own.
Result<Descriptor> make_empty_network() {
  const pid_t helper = fork_into(CLONE_NEWUSER | CLONE_FILES);
  if (helper == 0) {
    Result<Descriptor> made = make_network_here();
    // The helper shares its parent's descriptors, and their numbers are small enough for an exit status.
    _exit(made ? made->release() : 0);
  }
  int status = 0;
  if (helper > 0) waitpid(helper, &status, 0);
  if (!WIFEXITED(status) || WEXITSTATUS(status) == 0) return make_network_here();
  return Descriptor(WEXITSTATUS(status));
}

// Whether closed connections remain in the namespace. They outlive their job by a minute, and the next job
// would see them and find their ports taken.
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

// Programs name scratch files after their process id, so jobs that share a directory must not share ids.
// Steps of the golden ratio spread any run of turns evenly over the range.
Result<void> choose_process_ids(uint32_t turn) {
  constexpr uint32_t kGoldenStep = 0x9e3779b9;
  // Linux also restarts from here when process ids wrap around.
  constexpr uint64_t kLowest = 300;
  const uint64_t limit =
      std::max(number_after(read_file(AT_FDCWD, "/proc/sys/kernel/pid_max"), ""), kLowest + 1);
  const uint64_t last = kLowest + ((limit - kLowest - 1) * uint32_t{turn * kGoldenStep} >> 32);
  return write_file(AT_FDCWD, "/proc/sys/kernel/ns_last_pid", std::to_string(last));
}

class Keeper {
 public:
  Keeper(const Template& shared, int socket) : shared_(shared), socket_(socket) {}

  Result<void> build(uint32_t turn, bool network, Descriptor empty_network) {
    // The machine's own, for a job that has its network.
    const std::string hosts = network ? read_file(AT_FDCWD, "/etc/hosts") : "";
    const std::string resolver = network ? read_file(AT_FDCWD, "/etc/resolv.conf") : "";
    WICK_TRY(shared_.root.enter());
    WICK_TRY(enter_own_root());
    WICK_TRY(covers_.open());
    WICK_TRY(mount_temporary_folders(shared_.outside()));
    WICK_TRY(
        must(mount("devpts", "/dev/pts", "devpts", MS_RDONLY | MS_NOSUID | MS_NOEXEC, "ptmxmode=666,max=32"),
             "give the job pseudo-terminals of its own"));
    if (!network) empty_network = WICK_TRY(enter_empty_network(std::move(empty_network)));
    WICK_TRY(mount_proc());
    if (network) WICK_TRY(covers_.set("/etc/resolv.conf", resolver));
    WICK_TRY(choose_process_ids(turn));
    WICK_TRY(become_own_host(covers_, hosts));
    // The mounts are made now, so that the job need not wait for them.
    WICK_TRY(list_accounts(covers_, {}));
    WICK_TRY(make_read_only("/proc"));
    all_segments_ = WICK_TRY(must_open(AT_FDCWD, "/segments", O_PATH));
    WICK_TRY(mount_memory("/segments", "mode=755"));
    WICK_TRY(make_read_only("/segments"));

    const DescriptorPair input = WICK_TRY(make_pipe(shared_.outside()));
    DescriptorPair out = WICK_TRY(make_pipe(shared_.outside()));
    DescriptorPair err = WICK_TRY(make_pipe(shared_.outside()));
    job_files_.input = inode_of(input[0]);
    outputs_ = {std::move(out[0]), std::move(err[0])};
    plan_ = Descriptor(memfd_create("plan", MFD_CLOEXEC));
    WICK_TRY(must(plan_.get(), "make a file in memory"));
    const Descriptor gate(eventfd(0, EFD_CLOEXEC));
    WICK_TRY(must(gate.get(), "make an eventfd"));
    WICK_TRY(fork_command({input[0].get(), out[1].get(), err[1].get()}, gate.get()));
    // The mount is made after the fork, so that only the node has its descriptor, and the node's death ends
    // the connection.
    const Descriptor fuse = WICK_TRY(mount_name_space());
    const Descriptor lister = WICK_TRY(start_folder_lister());
    const Descriptor turns = WICK_TRY(start_turn_helper([](const TurnOrder& order) {
      make_turn_call(order, AT_FDCWD, fmt::format("/wick/{}", order.path.data()).c_str());
    }));
    const Descriptor proc = WICK_TRY(must_open(AT_FDCWD, "/proc", O_RDONLY | O_DIRECTORY));
    return send_note(
        socket_,
        {Note::Kind::ready, static_cast<int32_t>(shared_.outside().uid), shared_.outside().gid,
         shared_.edition},
        {fuse.get(), lister.get(), turns.get(), proc.get(), plan_.get(), gate.get(), input[1].get(),
         input[0].get(), outputs_[0].get(), outputs_[1].get(), empty_network.get()});
  }

  // Returns once every process has gone.
  Result<void> watch() {
    while (!reap()) {
      std::array<pollfd, 4> sources{{{socket_, POLLIN},
                                     {child_signals_.get(), POLLIN},
                                     {last_moment_.get(), POLLIN},
                                     {raw_locks_.get(), POLLIN}}};
      const int usual = meter_ || status_ ? kMeterMilliseconds : -1;
      const int pause = leftovers_ ? static_cast<int>(leftovers_->pause().count()) : usual;
      poll(sources.data(), sources.size(), meter_ ? std::min(pause, usual) : pause);
      if ((sources[3].revents & POLLIN) != 0) judge_raw_lock(raw_locks_.get());
      if (sources[0].revents != 0) {
        const std::optional<Received> order = receive_note(socket_);
        if (!order) _exit(0);
        WICK_TRY(obey(*order));
      } else if (sources[2].revents != 0) {
        last_moment_ = {};
        stop_and_signal(SIGKILL);
        WICK_TRY(send_note(socket_, {.kind = Note::Kind::out_of_time}));
      }
      if (meter_ && meter_->over_limit()) {
        peak_memory_ = meter_->peak();
        meter_.reset();
        stop_and_signal(SIGKILL);
        WICK_TRY(send_note(socket_, {.kind = Note::Kind::over_memory}));
      }
    }
    return sweep_up();
  }

 private:
  using Clock = std::chrono::steady_clock;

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

    Received ready = WICK_TRY(expect_note(command_socket_.get(), Note::Kind::ready));
    if (!ready.descriptors.empty()) raw_locks_ = std::move(ready.descriptors.front());
    return {};
  }

  Result<Descriptor> mount_name_space() const {
    Descriptor fuse =
        WICK_TRY(must_open(AT_FDCWD, fmt::format("/proc/self/fd/{}", shared_.fuse_device.get()), O_RDWR));
    // Linux ignores attributes that an invalidation overtakes, so the mode that the root starts with may be
    // used.
    const std::string options = fmt::format("fd={},rootmode=40777,user_id={},group_id={},allow_other",
                                            fuse.get(), shared_.outside().uid, shared_.outside().gid);
    WICK_TRY(must(
        mount(kSandboxMountSource, "/wick", "fuse.wick", MS_NOSUID | MS_NODEV | MS_NOATIME, options.c_str()),
        "mount /wick"));
    return fuse;
  }

  Result<void> obey(const Received& received) {
    const Note& order = received.note;
    if (order.kind == Note::Kind::start) return start(received.descriptors);
    if (order.kind == Note::Kind::kill_after) return kill_after(std::max(order.value, 1));
    if (order.kind == Note::Kind::find_reader) {
      const std::vector<Descriptor>& given = received.descriptors;
      if (given.size() == 2 && awaits_input(given[0].get(), given[1].get()))
        std::ignore = send_note(socket_, {.kind = Note::Kind::awaits_input});
      return {};
    }
    if (order.kind == Note::Kind::terminate) {
      terminating_ = true;
      stop_and_signal(SIGTERM);
      return {};
    }
    if (order.kind == Note::Kind::signal) {
      signal_command(order.value);
      return {};
    }
    paused_ = order.value == SIGSTOP;
    if (order.value == SIGKILL) kill(-1, SIGSTOP);
    kill(-1, order.value);
    return {};
  }

  // A signal is for the command's process group, as a terminal's is.
  void signal_command(int signal) {
    if (std::ranges::count(kRequestsToEnd, signal) == 0) {
      kill(-command_, signal);
      return;
    }
    if (reap(); leftovers_) leftovers_->note_request_to_end();
    if (signal == SIGTERM || signal == SIGHUP) grace_ends_ = Clock::now() + grace_;
    stop_and_signal(signal, command_);
    if (!paused_) kill(-command_, SIGCONT);
  }

  Result<void> kill_after(int64_t milliseconds) {
    last_moment_ = Descriptor(timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC));
    const itimerspec time{.it_value = {milliseconds / 1000, milliseconds % 1000 * 1'000'000}};
    return must(timerfd_settime(last_moment_.get(), 0, &time, nullptr), "set a timer");
  }

  bool awaits_input(int proc, int pipe) {
    if (input_watch_.is_awaited(proc, pipe)) return true;
    if (input_watch_.is_idle() && !status_ && !terminating_ && !paused_)
      return input_tracer_.has_seen_test(pipe);
    input_tracer_.forget();
    return false;
  }

  Result<void> start(const std::vector<Descriptor>& cgroup) {
    const proto::Plan plan = read_plan(plan_.get());
    grace_ = std::chrono::milliseconds(plan.grace_ms());
    for (const std::string& path : plan.outputs())
      job_files_.outputs.insert(path.substr(path.rfind('/') + 1));
    if (!plan.segments().empty()) WICK_TRY(show_segments(plan));
    if (plan.gpus() != 0) WICK_TRY(show_gpus(plan, all_segments_.get()));
    if (const std::string& index = plan.index_file(); !index.empty()) {
      const std::string name = index.substr(0, index.find(preload::kBeforeJobPage));
      WICK_TRY(
          process::bind(fmt::format("/proc/self/fd/{}/{}", all_segments_.get(), name), preload::kIndexPath));
      WICK_TRY(make_read_only(preload::kIndexPath));
    }
    WICK_TRY(list_accounts(covers_, plan));
    WICK_TRY(show_reservation(covers_, plan));
    WICK_TRY(prepare_for_licences(covers_, plan));
    for (int index = 0; index < plan.relayed_size(); ++index) {
      const Descriptor listener = WICK_TRY(listen_as(plan.relayed(index)));
      WICK_TRY(send_note(socket_, {Note::Kind::listening, index}, {listener.get()}));
    }
    WICK_TRY(finish_own_root(plan));
    if (!cgroup.empty()) {
      WICK_TRY(must(dprintf(cgroup.front().get(), "%d", command_), "put the job in its cgroup"));
    } else if (plan.memory() != 0) {
      meter_.emplace(plan);
    }
    // It fails only if a signal has already killed the command, which `reap` will find.
    std::ignore = send_note(command_socket_.get(), {Note::Kind::start, meter_ ? 1 : 0});
    return {};
  }

  Result<void> show_segments(const proto::Plan& plan) const {
    WICK_TRY(mount_memory("/segments", "mode=755"));
    for (const auto& segment : plan.segments()) {
      const std::string path = "/segments/" + segment.name();
      WICK_TRY(write_file(AT_FDCWD, path, ""));
      WICK_TRY(process::bind(fmt::format("/proc/self/fd/{}/{}", all_segments_.get(), segment.id()), path));
      if (!segment.writable()) WICK_TRY(make_read_only(path));
    }
    return must(mount(nullptr, "/segments", nullptr, MS_REMOUNT | MS_RDONLY | MS_NOSUID | MS_NODEV, nullptr),
                "make /segments read-only");
  }

  // True once the command has exited and, unless it died, its leftovers are over. After a SIGTERM they must
  // all exit: a shell dies of it at once, while the program that it started is still saving its state.
  bool reap() {
    signalfd_siginfo ignored;
    std::ignore = read(child_signals_.get(), &ignored, sizeof ignored);
    pid_t pid = 0;
    for (int status = 0; (pid = waitpid(-1, &status, WNOHANG | __WALL)) > 0;) {
      if (pid == command_ && !status_) status_ = status;
      input_tracer_.note_exit(pid, status);
      if (leftovers_) leftovers_->note_exit(pid, status);
    }
    if (!status_ || pid < 0) return status_.has_value();
    input_tracer_.stop();
    if (terminating_) return false;
    if (!WIFEXITED(*status_)) return Clock::now() >= grace_ends_ || kill(-command_, 0) != 0;
    if (!leftovers_) {
      leftovers_.emplace(std::array{outputs_[0].get(), outputs_[1].get()}, job_files_, grace_);
      std::ignore = send_note(socket_, {.kind = Note::Kind::command_exited});
    }
    if (leftovers_->are_overdue() && !std::exchange(is_overdue_, true))
      std::ignore = send_note(socket_, {.kind = Note::Kind::leftovers_overdue});
    return !paused_ && leftovers_->are_over();
  }

  Result<void> sweep_up() {
    // Orphans become this process's children. If there are none, the kill is skipped, since it makes Linux
    // visit every process of the machine.
    if (waitpid(-1, nullptr, WNOHANG | __WALL) >= 0) stop_and_signal(SIGKILL);
    while (waitpid(-1, nullptr, __WALL) > 0) continue;
    rusage usage{};
    getrusage(RUSAGE_CHILDREN, &usage);
    const auto microseconds = [](timeval time) -> uint64_t { return time.tv_sec * 1'000'000 + time.tv_usec; };
    const uint64_t largest_process = usage.ru_maxrss * 1024;
    Note exited{.kind = Note::Kind::exited,
                .value = *status_,
                .cpu_us = microseconds(usage.ru_utime) + microseconds(usage.ru_stime),
                .peak_memory = std::max(meter_ ? meter_->peak() : peak_memory_, largest_process)};
    find_temporary_file().copy(exited.text.data(), exited.text.size() - 1);
    if (!leftovers_) return send_note(socket_, exited);
    exited.is_cut_short = leftovers_->fail_the_task();
    exited.first_cut = leftovers_->first_cut().value_or(exited.first_cut);
    const std::set<OutputHolder>& holders = leftovers_->killed_holders();
    std::copy_n(holders.begin(), std::min(holders.size(), exited.killed_holders.size()),
                exited.killed_holders.begin());
    const Descriptor report(memfd_create("report", MFD_CLOEXEC));
    dprintf(report.get(), "%s", leftovers_->report().c_str());
    return send_note(socket_, exited, {report.get()});
  }

  const Template& shared_;
  int socket_;
  Covers covers_;
  Descriptor all_segments_;
  Descriptor plan_;
  Descriptor command_socket_;
  Descriptor child_signals_;
  Descriptor raw_locks_;
  Descriptor last_moment_;  // A timer.
  pid_t command_ = 0;
  std::optional<int> status_;
  bool terminating_ = false;
  Clock::duration grace_ = {};
  Clock::time_point grace_ends_;  // For those who were asked to end together with the command.
  bool paused_ = false;
  DescriptorPair outputs_;
  JobFiles job_files_;
  std::optional<Leftovers> leftovers_;
  bool is_overdue_ = false;
  std::optional<MemoryMeter> meter_;
  InputWatch input_watch_;
  InputTracer input_tracer_;
  uint64_t peak_memory_ = 0;
};

}  // namespace

void keep_sandbox(const Template& shared, int socket, uint32_t turn, bool network, Descriptor empty_network) {
  signal(SIGCHLD, SIG_DFL);
  Keeper keeper(shared, socket);
  Result<void> kept = keeper.build(turn, network, std::move(empty_network));
  if (kept) kept = keeper.watch();
  if (!kept) std::ignore = send_note(socket, Note::failure(kept.error().message));
  // The keeper stays until the node closes the socket. Leaving would unmount /wick, whose last requests the
  // node may not have read yet.
  while (kept && receive_note(socket)) continue;
  _exit(0);
}

}  // namespace wick::process
