// A whole cluster of the production nodes in the simulator:
//
//   SimCluster cluster(seed, {.servers = 5, .workstations = 2});
//   cluster.run([&] {
//     cluster.world().network().loss = 0.02;
//     cluster.on("w0", [](Client& client) { EXPECT_OK(Names(client).mkdir(...)); });
//     cluster.machine(cluster.leader(kRunGroup)).lose_power();
//   });
//
// Nodes are named s0…, p0… and w0…. Faults are those of `world()` and `machine(name)`; `start` brings a
// killed node back.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "node/server_node.h"
#include "platform/sim/world.h"
#include "support/expect.h"
#include "support/fake_sandboxes.h"
#include "support/seeds.h"

namespace wick::test {

struct Shape {
  size_t servers = 3;
  size_t processors = 0;
  size_t workstations = 1;
  uint32_t slots = 2;
  size_t processors_per_machine = 1;  // Those that share one are killed and cut off together.
  ServerSettings settings = {};
  uint32_t server_cores = 1;
  std::optional<Secret> first_secret = {};  // As if a rekey had replaced it.
};

class SimCluster {
 public:
  using Program = std::function<void(Client&)>;

  explicit SimCluster(uint64_t seed, const Shape& shape = {});

  // Founds the cluster, waits until it serves, runs `body` as a thread that no fault touches, and kills every
  // node. All that follows, except the plain accessors, is for use within `body`.
  void run(const std::function<void()>& body, Duration limit = 1h);

  sim::World& world() { return *world_; }
  Loop& loop() { return world_->loop(); }
  // What jobs can run: functions, by name.
  process::FakeCommands& commands() { return commands_; }
  const ClusterKeys& keys() const { return keys_; }
  // The founder's.
  const Login& login() const { return login_; }
  // With the servers' present addresses as seeds.
  ClusterAddress address() const;
  std::vector<std::string> names(Role role) const;

  sim::Machine& machine(const std::string& name) { return *members_.at(name).machine; }
  // Changes take effect when the node next starts.
  NodeConfig& config(const std::string& name) { return members_.at(name).config; }
  DiskSource& disks(const std::string& name) { return members_.at(name).disks; }
  // What the server finds at its next start. By default it has no witnesses on its machine, and no baton.
  WitnessRecord& witness(const std::string& name) { return members_.at(name).witness; }
  // Null while it is dead or starting.
  Node* node(const std::string& name) { return members_.at(name).node; }
  ServerNode* server(const std::string& name) { return dynamic_cast<ServerNode*>(node(name)); }

  // Does nothing if it runs already. Never blocks.
  void start(const std::string& name);
  void kill(const std::string& name) { machine(name).kill(); }
  void restart(const std::string& name);
  // As `wick recover` does. It starts these servers.
  void recover(const std::vector<std::string>& servers);
  // Restarts it at a new address.
  void move(const std::string& name);
  void partition(const std::vector<std::string>& side, bool one_way = false);
  // A new machine, not yet started. A server gets the next id, but is not in the roster.
  std::string add(Role role);

  // Runs `program` on a node, with that node's session and caches, and blocks until it has ended. False if
  // the node was dead, or was killed first.
  bool on(const std::string& name, const Program& program);
  // A client on the test's own loop, which only the network's conditions touch.
  Client& client();

  // Empty if no server holds the group's lease.
  std::string leader_now(GroupId group);
  // Waits for there to be one.
  std::string leader(GroupId group);
  // Empty once the cluster serves.
  std::string waiting_for();
  // Until every group has a leader and every node that runs waits for nothing. Fails the test otherwise.
  bool wait_until_serving(Duration patience = 60s);
  // Looks every 5 ms of virtual time.
  bool eventually(const std::function<bool()>& holds, Duration patience = 60s);

 private:
  struct Member {
    sim::Machine* machine = nullptr;
    NodeConfig config;
    DiskSource disks;
    WitnessRecord witness;
    bool running = false;
    Node* node = nullptr;
  };

  void found();
  void live(Member& member);
  std::vector<proto::ServerRecord> roster() const;

  Shape shape_;
  process::FakeCommands commands_;
  std::map<std::string, Member> members_;
  std::unique_ptr<sim::World> world_;
  ClusterSecret secret_;
  ClusterKeys keys_;
  Login login_;
  std::unique_ptr<Session> session_;
  std::optional<Client> client_;
};

}  // namespace wick::test
