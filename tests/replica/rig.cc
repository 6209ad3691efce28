#include "replica/rig.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "replica/host/placement.h"
#include "replica/tally.h"

namespace wick::test {
namespace {

constexpr uint16_t kUdpPort = 7000;

PortKey own_key(const ClusterKeys& keys, ServerId server) {
  return PortKey::from_secret(derive_secret(keys.derive("own ports"), "server", server));
}

std::vector<proto::ServerRecord> records(const proto::ClusterMap& map) {
  return {map.servers().begin(), map.servers().end()};
}

}  // namespace

Rig::Client::Client(Rig& rig, Loop& loop)
    : rig_(rig),
      kernel_(must(Kernel::open(
          loop, {}, {.versions = VersionRange{rig.first_release.oldest, built_versions().newest}}))) {
  kernel_->set_resolver(&rig);
}

Via Rig::Client::via(GroupId group, Duration timeout) {
  return {kernel_->loop().now() + timeout, rig_.keys_.group_key(group).port};
}

Result<uint64_t> Rig::Client::add(GroupId group, const Addition& addition, Duration timeout) {
  return WICK_TRY(TallyStub(*kernel_).add(rig_.keys_.server_pass(), addition, via(group, timeout))).value();
}

Result<uint64_t> Rig::Client::add(GroupId group, size_t padding) {
  Addition addition;
  addition.set_padding(std::string(padding, 'p'));
  return add(group, addition);
}

Result<uint64_t> Rig::Client::get(GroupId group, Duration timeout) {
  return WICK_TRY(TallyStub(*kernel_).get(rig_.keys_.server_pass(), {}, via(group, timeout))).value();
}

Result<Count> Rig::Client::list(GroupId group) {
  return TallyStub(*kernel_).list(rig_.keys_.server_pass(), {}, via(group, 30s));
}

Rig::Rig(uint64_t seed, const ReplicaLimits& limits)
    : keys_(Secret{7}), limits_(limits), world_(sim::World::create(seed)) {
  // Replaying one seed tells its story.
  const bool replay = std::getenv("WICK_SEED") != nullptr && std::getenv("WICK_SEEDS") == nullptr;
  spdlog::set_level(replay ? spdlog::level::debug : spdlog::level::off);
}

Rig::~Rig() = default;

Result<std::vector<Address>> Rig::resolve(const Port& port, bool /*stale*/, Instant /*deadline*/) {
  std::vector<Address> addresses;
  for (const proto::ServerRecord& server : roster_.servers()) {
    if (server.port() == port.wire()) return std::vector{Address::unpack(server.address())};
    addresses.push_back(Address::unpack(server.address()));
  }
  return addresses;
}

ServerId Rig::enrol() {
  const auto id = static_cast<ServerId>(nodes_.size() + 1);
  const std::string name = "s" + std::to_string(id);
  nodes_.push_back({id, &world_->add_machine(name)});
  node(id).versions = first_release;
  proto::ServerRecord& record = *roster_.add_servers();
  record.set_id(id);
  record.set_name(name);
  record.set_machine(name);
  record.set_port(own_key(keys_, id).port.wire());
  record.set_address(Address{machine(id).ip(), kUdpPort}.packed());
  return id;
}

void Rig::publish_roster() {
  roster_.set_version(roster_.version() + 1);
  for (Node& node : nodes_) {
    if (node.replicas == nullptr) continue;
    node.machine->start([this, &node] { node.replicas->set_roster(roster_); });
  }
}

void Rig::run(size_t founders, const std::function<void(Client&)>& body) {
  world_->run([&] {
    for (size_t i = 0; i < founders; ++i) enrol();
    publish_roster();
    for (Node& node : nodes_) {
      node.machine->start([this, &node] {
        must(Replicas::found(node.machine->loop(), node.machine->disk(), node.id, records(roster_),
                             node.versions.newest));
        start(node.id);
      });
    }
    const Finally stop_all([&] {
      for (Node& node : nodes_) kill(node.id);
    });
    ASSERT_TRUE(await_settled());
    Client client(*this, loop());
    body(client);
    EXPECT_TRUE(has_miscounter_ || total("digests_differed") == 0);
  });
}

void Rig::serve(Node& node) {
  const auto kernel =
      must(Kernel::open(node.machine->loop(), {node.machine->ip(), kUdpPort}, {.versions = node.versions}));
  kernel->set_resolver(this);
  Server own_port(*kernel, own_key(keys_, node.id));
  WitnessRecord record{node.saved};
  record.found.merge(node.noted);
  record.note = [&node](const Witnessed& witnessed, const std::string& batons) {
    node.noted = witnessed;
    node.batons = batons;
  };
  record.batons = node.batons;
  record.place = node.place;
  record.is_copy = node.is_copy;
  record.stamp = [&node]() -> Result<void> {
    node.is_copy = false;
    return {};
  };
  record.save = [&node](const Witnessed& witnessed) -> Result<void> {
    node.machine->loop().sleep_for(1ms);
    node.saved = witnessed;
    return {};
  };
  ReplicaLimits limits = limits_;
  limits.versions = node.versions;
  const auto opened = Replicas::open(*kernel, node.machine->disk(), keys_, node.id, own_port, always, limits,
                                     std::move(record));
  node.refusal = opened ? "" : opened.error().message;
  if (node.refusal.contains("protocol version")) return;
  WICK_CHECK(opened.has_value());
  const std::unique_ptr<Replicas>& replicas = *opened;
  has_miscounter_ |= node.miscounts_in.has_value();
  std::deque<TallyServer> tallies;
  const Finally stop([&] {
    node.replicas = nullptr;
    own_port.stop();
    replicas->stop();
  });
  for (GroupId group = 0; group < kFoundedGroups; ++group)
    tallies.emplace_back(kernel->loop(), replicas->group(group), keys_).miscounts =
        node.miscounts_in == group;
  replicas->set_roster(node.roster.value_or(roster_));
  replicas->start();
  replicas->set_roster(node.roster.value_or(roster_));
  node.replicas = replicas.get();
  node.machine->loop().sleep_until(kNever);
}

ServerId Rig::add_server() {
  const ServerId id = enrol();
  publish_roster();
  start(id);
  return id;
}

void Rig::set_state(ServerId server, proto::ServerRecord::State state) {
  roster_.mutable_servers(static_cast<int>(server - 1))->set_state(state);
  publish_roster();
}

void Rig::put_roster_back(const proto::ClusterMap& roster) {
  for (Node& node : nodes_) {
    if (std::cmp_greater(node.id, roster.servers_size())) node.roster = roster_;
  }
  roster_ = roster;
}

void Rig::start(ServerId server) {
  if (!std::exchange(node(server).running, true))
    machine(server).start([this, server] { serve(node(server)); });
}

void Rig::kill(ServerId server) {
  machine(server).kill();
  node(server).running = false;
}

void Rig::lose_power(ServerId server) {
  machine(server).lose_power();
  node(server).noted = {};
  node(server).batons.clear();
  node(server).running = false;
}

void Rig::reboot(ServerId server) {
  lose_power(server);
  ++node(server).place;
}

Result<replica::RecoveryPlan> Rig::recover(const std::vector<ServerId>& servers, Duration patience,
                                           const std::function<void()>& once_planned) {
  std::vector<std::string> names;
  for (const ServerId server : servers) {
    start(server);
    names.push_back("s" + std::to_string(server));
  }
  const auto kernel = must(Kernel::open(loop(), {}));
  replica::RecoveryPlanner planner(*kernel, keys_, records(roster_));
  replica::RecoveryPlan plan = WICK_TRY(planner.plan(names, loop().now() + 10s));
  if (once_planned) once_planned();
  WICK_TRY(planner.carry_out(plan, loop().now() + patience));
  return plan;
}

ServerId Rig::leader(GroupId group) const {
  for (const Node& node : nodes_) {
    if (node.replicas != nullptr && node.replicas->group(group).leading()) return node.id;
  }
  return 0;
}

std::vector<ServerId> Rig::members(GroupId group) const {
  const ServerId server = leader(group);
  return server == 0 ? std::vector<ServerId>() : nodes_[server - 1].replicas->status(group).members;
}

bool Rig::settled() const {
  replica::Placement placement = replica::place_groups(records(roster_), kFoundedGroups);
  for (GroupId group = 0; group < kFoundedGroups; ++group) {
    std::vector<ServerId>& wanted = placement[group];
    if (leader(group) != wanted.front()) return false;
    std::ranges::sort(wanted);
    if (members(group) != wanted) return false;
    for (const ServerId server : wanted) {
      const Replicas* replicas = nodes_[server - 1].replicas;
      if (replicas == nullptr || !replicas->status(group).voting) return false;
    }
  }
  return true;
}

std::string Rig::describe() const {
  std::string text;
  const replica::Placement placement = replica::place_groups(records(roster_), kFoundedGroups);
  for (GroupId group = 0; group < kFoundedGroups; ++group) {
    text += fmt::format("{} should be {}\n", group_name(group), placement[group]);
    for (const Node& node : nodes_) {
      if (node.replicas == nullptr) continue;
      const GroupStatus status = node.replicas->status(group);
      text += fmt::format("  s{}: leader {} of {}, applied {}, voting {} {}\n", node.id, status.leader,
                          status.members, status.applied, status.voting, status.waiting_for);
    }
  }
  return text;
}

bool Rig::await(const std::function<bool()>& condition, Duration limit) {
  const Instant deadline = loop().now() + limit;
  while (!condition() && loop().now() < deadline) loop().sleep_for(10ms);
  return condition();
}

}  // namespace wick::test
