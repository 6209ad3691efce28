// Commands that start, wait for and control jobs and processes.
#include <fmt/format.h>

#include <csignal>
#include <cstring>
#include <map>

#include "cli/job_options.h"
#include "cli/output.h"
#include "cli/submitted_input.h"
#include "client/jobs/each.h"
#include "protocol/for_ever.h"
#include "wick/processes.h"
#include "wick/service.h"

namespace wick::cli {
namespace {

Result<void> print_changed(const Command& command, uint32_t tasks, std::string_view what) {
  if (command.json()) return print_json({{"tasks", tasks}});
  return print_line(fmt::format("{} {} {}", what, tasks, tasks == 1 ? "task" : "tasks"));
}

std::optional<int> signal_number(std::string_view name) {
  if (name.starts_with("SIG")) name.remove_prefix(3);
  for (int number = 1; number < NSIG; ++number) {
    const char* known = sigabbrev_np(number);
    if (name == std::to_string(number) || (known != nullptr && name == known)) return number;
  }
  return std::nullopt;
}

// Prints a log as lines of JSON. Its pieces are cut at any byte, and a line must have whole characters.
class JsonLog {
 public:
  explicit JsonLog(Loop& loop) : loop_(loop) {}

  Result<void> add(const proto::Attempt& attempt, Stream stream, std::string_view bytes) {
    const Source source{attempt.task(), attempt.number(), stream, attempt.frames(), attempt.node()};
    const auto before = held_.extract(source);
    std::string text = (before ? before.mapped() : "").append(bytes);
    const size_t whole = text.size() - unfinished_character_size(text);
    if (whole < text.size()) held_.emplace(source, text.substr(whole));
    text.resize(whole);
    return text.empty() ? Result<void>() : print(source, text);
  }

  Result<void> finish() {
    for (const auto& [source, bytes] : held_) WICK_TRY(print(source, bytes));
    return {};
  }

 private:
  struct Source {
    uint32_t task;
    uint32_t attempt;
    Stream stream;
    std::string frames;
    std::string node;

    auto operator<=>(const Source&) const = default;
  };

  Result<void> print(const Source& source, std::string_view bytes) {
    const Json piece = {{"task", source.task},
                        {"frames", source.frames},
                        {"attempt", source.attempt},
                        {"node", source.node},
                        {source.stream == Stream::out ? "stdout" : "stderr", bytes}};
    return write_stream(loop_, Stream::out, json_text(piece) + '\n');
  }

  Loop& loop_;
  std::map<Source, std::string> held_;
};

// Says on stderr whose output follows, once there has been more than one attempt to tell apart.
OutputSink labelled_output(Command& command) {
  return [&command, last = std::pair(0U, 1U), labelled = false](
             const proto::Attempt& attempt, Stream stream, std::string_view bytes) mutable -> Result<void> {
    const std::pair source(attempt.task(), attempt.number());
    if (std::exchange(last, source) != source || (!labelled && !attempt.frames().empty())) {
      labelled = true;
      const std::string frames = attempt.frames().empty() ? "" : fmt::format("frame {}, ", attempt.frames());
      WICK_TRY(write_stream(
          command.loop(), Stream::err,
          fmt::format("==> {}attempt {} on {} <==\n", frames, attempt.number(), printable(attempt.node()))));
    }
    return write_stream(command.loop(), stream, bytes);
  };
}

}  // namespace

Result<void> submit_command(Command& command) {
  std::optional<std::string> input;
  command.option("--input", input, "a local file that is its standard input, or - for yours");
  JobRequest request = parse_job_request(command, JobOption::Scope::queued_job);
  request.process.input = WICK_TRY(submitted_input(input));
  return command.with_client([&](Client& client) -> Result<void> {
    WICK_TRY(request.resolve(client));
    return print_started(command, WICK_TRY(Jobs(client).submit(request.process, request.options)));
  });
}

Result<void> wait_command(Command& command) {
  command.fail_with(kExitJobError);
  return with_job(command, [&](Client& client, const Capability& job) -> Result<void> {
    const Instant deadline = wait_deadline(command);
    const JobResult result =
        WICK_TRY(is_job(job) ? Jobs(client).result(job, deadline) : Processes(client).wait(job, deadline));
    if (!command.json()) {
      WICK_TRY(write_stream(command.loop(), Stream::out, result.out));
      WICK_TRY(write_stream(command.loop(), Stream::err, result.err));
    }
    return report(command, result, !is_job(job));
  });
}

Result<void> logs_command(Command& command) {
  bool follow = false;
  command.flag("-f,--follow", follow, "go on until the job ends");
  std::optional<std::string> frames;
  const auto read = [&](Client& client, const Capability& job, const OutputSink& sink) -> Result<void> {
    if (!is_job(job)) return Processes(client).logs(job, follow, sink);
    if (!follow) return Jobs(client).logs(job, sink, frames.value_or(""));
    if (!command.given_timeout()) client.timeout = kForEver;
    WICK_TRY(Jobs(client).follow(job, sink, wait_deadline(command)));
    return {};
  };
  const auto show = [&](Client& client, const Capability& job) -> Result<void> {
    if (frames && (follow || !is_job(job)))
      command.wrong_usage("frames are for a job's logs so far, without -f");
    if (!command.json()) return read(client, job, labelled_output(command));
    JsonLog log(command.loop());
    Result<void> outcome = read(client, job, std::bind_front(&JsonLog::add, &log));
    WICK_TRY(log.finish());
    return outcome;
  };
  return with_job(command, show, [&] { command.argument("FRAMES", frames, "only the tasks with these"); });
}

Result<void> kill_command(Command& command) {
  return with_jobs(command, [](Client& client, const Capability& job) {
    return is_job(job) ? Jobs(client).kill(job) : Processes(client).kill(job);
  });
}

Result<void> pause_command(Command& command) {
  return with_jobs(command, [](Client& client, const Capability& job) {
    return is_job(job) ? Jobs(client).pause(job) : Processes(client).pause(job);
  });
}

Result<void> resume_command(Command& command) {
  return with_jobs(command, [](Client& client, const Capability& job) {
    return is_job(job) ? Jobs(client).resume(job) : Processes(client).resume(job);
  });
}

Result<void> destroy_command(Command& command) {
  return with_jobs(command, [](Client& client, const Capability& target) -> Result<void> {
    Kernel& kernel = client.session.kernel();
    const std::string kind = WICK_TRY(object::info(kernel, target, client.deadline())).kind();
    if (kind != "job" && kind != "process" && kind != "segment") {
      return fail(Code::invalid, "that is no job, process or segment; remove files with `wick rm`");
    }
    return object::destroy(kernel, target, client.deadline());
  });
}

Result<void> priority_command(Command& command) {
  int32_t priority = 0;
  return with_job(
      command,
      [&](Client& client, const Capability& job) { return Jobs(client).set_priority(job, priority); },
      [&] {
        command.argument("PRIORITY", priority, "among its owner's jobs in one share, higher goes first");
      });
}

Result<void> retry_command(Command& command) {
  RetryRequest request;
  std::optional<std::string> frames;
  const auto retry = [&](Client& client, const Capability& job) -> Result<void> {
    if (frames && frames->empty()) command.wrong_usage("say which frames, or `all`");
    request.frames = frames.value_or("");
    const uint32_t tasks = WICK_TRY(request.send(client, job));
    const bool changes_needs = request.cores || request.memory || request.time_limit;
    if (tasks > 0) return print_changed(command, tasks, "retrying");
    const Result<proto::JobStatus> status = Jobs(client).status(job);
    // The needs of a job that has ended change only if a task is queued.
    if (changes_needs && (!status || status->finished() == 0)) {
      command.note_change("the job's needs have been changed, unless it had ended");
      WICK_TRY(status);
      return print_changed(command, tasks, "retrying");
    }
    const char* const none =
        frames && !request.failed
            ? "the job has no task with those frames that has ended"
            : "no task has failed; to run again what succeeded, name its frames, or `all`";
    if (status && status->counts(proto::CANCELLED) > 0 && status->finished() != 0)
      return fail(Code::not_found, "nothing was queued: " + status->why());
    return fail(Code::not_found,
                fmt::format("{}. Or a failed dependency or --max-failures holds them back", none));
  };
  return with_job(command, retry, [&] {
    command.argument("FRAMES", frames,
                     "these or `all`, even if they succeeded; by default, those that did not");
    command.flag("--failed", request.failed, "of those frames, only the ones that did not succeed");
    command.flag("--dependants,--dependents", request.dependants, "also what later jobs have made from them");
    command.option("--cores", request.cores, "change this for the job first");
    command.option("--memory", request.memory, "change this for the job first");
    command.option("--time-limit", request.time_limit, "change this for the job first");
  });
}

Result<void> skip_command(Command& command) {
  std::string frames;
  const auto skip = [&](Client& client, const Capability& job) -> Result<void> {
    if (frames.empty()) command.wrong_usage("say which frames, or `all`");
    return print_changed(command, WICK_TRY(Jobs(client).skip(job, frames == "all" ? "" : frames)), "skipped");
  };
  return with_job(command, skip, [&] {
    command.argument("FRAMES", frames, "these, with the rest of their chunks; or `all`");
  });
}

Result<void> signal_command(Command& command) {
  std::string name;
  const auto signal = [&](Client& client, const Capability& job) -> Result<void> {
    const std::optional<int> number = signal_number(name);
    if (!number) command.wrong_usage("a signal is a number or a name such as TERM");
    return is_job(job) ? Jobs(client).signal(job, *number) : Processes(client).signal(job, *number);
  };
  return with_job(command, signal, [&] { command.argument("SIGNAL", name, "such as TERM or 15"); });
}

Result<void> drain_command(Command& command) {
  std::vector<std::string> names;
  bool undo = false;
  command.argument("PROCESSOR", names, "its running tasks go on to their end, and its services move");
  command.flag("--undo", undo, "take it back, also if it was set aside");
  command.parse();
  return command.with_client([&](Client& client) {
    return change_each(command.loop(), names.size(),
                       [&](size_t index) { return Jobs(client).drain(names[index], !undo); });
  });
}

}  // namespace wick::cli
