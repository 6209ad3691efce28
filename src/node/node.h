// A node: a session, a port of its own with the monitor service on it, and the servers of its role. By
// itself it is a workstation. Nothing here knows of Linux, so the simulator runs the same nodes.
#pragma once

#include <memory>
#include <string>

#include "client/connect/node_config.h"
#include "protocol/monitor.wick.h"
#include "wick/session.h"

namespace wick {

class Node : private proto::MonitorService {
 public:
  Node(std::unique_ptr<Session> session, const NodeConfig& config);

  Session& session() { return *session_; }
  // It tells this run from any other with the same port.
  int64_t instance() const { return instance_; }
  // Why it does not do its whole job yet; empty once it does.
  virtual std::string waiting_for() { return {}; }
  // Blocks briefly while it passes its duties on, ahead of a clean stop.
  virtual void leave() {}

 protected:
  Server& own_port() { return own_port_; }
  // While set, calls to services that may not have been added yet are told to wait, not that they are wrong.
  void set_starting(bool starting) { starting_ = starting; }

  Result<proto::NodeStatus> status(Call& call, const proto::Nothing& nothing) override;
  Result<proto::NodeStorage> storage(Call& call, const proto::Nothing& nothing) override;

 private:
  Result<void> verify(Call& /*call*/) override { return {}; }
  Result<proto::NodeCounters> counters(Call& call, const proto::Nothing& nothing) override;

  std::unique_ptr<Session> session_;
  int64_t instance_ = session_->loop().wall_time();
  bool starting_ = false;
  Server own_port_;
};

SessionOptions session_options(const NodeConfig& config);
Result<std::unique_ptr<Session>> open_node_session(Loop& loop, const NodeConfig& config);

Result<std::unique_ptr<Node>> start_workstation(Loop& loop, const NodeConfig& config);

}  // namespace wick
