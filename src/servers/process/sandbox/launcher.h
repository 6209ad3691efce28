// The launcher: a small single-threaded process that makes a node's sandboxes, so that the node never forks.
// It stays in the machine's mount namespace, where it can see the machine change.
//
// It is the first process of a pid namespace that holds all of them, and it exits when its socket to the node
// closes. So however the node ends, Linux kills every job.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "platform/linux/descriptor.h"
#include "servers/process/sandbox/cgroups.h"
#include "servers/process/sandbox/gpu_table.h"

namespace wick::process {

struct LauncherOptions {
  std::string host_name;
  // The cluster's folder, which is never shown to a job.
  std::filesystem::path hidden = {};
  // Shown read-only besides the usual places.
  std::vector<std::string> shown = {};
  // From `delegated_cgroup`.
  std::optional<std::filesystem::path> cgroup = std::nullopt;
  bool takes_gpus = false;
};

class Launcher {
 public:
  // Copies the calling process, so call it early: before there is a second system thread or much memory. It
  // waits a few milliseconds. The error says what the machine lacks.
  static Result<std::unique_ptr<Launcher>> start(const LauncherOptions& options);
  Launcher(pid_t pid, Descriptor socket) : pid_(pid), socket_(std::move(socket)) {}
  ~Launcher();

  // Requests go here. See `LauncherLine`.
  int socket() const { return socket_.get(); }
  // The folder in memory from which sandboxes take segments, by number.
  int segment_folder() const { return segment_folder_.get(); }
  // Null if the node has none to manage.
  Cgroups* cgroups() { return cgroups_ ? &*cgroups_ : nullptr; }
  GpuTable& gpus() { return gpus_; }

 private:
  pid_t pid_;
  Descriptor socket_;
  Descriptor segment_folder_;
  std::optional<Cgroups> cgroups_;
  GpuTable gpus_;
};

// Builds one sandbox and throws it away. The error says what the machine lacks. Call it as early as `start`.
Result<void> check_sandbox();

}  // namespace wick::process
