#include "servers/process/sandbox/linux_sandbox.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/eventfd.h>
#include <sys/wait.h>

#include <cstring>

#include "servers/process/endings.h"
#include "servers/process/sandbox/blocked_reader.h"
#include "servers/process/sandbox/notes.h"
#include "servers/process/sandbox/system.h"
#include "wick/threads.h"

namespace wick::process {
namespace {

using proto::Ending;

// A killed process cannot die while it waits for an answer from its mount. After this long it gets an error.
constexpr Duration kPatienceAfterKill = 200ms;
constexpr Duration kLongestBuild = 30s;

// Passes on what arrives in a pipe.
class OutputPipe {
 public:
  OutputPipe(LinuxLoop& loop, int pipe, Stream stream, const OutputSink& sink)
      : loop_(loop), pipe_(pipe), stream_(stream), sink_(sink) {
    hold(false);
  }

  void hold(bool held) {
    if (held) watch_.reset();
    if (!held && !watch_) watch_ = loop_.watch(pipe_, [this] { pass_some(); });
  }

  bool pass_some() {
    std::array<char, 64 << 10> buffer;
    const ssize_t size = read(pipe_, buffer.data(), buffer.size());
    if (size == 0) watch_.reset();
    if (size > 0) sink_(stream_, {buffer.data(), static_cast<size_t>(size)});
    return size > 0;
  }

 private:
  LinuxLoop& loop_;
  int pipe_;
  Stream stream_;
  const OutputSink& sink_;
  std::unique_ptr<LinuxLoop::Watch> watch_;
};

Ending ending_for_status(int status) {
  if (WIFEXITED(status)) return make_ending(Ending::EXITED, "", WEXITSTATUS(status));
  const int number = WTERMSIG(status);
  return make_ending(Ending::SIGNALLED, fmt::format("it died of signal {} ({})", number, strsignal(number)),
                     kSignalStatus + number);
}

Ending ending_for_directory(const proto::Plan& plan, int error) {
  const bool users_fault = error == ENOENT || error == ENOTDIR || error == EACCES || error == ELOOP ||
                           error == ENAMETOOLONG || error == EPERM;
  return make_ending(users_fault ? Ending::REFUSED : Ending::NOT_STARTED,
                     fmt::format("cannot start in {}: {}", plan.directory(), std::strerror(error)));
}

Ending ending_for_memory(const proto::Plan& plan) {
  return make_ending(Ending::MEMORY_LIMIT,
                     fmt::format("it went over its {} MiB of memory", plan.memory() >> 20), kKilledStatus);
}

class LinuxSandbox final : public Sandbox {
 public:
  LinuxSandbox(Workshop& workshop, Descriptor socket)
      : workshop_(workshop),
        loop_(workshop.loop),
        socket_(std::move(socket)),
        built_(loop_),
        hurry_(loop_, [this] { mount_ = {}; }) {}

  ~LinuxSandbox() override {
    if (mount_.connection && !settled_) mount_.abandon();
    if (emptied_) workshop_.stock.retire(std::move(socket_), std::move(descriptors_[kNetwork]));
    socket_ = {};
    workshop_.cores.give_back(cores_);
    if (cgroup_.entrance) workshop_.cgroups->remove(cgroup_.name);
  }

  void prepare(const proto::Plan& plan, const Client& client) override {
    prepared_ = set_up(plan, client);
    waited_for_build_ = true;
    built_.notify_all();
  }

  Ending run(const proto::Plan& plan, const OutputSink& sink) override {
    const Result<void> started = prepared_ && !killed_
                                     ? must(eventfd_write(descriptors_[kGate].get(), 1), "start the command")
                                     : prepared_;
    if (!started) {
      std::ignore = send_note(socket_.get(), {Note::Kind::signal_all, SIGKILL});
      return make_ending(Ending::NOT_STARTED, started.error().message);
    }
    OutputPipe out(loop_, descriptors_[kOut].get(), Stream::out, sink);
    OutputPipe err(loop_, descriptors_[kErr].get(), Stream::err, sink);
    pipes_ = {&out, &err};
    const Finally let_go([this] { pipes_.clear(); });
    Ending ending = wait_for_exit(plan);
    succeeded_ = ending.cause() == Ending::EXITED && ending.status() == 0;
    hurry_.stop();
    while (out.pass_some() || err.pass_some()) continue;
    return ending;
  }

  Result<void> settle() override {
    settled_ = true;
    const JobMount mount = mount_;  // Outlives the timer of a kill that comes meanwhile.
    return mount.connection ? mount.settle(succeeded_) : Result<void>();
  }

  size_t write_input(std::string_view data) override {
    built_.wait_for([this] { return waited_for_build_; });
    while (descriptors_[kInput]) {
      const ssize_t size = write(descriptors_[kInput].get(), data.data(), data.size());
      if (size >= 0) return size;
      if (errno != EAGAIN) break;
      loop_.wait_writable(descriptors_[kInput].get());
    }
    return data.size();
  }

  void close_input() override {
    input_closed_ = true;
    descriptors_[kInput] = {};
  }

  bool awaits_input() const override {
    return descriptors_[kInput] && has_blocked_reader(descriptors_[kProc].get(), descriptors_[kInput].get());
  }

  void hold_output(bool held) override {
    if (std::exchange(held_, held) == held) return;
    for (OutputPipe* pipe : pipes_) pipe->hold(held);
  }

  void signal(int number) override {
    signalled_ = true;
    std::ignore = send_note(socket_.get(), {Note::Kind::signal, number});
  }

  void set_paused(bool paused) override {
    std::ignore = send_note(socket_.get(), {Note::Kind::signal_all, paused ? SIGSTOP : SIGCONT});
  }

  void kill() override {
    if (std::exchange(killed_, true)) return;
    if (mount_.connection) mount_.abandon();
    std::ignore = send_note(socket_.get(), {Note::Kind::signal_all, SIGKILL});
    hurry_.start(loop_.now() + kPatienceAfterKill);
  }

 private:
  Result<void> set_up(proto::Plan plan, const Client& client) {
    if (!loop_.wait_readable(socket_.get(), loop_.now() + kLongestBuild)) {
      return fail(Code::timeout, "the sandbox was not built in time");
    }
    Received ready = WICK_TRY(expect_note(socket_.get(), Note::Kind::ready));
    if (ready.descriptors.size() < kNetwork) return fail(Code::io, "the processor has too many open files");
    std::ranges::move(ready.descriptors, descriptors_.begin());
    for (const auto pipe : {kInput, kOut, kErr}) fcntl(descriptors_[pipe].get(), F_SETFL, O_NONBLOCK);
    if (input_closed_) close_input();
    if (killed_) return {};

    mount_ = WICK_TRY(workshop_.mounts(client, {descriptors_[kFuse].release(), descriptors_[kProc].get(),
                                                static_cast<uint32_t>(ready.note.value), ready.note.gid}));
    const JobMount mount = mount_;  // Outlives the timer of a kill that comes meanwhile.
    plan.set_index_file(mount.prepare(plan));
    if (killed_) return {};
    if (plan.cores() != 0) cores_ = workshop_.cores.take(plan.cores());
    if (workshop_.cgroups != nullptr && (plan.cores() != 0 || plan.memory() != 0)) {
      cgroup_ = WICK_TRY(workshop_.cgroups->add(plan));
    }
    plan.mutable_pinned_to()->Add(cores_.begin(), cores_.end());
    const std::string bytes = plan.SerializeAsString();
    if (write(descriptors_[kPlan].get(), bytes.data(), bytes.size()) != std::ssize(bytes)) {
      return system_error("cannot pass the command to its sandbox");
    }
    return send_note(socket_.get(), {.kind = Note::Kind::start}, {cgroup_.entrance.get()});
  }

  Ending wait_for_exit(const proto::Plan& plan) {
    std::optional<Ending> cut_short;
    bool executing = false;
    for (;;) {
      loop_.wait_readable(socket_.get());
      const std::optional<Received> received = receive_note(socket_.get());
      const bool over = !received || received->note.kind == Note::Kind::exited;
      if (over && cgroup_.entrance && workshop_.cgroups->went_over_memory(cgroup_)) {
        kill();
        cut_short = ending_for_memory(plan);
      }
      if (over && !executing && !signalled_ && !cut_short) {
        cut_short = make_ending(Ending::NOT_STARTED, "its sandbox was killed before it started");
      }
      if (!received) {
        kill();
        return cut_short.value_or(make_ending(Ending::SIGNALLED, "its sandbox was killed", kKilledStatus));
      }
      const Note& note = received->note;
      if (note.kind == Note::Kind::exited)
        return conclude(cut_short.value_or(ending_for_status(note.value)), note);
      if (note.kind == Note::Kind::executing) {
        executing = true;
        continue;
      }
      kill();
      if (note.kind == Note::Kind::no_directory) {
        cut_short = ending_for_directory(plan, note.value);
      } else if (note.kind == Note::Kind::over_memory) {
        cut_short = ending_for_memory(plan);
      } else {
        cut_short = make_ending(Ending::NOT_STARTED, note.text.data());
      }
    }
  }

  Ending conclude(Ending ending, const Note& exited) {
    ending.set_cpu_us(exited.cpu_us);
    ending.set_peak_memory(exited.peak_memory);
    emptied_ = true;
    return ending;
  }

  Workshop& workshop_;
  LinuxLoop& loop_;
  Descriptor socket_;
  std::array<Descriptor, kReadyDescriptors> descriptors_;
  std::vector<uint32_t> cores_;
  Cgroups::Job cgroup_;
  JobMount mount_;
  Result<void> prepared_;
  bool waited_for_build_ = false;
  std::vector<OutputPipe*> pipes_;
  bool held_ = false;
  bool input_closed_ = false;
  bool signalled_ = false;
  bool killed_ = false;
  bool emptied_ = false;
  bool succeeded_ = false;
  bool settled_ = false;
  Signal built_;
  Timer hurry_;
};

}  // namespace

std::unique_ptr<Sandbox> make_linux_sandbox(Workshop& workshop, Descriptor socket) {
  return std::make_unique<LinuxSandbox>(workshop, std::move(socket));
}

}  // namespace wick::process
