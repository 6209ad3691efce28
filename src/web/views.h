// What the page asks for, as JSON. Users' bytes are made printable here, and no capability is ever included.
// Those that take a client run on its loop, with its login's authority and no more.
#pragma once

#include <array>

#include "cli/output.h"
#include "watch/history.h"
#include "wick/session.h"

namespace wick::web {

using cli::Json;

Json state_view(const watch::Sample& sample, const std::vector<watch::History::Point>& history);
Json job_summary(const proto::JobStatus& job, size_t longest_text = 300);

// An empty field matches every job. The texts match any part, in either case.
struct JobFilter {
  std::string name;  // Or an id.
  std::string user;
  std::string state;  // As `state_name` gives it, or "paused".
};
// The matches among a bounded number of jobs, newest first from below the id `before`, and where to go on.
Result<Json> search_view(const Client& client, const JobFilter& filter, uint64_t before);

// Every task of a job.
Result<Json> job_view(const Client& client, uint64_t id);
// The end of what an attempt has written; attempt 0 is the task's latest. `from` is where the last answer
// about that attempt began in each stream, which saves reading a running one's log from its start.
Result<Json> log_view(const Client& client, uint64_t id, uint64_t task, uint64_t attempt,
                      std::array<uint64_t, 2> from);

// Paths are from the login's root, even if they look like capabilities.
Result<Json> directory_view(const Client& client, const std::string& path, std::string after);
Result<Json> text_view(const Client& client, const std::string& path);
Result<std::string> file_bytes(const Client& client, const std::string& path);

// Like `printable`, but line ends and tabs stay, and a line that was rewritten after a carriage return is
// shown as it last was.
std::string printable_lines(std::string_view bytes);

inline double seconds(int64_t nanoseconds) { return static_cast<double>(nanoseconds) / 1e9; }

}  // namespace wick::web
