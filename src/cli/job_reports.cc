// Commands that show the queue, a job's tasks and attempts, and the pool.
#include <fmt/format.h>

#include "cli/job_options.h"
#include "cli/output.h"
#include "client/connect/admin.h"
#include "client/jobs/frames.h"
#include "watch/sample.h"
#include "wick/shows.h"

namespace wick::cli {
namespace {

using watch::state_name;

constexpr double kNanosPerMilli = 1e6;

Json job_json(const proto::JobStatus& job) {
  Json counts;
  for (int state = 0; state < std::min(job.counts_size(), proto::Progress_ARRAYSIZE); ++state) {
    counts[state_name(static_cast<proto::Progress>(state))] = job.counts(state);
  }
  Json json = {{"id", job.id()},
               {"account", job.account()},
               {"name", job.name()},
               {"state", state_name(job.state())},
               {"why", job.why()},
               {"paused", job.paused()},
               {"priority", job.priority()},
               {"frames", job.frames()},
               {"tasks", job.tasks()},
               {"counts", counts},
               {"submitted", job.submitted()},
               {"finished", job.finished()}};
  json["tags"] = std::vector(job.tags().begin(), job.tags().end());
  json["uses"] = Json::object();
  for (const proto::LimitUse& use : job.uses()) json["uses"][use.name()] = use.units();
  json["show"] = job.show();
  json["cores"] = job.cores();
  json["memory"] = job.memory();
  json["gpus"] = job.gpus();
  json["rushed"] = job.rushed();
  json["service"] = job.service();
  if (const Result<Capability> capability = Capability::from_wire(job.capability()))
    json["capability"] = capability->text();
  return json;
}

// If `owners` gives the names of accounts, the table has a column for each job's owner. Any other account
// shows as `unnamed`.
Result<void> print_jobs(const std::vector<proto::JobStatus>& jobs,
                        std::map<uint64_t, std::string> owners = {}, std::string_view unnamed = {}) {
  constexpr std::string_view kRow = "{:>7} {:<9} {:>13} {:>7} {:>6} {:>8}  {}{}{}\n";
  const auto owner = [unnamed, shown = !owners.empty()](std::string_view name) {
    return shown ? fmt::format("{:<12} ", printable(name.empty() ? unnamed : name)) : "";
  };
  std::string text =
      fmt::format(kRow, "ID", "STATE", "DONE", "RUNNING", "FAILED", "PRIORITY", owner("USER"), "NAME", "");
  for (const proto::JobStatus& job : jobs) {
    const uint32_t done = job.counts(proto::SUCCEEDED) + job.counts(proto::SKIPPED);
    text += fmt::format(kRow, job.id(), state_name(job.state()), fmt::format("{}/{}", done, job.tasks()),
                        job.counts(proto::RUNNING), job.counts(proto::FAILED),
                        job.rushed() ? "rushed" : std::to_string(job.priority()),
                        owner(owners[job.account()]), printable(job.name()),
                        job.why().empty() ? "" : fmt::format("  ({})", printable(job.why())));
  }
  return write_out(text);
}

Result<void> show_job(const Command& command, Jobs jobs, const Capability& job) {
  const proto::JobStatus status = WICK_TRY(jobs.status(job));
  constexpr std::string_view kRow = "{:>15} {:<9} {:>8}  {:<10} {}\n";
  std::string text = '\n' + fmt::format(kRow, "FRAMES", "STATE", "ATTEMPTS", "NODE", "WHY");
  Json tasks = Json::array();
  WICK_TRY(jobs.outcomes(job, [&](const proto::TaskPage& page) -> Result<void> {
    for (const proto::TaskStatus& task : page.tasks()) {
      const std::string frames =
          status.frames().empty() ? "" : chunk_text({task.first_frame(), task.last_frame()});
      if (command.json()) {
        tasks.push_back({{"frames", frames},
                         {"state", state_name(task.state())},
                         {"attempts", task.attempts()},
                         {"node", task.node()},
                         {"why", task.why()}});
      } else {
        text += fmt::format(kRow, frames, state_name(task.state()), task.attempts(), printable(task.node()),
                            printable(task.why()));
      }
    }
    return {};
  }));
  if (command.json()) return print_json({{"job", job_json(status)}, {"tasks", tasks}});
  WICK_TRY(print_jobs({status}));
  return write_out(text);
}

// Each step is timed on one machine's clock; the network's share is what is left over.
Json steps_of(const proto::Attempt& attempt) {
  const proto::Ending& ending = attempt.ending();
  const auto millis = [](int64_t from, int64_t to) {
    return static_cast<double>(std::max<int64_t>(to - from, 0)) / kNanosPerMilli;
  };
  const int64_t committed = std::max(attempt.committed(), attempt.placed());
  const auto after = [&](uint64_t micros) { return committed + static_cast<int64_t>(micros) * 1000; };
  return {{"queue", millis(attempt.queued(), attempt.placed())},
          {"commit", millis(attempt.placed(), committed)},
          {"start", millis(committed, after(ending.started_us()))},
          {"run", millis(after(ending.started_us()), after(ending.exited_us()))},
          {"save", millis(after(ending.exited_us()), after(ending.settled_us()))},
          {"report", millis(after(ending.settled_us()), attempt.recorded())}};
}

constexpr std::array kWaitKinds = {"names", "bytes", "commits"};

Json waits_of(const proto::Waits& waits) {
  Json all = Json::object();
  for (int kind = 0;
       kind < std::min({std::ssize(kWaitKinds), std::ssize(waits.total_us()), std::ssize(waits.counts())});
       ++kind)
    all[kWaitKinds[kind]] = {{"ms", static_cast<double>(waits.total_us(kind)) / 1000},
                             {"count", waits.counts(kind)}};
  all["longest"] = Json::array();
  for (const proto::Waits::Path& each : waits.longest()) {
    all["longest"].push_back({{"for", lower_case(proto::Waits::Kind_Name(each.kind()))},
                              {"path", each.path()},
                              {"ms", static_cast<double>(each.us()) / 1000}});
  }
  return all;
}

// Nothing if it never waited.
std::string wait_lines(const proto::Waits& waits) {
  const Json all = waits_of(waits);
  std::string text;
  for (const char* kind : kWaitKinds) {
    if (!all.contains(kind) || all[kind]["count"] == 0) continue;
    text += fmt::format("{} {:.2f} ms for {} ({} times)", text.empty() ? "\n          waited" : ",",
                        all[kind]["ms"].get<double>(), kind, all[kind]["count"].get<int64_t>());
  }
  for (const Json& each : all["longest"]) {
    text += fmt::format("\n{:>17.2f} {:<8} {}", each["ms"].get<double>(), each["for"].get<std::string>(),
                        printable(each["path"].get<std::string>()));
  }
  return text;
}

Json attempt_json(const proto::Attempt& attempt) {
  const proto::Ending& ending = attempt.ending();
  return {
      {"task", attempt.task()},
      {"frames", attempt.frames()},
      {"attempt", attempt.number()},
      {"node", attempt.node()},
      {"ending", attempt.has_ending() ? lower_case(proto::Ending::Cause_Name(ending.cause())) : "running"},
      {"status", ending.status()},
      {"reason", ending.reason()},
      {"cpu_ms", static_cast<double>(ending.cpu_us()) / 1000},
      {"peak_memory", ending.peak_memory()},
      {"ms", steps_of(attempt)},
      {"waits", waits_of(ending.waits())}};
}

std::string attempt_row(const proto::Attempt& attempt) {
  std::string row =
      fmt::format("{:>9} {:>7} {:<8}", attempt.frames(), attempt.number(), printable(attempt.node()));
  for (const Json& millis : steps_of(attempt)) row += fmt::format(" {:>9.2f}", millis.get<double>());
  const proto::Ending& ending = attempt.ending();
  if (!attempt.has_ending()) return row + "  running";
  return row + "  " +
         (ending.reason().empty() ? fmt::format("exit status {}", ending.status())
                                  : printable(ending.reason())) +
         wait_lines(ending.waits());
}

}  // namespace

Result<void> jobs_command(Command& command) {
  std::optional<std::string> job;
  size_t limit = 1000;
  JobSearch search;
  command.argument("JOB", job, "show the tasks of this job");
  command.option("--limit", limit, "the newest jobs to show");
  command.flag("--unfinished", search.unfinished, "leave out jobs that have ended");
  command.flag("--all", search.everyone, "every user's jobs, for an administrator");
  command.option("--user", search.user, "this user's jobs, for an administrator");
  command.option("--name", search.name, "only jobs with this in their name");
  command.option("--state", search.states, "only jobs in this state");
  command.option("--show", search.show, "only this show's jobs; for a lead, whoever owns them");
  command.parse();
  return command.with_client([&](Client& client) -> Result<void> {
    if (job) return show_job(command, Jobs(client), WICK_TRY(find_job(client, *job)));
    std::vector<proto::JobStatus> jobs = WICK_TRY(search.find(client, limit));
    std::ranges::reverse(jobs);
    std::map<uint64_t, std::string> owners;
    const bool everyone = search.everyone || search.user || (!search.show.empty() && client.login.admin_pass);
    if (everyone) {
      for (const proto::Account& each : WICK_TRY(WICK_TRY(Admin::of(client)).accounts()))
        owners[each.number()] = each.name();
    } else if (!search.show.empty()) {
      for (const ShowMember& each : Shows(client).members(search.show).value_or(std::vector<ShowMember>()))
        owners[each.account] = each.user;
    }
    if (!command.json()) return print_jobs(jobs, owners, everyone ? "(removed)" : "(no member)");
    Json list = Json::array();
    for (const proto::JobStatus& status : jobs) {
      list.push_back(job_json(status));
      if (!owners.empty()) list.back()["user"] = owners[status.account()];
    }
    return print_json({{"jobs", list}});
  });
}

Result<void> trace_command(Command& command) {
  return with_job(command, [&](Client& client, const Capability& job) -> Result<void> {
    std::string text = fmt::format("{:>9} {:>7} {:<8}", "FRAMES", "ATTEMPT", "NODE");
    for (const char* step : {"QUEUE ms", "COMMIT", "START", "RUN", "SAVE", "REPORT"})
      text += fmt::format(" {:>9}", step);
    text += "  ENDING";
    Json attempts = Json::array();
    WICK_TRY(Jobs(client).tasks(job, true, [&](const proto::TaskPage& page) -> Result<void> {
      for (const proto::Attempt& attempt : page.attempts()) {
        if (command.json()) {
          attempts.push_back(attempt_json(attempt));
        } else {
          text += '\n' + attempt_row(attempt);
        }
      }
      return {};
    }));
    return command.json() ? print_json({{"attempts", attempts}}) : print_line(text);
  });
}

Result<void> pool_command(Command& command) {
  command.parse();
  return command.with_client([&](Client& client) -> Result<void> {
    constexpr std::string_view kRow = "{:<10} {:<9} {:>9} {:>9} {:>22} {:>5} {:<6} {:>9} {:>7}  {}\n";
    std::string text = fmt::format(kRow, "NAME", "STATE", "SLOTS", "CORES", "MEMORY", "GPUS", "CGROUP",
                                   "SUCCEEDED", "FAILED", "TAGS");
    Json processors = Json::array();
    const proto::PoolStatus pool = WICK_TRY(Jobs(client).pool());
    for (const proto::ProcessorStatus& each : pool.processors()) {
      const std::string state = state_name(each.state());
      const std::string extras = each.extras() == 0 ? "" : fmt::format("+{}", each.extras());
      text += fmt::format(
          kRow, printable(each.name()), state, fmt::format("{}/{}{}", each.running(), each.slots(), extras),
          fmt::format("{}/{}", each.cores_reserved(), each.cores()),
          size_text(each.memory_reserved()) + "/" + size_text(each.memory()),
          fmt::format("{}/{}", each.gpus_reserved(), each.gpus()), each.has_cgroup() ? "yes" : "no",
          each.succeeded(), each.failed(), printable(fmt::to_string(fmt::join(each.tags(), ","))));
      processors.push_back({{"name", each.name()},
                            {"state", state},
                            {"address", Address::unpack(each.address()).text()},
                            {"slots", each.slots()},
                            {"running", each.running()},
                            {"extras", each.extras()},
                            {"cores", each.cores()},
                            {"cores_reserved", each.cores_reserved()},
                            {"memory", each.memory()},
                            {"memory_reserved", each.memory_reserved()},
                            {"gpus", each.gpus()},
                            {"gpus_reserved", each.gpus_reserved()},
                            {"cgroup", each.has_cgroup()},
                            {"succeeded", each.succeeded()},
                            {"failed", each.failed()},
                            {"services", each.services()},
                            {"tags", std::vector(each.tags().begin(), each.tags().end())}});
    }
    if (!command.json()) return write_out(text);
    return print_json({{"processors", processors}, {"unfinished_jobs", pool.unfinished_jobs()}});
  });
}

}  // namespace wick::cli
