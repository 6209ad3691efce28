// `wick bench jobs`: the run service and the sandbox, with commands that do nothing. Every task must succeed.
#include <fcntl.h>
#include <fmt/format.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>

#include "cli/command.h"
#include "cli/output.h"
#include "client/jobs/frames.h"
#include "platform/linux/descriptor.h"
#include "platform/linux/programs.h"
#include "platform/linux/string_list.h"
#include "tools/bench/times.h"
#include "wick/jobs.h"
#include "wick/threads.h"

namespace wick::cli {
namespace {

constexpr size_t kManyCalls = 256;

struct Sizes {
  size_t runs = 300;
  size_t tasks = 5000;
  size_t submitters = 32;
  size_t waiting = 1'000'000;
  size_t frames_each = kMaxFrames;
  uint32_t rounds = 20;
};

class JobsBench {
 public:
  JobsBench(Command& command, const Client& client, const Sizes& sizes)
      : command_(command), loop_(command.loop()), jobs_(client), sizes_(sizes) {}

  Result<Json> latency();
  Result<Json> rate();
  Result<Json> backlog();
  Result<Json> busy();
  Result<void> clean_up();

 private:
  double seconds_since(Instant start) const {
    return std::chrono::duration<double>(loop_.now() - start).count();
  }
  Result<Capability> submit(std::vector<std::string> arguments, size_t frames, int32_t priority = 0);
  Result<void> succeed(const Capability& job);
  Result<void> run_whole_command();

  Command& command_;
  Loop& loop_;
  Jobs jobs_;
  Sizes sizes_;
  std::vector<Capability> waiting_;
};

Result<Capability> JobsBench::submit(std::vector<std::string> arguments, size_t frames, int32_t priority) {
  return jobs_.submit({std::move(arguments)},
                      {.frames = frames > 1 ? fmt::format("1-{}", frames) : "", .priority = priority});
}

Result<void> JobsBench::succeed(const Capability& job) {
  const JobResult result = WICK_TRY(jobs_.result(job));
  if (result.status == 0) return {};
  return fail(Code::invalid, fmt::format("a job failed with status {}: {}", result.status, result.reason));
}

Result<void> JobsBench::run_whole_command() {
  const std::vector<std::string> words = {"wick", "run", "--dir", command_.folder().path, "--", "true"};
  const std::vector<char*> arguments = as_pointers(words);
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  const Finally destroy([&] { posix_spawn_file_actions_destroy(&actions); });
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  pid_t child = 0;
  errno = posix_spawn(&child, wick_program().c_str(), &actions, nullptr, arguments.data(), environ);
  int status = 0;
  if (errno != 0 || waitpid(child, &status, 0) != child) return system_error("cannot start `wick run`");
  if (status != 0) return fail(Code::invalid, "`wick run -- true` failed");
  return {};
}

Result<Json> JobsBench::latency() {
  Times times;
  for (size_t run = 0; run < sizes_.runs; ++run) {
    const Instant start = loop_.now();
    WICK_TRY(run_whole_command());
    loop_.yield();
    times.push_back(loop_.now() - start);
  }
  const SortedTimes all({&times, 1});
  return Json{{"runs", all.count()},
              {"p50_ms", all.percentile_ms(50)},
              {"p99_ms", all.percentile_ms(99)},
              {"max_ms", all.percentile_ms(100)}};
}

Result<Json> JobsBench::rate() {
  const auto tasks = static_cast<double>(sizes_.tasks);
  Instant start = loop_.now();
  WICK_TRY(succeed(WICK_TRY(submit({"true"}, sizes_.tasks))));
  Json figures = {{"frames_per_s", tasks / seconds_since(start)}};

  std::vector<Capability> jobs(sizes_.tasks);
  start = loop_.now();
  WICK_TRY(parallel_for(loop_, jobs.size(), sizes_.submitters, [&](size_t index) -> Result<void> {
    jobs[index] = WICK_TRY(submit({"true"}, 1));
    return {};
  }));
  figures["submits_per_s"] = tasks / seconds_since(start);
  WICK_TRY(parallel_for(loop_, jobs.size(), sizes_.submitters,
                        [&](size_t index) { return succeed(jobs[index]); }));
  figures["jobs_per_s"] = tasks / seconds_since(start);
  return figures;
}

// The waiting tasks could run, but have a lower priority than those that are measured.
Result<Json> JobsBench::backlog() {
  Json figures = {{"empty", WICK_TRY(rate())}};
  const size_t jobs = (sizes_.waiting + sizes_.frames_each - 1) / sizes_.frames_each;
  const Instant start = loop_.now();
  WICK_TRY(parallel_for(loop_, jobs, kManyCalls, [&](size_t) -> Result<void> {
    const Capability job = WICK_TRY(submit({"sleep", "0.2"}, sizes_.frames_each, -1));
    waiting_.push_back(job);
    return {};
  }));
  figures["filling"] = {
      {"jobs", jobs}, {"tasks", jobs * sizes_.frames_each}, {"seconds", seconds_since(start)}};
  figures["full"] = WICK_TRY(rate());
  return figures;
}

// The newest first, so that the slots are not refilled with jobs that are about to be killed.
Result<void> JobsBench::clean_up() {
  std::ranges::reverse(waiting_);
  return parallel_for(loop_, waiting_.size(), kManyCalls,
                      [&](size_t index) { return jobs_.kill(waiting_[index]); });
}

// A slot counts as busy only for each task's own second: starting and ending its sandbox count as idle.
Result<Json> JobsBench::busy() {
  size_t slots = 0;
  const proto::PoolStatus pool = WICK_TRY(jobs_.pool());
  for (const proto::ProcessorStatus& processor : pool.processors()) {
    if (processor.state() == proto::ProcessorStatus::UP) slots += processor.slots();
  }
  if (slots == 0) return fail(Code::unavailable, "no processor is up");
  const size_t tasks = slots * sizes_.rounds;
  const Instant start = loop_.now();
  const Capability job = WICK_TRY(submit({"sleep", "1"}, tasks));
  WICK_TRY(succeed(job));
  const double seconds = seconds_since(start);

  // The steady part lasts from when the whole first round has ended until the backlog runs out.
  std::vector<int64_t> placed;
  std::vector<int64_t> recorded;
  WICK_TRY(jobs_.tasks(job, true, [&](const proto::TaskPage& page) {
    for (const proto::Attempt& attempt : page.attempts()) {
      placed.push_back(attempt.placed());
      recorded.push_back(attempt.recorded());
    }
    return Result<void>();
  }));
  const int64_t first = std::ranges::max(std::span(recorded).first(slots));
  const int64_t last = std::ranges::max(placed);
  if (last <= first) return fail(Code::invalid, "the backlog ran out at once; give more --rounds");
  constexpr int64_t kSecond = 1'000'000'000;
  double worked = 0;
  for (const int64_t end : recorded) {
    worked += static_cast<double>(std::clamp(end, first, last) - std::clamp(end - kSecond, first, last));
  }
  return Json{{"processors", pool.processors_size()},
              {"slots", slots},
              {"tasks", tasks},
              {"seconds", seconds},
              {"busy_percent", 100 * worked / static_cast<double>(slots * (last - first))},
              {"whole_job_percent", 100 * sizes_.rounds / seconds}};
}

Result<void> print_figures(const Command& command, const Json& figures) {
  if (command.json()) return print_json(figures);
  const Json flat = figures.flatten();
  for (const auto& [name, value] : flat.items()) {
    WICK_TRY(print_line(
        fmt::format("{:<24} {:.7g}", name.substr(1), std::round(value.get<double>() * 100) / 100)));
  }
  return {};
}

}  // namespace

Result<void> bench_jobs_command(Command& command) {
  const std::map<std::string, Result<Json> (JobsBench::*)()> measures = {{"latency", &JobsBench::latency},
                                                                         {"rate", &JobsBench::rate},
                                                                         {"backlog", &JobsBench::backlog},
                                                                         {"busy", &JobsBench::busy}};
  std::string measure;
  Sizes sizes;
  command.argument("MEASURE", measure, "latency, rate, backlog or busy");
  command.option("--runs", sizes.runs, "latency: how often to time the whole of `wick run -- true`");
  command.option("--tasks", sizes.tasks, "rate and backlog: the tasks in each measurement");
  command.option("--submitters", sizes.submitters, "rate and backlog: the jobs being submitted at once");
  command.option("--waiting", sizes.waiting, "backlog: the tasks that wait meanwhile");
  command.option("--frames-each", sizes.frames_each, "backlog: the tasks in each waiting job");
  command.option("--rounds", sizes.rounds, "busy: the tasks of one second for each slot");
  command.parse();
  if (!measures.contains(measure)) command.wrong_usage("the measure is latency, rate, backlog or busy");
  for (const size_t size :
       {sizes.runs, sizes.tasks, sizes.submitters, sizes.waiting, sizes.frames_each, size_t{sizes.rounds}}) {
    if (size == 0 || size > 10'000'000) command.wrong_usage("sizes go from 1 to 10000000");
  }
  return command.with_client([&](Client& client) -> Result<void> {
    JobsBench bench(command, client, sizes);
    const Result<Json> figures = (bench.*measures.at(measure))();
    const Result<void> printed = figures ? print_figures(command, *figures) : fail(figures.error());
    WICK_TRY(bench.clean_up());
    return printed;
  });
}

}  // namespace wick::cli
