// Each node lives on the stack of one program of its machine, so killing the machine destroys it.
#include "support/sim_cluster.h"

#include <spdlog/spdlog.h>

#include "client/locate/locator.h"
#include "node/founding.h"
#include "node/processor_node.h"
#include "platform/sim/loop_set.h"
#include "replica/host/recovery_plan.h"
#include "support/metered_heap.h"

namespace wick::test {
namespace {

constexpr uint16_t kUdpPort = 7447;

ClusterSecret secret_of(const Shape& shape, const Secret& present) {
  return {present, shape.first_secret.value_or(present)};
}

}  // namespace

SimCluster::SimCluster(uint64_t seed, const Shape& shape)
    : shape_(shape),
      world_(sim::World::create(seed)),
      secret_(secret_of(shape, random_secret(loop()))),
      keys_(secret_),
      login_(founder_login(keys_)) {
  // Replaying one seed is the time to hear what the nodes say.
  spdlog::set_level(std::getenv("WICK_SEED") != nullptr ? spdlog::level::info : spdlog::level::off);
  for (size_t i = 0; i < shape.servers; ++i) add(Role::server);
  for (size_t i = 0; i < shape.processors; ++i) add(Role::processor);
  for (size_t i = 0; i < shape.workstations; ++i) add(Role::workstation);
}

std::string SimCluster::add(Role role) {
  const size_t index = names(role).size();
  std::string name = role_name(role).front() + std::to_string(index);
  Member& member = members_[name];
  const size_t place = role == Role::processor ? index % shape_.processors_per_machine : 0;
  member.machine =
      place == 0 ? &world_->add_machine(name) : members_.at(name.front() + std::to_string(index - 1)).machine;
  member.config = {.name = name,
                   .role = role,
                   .address = {member.machine->ip(), static_cast<uint16_t>(kUdpPort + place)},
                   .secret = random_secret(loop()),
                   .settings = shape_.settings,
                   .slots = shape_.slots};
  if (role == Role::processor) member.config.pool_pass = founder_pass(keys_, ObjectKind::pool_pass);
  if (role == Role::server) {
    member.config.id = index + 1;
    member.config.cluster_secret = secret_;
    member.config.machine = name;
  }
  return name;
}

void SimCluster::run(const std::function<void()>& body, Duration limit) {
  world_->run(
      [&] {
        found();
        for (const auto& [name, member] : members_) start(name);
        if (wait_until_serving()) body();
        for (const std::string& name : names(Role::server)) expect_short_turns(machine(name));
        EXPECT_EQ(world_->total("replica_digests_differed_total"), 0);
        client_.reset();
        session_.reset();
        for (const auto& [name, member] : members_) kill(name);
      },
      limit);
}

void SimCluster::found() {
  const auto founders = roster();
  size_t done = 0;
  for (const proto::ServerRecord& founder : founders) {
    sim::Machine& host = machine(founder.name());
    host.start([&] {
      must(Replicas::found(host.loop(), host.disk(), founder.id(), founders));
      ++done;
    });
  }
  WICK_CHECK(eventually([&] { return done == founders.size(); }));
}

std::vector<std::string> SimCluster::names(Role role) const {
  std::vector<std::string> all;
  const auto name = [&] { return role_name(role).front() + std::to_string(all.size()); };
  while (members_.contains(name())) all.push_back(name());
  return all;
}

std::vector<proto::ServerRecord> SimCluster::roster() const {
  std::vector<proto::ServerRecord> records;
  for (const std::string& name : names(Role::server))
    records.push_back(members_.at(name).config.server_record());
  return records;
}

ClusterAddress SimCluster::address() const {
  ClusterAddress cluster{keys_.cluster_key().port, {}};
  for (const proto::ServerRecord& record : roster())
    cluster.seeds.push_back(Address::unpack(record.address()));
  return cluster;
}

void SimCluster::start(const std::string& name) {
  Member& member = members_.at(name);
  if (std::exchange(member.running, true)) return;
  member.config.address.ip = member.machine->ip();
  member.config.cluster = address();
  member.config.cores = shape_.server_cores;
  // The founders, at the addresses that they had when this server first started, as in its identity file.
  if (member.config.role == Role::server && member.config.peers.empty()) member.config.peers = roster();
  // The program may be cancelled before it has begun, so what it captures tells of its end.
  std::shared_ptr<void> life(nullptr, [&member](void*) { member.running = false; });
  member.machine->start([this, &member, life = std::move(life)] { live(member); });
}

void SimCluster::live(Member& member) {
  Loop& loop = member.machine->loop();
  const auto start_role = [&]() -> Result<std::unique_ptr<Node>> {
    if (member.config.role == Role::server)
      return ServerNode::start(loop, sim::loop_sets(loop), member.machine->disk(), member.config,
                               member.witness, member.disks);
    if (member.config.role == Role::processor) {
      return ProcessorNode::start(loop, process::make_fake_sandboxes(loop, commands_), member.config);
    }
    return start_workstation(loop, member.config);
  };
  const auto node = start_role();
  ASSERT_OK(node) << member.config.name << " did not start";
  member.node = node->get();
  const Finally gone([&] { member.node = nullptr; });
  Signal(loop).wait();
}

void SimCluster::restart(const std::string& name) {
  kill(name);
  start(name);
}

void SimCluster::move(const std::string& name) {
  kill(name);
  machine(name).move();
  start(name);
}

void SimCluster::partition(const std::vector<std::string>& side, bool one_way) {
  std::vector<sim::Machine*> machines;
  machines.reserve(side.size());
  for (const std::string& name : side) machines.push_back(&machine(name));
  world_->partition(machines, one_way);
}

bool SimCluster::on(const std::string& name, const Program& program) {
  Member& member = members_.at(name);
  eventually([&] { return member.node != nullptr || !member.running; });
  if (member.node == nullptr) return false;

  // Shared, since either side may be cancelled first.
  struct Progress {
    Signal changed;
    bool ended = false;
    bool finished = false;
  };
  const std::shared_ptr<Progress> progress(new Progress{Signal(loop())});
  std::shared_ptr<void> life(nullptr, [progress](void*) {
    progress->ended = true;
    progress->changed.notify_all();
  });
  member.machine->start([this, &member, program, progress, life = std::move(life)] {
    if (member.config.role == Role::workstation) member.node->session().locator().present(login_.file_pass);
    Client client{member.node->session(), login_};
    program(client);
    progress->finished = true;
  });
  progress->changed.wait_for([&] { return progress->ended; });
  return progress->finished;
}

void SimCluster::recover(const std::vector<std::string>& servers) {
  for (const std::string& server : servers) start(server);
  const auto kernel = must(Kernel::open(loop(), {}));
  replica::RecoveryPlanner planner(*kernel, keys_, roster());
  must(planner.carry_out(must(planner.plan(servers, loop().now() + 30s)), loop().now() + 30s));
}

Client& SimCluster::client() {
  if (!client_) {
    session_ = must(Session::open(loop(), address(), {.pass = login_.file_pass}));
    client_.emplace(Client{*session_, login_});
  }
  return *client_;
}

std::string SimCluster::leader_now(GroupId group) {
  for (const std::string& name : names(Role::server)) {
    if (server(name) != nullptr && server(name)->context().replicas.group(group).leading()) return name;
  }
  return {};
}

std::string SimCluster::leader(GroupId group) {
  if (!eventually([&] { return !leader_now(group).empty(); })) panic(group_name(group) + " has no leader");
  return leader_now(group);
}

std::string SimCluster::waiting_for() {
  for (const auto& [name, member] : members_) {
    if (!member.running) continue;
    const std::string reason = member.node == nullptr ? "starting" : member.node->waiting_for();
    if (!reason.empty()) return (name + ": ") += reason;
  }
  GroupId groups = kFoundedGroups;
  for (const std::string& name : names(Role::server)) {
    if (server(name) != nullptr) groups = std::max(groups, server(name)->context().replicas.groups());
  }
  for (GroupId group = 0; group < groups; ++group) {
    if (leader_now(group).empty()) return group_name(group) + " has no leader";
  }
  return {};
}

bool SimCluster::wait_until_serving(Duration patience) {
  const bool serving = eventually([&] { return waiting_for().empty(); }, patience);
  EXPECT_TRUE(serving) << waiting_for();
  return serving;
}

bool SimCluster::eventually(const std::function<bool()>& holds, Duration patience) {
  for (const Instant deadline = loop().now() + patience; !holds(); loop().sleep_for(5ms)) {
    if (loop().now() >= deadline) return false;
  }
  return true;
}

}  // namespace wick::test
