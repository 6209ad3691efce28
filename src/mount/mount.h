// Serves a login's name space on one FUSE connection, from the node's loop and caches.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <string>

#include "client/jobs/job_files.h"
#include "mount/prefetch/command_line.h"
#include "platform/linux/mount_table.h"
#include "protocol/descriptor.h"
#include "wick/linux_loop.h"
#include "wick/session.h"

namespace wick {

namespace mount {
struct JobCaches;
}

struct MountOptions {
  // An open /dev/fuse that has been mounted already. The mount takes it over.
  int fuse_descriptor = -1;
  // The /proc of the pid namespace in which it was mounted, where writers are looked up. Borrowed.
  int proc_descriptor = -1;
  // The owner shown for everything, in the user namespace in which it was mounted.
  uint32_t uid = 0;
  uint32_t gid = 0;
  // For a job. They must outlive the session's background threads.
  mount::JobCaches* caches = nullptr;
  // For a job: the socket of protocol/prefill.h, which the mount takes over.
  int lister_descriptor = -1;
  // The socket of platform/linux/turn_helper.h, which the mount takes over.
  int turns_descriptor = -1;
  // A job may be user 0 in the namespace in which it was mounted, but is never privileged.
  bool for_job = true;
  // Where a workstation has mounted it. A job's has a pid namespace to itself, and does not need to know.
  std::optional<MountRecord> place = std::nullopt;
  // For a workstation: see mount/last_answers.h.
  std::atomic<uint64_t>* latest_request = nullptr;
};

class Mount {
 public:
  static Result<std::unique_ptr<Mount>> serve(LinuxLoop& loop, const Client& client,
                                              const MountOptions& options);
  // Ends the connection, and drops what has not been published.
  virtual ~Mount() = default;

  // For a job that is about to start: starts fetching what it will probably read, and returns the
  // shared index to show it, or nothing. Blocks briefly.
  virtual std::string prepare_for(mount::CommandLine command) = 0;
  // For a job, before it starts. An isolated job has no network, segment or GPU: see `Drafts::isolate`.
  virtual void declare(std::span<const std::string> outputs, const MountedFolders& mounts, bool isolated) = 0;
  // For a job's output: blocks until the closes and changes before it are committed. False if any has failed.
  virtual bool lets_output_pass() = 0;
  // For when a job's processes have all gone: blocks until every draft has been published or has gone into
  // the history. After a command that succeeded it also waits for other changes, and then publishes the
  // declared outputs if `verdict` agrees.
  virtual SettledFiles settle(bool command_succeeded, const Verdict& verdict) = 0;
  // Publishes only logs from now on. For a job that is being killed. Never blocks.
  virtual void stop() = 0;
  // Fails every call that a process waits for or makes from now on. The drafts remain.
  virtual void disconnect() = 0;
  // Whether any file has been made or written through it.
  virtual bool was_written() const = 0;
  // As in `DeclaredOutputs`.
  virtual std::chrono::steady_clock::time_point last_output_change() const = 0;
  virtual bool has_opened_output(pid_t thread, uint64_t held) const = 0;
  // Whether a file is open, or a request has come since this was last asked.
  virtual bool in_use() = 0;
  // Blocks until Linux ends the connection.
  virtual void wait_until_unmounted() = 0;
};

}  // namespace wick
