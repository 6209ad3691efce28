// Commands that make processes and segments on a named processor.
#include <unistd.h>

#include "cli/job_input.h"
#include "cli/job_options.h"
#include "cli/output.h"
#include "wick/processes.h"

namespace wick::cli {
namespace {

constexpr uint64_t kReadAtOnce = 16 << 20;

Result<void> with_segment(
    Command& command,
    const std::function<Result<void>(Processes, const Capability&, uint64_t offset)>& body) {
  std::string text;
  uint64_t offset = 0;
  command.argument("SEGMENT", text, "its capability");
  command.option("--offset", offset, "the first byte");
  command.parse();
  return command.with_client([&](Client& client) -> Result<void> {
    return body(Processes(client), WICK_TRY(Capability::parse(text)), offset);
  });
}

}  // namespace

Result<void> spawn_command(Command& command) {
  std::string processor;
  std::vector<std::string> mappings;
  command.option("--on", processor, "the processor; required");
  command.option("--segment", mappings, "NAME=CAPABILITY: a segment that it finds at /segments/NAME");
  JobRequest request = parse_job_request(command, JobOption::Scope::process);
  if (processor.empty()) command.wrong_usage("say which processor with --on");
  std::map<std::string, Capability> segments;
  for (const std::string& mapping : mappings) {
    const size_t equals = mapping.rfind('=');
    const Result<Capability> segment = Capability::parse(tidy_text(mapping.substr(equals + 1)));
    if (equals == std::string::npos || !segment ||
        !segments.emplace(mapping.substr(0, equals), *segment).second) {
      command.wrong_usage("--segment takes NAME=CAPABILITY, with another name each time");
    }
  }
  return command.with_client([&](Client& client) -> Result<void> {
    WICK_TRY(request.resolve(client));
    return print_started(command, WICK_TRY(Processes(client).spawn(processor, request.process, segments)));
  });
}

Result<void> segment_create_command(Command& command) {
  std::string processor;
  std::string text;
  command.argument("PROCESSOR", processor, "it lasts until that restarts");
  command.argument("SIZE", text, "such as 4096 or 2G");
  command.parse();
  const Result<uint64_t> size = parse_size(text);
  if (!size) command.wrong_usage(size.error().message);
  return command.with_client([&](Client& client) -> Result<void> {
    return print_started(command, WICK_TRY(Processes(client).create_segment(processor, *size)));
  });
}

Result<void> segment_read_command(Command& command) {
  return with_segment(command,
                      [&](Processes processes, const Capability& segment, uint64_t offset) -> Result<void> {
                        for (;; offset += kReadAtOnce) {
                          const std::string bytes = WICK_TRY(processes.read(segment, offset, kReadAtOnce));
                          command.begin_data();
                          WICK_TRY(write_stream(command.loop(), Stream::out, bytes));
                          if (bytes.size() < kReadAtOnce) return {};
                        }
                      });
}

Result<void> segment_write_command(Command& command) {
  return with_segment(
      command, [&](Processes processes, const Capability& segment, uint64_t offset) -> Result<void> {
        JobInput input(command.loop(), false);
        for (uint64_t done = 0;;) {
          const Bytes piece(WICK_TRY(input.at(done)));
          const Result<void> written = processes.write(segment, offset + done, piece);
          if (!written && done > 0)
            return fail(Code::outcome_unknown, "only part was written: " + written.error().message);
          if (!written || piece.empty()) return written;
          command.note_change("only a part has been written");
          done += piece.size();
        }
      });
}

}  // namespace wick::cli
