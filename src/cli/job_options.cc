#include "cli/job_options.h"

#include <unistd.h>

#include "cli/output.h"
#include "client/jobs/each.h"
#include "platform/linux/offloaded.h"
#include "protocol/cluster.h"

namespace wick::cli {

JobRequest parse_job_request(Command& command, JobOption::Scope scope) {
  JobRequest request;
  for (const JobOption& option : job_options()) {
    if (option.scope > scope) continue;
    const auto read = [&](const std::string& text) { return option.read(request, text); };
    if (option.arity == JobOption::Arity::flag) {
      command.add_flag(option.name, read, option.help);
    } else {
      command.add_option(option.name, option.value_name, read, option.arity != JobOption::Arity::one,
                         option.help);
    }
  }
  command.rest("COMMAND", request.process.arguments, "the program and its arguments");
  command.parse();
  if (const Result<void> checked = request.check(); !checked) command.wrong_usage(checked.error().message);
  return request;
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
    return change_each(command.loop(), jobs.size(), [&](size_t index) { return body(client, jobs[index]); });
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
