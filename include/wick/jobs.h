// Jobs: commands that the run service queues durably and places on the pool. Unless retries are asked for,
// a command starts at most once.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/run.pb.h"
#include "wick/session.h"

namespace wick {

// A path of the submitter's machine, at which a job sees the directory `shows` of its root.
struct MountedFolder {
  std::string folder;
  std::string shows = "/";
};

// A path under a job's root, and the inode number that it had in a mount.
struct KnownFolder {
  std::string path;
  uint64_t inode = 0;
};

// What to run, and within what bounds.
struct Command {
  std::vector<std::string> arguments;
  std::vector<std::string> environment = {};  // K=V
  std::string cwd = "/";                      // A path under the root, or a target that replaces the root.
  std::optional<Capability> root = std::nullopt;  // Seen at /wick instead of the login's.
  uint32_t cores = 0;                             // Reserved and enforced, unless 0.
  uint64_t memory = 0;
  uint32_t gpus = 0;  // Cards that each task has to itself. A spawned process can have none.
  Duration time_limit = {};
  Duration grace = 10s;  // From the SIGTERM of a time limit or a kill until the SIGKILL.
  bool network = false;
  std::string input = {};   // The start of its standard input.
  bool input_open = false;  // More input will be written to its process after it has started.
  std::vector<std::string> outputs = {};
  // Set this if the caller will `follow` the job with `whole`. Past the log's limit, the command then waits
  // for that reader.
  bool whole_output = false;
  bool one_stream = false;  // Its standard error is its standard output, so that their order is kept.
  std::vector<MountedFolder> mounts = {};  // It starts in the first that shows `cwd`.
  uint32_t umask = 022;
  // The program's path on the submitter's machine. A processor that lacks it says so in the log.
  std::string intended_program = {};
  std::vector<Capability> callable = {};   // Users' services that it may call, through its gateway.
  std::optional<KnownFolder> origin = {};  // It does not start if that path has come to mean another folder.
  std::optional<proto::ProcessOwner> owner = {};  // With none, it is user and group 1000.
  std::vector<proto::ResourceLimit> resource_limits = {};
  bool real_identity = false;    // It sees its processor's host name, host id and network address.
  bool licence_servers = false;  // It may reach those that its processor's settings list.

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
  // the result, and its job is never pre-empted. On a full pool it may get an extra slot.
  bool foreground = false;
  std::vector<std::string> tags = {};         // Its processor must have all of these.
  std::map<std::string, uint32_t> uses = {};  // The units of each counted limit that a running task holds.
  bool service = false;       // It takes no slot, may serve ports, and is started again whenever it ends.
  uint32_t max_running = 0;   // Tasks at once, unless 0.
  uint32_t max_failures = 0;  // While this many tasks have failed, those that wait are cancelled; unless 0.
  std::string show = {};      // If empty, the SHOW of a `cwd` under /shows/SHOW.
};

struct RetryOptions {
  bool succeeded = false;  // Also retries the tasks that succeeded or were skipped.
  // Also retries the tasks that depend on them: the caller's, or anyone's for an administrator.
  bool dependants = false;
  // These replace the job's own, for every attempt that starts afterwards. 0 means no limit.
  std::optional<uint32_t> cores = {};
  std::optional<uint64_t> memory = {};
  std::optional<Duration> time_limit = {};
};

struct UsageOptions {
  std::string by = "show,user";  // Either or both.
  Duration since = 30 * 24h;     // Ago. It is rounded back to the start of that hour.
};

// What some attempts have used. What they are not grouped by is empty, or 0.
struct PoolUsage {
  std::string show;
  uint64_t account = 0;
  std::string user;  // Only an administrator is told it, and only while the user exists.
  uint64_t attempts = 0;
  double core_seconds = 0;  // The time for which each held its place, times its reserved cores or 1.
  double cpu_seconds = 0;
};

enum class Rush : uint8_t { off, ahead, preempting };

struct JobResult {
  proto::Ending::Cause cause = proto::Ending::UNKNOWN;
  int status = 0;      // As a shell would give it; 125 if Wick failed a command that did not fail itself.
  std::string reason;  // One line. If the command simply exited, a warning or nothing.
  std::string node;
  std::string out = {};
  std::string err = {};
  uint64_t input_read = 0;      // Bytes of its standard input.
  std::string unfinished = {};  // The part of `reason` that names files left unfinished in the history.

  static JobResult of(const proto::Ending& ending, std::string node);
};

enum class Stream : uint8_t { out, err };
using OutputSink = std::function<Result<void>(const proto::Attempt&, Stream, std::string_view)>;
// Is told of an attempt that has ended, after the last of its output.
using EndSink = std::function<Result<void>(const proto::Attempt&)>;
// Is given the process of an attempt that has been found running.
using StartSink = std::function<void(const Capability& process)>;

// Blocks until it has the bytes at that offset of a standard input. Empty at the end. It is asked for a
// second piece only once the command has read the first.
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
                           const InputSource& input = nullptr, bool whole = false,
                           const EndSink& ended = nullptr, const StartSink& started = nullptr);
  // What every attempt has written so far, in order of task and attempt. No frames means all.
  Result<void> logs(const Capability& job, const OutputSink& sink, std::string_view frames = {});

  Result<proto::JobStatus> status(const Capability& job);
  // Every task in order, a page at a time.
  Result<void> tasks(const Capability& job, bool with_attempts,
                     const std::function<Result<void>(const proto::TaskPage&)>& visit);
  // The same, with where each last ran, and why it is waiting or did not succeed.
  Result<void> outcomes(const Capability& job,
                        const std::function<Result<void>(const proto::TaskPage&)>& visit);
  // Of the attempts that are running now.
  Result<std::vector<Capability>> processes(const Capability& job);

  // Signals every attempt that is running. `incomplete` if only some were reached.
  Result<void> signal(const Capability& job, int number);
  // Returns once the job has ended: its processes are gone or fenced.
  Result<void> kill(const Capability& job);
  Result<void> pause(const Capability& job);
  Result<void> resume(const Capability& job);
  Result<void> set_priority(const Capability& job, int32_t priority);
  // Both return the number of tasks changed. No frames means all.
  Result<uint32_t> retry(const Capability& job, std::string_view frames = {},
                         const RetryOptions& options = {});
  Result<uint32_t> skip(const Capability& job, std::string_view frames);

  // Newest first. `everyone` needs the login's admin pass, as does `drain`.
  Result<std::vector<proto::JobStatus>> list(size_t limit, bool unfinished = false, bool everyone = false);
  // One page of a search, which may be short or empty and yet not the last. Its `next` is the query's
  // `before` for the one after.
  Result<proto::JobPage> search(const proto::JobQuery& query, bool everyone);
  // The newest `limit` that the query finds.
  Result<std::vector<proto::JobStatus>> list(size_t limit, proto::JobQuery query, bool everyone);
  // The capability of the job with that id: one of the login's own, or any for an administrator.
  Result<Capability> find(uint64_t id);
  Result<proto::PoolStatus> pool();
  // Of the attempts that have ended: the login's own, or everyone's for an administrator.
  Result<std::vector<PoolUsage>> usage(const UsageOptions& options = {});
  Result<void> drain(std::string_view processor, bool drain = true);

  // For an administrator or a wrangler. The job is anyone's.
  Result<void> rush(uint64_t id, Rush how);
  // These calls need the admin pass. Setting a limit with no count lifts it.
  Result<void> tag(std::string_view tag, std::span<const std::string> processors, bool present = true);
  Result<void> set_limit(std::string_view name, std::optional<uint32_t> count, bool per_machine = false);
  Result<void> set_share(std::string_view show, std::optional<uint32_t> weight);
  Result<void> set_wrangler(std::string_view user, bool granted = true);
  Result<uint64_t> account_of(std::string_view user);

 private:
  Result<uint32_t> change(const Capability& job, proto::JobChange::Action action,
                          proto::JobChange change = {});

  Client client_;
};

}  // namespace wick
