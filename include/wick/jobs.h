// Jobs: commands that the run service queues durably and places on the pool. Unless retries are asked for,
// a command starts at most once.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/run.pb.h"
#include "wick/session.h"

namespace wick {

// What to run, and within what bounds.
struct Command {
  std::vector<std::string> arguments;
  std::vector<std::string> environment = {};  // K=V
  std::string cwd = "/";                      // A path under the root, or a target that replaces the root.
  std::optional<Capability> root = std::nullopt;  // Seen at /wick instead of the login's.
  uint32_t cores = 0;                             // Reserved and enforced, unless 0.
  uint64_t memory = 0;
  Duration time_limit = {};
  bool network = false;
  std::string input = {};   // The start of its standard input.
  bool input_open = false;  // More will come through its process.
  std::vector<std::string> outputs = {};
  // For one who will `follow` it with `whole`. Past the log's limit the command then waits for that reader.
  bool whole_output = false;
  // A local path, such as a mount's, at which it also sees the directory `alias_of` of its root.
  std::string alias = {};
  std::string alias_of = "/";

  Result<proto::Descriptor> describe(const Login& login) const;
};

struct JobOptions {
  std::string frames = {};
  uint32_t chunk = 1;
  std::vector<Capability> after = {};
  std::vector<Capability> after_frames = {};  // Each task waits only for the same frames of these jobs.
  int32_t priority = 0;
  uint32_t retries = 0;
  std::string name = {};
  bool paused = false;
  // For a caller that stands in for the command, as `wick run` does. It learns of a missing directory from
  // the result, and of a success as soon as that is certain, which may be before the run service has stored
  // it.
  bool foreground = false;
};

struct JobResult {
  proto::Ending::Cause cause = proto::Ending::UNKNOWN;
  int status = 0;      // As a shell would give it; 125 if Wick failed a command that did not fail itself.
  std::string reason;  // One line, unless the command simply exited.
  std::string node;
  std::string out = {};
  std::string err = {};

  static JobResult of(const proto::Ending& ending, std::string node);
};

enum class Stream : uint8_t { out, err };
using OutputSink = std::function<Result<void>(const proto::Attempt&, Stream, std::string_view)>;

// Blocks until it has the bytes at that offset of a standard input. Empty at the end.
using InputSource = std::function<Result<std::string>(uint64_t offset)>;

class Jobs {
 public:
  explicit Jobs(const Client& client) : client_(client) {}

  // Returns once the job is durably queued. A missing directory is refused, unless the job is paused or has
  // dependencies.
  Result<Capability> submit(const Command& command, const JobOptions& options = {});

  // Blocks until the job has ended, and gives the result of its first task that did not succeed, with the
  // output of each task's last attempt. `outcome_unknown` if that task's processor was lost; `timeout` at the
  // deadline or, with none, once the run service has been out of reach for the client's timeout.
  Result<JobResult> wait(const Capability& job, Instant deadline = kNever);
  // The same, without the output.
  Result<JobResult> result(const Capability& job, Instant deadline = kNever);
  // The same, but every attempt's output goes to `sink` as it is written, and each is fed from `input`. With
  // `whole`, missing any of it is a failure.
  Result<JobResult> follow(const Capability& job, const OutputSink& sink, Instant deadline = kNever,
                           const InputSource& input = nullptr, bool whole = false);
  // What every attempt has written so far, in order of task and attempt. No frames means all.
  Result<void> logs(const Capability& job, const OutputSink& sink, std::string_view frames = {});

  Result<proto::JobStatus> status(const Capability& job);
  // Every task in order, a page at a time.
  Result<void> tasks(const Capability& job, bool with_attempts,
                     const std::function<Result<void>(const proto::TaskPage&)>& visit);
  // Of the attempts that are running now.
  Result<std::vector<Capability>> processes(const Capability& job);

  // Returns once the job has ended: its processes are gone or fenced.
  Result<void> kill(const Capability& job);
  Result<void> pause(const Capability& job);
  Result<void> resume(const Capability& job);
  Result<void> set_priority(const Capability& job, int32_t priority);
  // Both return the number of tasks changed. No frames means all.
  Result<uint32_t> retry(const Capability& job, std::string_view frames = {});
  Result<uint32_t> skip(const Capability& job, std::string_view frames);

  // Newest first. `everyone` needs the login's admin pass, as does `drain`.
  Result<std::vector<proto::JobStatus>> list(size_t limit, bool unfinished = false, bool everyone = false);
  // The capability of the job with that id: one of the login's own, or any for an administrator.
  Result<Capability> find(uint64_t id);
  Result<proto::PoolStatus> pool();
  Result<void> drain(std::string_view processor, bool drain = true);

 private:
  Result<uint32_t> change(const Capability& job, proto::JobChange::Action action,
                          std::string_view frames = {}, int32_t priority = 0);

  Client client_;
};

}  // namespace wick
