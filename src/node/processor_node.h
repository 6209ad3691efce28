// The processor role: a process server that takes work from the pool.
#pragma once

#include <memory>

#include "node/job_mounts.h"
#include "node/node.h"
#include "servers/process/process_server.h"

namespace wick {

class ProcessorNode final : public Node {
 public:
  static Result<std::unique_ptr<ProcessorNode>> start(Loop& loop,
                                                      std::unique_ptr<process::Sandboxes> sandboxes,
                                                      const NodeConfig& config) {
    return std::make_unique<ProcessorNode>(WICK_TRY(open_node_session(loop, config)), std::move(sandboxes),
                                           config);
  }

  ProcessorNode(std::unique_ptr<Session> opened, std::unique_ptr<process::Sandboxes> sandboxes,
                const NodeConfig& config)
      : Node(std::move(opened), config),
        sandboxes_(std::move(sandboxes)),
        server_(ProcessServer::start(session(), *sandboxes_,
                                     {config.name, config.pool_pass, config.slots, config.cluster.port,
                                      std::bind_front(warm_up_for, config.pool_pass)})) {}

  std::string waiting_for() override { return server_->waiting_for(); }
  void leave() override { server_->leave(); }

 private:
  std::unique_ptr<process::Sandboxes> sandboxes_;
  std::unique_ptr<ProcessServer> server_;
};

}  // namespace wick
