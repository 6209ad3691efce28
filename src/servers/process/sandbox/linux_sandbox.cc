#include "servers/process/sandbox/linux_sandbox.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/eventfd.h>
#include <sys/ioctl.h>
#include <sys/wait.h>

#include <cstring>

#include "platform/linux/offloaded.h"
#include "platform/linux/read_file.h"
#include "protocol/process_objects.h"
#include "servers/process/endings.h"
#include "servers/process/sandbox/licence_relay.h"
#include "servers/process/sandbox/licensing.h"
#include "servers/process/sandbox/notes.h"
#include "servers/process/sandbox/resource_limits.h"
#include "servers/process/sandbox/system.h"
#include "wick/entry.h"
#include "wick/threads.h"

namespace wick::process {
namespace {

using proto::Ending;

// A killed process cannot die while it waits for an answer from its mount. After this long it gets an error.
constexpr Duration kPatienceAfterKill = 200ms;
constexpr Duration kLongestBuild = 30s;
constexpr Duration kPatienceWithGpus = 30s;
constexpr Duration kGpuPause = 10ms;
constexpr size_t kMostEarlyNotes = 64;

// Passes on what arrives in a pipe, once the files that were closed before it was written are published.
class OutputPipe {
 public:
  OutputPipe(LinuxLoop& loop, int pipe, Stream stream, const OutputSink& sink, const JobMount& mount)
      : pipe_(pipe), stream_(stream), sink_(sink), mount_(mount), let_go_(loop), thread_(loop) {
    thread_.spawn([this, &loop] {
      do {
        pass_on();
        loop.wait_readable(pipe_);
        let_go_.wait_for([this] { return !held_; });
      } while (take() != 0);
    });
  }

  void hold(bool held) {
    held_ = held;
    let_go_.notify_all();
  }

  // For when the writers have gone. Blocks.
  void finish() {
    thread_.cancel();
    do {
      pass_on();
    } while (take() > 0);
  }

 private:
  ssize_t take() {
    std::array<char, 64 << 10> buffer;
    const ssize_t size = read(pipe_, buffer.data(), buffer.size());
    if (size > 0) taken_.assign(buffer.data(), size);
    return size;
  }

  void pass_on() {
    if (taken_.empty()) return;
    const bool passes = mount_.lets_output_pass();
    const std::string bytes = std::exchange(taken_, {});
    if (passes) sink_(stream_, bytes);
  }

  int pipe_;
  Stream stream_;
  const OutputSink& sink_;
  const JobMount& mount_;
  std::string taken_;
  bool held_ = false;
  Signal let_go_;
  Threads thread_;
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
  LinuxSandbox(SandboxContext& context, bool network, Descriptor edition, Descriptor socket)
      : context_(context),
        loop_(context.loop),
        network_(network),
        edition_(std::move(edition)),
        socket_(std::move(socket)),
        built_(loop_),
        hurry_(loop_, [this] {
          if (mount_.connection) mount_.disconnect();
        }) {}

  ~LinuxSandbox() override {
    if (emptied_) context_.spares.retire(std::move(socket_), std::move(descriptors_[kNetwork]));
    socket_ = {};
    context_.cores.give_back(cores_);
    context_.gpus.give_back_when_empty(gpus_);
    if (cgroup_.entrance) context_.cgroups->remove(cgroup_.name);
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
      descriptors_[kInputExit] = {};
      Ending ending = make_ending(Ending::NOT_STARTED, started.error().message);
      ending.set_no_sandbox(static_cast<bool>(edition_));
      return ending;
    }
    OutputPipe out(loop_, descriptors_[kOut].get(), Stream::out, sink, mount_);
    OutputPipe err(loop_, descriptors_[kErr].get(), Stream::err, sink, mount_);
    pipes_ = {&out, &err};
    const Finally let_go([this] { pipes_.clear(); });
    Ending ending = wait_for_exit(plan);
    add_to_reason(ending, report_lower_limits(plan));
    add_to_reason(ending, missing_servers_);
    succeeded_ = ending.cause() == Ending::EXITED && ending.status() == 0 && !terminated_;
    input_read_at_exit_ = input_read();
    descriptors_[kInputExit] = {};  // A write that is waiting for room now fails.
    hurry_.stop();
    if (emptied_) on_emptied();
    Threads finishing(loop_);
    finishing.spawn([&] {
      out.finish();
      err.finish();
    });
    while (!finishing.join(loop_.now() + 1s) && loop_.now() < output_given_up_at_) continue;
    return ending;
  }

  SettledFiles settle(const Verdict& verdict) override {
    return mount_.connection ? mount_.settle(succeeded_, verdict) : SettledFiles();
  }

  size_t write_input(std::string_view data) override {
    built_.wait_for([this] { return waited_for_build_; });
    while (descriptors_[kInput]) {
      const ssize_t size = write(descriptors_[kInput].get(), data.data(), data.size());
      if (size > 0) input_written_ += size;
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

  uint64_t input_read() const override {
    int unread = 0;
    return ioctl(descriptors_[kInputExit].get(), FIONREAD, &unread) == 0 ? input_written_ - unread
                                                                         : input_read_at_exit_;
  }

  // The keeper looks, because reading the job's memory may wait for the mount that this loop serves. So this
  // gives the answer to the previous question.
  bool awaits_input() const override {
    if (!descriptors_[kInput]) return false;
    std::ignore = send_note(socket_.get(), {.kind = Note::Kind::find_reader},
                            {descriptors_[kProc].get(), descriptors_[kInput].get()});
    return awaited_input_ > loop_.now() - 2 * kInputPulse;
  }

  bool command_has_exited() const override { return command_exited_; }

  void hold_output(bool held) override {
    if (std::exchange(held_, held) == held) return;
    for (OutputPipe* pipe : pipes_) pipe->hold(held);
  }

  void signal(int number) override {
    signalled_ = true;
    tell({Note::Kind::signal, number}, input_to_keep());
  }

  void set_paused(bool paused) override { tell({Note::Kind::signal_all, paused ? SIGSTOP : SIGCONT}); }

  void terminate() override {
    signalled_ = terminated_ = true;
    std::ignore = send_note(socket_.get(), {.kind = Note::Kind::terminate}, {input_to_keep()});
    tell({Note::Kind::signal_all, SIGCONT});
  }

  void kill() override {
    if (std::exchange(killed_, true)) return;
    output_given_up_at_ = loop_.now() + kPatienceWithKilled;
    if (mount_.connection) mount_.stop();
    tell({Note::Kind::signal_all, SIGKILL});
    hurry_.start(loop_.now() + kPatienceAfterKill);
  }

  void kill_at(Instant time) override {
    kill_at_ = time;
    if (!edition_ && time != kNever)
      tell({Note::Kind::kill_after, static_cast<int32_t>((time - loop_.now()) / 1ms)});
  }

 private:
  // A copy of the input's pipe goes with the signal, so that the input's end cannot overtake it.
  int input_to_keep() const { return pipes_.empty() || !mount_.connection ? -1 : descriptors_[kInput].get(); }

  // Until it is known which sandbox will run the command, the note is kept.
  void tell(const Note& note, int descriptor = -1) {
    if (!edition_) {
      std::ignore = send_note(socket_.get(), note, {descriptor});
    } else if (early_notes_.size() < kMostEarlyNotes ||
               (note.kind == Note::Kind::signal_all && note.value == SIGKILL)) {
      early_notes_.push_back(note);
    }
  }

  Result<Received> wait_until_ready(const Descriptor& socket) {
    // Time in a queue that is moving does not count.
    while (!loop_.wait_readable(socket.get(), loop_.now() + kLongestBuild)) {
      if (context_.launcher.last_caught_up() < loop_.now() - kLongestBuild)
        return fail(Code::timeout, "the sandbox was not built in time");
    }
    return expect_note(socket.get(), Note::Kind::ready);
  }

  // A spare may have been built before the machine last changed. That is rare, so its mount starts fetching
  // while the launcher looks.
  Result<void> mount_current_sandbox(proto::Plan& plan, const Client& client) {
    Received ready = WICK_TRY(wait_until_ready(socket_));
    const uint32_t built_from = ready.note.edition;
    WICK_TRY(serve_mount(std::move(ready), plan, client));
    if (built_from < WICK_TRY(wait_until_ready(edition_)).note.edition) {
      ++loop_.counter("sandboxes_outdated_total");
      mount_ = {};
      descriptors_ = {};
      context_.spares.discard_spares();
      socket_ = WICK_TRY(context_.spares.take(network_));
      WICK_TRY(serve_mount(WICK_TRY(wait_until_ready(socket_)), plan, client));
    }
    edition_ = {};
    for (const Note& note : std::exchange(early_notes_, {})) tell(note);
    kill_at(kill_at_);
    return {};
  }

  Result<void> serve_mount(Received ready, proto::Plan& plan, const Client& client) {
    if (ready.descriptors.size() < kNetwork) return fail(Code::io, "the processor has too many open files");
    std::ranges::move(ready.descriptors, descriptors_.begin());
    for (const auto pipe : {kInput, kOut, kErr}) fcntl(descriptors_[pipe].get(), F_SETFL, O_NONBLOCK);
    if (input_closed_) close_input();
    if (killed_) return {};

    mount_ =
        WICK_TRY(context_.mounts(client, {descriptors_[kFuse].release(), descriptors_[kProc].get(),
                                          static_cast<uint32_t>(ready.note.value), ready.note.gid,
                                          descriptors_[kLister].release(), descriptors_[kTurns].release()}));
    plan.set_index_file(mount_.prepare(plan));
    return {};
  }

  // The queue has reserved them, but what it has given up may not have gone yet.
  Result<void> take_gpus(proto::Plan& plan) {
    for (const Instant deadline = loop_.now() + kPatienceWithGpus; !killed_; loop_.sleep_for(kGpuPause)) {
      gpus_ = WICK_TRY(context_.gpus.take(plan.gpus(), descriptors_[kProc].get()));
      if (!gpus_.empty()) break;
      ++loop_.counter("sandbox_gpu_waits_total");
      if (loop_.now() > deadline)
        return fail(Code::unavailable, "its GPUs are held by processes that were killed and have not ended");
    }
    for (const std::string& file : context_.gpus.files_of(gpus_)) plan.add_gpu_files(file);
    return {};
  }

  Result<void> plan_for_licences(proto::Plan& plan) {
    descriptors_[kNetwork] = {};  // It will not be empty.
    if (plan.real_identity()) loop_.offload([&] { describe_machine(plan); });
    if (!plan.licence_servers() || plan.network()) return {};
    missing_servers_ =
        WICK_TRY(offloaded(loop_, [&] { return find_licence_servers(context_.licence_servers, plan); }));
    relayed_ = {plan.relayed().begin(), plan.relayed().end()};
    return {};
  }

  Result<void> set_up(proto::Plan plan, const Client& client) {
    WICK_TRY(mount_current_sandbox(plan, client));
    if (plan.real_identity() || plan.licence_servers()) WICK_TRY(plan_for_licences(plan));
    if (plan.gpus() != 0) WICK_TRY(take_gpus(plan));
    if (killed_) return {};
    if (plan.cores() != 0) cores_ = context_.cores.take(plan.cores());
    if (context_.cgroups != nullptr && (plan.cores() != 0 || plan.memory() != 0)) {
      cgroup_ = WICK_TRY(context_.cgroups->add(plan));
    }
    plan.mutable_pinned_to()->Add(cores_.begin(), cores_.end());
    plan.add_environment(
        fmt::format("WICK_CORES={}", cores_.empty() ? context_.cores.size() : cores_.size()));
    const std::string bytes = plan.SerializeAsString();
    if (write(descriptors_[kPlan].get(), bytes.data(), bytes.size()) != std::ssize(bytes)) {
      return system_error("cannot pass the command to its sandbox");
    }
    return send_note(socket_.get(), {.kind = Note::Kind::start}, {cgroup_.entrance.get()});
  }

  Ending wait_for_exit(const proto::Plan& plan) {
    std::optional<Ending> cut_short;
    bool executing = false;
    LicenceRelay relay(loop_);
    for (;;) {
      loop_.wait_readable(socket_.get());
      std::optional<Received> received = receive_note(socket_.get());
      const bool over = !received || received->note.kind == Note::Kind::exited;
      if (over && cgroup_.entrance && context_.cgroups->went_over_memory(cgroup_)) {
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
        return conclude(cut_short.value_or(ending_for_status(note.value)), *received);
      if (note.kind == Note::Kind::awaits_input) {
        awaited_input_ = loop_.now();
        continue;
      }
      if (note.kind == Note::Kind::command_exited || note.kind == Note::Kind::leftovers_overdue) {
        command_exited_ = note.kind == Note::Kind::command_exited;
        continue;
      }
      if (note.kind == Note::Kind::listening) {
        for (Descriptor& listener : received->descriptors)
          relay.serve(std::move(listener), relayed_.at(note.value));
        continue;
      }
      if (note.kind == Note::Kind::executing) {
        executing = true;
        continue;
      }
      kill();
      if (note.kind == Note::Kind::no_directory) {
        cut_short = ending_for_directory(plan, note.value);
      } else if (note.kind == Note::Kind::other_directory) {
        cut_short = make_ending(Ending::REFUSED,
                                fmt::format("its submitter's present folder, {}, has been moved or replaced",
                                            plan.origin().path()));
      } else if (note.kind == Note::Kind::out_of_time) {
        cut_short = make_ending(Ending::KILLED, kUnitsLapsed, kKilledStatus);
      } else if (note.kind == Note::Kind::over_memory) {
        cut_short = ending_for_memory(plan);
      } else {
        cut_short = make_ending(Ending::NOT_STARTED, note.text.data());
      }
    }
  }

  Ending conclude(Ending ending, const Received& last) {
    const Note& exited = last.note;
    ending.set_cpu_us(exited.cpu_us);
    ending.set_peak_memory(exited.peak_memory);
    const bool succeeded = ending.cause() == Ending::EXITED && ending.status() == 0;
    if (succeeded && exited.is_cut_short) {
      ending.set_cause(Ending::NOT_SAVED);
    } else if (succeeded && mount_.connection && mount_.last_output_change() > exited.first_cut) {
      ending.set_cause(Ending::NOT_SAVED);
      ending.set_reason(
          "output may be missing, since the command exited without waiting for a pipeline, "
          "which changed an output after one of its stages had been killed");
    } else if (succeeded && mount_.connection &&
               std::ranges::any_of(exited.killed_holders, [&](const OutputHolder& holder) {
                 return mount_.has_opened_output(holder.process, holder.inode_number);
               })) {
      ending.set_cause(Ending::NOT_SAVED);
      ending.set_reason(
          "output may be missing, since the command exited without ending or waiting for a process "
          "that had opened an output, or been given one to print to");
    } else if (succeeded && exited.text[0] != '\0' && mount_.connection && !mount_.was_written()) {
      ending.set_reason(
          fmt::format("it saved nothing, and {} went with its private temporary folder; have it write into "
                      "the name space",
                      quoted_name(exited.text.data())));
    }
    for (const Descriptor& report : last.descriptors)
      add_to_reason(ending, read_file(AT_FDCWD, fmt::format("/proc/self/fd/{}", report.get())));
    emptied_ = true;
    context_.gpus.give_back(std::exchange(gpus_, {}));
    return ending;
  }

  SandboxContext& context_;
  LinuxLoop& loop_;
  bool network_;
  Descriptor edition_;  // From `LauncherLine::request_edition`.
  Descriptor socket_;
  std::vector<Note> early_notes_;
  std::array<Descriptor, kReadyDescriptors> descriptors_;
  std::vector<uint32_t> cores_;
  GpuTable::Numbers gpus_;
  std::vector<proto::Plan::Server> relayed_;
  std::string missing_servers_;  // A remark for the report.
  Cgroups::Job cgroup_;
  JobMount mount_;
  Result<void> prepared_;
  bool waited_for_build_ = false;
  std::vector<OutputPipe*> pipes_;
  uint64_t input_written_ = 0;
  uint64_t input_read_at_exit_ = 0;
  Instant awaited_input_ = Instant::min();
  Instant kill_at_ = kNever;
  Instant output_given_up_at_ = kNever;
  bool held_ = false;
  bool input_closed_ = false;
  bool signalled_ = false;
  bool terminated_ = false;
  bool killed_ = false;
  bool command_exited_ = false;
  bool emptied_ = false;
  bool succeeded_ = false;
  Signal built_;
  Timer hurry_;
};

}  // namespace

Result<std::unique_ptr<Sandbox>> make_linux_sandbox(SandboxContext& context, bool network) {
  // The edition is asked for first, so that the answer does not wait behind the building of a new spare.
  Descriptor edition = WICK_TRY(context.launcher.request_edition());
  return std::make_unique<LinuxSandbox>(context, network, std::move(edition),
                                        WICK_TRY(context.spares.take(network)));
}

}  // namespace wick::process
