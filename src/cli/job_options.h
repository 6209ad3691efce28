// What the job commands share: the options that describe a job, how one is named, and how its end is told.
#pragma once

#include <string>
#include <vector>

#include "cli/command.h"
#include "client/jobs/request.h"

namespace wick::cli {

// Declares the options of that scope and the command to run, and parses the command line.
JobRequest parse_job_request(Command& command, JobOption::Scope scope);

// Declares the argument JOB, parses the command line and runs `body`.
Result<void> with_job(Command& command, const std::function<Result<void>(Client&, const Capability&)>& body,
                      const std::function<void()>& declare_more = nullptr);

// The same for one job or more. All are found before anything is done to any.
Result<void> with_jobs(Command& command, const std::function<Result<void>(Client&, const Capability&)>& body);

Result<void> print_started(const Command& command, const Capability& capability);

// False for a spawned process, which is on its processor's port and has no kind in its number.
bool is_job(const Capability& capability);

// When a wait ends: never, unless --timeout was given.
Instant wait_deadline(Command& command);

// Prints the reason or the JSON, and sets the exit status.
Result<void> report(Command& command, const JobResult& result, bool with_output);

// Writes without holding up the loop.
Result<void> write_stream(Loop& loop, Stream stream, std::string_view bytes);

}  // namespace wick::cli
