// `wick run`: a job that stands in for a local command, with its input, output, signals and exit status.
#include <fmt/core.h>
#include <poll.h>
#include <sys/signalfd.h>
#include <sys/stat.h>
#include <unistd.h>

#include <csignal>

#include "cli/job_input.h"
#include "cli/job_options.h"
#include "cli/job_output.h"
#include "cli/signals.h"
#include "client/connect/leaders_file.h"
#include "platform/linux/descriptor.h"
#include "protocol/cluster.h"
#include "protocol/for_ever.h"
#include "protocol/outage.h"
#include "wick/processes.h"

namespace wick::cli {
namespace {

constexpr Duration kHurry = 2s;

// A signal that was ignored when this process started, as under `nohup`, stays ignored.
std::vector<int> signals_to_pass_on() {
  std::vector<int> numbers;
  for (const int number : {SIGINT, SIGQUIT, SIGTERM, SIGHUP, SIGPIPE}) {
    struct sigaction action{};
    sigaction(number, nullptr, &action);
    if (action.sa_handler != SIG_IGN) numbers.push_back(number);
  }
  return numbers;
}

bool output_is_unread() {
  std::array<pollfd, 2> outputs = {{{STDOUT_FILENO, 0, 0}, {STDERR_FILENO, 0, 0}}};
  return poll(outputs.data(), outputs.size(), 0) > 0;
}

bool outputs_are_one_file() {
  struct stat out{};
  struct stat err{};
  return fstat(STDOUT_FILENO, &out) == 0 && fstat(STDERR_FILENO, &err) == 0 && out.st_dev == err.st_dev &&
         out.st_ino == err.st_ino;
}

class Foreground {
 public:
  Foreground(Command& command, const Client& client, const JobRequest& request, int signals)
      : command_(command), loop_(command.loop()), client_(client), request_(request), signals_(signals) {
    impatient_.timeout = never_for_ever(client.timeout);
    threads_.spawn([this] { pass_signals_on(); });
  }

  Result<void> run();
  // The signal of which the command died, or 0.
  int fatal_signal() const { return fatal_signal_; }

 private:
  bool one_attempt() const { return request_.options.frames.empty() && request_.options.retries == 0; }
  int next_signal(Instant deadline);
  [[noreturn]] void leave(int signal) const;
  void pass_signals_on();
  bool has_signal() const;
  Result<std::string> read_input(JobInput& input, uint64_t offset);
  Result<void> write(Stream stream, std::string_view bytes);
  Result<JobResult> follow(const wick::Command& process, JobInput& input, Instant deadline);

  Command& command_;
  LinuxLoop& loop_;
  Client client_;
  Client impatient_ = client_;  // For killing the job.
  const JobRequest& request_;
  int signals_;
  std::optional<Capability> job_;
  std::optional<Capability> process_;  // Of the last attempt that was seen running, until it ends.
  int signalled_ = 0;
  bool has_killed_command_ = false;
  bool has_passed_signal_on_ = false;
  int fatal_signal_ = 0;
  uint64_t input_read_ = 0;  // By the attempt that has read the most.
  std::string out_;
  std::string err_;
  Signal submitted_{loop_};
  Signal signal_passed_on_{loop_};
  Threads threads_{loop_};
};

int Foreground::next_signal(Instant deadline) {
  signalfd_siginfo signal{};
  while (read(signals_, &signal, sizeof signal) != sizeof signal) {
    if (!loop_.wait_readable(signals_, deadline)) return 0;
  }
  return static_cast<int>(signal.ssi_signo);
}

// A death by the signal would otherwise say that the job has ended.
void Foreground::leave(int signal) const {
  if (!job_) {
    fmt::print(stderr, "wick: the servers have not answered, so the job may yet start; see `wick jobs`\n");
  } else if (!has_killed_command_) {
    fmt::print(stderr, "wick: the job has not been seen to end, and may still run: `wick kill {}`\n",
               sequence_of(job_->object));
  }
  die_of(signal);
}

// The command may handle the first signal itself. A second kills the job, and a third just leaves. In an
// outage not even its processor takes a signal, since it cannot check the sender's login.
void Foreground::pass_signals_on() {
  signalled_ = next_signal(kNever);
  if (!submitted_.wait_for([&] { return job_.has_value(); }, loop_.now() + kHurry)) leave(signalled_);
  Client hurried = client_;
  hurried.timeout = kHurry;
  if (one_attempt() && !process_) {
    if (const auto running = Jobs(hurried).processes(*job_); running && running->size() == 1)
      process_ = running->front();
  }
  if (const std::optional<Capability> process = process_;
      one_attempt() && process && Processes(hurried).signal(*process, signalled_)) {
    has_passed_signal_on_ = true;
    signal_passed_on_.notify_all();
    const bool typed = signalled_ == SIGINT || signalled_ == SIGQUIT;
    next_signal(typed ? kNever : loop_.now() + request_.process.grace);
    has_killed_command_ = Processes(hurried).signal(*process, SIGKILL).has_value();
  }
  threads_.spawn([this] { leave(next_signal(kNever)); });
  threads_.spawn([this, hurried] {
    if (has_killed_command_) return;
    if (const auto status = Jobs(hurried).status(*job_); !status && is_outage(status.error()))
      fmt::print(stderr, "wick: the servers do not answer, so the job is not killed yet; still trying\n");
  });
  // Whoever has sent a signal does not mean to wait out an outage, as the job's follower would.
  for (Result<void> killed = Jobs(impatient_).kill(*job_); !killed && is_outage(killed.error());) {
    if (!Jobs(hurried).status(*job_)) leave(signalled_);
    killed = Jobs(impatient_).kill(*job_);
  }
}

bool Foreground::has_signal() const {
  pollfd signals{signals_, POLLIN, 0};
  return signalled_ != 0 || poll(&signals, 1, 0) == 1;
}

// The same signal may have killed the input's writer, so the input's end must not overtake it.
Result<std::string> Foreground::read_input(JobInput& input, uint64_t offset) {
  std::string piece = WICK_TRY(input.at(offset));
  if (piece.empty() && has_signal()) signal_passed_on_.wait_for([this] { return has_passed_signal_on_; });
  return piece;
}

Result<void> Foreground::write(Stream stream, std::string_view bytes) {
  if (!command_.json()) return write_stream(loop_, stream, bytes);
  (stream == Stream::out ? out_ : err_) += bytes;
  return {};
}

Result<JobResult> Foreground::follow(const wick::Command& process, JobInput& input, Instant deadline) {
  bool failed_here = false;
  const auto noted = [&](auto outcome) {
    failed_here |= !outcome;
    return outcome;
  };
  // A terminal is read by a person, who wants to see every attempt as it goes.
  const bool exact = command_.json() || (isatty(STDOUT_FILENO) == 0 && !request_.options.service);
  const uint32_t held = command_.json() ? UINT32_MAX : exact ? request_.options.retries : 0;
  JobOutput output(loop_, held, [&](std::string_view bytes) { return write(Stream::out, bytes); });
  const OutputSink sink = [&](const proto::Attempt& attempt, Stream stream, std::string_view bytes) {
    return noted(stream == Stream::out ? output.add(attempt, bytes) : write(stream, bytes));
  };
  const EndSink ended = [&](const proto::Attempt& attempt) {
    process_.reset();
    input_read_ = std::max(input_read_, attempt.ending().input_read());
    return noted(output.end(attempt));
  };
  InputSource source;
  if (process.input_open) source = [&](uint64_t offset) { return noted(read_input(input, offset)); };

  Result<JobResult> result = Jobs(client_).follow(*job_, sink, deadline, source, process.whole_output, ended,
                                                  [this](const Capability& started) { process_ = started; });
  if (!failed_here) {
    if (const Result<void> finished = noted(output.finish()); !finished) result = fail(finished.error());
  }
  if (result && result->status == 0 && exact && output.spliced()) {
    result->cause = proto::Ending::NOT_SAVED;
    result->status = kExitJobError;
    result->reason = "it succeeded, but ran more than once, so what was passed on mixes its attempts' output";
  }
  if (result || result.error().code == Code::outcome_unknown) return result;
  if (failed_here) {
    std::ignore = Jobs(impatient_).kill(*job_);
    if (output_is_unread()) return JobResult{proto::Ending::SIGNALLED, kSignalled + SIGPIPE};
    return fail(Code::outcome_unknown, result.error().message + "; any change that the job made stands");
  }
  return fail(Code::outcome_unknown, result.error().message + "; it may still run: `wick wait " +
                                         std::to_string(sequence_of(job_->object)) + "`");
}

Result<void> Foreground::run() {
  const Instant deadline = wait_deadline(command_);
  JobInput input(loop_, !one_attempt());
  if (has_signal()) die_of(signalled_ != 0 ? signalled_ : next_signal(kNever));
  wick::Command process = request_.process;
  process.input = input.start();
  process.input_open = !input.ended();
  process.whole_output = !command_.json();
  // With retries the two streams are passed on at different times.
  process.one_stream = process.whole_output && request_.options.retries == 0 && outputs_are_one_file();
  // This is one call however long it waits, and the servers know its copies, so the job is made only once.
  job_ = WICK_TRY(Jobs(client_).submit(process, request_.options));
  submitted_.notify_all();

  JobResult result = WICK_TRY(follow(process, input, deadline));
  input.leave_at(input_read_);
  // A frame that had failed before the signal decides the result, but a script must still stop.
  const bool interrupted = (!request_.options.frames.empty() && result.status != 0) ||
                           result.cause == proto::Ending::KILLED || result.cause == proto::Ending::SIGNALLED;
  if (signalled_ != 0 && interrupted) {
    result.status = kSignalled + signalled_;
    result.reason = result.unfinished;
  }
  // A death keeps a mount from publishing the output, which is wrong for a report in JSON and for the good
  // frames beside a bad one. A time limit gives a plain status, as `timeout` does.
  const bool died = request_.options.frames.empty() && result.cause != proto::Ending::EXITED &&
                    result.cause != proto::Ending::TIME_LIMIT && result.status > kSignalled;
  if ((died || (signalled_ != 0 && interrupted)) && !command_.json())
    fatal_signal_ = result.status - kSignalled;
  result.out = std::move(out_);
  result.err = std::move(err_);
  return report(command_, result, true);
}

}  // namespace

Result<void> run_command(Command& command) {
  JobRequest request = parse_job_request(command, JobOption::Scope::queued_job);
  request.options.foreground = true;
  command.fail_with(kExitJobError);
  const Descriptor signals = catch_signals(signals_to_pass_on());
  int fatal_signal = 0;
  WICK_TRY(command.with_client([&](Client& client) -> Result<void> {
    use_last_leaders(client, command.folder());
    Foreground foreground(command, client, request, signals.get());
    WICK_TRY(request.resolve(client));
    WICK_TRY(foreground.run());
    fatal_signal = foreground.fatal_signal();
    return {};
  }));
  if (fatal_signal != 0) die_of(fatal_signal);
  return {};
}

}  // namespace wick::cli
