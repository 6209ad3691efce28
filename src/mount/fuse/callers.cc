#include "mount/fuse/callers.h"

#include <sstream>

#include "mount/fuse/detached.h"
#include "mount/fuse/proc_folder.h"
#include "mount/tree.h"

namespace wick::mount {

std::optional<SystemCall> call_of(const Processes& processes, pid_t thread, Instant deadline) {
  LinuxLoop& loop = processes.loop();
  // The thread may have sent its request and not yet gone to sleep.
  for (; loop.now() < deadline; loop.sleep_for(1ms)) {
    const auto shown = std::make_shared<std::string>();
    const auto look = [=, proc = processes.folder()] { *shown = proc->read(thread, "syscall"); };
    if (!run_detached(loop, deadline, look)) break;
    if (shown->starts_with("running")) continue;
    std::istringstream text(*shown);
    SystemCall call;
    uint64_t stack = 0;
    text >> call.number >> std::hex;
    for (uint64_t& each : call.arguments) text >> each;
    // A worker of `io_uring` has no stack, and shows the call that its creator was in.
    return text >> stack && stack != 0 ? std::optional(call) : std::nullopt;
  }
  return std::nullopt;
}

std::optional<std::vector<InodeRef>> working_directory(const Tree& tree, pid_t thread) {
  const ProcFolder& proc = *tree.processes.folder();
  const auto [device, number] = proc.identity_of(thread, "cwd");
  if (device.empty()) return std::nullopt;
  if (device != (tree.processes.for_job() ? proc.device_of(thread, "root/wick") : tree.device))
    return std::vector<InodeRef>();
  return tree.inodes.directories_numbered(number);
}

}  // namespace wick::mount
