#include "mount/fuse/serving_processes.h"

#include <poll.h>
#include <sys/syscall.h>
#include <unistd.h>

namespace wick::mount {
namespace {

constexpr size_t kMostProcesses = 256;
constexpr size_t kMostPorts = 256;  // Of each.

Result<void> add_to(InstanceFences& instances, const Fence& fence) {
  if (instances.size() >= kMostPorts) return fail(Code::no_space, "the mount follows too many ports");
  instances.add(fence);
  return {};
}

}  // namespace

Result<void> ServingProcesses::hear(pid_t thread, const InstanceNews& news) {
  using enum InstanceNews::Kind;
  const Fence fence{news.processor, news.slot, news.epoch};
  if (!is_of_instance(fence)) return fail(Code::invalid, "that is no instance's fence");
  if (processes_.for_job()) {
    // It may send what a handler wrote long after that has ended.
    if (news.kind == released) of_mount_.remove(fence);
    return news.kind == took_port ? add_to(of_mount_, fence) : Result<void>();
  }
  forget_ended();
  const pid_t process = processes_.process_of(thread);
  auto found = serving_.find(process);
  if (news.kind != took_port) {
    if (found == serving_.end()) return {};
    found->second.instances.remove(fence);
    if (found->second.instances.size() == 0) serving_.erase(found);
    return {};
  }
  if (found == serving_.end()) {
    Descriptor handle(static_cast<int>(syscall(SYS_pidfd_open, process, 0)));
    if (!handle || serving_.size() >= kMostProcesses)
      return fail(Code::no_space, "the mount cannot follow that process");
    found = serving_.emplace(process, Serving{std::move(handle), {}}).first;
  }
  return add_to(found->second.instances, fence);
}

// Ancestors are looked up only for a request that sends a change. For each port the nearest one counts.
std::optional<InstanceFences::Errand> ServingProcesses::errand_for(pid_t thread) {
  if (serving_.empty() || thread == 0) return std::nullopt;
  return std::make_optional<InstanceFences::Errand>(of_mount_, [this, thread](InstanceFences& carried) {
    forget_ended();
    processes_.is_or_descends_from(processes_.process_of(thread), [&](pid_t process) {
      if (const auto found = serving_.find(process); found != serving_.end())
        carried.add_other_ports(found->second.instances);
      return false;
    });
  });
}

void ServingProcesses::forget_ended() {
  std::erase_if(serving_, [](const auto& each) {
    pollfd ended{.fd = each.second.handle.get(), .events = POLLIN, .revents = 0};
    return poll(&ended, 1, 0) > 0;
  });
}

}  // namespace wick::mount
