// The node's side of the Linux sandbox. Sandboxes are built ahead, so a start costs little more than an
// `exec`.
#pragma once

#include <functional>
#include <memory>

#include "servers/process/sandbox.h"
#include "servers/process/sandbox/launcher.h"
#include "wick/linux_loop.h"

namespace wick::process {

// What the mount layer does for one job: see `Mount` and `MountOptions`, which this layer may not include.
struct JobMount {
  std::shared_ptr<void> connection;  // Dropping it ends the connection.
  std::function<bool()> lets_output_pass;
  std::function<SettledFiles(bool command_succeeded, const Verdict&)> settle;
  std::function<void()> stop;
  std::function<void()> disconnect;
  // Gives the shared index's name in the launcher's folder of segments, and the job's page in it.
  std::function<std::string(const proto::Plan&)> prepare;
  std::function<bool()> was_written;
  std::function<std::chrono::steady_clock::time_point()> last_output_change;
  std::function<bool(pid_t, uint64_t inode_number)> has_opened_output;
};

struct FuseConnection {
  int fuse_descriptor;  // The mount takes this over.
  int proc_descriptor;
  uint32_t uid;
  uint32_t gid;
  int lister_descriptor;  // The mount takes these two over.
  int turns_descriptor;
};

using MountFactory = std::function<Result<JobMount>(const Client&, const FuseConnection&)>;

// The launcher must outlive the result.
std::unique_ptr<Sandboxes> make_linux_sandboxes(LinuxLoop& loop, Launcher& launcher, MountFactory mounts,
                                                std::vector<std::string> licence_servers);

}  // namespace wick::process
