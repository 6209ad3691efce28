// It starts as `wick up` does, but with the trial's settings.
#include "tools/verify/scratch_cluster.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spawn.h>
#include <sys/wait.h>

#include <csignal>

#include "admin/supervise.h"
#include "client/connect/local_files.h"
#include "mount/mount_point.h"
#include "node/local/node_process.h"
#include "platform/linux/programs.h"
#include "tools/verify/mounted_view.h"
#include "tools/verify/testbed.h"

namespace wick::verify {
namespace {

constexpr Duration kTimeToStart = 2min;

bool has_ended(pid_t child) {
  siginfo_t info{};
  return ::waitid(P_PID, child, &info, WEXITED | WNOHANG | WNOWAIT) != 0 || info.si_pid != 0;
}

}  // namespace

Result<void> ScratchCluster::start(const LocalShape& shape) {
  WICK_TRY(prepare_local_cluster(loop_, folder_, shape));
  Settings settings = WICK_TRY(read_settings(folder_));
  settings.servers = kTrialSettings;
  WICK_TRY(replace_file(folder_.settings(), toml_text(settings), Access::everyone));
  WICK_TRY(start_present_nodes());
  WICK_TRY(add_local_nodes(loop_, folder_, shape));
  return start_present_nodes();
}

Result<void> ScratchCluster::start_present_nodes() {
  const std::string waiting_for = WICK_TRY(start_nodes(loop_, folder_, WICK_TRY(list_nodes(folder_)),
                                                       Goal::cluster_serves, loop_.now() + kTimeToStart));
  if (waiting_for.empty()) return {};
  return fail(Code::timeout, "the scratch cluster did not start; it waits for " + waiting_for);
}

Result<void> ScratchCluster::add_mount(const std::string& workstation) {
  const Path point = folder_.node(workstation) / "mount";
  const Path log = folder_.log(workstation);
  WICK_TRY(make_folders(point));
  posix_spawn_file_actions_t actions;
  ::posix_spawn_file_actions_init(&actions);
  const Finally cleaning([&] { ::posix_spawn_file_actions_destroy(&actions); });
  ::posix_spawn_file_actions_addopen(&actions, STDERR_FILENO, log.c_str(), O_WRONLY | O_APPEND, 0);
  ::posix_spawn_file_actions_adddup2(&actions, STDERR_FILENO, STDOUT_FILENO);
  const std::string node = "WICK_NODE=" + workstation;
  const std::string path = "PATH=" + environment("PATH").value_or("/usr/bin");
  const std::array<const char*, 3> variables = {node.c_str(), path.c_str()};
  const std::string timeout = std::to_string(kMountTimeout / 1s) + "s";
  const std::array<const char*, 9> words = {
      "wick",      "mount",         point.c_str(), "--foreground",
      "--timeout", timeout.c_str(), "--dir",       folder_.path.c_str()};
  pid_t child = 0;
  errno = ::posix_spawn(&child, wick_program().c_str(), &actions, nullptr, const_cast<char**>(words.data()),
                        const_cast<char**>(variables.data()));
  if (errno != 0) return system_error("cannot start a mount");
  mounts_[workstation] = child;
  for (const Instant deadline = loop_.now() + kTimeToStart; !is_wick_mount(point); loop_.sleep_for(20ms)) {
    if (!has_ended(child) && loop_.now() < deadline) continue;
    ::kill(child, SIGKILL);
    mounts_.erase(workstation);
    return fail(Code::unavailable, last_words(folder_, workstation));
  }
  return {};
}

std::optional<Path> ScratchCluster::mount_point(const std::string& workstation) const {
  return mounts_.contains(workstation) ? std::optional(folder_.node(workstation) / "mount") : std::nullopt;
}

Result<void> ScratchCluster::signal(const std::string& node, int number) {
  if (const auto mount = mounts_.find(node); mount != mounts_.end()) {
    if (has_ended(mount->second))
      return fail(Code::unavailable, "its mount ended: " + last_words(folder_, node));
    ::kill(mount->second, number);
  }
  const Result<NodeProcess> process = NodeProcess::find(folder_, node);
  if (!process) return fail(Code::unavailable, "it ended: " + last_words(folder_, node));
  WICK_TRY(process->signal(number));
  while (number == SIGKILL && !process->wait_for_exit(0s)) loop_.sleep_for(2ms);
  return {};
}

void ScratchCluster::stop() {
  for (const auto& [workstation, child] : mounts_) {
    ::kill(child, SIGKILL);
    ::waitpid(child, nullptr, 0);
    std::ignore = detach_mount(*mount_point(workstation), true);
  }
  mounts_.clear();
  if (const auto nodes = list_nodes(folder_)) std::ignore = stop_nodes(folder_, *nodes, SIGKILL);
}

}  // namespace wick::verify
