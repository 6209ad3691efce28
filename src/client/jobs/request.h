// A job as its user asks for it. The command and Python both offer the options in `job_options`, and hand
// each value over as text, so an option added to that table exists in both and means the same.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "client/jobs/submitter.h"
#include "wick/jobs.h"

namespace wick {

struct JobRequest {
  // Refuses options that do not go together. It sends nothing.
  Result<void> check() const;
  // Looks up the names that were given, and adds what the job takes over from its submitter. `process` and
  // `options` are then complete.
  Result<void> resolve(const Client& client);

  Submitter submitter = Submitter::this_process();
  Command process;
  JobOptions options;

  // As they were given.
  std::optional<std::string> cwd;
  std::optional<std::string> root;
  std::vector<std::string> after;
  std::vector<std::string> after_frames;
  std::vector<std::pair<std::string, std::string>>
      calls;  // Variables, and the services that they are to name.
  bool clean_environment = false;
};

struct JobOption {
  enum class Scope : uint8_t { process, queued_job };
  // A `list` is one value, to which the command line may add by repeating the option.
  enum class Arity : uint8_t { flag, one, list, many };

  const char* name;     // On the command line.
  const char* keyword;  // In Python.
  Scope scope;
  Arity arity;
  const char* value_name;
  const char* help;
  // Called for each value, or with no text for a flag that is set. Its error need not name the option.
  Result<void> (*read)(JobRequest& request, const std::string& text);
};

std::span<const JobOption> job_options();

// A retry as its user asks for it.
struct RetryRequest {
  // Returns how many tasks were queued again.
  Result<uint32_t> send(const Client& client, const Capability& job) const;

  // Frames, or `all`, are done again whatever became of them, unless `failed`. None means those that failed.
  std::string frames = {};
  bool failed = false;
  bool dependants = false;
  std::optional<std::string> cores = {};
  std::optional<std::string> memory = {};
  std::optional<std::string> time_limit = {};
};

// A search of the jobs as its user asks for it.
struct JobSearch {
  // The newest first.
  Result<std::vector<proto::JobStatus>> find(const Client& client, size_t limit) const;

  bool unfinished = false;
  bool everyone = false;
  std::string name = {};
  std::optional<std::string> user = {};
  std::vector<std::string> states = {};
  std::string show = {};  // A lead of it finds everybody's jobs.
};

// `word` is an id from `wick jobs`, or any target.
Result<Capability> find_job(const Client& client, std::string_view word);
// For a call that sends only the job's id, and so would not notice a forged or revoked capability.
Result<uint64_t> checked_id(const Client& client, const Capability& job);

}  // namespace wick
