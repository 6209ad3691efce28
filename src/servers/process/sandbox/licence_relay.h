// A job's way to the licence servers. The keeper listens at each server's own address, inside the job's empty
// network, and the node passes each connection on. So the job can reach nothing else.
#pragma once

#include "platform/linux/descriptor.h"
#include "servers/process/plan.pb.h"
#include "wick/linux_loop.h"
#include "wick/threads.h"

namespace wick::process {

// For the keeper.
Result<Descriptor> listen_as(const proto::Plan::Server& server);

// For the node. Destroying it ends every connection, so that the servers take their licences back.
class LicenceRelay {
 public:
  explicit LicenceRelay(LinuxLoop& loop);

  void serve(Descriptor listener, const proto::Plan::Server& server);

 private:
  void relay(int job, const proto::Plan::Server& server);
  void pass_on(int from, int to);

  LinuxLoop& loop_;
  Semaphore connections_;
  Threads threads_;
};

}  // namespace wick::process
