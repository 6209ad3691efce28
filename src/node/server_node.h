// The server role: the replicated groups, and the locate, file, directory and run services on them.
#pragma once

#include <memory>
#include <optional>

#include "node/node.h"
#include "platform/loop_set.h"
#include "replica/host/replicas.h"
#include "servers/catalogue/file_server.h"

namespace wick {

class ServerNode final : public Node {
 public:
  // Blocks while it reads the disk, which may be empty, old or damaged. It refuses one that is not its own.
  static Result<std::unique_ptr<ServerNode>> start(Loop& loop, const LoopSet::Maker& make_loops, Disk& disk,
                                                   const NodeConfig& config, WitnessRecord witness = {},
                                                   DiskSource disks = {});
  ServerNode(std::unique_ptr<Session> session, const NodeConfig& config);
  ~ServerNode() override;

  ServerContext& context() { return *context_; }
  FileServer& files() { return *files_; }

  std::string waiting_for() override;
  void leave() override { replicas_->hand_over(); }

 private:
  Result<void> host_servers(Disk& unclaimed, const NodeConfig& config, WitnessRecord witness,
                            DiskSource disks);
  bool may_set_aside(const Error& failure, ServerId self);
  std::string disk_trouble();
  proto::ServerRecord::State state();
  Result<proto::NodeStatus> status(Call& call, const proto::Nothing& nothing) override;
  Result<proto::NodeStorage> storage(Call& call, const proto::Nothing& nothing) override;

  ClusterKeys keys_;
  Threads disk_looks_{session().loop()};
  uint64_t witnessed_progress_ = 0;
  std::unique_ptr<Disk> disk_;
  std::unique_ptr<Replicas> replicas_;
  std::optional<ServerContext> context_;
  std::unique_ptr<Hosted> leases_;
  std::unique_ptr<Hosted> removals_;
  std::unique_ptr<Hosted> growth_;
  std::unique_ptr<Hosted> profiles_;
  std::unique_ptr<Hosted> locate_;
  std::unique_ptr<FileServer> files_;
  std::unique_ptr<Hosted> directories_;
  std::unique_ptr<Hosted> run_;
  bool serving_ = false;
  std::string bad_sector_;
  Instant bad_sector_until_ = Instant::min();
};

}  // namespace wick
