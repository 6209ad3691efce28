// Simulated servers that run nothing but replicas, with a tally in every group.
#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "platform/sim/world.h"
#include "replica/host/recovery_plan.h"
#include "replica/host/replicas.h"
#include "replica/tally.wick.h"
#include "support/expect.h"

namespace wick::test {

class Rig : private Resolver {
 public:
  struct Node {
    ServerId id = 0;
    sim::Machine* machine = nullptr;
    bool running = false;
    Replicas* replicas = nullptr;                  // Null until it has started.
    Witnessed saved = {};                          // In the node's folder, beside its data.
    Witnessed noted = {};                          // In its machine's memory.
    std::string batons = {};                       // So are these.
    uint64_t place = 1;                            // Each boot has another.
    std::optional<proto::ClusterMap> roster = {};  // If it is of a history that was given up.
    VersionRange versions = built_versions();      // These two take effect at its next start.
    std::optional<GroupId> miscounts_in = {};
    bool is_copy = false;      // As in `WitnessRecord`.
    std::string refusal = {};  // Why it did not start.
  };

  class Client {
   public:
    Client(Rig& rig, Loop& loop);
    Result<uint64_t> add(GroupId group, const Addition& addition, Duration timeout = 10s);
    Result<uint64_t> add(GroupId group, size_t padding = 0);
    Result<uint64_t> get(GroupId group, Duration timeout = 10s);
    Result<Count> list(GroupId group);

   private:
    Via via(GroupId group, Duration timeout);

    Rig& rig_;
    std::unique_ptr<Kernel> kernel_;
  };

  explicit Rig(uint64_t seed = 1, const ReplicaLimits& limits = {});
  ~Rig() override;

  // What a server runs when it is made.
  VersionRange first_release = built_versions();

  // Founds a cluster, and runs `body` once every group serves.
  void run(size_t founders, const std::function<void(Client&)>& body);

  // A blank server, on the roster and started.
  ServerId add_server();
  void set_state(ServerId server, proto::ServerRecord::State state);
  // While all are stopped. The servers that this roster lacks keep the present one.
  void put_roster_back(const proto::ClusterMap& roster);
  void start(ServerId server);
  void kill(ServerId server);
  void lose_power(ServerId server);
  // The same, and it comes back in another place.
  void reboot(ServerId server);
  // As `wick recover` does. It starts these servers.
  Result<replica::RecoveryPlan> recover(const std::vector<ServerId>& servers, Duration patience = 30s,
                                        const std::function<void()>& once_planned = nullptr);

  // 0 if no server holds the lease.
  ServerId leader(GroupId group) const;
  std::vector<ServerId> members(GroupId group) const;
  // Every group has the members and the leader that the roster calls for, and they all vote.
  bool settled() const;
  // Whether the condition came to hold in time.
  bool await(const std::function<bool()>& condition, Duration limit = 30s);
  bool await_settled(Duration limit = 30s) {
    return await([&] { return settled(); }, limit);
  }

  // Each server's view of each group, for a failure's message.
  std::string describe() const;

  sim::World& world() { return *world_; }
  Loop& loop() { return world_->loop(); }
  std::deque<Node>& nodes() { return nodes_; }
  Node& node(ServerId server) { return nodes_.at(server - 1); }
  sim::Machine& machine(ServerId server) { return *node(server).machine; }
  const proto::ClusterMap& roster() const { return roster_; }
  int64_t total(const std::string& event) const { return world_->total("replica_" + event + "_total"); }

 private:
  Result<std::vector<Address>> resolve(const Port& port, bool stale, Instant deadline) override;
  ServerId enrol();
  void publish_roster();
  void serve(Node& node);

  ClusterKeys keys_;
  ReplicaLimits limits_;
  proto::ClusterMap roster_;
  std::deque<Node> nodes_;
  bool has_miscounter_ = false;
  std::unique_ptr<sim::World> world_;
};

}  // namespace wick::test
