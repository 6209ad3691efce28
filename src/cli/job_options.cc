#include "cli/job_options.h"

#include <unistd.h>

#include <algorithm>

#include "cli/output.h"
#include "client/frames.h"
#include "client/target_text.h"
#include "mount/mount_point.h"
#include "platform/linux/offloaded.h"
#include "protocol/cluster.h"

namespace wick::cli {

JobRequest::JobRequest(Command& command, bool queued) : command_(command) {
  command.option("--cwd", cwd_, "where it starts (default: here, inside a mount; otherwise /)");
  command.option("--root", root_, "the directory that it sees as /wick, instead of your root");
  command.option("--env", process.environment, "NAME=VALUE, or NAME to pass on yours");
  command.option("--cores", process.cores, "cores to reserve, and to keep it to");
  command.option("--memory", memory_, "memory to reserve, and to keep it to, such as 8G");
  command.option("--time-limit", process.time_limit, "kill an attempt that runs longer");
  command.option(
      "--output", process.outputs,
      "a file that must exist, and not be empty, for success; {frame_each} for every frame of a chunk");
  command.flag("--network", process.network, "let it use the network, if the site allows that");
  if (queued) {
    command.option("--frames", frames_, "a task for each of these, such as 1-240 or 1-99x2,150");
    command.option("--chunk", options.chunk, "frames in each task");
    command.option("--after", after_, "wait until this job has succeeded");
    command.option("--after-frames", after_frames_, "each task waits for the same frames of this job");
    command.option("--priority", options.priority, "among your jobs, higher goes first");
    command.option("--retries", options.retries, "more attempts for a task that fails or is lost");
    command.option("--name", options.name, "what `wick jobs` calls it");
    command.flag("--paused", options.paused, "start nothing until `wick resume`");
  }
}

Result<void> JobRequest::resolve(const Client& client) {
  const auto require = [&](const auto& valid) {
    if (!valid) command_.wrong_usage(valid.error().message);
    return *valid;
  };
  if (memory_) process.memory = require(parse_size(*memory_));
  if (process.memory != 0 && process.memory < (1 << 20))
    command_.wrong_usage("--memory is at least 1M; give a unit, as in 8G");
  if (frames_) require(parse_frames(options.frames = *frames_, options.chunk));
  if (!frames_ && options.chunk != 1) command_.wrong_usage("--chunk needs --frames");
  for (std::string& variable : process.environment) {
    if (variable.find('=') != 0 && variable.contains('=')) continue;
    const char* value = variable.contains('=') ? nullptr : secure_getenv(variable.c_str());
    if (value == nullptr)
      command_.wrong_usage("--env takes NAME=VALUE, or the name of a variable that is set");
    variable += std::string("=") + value;
  }
  if (root_) process.root = WICK_TRY(capability_at(client, *root_));
  const PlaceInMount place = (root_ ? std::nullopt : path_in_mount(".")).value_or(PlaceInMount{"", "/", "/"});
  const std::string& here = place.path;
  process.alias = place.folder;
  process.alias_of = place.root;
  process.cwd = cwd_.value_or(here);
  if (!process.cwd.starts_with('/') && !starts_with_capability(process.cwd))
    process.cwd = here + "/" + process.cwd;
  for (const std::string& job : after_) options.after.push_back(WICK_TRY(find_job(client, job)));
  for (const std::string& job : after_frames_)
    options.after_frames.push_back(WICK_TRY(find_job(client, job)));
  return {};
}

Result<Capability> find_job(const Client& client, const std::string& word) {
  if (uint64_t id = 0; read_value(word, id)) return Jobs(client).find(id);
  if (!word.contains('/')) return Capability::parse(word);
  return capability_at(client, word);
}

Result<void> with_job(Command& command, const std::function<Result<void>(Client&, const Capability&)>& body,
                      const std::function<void()>& declare_more) {
  std::string word;
  command.argument("JOB", word, "its capability, or its id from `wick jobs`");
  if (declare_more) declare_more();
  command.parse();
  return command.with_client(
      [&](Client& client) -> Result<void> { return body(client, WICK_TRY(find_job(client, word))); });
}

Result<void> with_jobs(Command& command,
                       const std::function<Result<void>(Client&, const Capability&)>& body) {
  std::vector<std::string> words;
  command.argument("JOB", words, "capabilities, or ids from `wick jobs`");
  command.parse();
  return command.with_client([&](Client& client) -> Result<void> {
    std::vector<Capability> jobs;
    jobs.reserve(words.size());
    for (const std::string& word : words) jobs.push_back(WICK_TRY(find_job(client, word)));
    return parallel_for(command.loop(), jobs.size(), 64,
                        [&](size_t index) { return body(client, jobs[index]); });
  });
}

bool is_job(const Capability& capability) {
  return group_of(capability.object) == kRunGroup && kind_of(capability.object) == ObjectKind::job;
}

Instant wait_deadline(Command& command) {
  return command.given_timeout() ? command.loop().now() + command.timeout() : kNever;
}

Result<void> print_started(const Command& command, const Capability& capability) {
  if (!command.json()) return print_line(capability.text());
  Json json = {{"capability", capability.text()}};
  if (is_job(capability)) json["id"] = sequence_of(capability.object);
  return print_json(json);
}

Result<void> report(Command& command, const JobResult& result, bool with_output) {
  command.exit_with(result.status);
  if (!command.json()) {
    if (!result.reason.empty()) print_error(result.reason);
    return {};
  }
  Json json = {{"status", result.status},
               {"ending", lower_case(proto::Ending::Cause_Name(result.cause))},
               {"reason", result.reason},
               {"node", result.node}};
  if (with_output) json.update({{"stdout", result.out}, {"stderr", result.err}});
  return print_json(json);
}

Result<void> write_stream(Loop& loop, Stream stream, std::string_view bytes) {
  return offloaded(loop,
                   [&] { return write_all(stream == Stream::out ? STDOUT_FILENO : STDERR_FILENO, bytes); });
}

}  // namespace wick::cli
