// The table of job options.
#include <ranges>

#include "client/connect/text.h"
#include "client/jobs/frames.h"
#include "client/jobs/request.h"

namespace wick {
namespace {

using enum JobOption::Scope;
using enum JobOption::Arity;
using Text = const std::string&;

template <typename Field, typename Value>
Result<void> set(Field& field, Value value) {
  field = std::move(value);
  return {};
}

Result<void> add(std::vector<std::string>& list, Text text) {
  list.push_back(text);
  return {};
}

// The text may be a secret, so no error repeats it.
Result<void> read_variable(JobRequest& job, Text text) {
  if (text.contains('=') && !text.starts_with('=')) return add(job.process.environment, text);
  const std::optional<std::string> value = job.submitter.variable(text);
  if (!value) return fail(Code::invalid, "it takes NAME=VALUE, or the name of a variable that is set");
  return add(job.process.environment, text + "=" + *value);
}

// An unset variable must not start a job at the top of the name space.
Result<void> read_cwd(JobRequest& job, Text text) {
  if (text.empty()) return fail(Code::invalid, "it is empty; write / for the top of the name space");
  return set(job.cwd, text);
}

Result<void> read_memory(JobRequest& job, Text text) {
  const uint64_t size = WICK_TRY(parse_size(text));
  if (size != 0 && size < (1 << 20)) return fail(Code::invalid, "it is at least 1M; give a unit, as in 8G");
  return set(job.process.memory, size);
}

Result<void> read_time_limit(JobRequest& job, Text text) {
  return set(job.process.time_limit, WICK_TRY(parse_duration(text)));
}

Result<void> read_grace(JobRequest& job, Text text) {
  return set(job.process.grace, WICK_TRY(parse_duration(text)));
}

Result<void> read_frames(JobRequest& job, Text text) {
  std::string& frames = job.options.frames;
  const std::string more = WICK_TRY(tidy_frames(text));
  return set(frames, frames.empty() ? more : frames + "," + more);
}

Result<void> read_call(JobRequest& job, Text text) {
  const size_t equals = text.find('=');
  if (equals == 0 || equals == std::string::npos)
    return fail(Code::invalid,
                "it takes NAME=CAPABILITY, where NAME is the variable in which the job finds it");
  job.calls.emplace_back(text.substr(0, equals), text.substr(equals + 1));
  return {};
}

Result<void> read_use(JobRequest& job, Text text) {
  const size_t equals = text.find('=');
  uint32_t units = 1;
  if (equals != std::string::npos) WICK_TRY(read_number(text.substr(equals + 1), units));
  return set(job.options.uses[text.substr(0, equals)], units);
}

Result<void> read_tags(JobRequest& job, Text text) {
  for (const auto tag : std::views::split(text, ',')) job.options.tags.emplace_back(tag.begin(), tag.end());
  return {};
}

Result<void> read_cap(Text text, uint32_t& cap) {
  WICK_TRY(read_number(text, cap));
  if (cap == 0) return fail(Code::invalid, "it is at least 1; leave it out for no limit");
  return {};
}

constexpr JobOption kOptions[] = {
    {"--cwd", "cwd", process, one, "TARGET", "where it starts (default: here, inside a mount; otherwise /)",
     read_cwd},
    {"--root", "root", process, one, "TARGET", "the directory that it sees as /wick, instead of your root",
     [](JobRequest& job, Text text) { return set(job.root, text); }},
    {"--env", "env", process, many, "TEXT", "NAME=VALUE, or NAME to pass on yours", read_variable},
    {"--clean-env", "clean_env", process, flag, "", "pass on no environment, umask or resource limits",
     [](JobRequest& job, Text) { return set(job.clean_environment, true); }},
    {"--cores", "cores", process, one, "N", "cores to reserve, and to keep it to",
     [](JobRequest& job, Text text) { return read_number(text, job.process.cores); }},
    {"--memory", "memory", process, one, "SIZE", "memory to reserve, and to keep it to, such as 8G",
     read_memory},
    {"--time-limit", "time_limit", process, one, "TIME", "end an attempt that runs longer", read_time_limit},
    {"--grace", "grace", process, one, "TIME",
     "from the SIGTERM of a time limit or a kill until SIGKILL (default: 10s)", read_grace},
    {"--output", "outputs", process, many, "PATH",
     "a file that must exist, and not be empty, for success; {frame_each} for every frame of a chunk",
     [](JobRequest& job, Text text) { return add(job.process.outputs, text); }},
    {"--call", "calls", process, many, "NAME=CAPABILITY",
     "let it call this service, whose capability it finds in $NAME", read_call},
    {"--network", "network", process, flag, "", "let it use the network, if the site allows that",
     [](JobRequest& job, Text) { return set(job.process.network, true); }},
    {"--licence-servers", "licence_servers", process, flag, "", "let it reach the site's licence servers",
     [](JobRequest& job, Text) { return set(job.process.licence_servers, true); }},
    {"--real-identity", "real_identity", process, flag, "",
     "show it its processor's host name, host id and network address",
     [](JobRequest& job, Text) { return set(job.process.real_identity, true); }},

    {"--frames", "frames", queued_job, list, "LIST", "a task for each of these, such as 1-240 or 1-99x2,150",
     read_frames},
    {"--chunk", "chunk", queued_job, one, "N", "frames in each task",
     [](JobRequest& job, Text text) { return read_number(text, job.options.chunk); }},
    {"--after", "after", queued_job, many, "JOB", "wait until this job has succeeded",
     [](JobRequest& job, Text text) { return add(job.after, text); }},
    {"--after-frames", "after_frames", queued_job, many, "JOB",
     "each task waits for the same frames of this job",
     [](JobRequest& job, Text text) { return add(job.after_frames, text); }},
    {"--priority", "priority", queued_job, one, "N", "among your jobs, higher goes first",
     [](JobRequest& job, Text text) { return read_number(text, job.options.priority); }},
    {"--retries", "retries", queued_job, one, "N", "more attempts for a task that fails or is lost",
     [](JobRequest& job, Text text) { return read_number(text, job.options.retries); }},
    {"--max-running", "max_running", queued_job, one, "N", "run at most this many of its tasks at once",
     [](JobRequest& job, Text text) { return read_cap(text, job.options.max_running); }},
    {"--max-failures", "max_failures", queued_job, one, "N",
     "once this many tasks have failed, cancel those that wait",
     [](JobRequest& job, Text text) { return read_cap(text, job.options.max_failures); }},
    {"--show", "show", queued_job, one, "SHOW",
     "whose share it uses (default: the SHOW of a folder under /shows/SHOW)",
     [](JobRequest& job, Text text) { return set(job.options.show, text); }},
    {"--gpus", "gpus", queued_job, one, "N", "graphics cards that each task has to itself",
     [](JobRequest& job, Text text) { return read_number(text, job.process.gpus); }},
    {"--tag", "tags", queued_job, many, "TAG", "run only on processors that have this tag", read_tags},
    {"--uses", "uses", queued_job, many, "LIMIT[=N]",
     "each running task holds 1 or N units of this counted limit", read_use},
    {"--service", "service", queued_job, flag, "",
     "keep it running: start it again, or elsewhere, whenever it ends",
     [](JobRequest& job, Text) { return set(job.options.service, true); }},
    {"--name", "name", queued_job, one, "TEXT", "what `wick jobs` calls it",
     [](JobRequest& job, Text text) { return set(job.options.name, text); }},
    {"--paused", "paused", queued_job, flag, "", "start nothing until `wick resume`",
     [](JobRequest& job, Text) { return set(job.options.paused, true); }},
};

}  // namespace

std::span<const JobOption> job_options() { return kOptions; }

Result<uint32_t> RetryRequest::send(const Client& client, const Capability& job) const {
  RetryOptions options{.succeeded = !frames.empty() && !failed, .dependants = dependants};
  JobRequest changed{.submitter = {}};
  if (cores) WICK_TRY(read_number(*cores, options.cores.emplace()));
  if (memory) {
    WICK_TRY(read_memory(changed, *memory));
    options.memory = changed.process.memory;
  }
  if (time_limit) options.time_limit = WICK_TRY(parse_duration(*time_limit));
  return Jobs(client).retry(job, frames.empty() || frames == "all" ? "" : WICK_TRY(tidy_frames(frames)),
                            options);
}

}  // namespace wick
