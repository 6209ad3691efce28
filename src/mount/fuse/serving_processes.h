// The processes that have told this mount of their services' instances. A job's mount carries those fences in
// all its changes. A workstation's does so in those that such a process, or a descendant, asks for.
#pragma once

#include <map>
#include <optional>

#include "client/names/instance_fences.h"
#include "mount/fuse/processes.h"
#include "platform/linux/descriptor.h"
#include "protocol/instance_news.h"

namespace wick::mount {

class ServingProcesses {
 public:
  ServingProcesses(const Client& client, const Processes& processes)
      : of_mount_(InstanceFences::of(client)), processes_(processes) {}

  // A fence can only have changes refused, so the process's word is enough.
  Result<void> hear(pid_t thread, const InstanceNews& news);
  // To be kept while the present thread does that thread's request.
  std::optional<InstanceFences::Errand> errand_for(pid_t thread);

 private:
  struct Serving {
    Descriptor handle;  // Tells the process from a later one with its id.
    InstanceFences instances;
  };

  void forget_ended();

  InstanceFences& of_mount_;
  const Processes& processes_;
  std::map<pid_t, Serving> serving_;
};

}  // namespace wick::mount
