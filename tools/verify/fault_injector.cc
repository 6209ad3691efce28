// Faults come in rounds. Those of a round overlap, and the next round often starts before the cluster has
// recovered.
#include "tools/verify/fault_injector.h"

#include <fmt/format.h>

#include "admin/local_cluster.h"
#include "client/connect/admin.h"

namespace wick::verify {
namespace {

constexpr Duration kTimeToRecover = 2min;
// Servers scrub their stores a minute after they start.
constexpr Duration kTimeToScrub = 70s;
// Long enough for a processor to be given up on, and its jobs to run elsewhere.
constexpr Duration kLongFault = 14s;
// Enough to take three servers to five, where groups grow to five members.
constexpr size_t kMostAddedServers = 2;

}  // namespace

FaultInjector::FaultInjector(Stage& stage, ServiceWorkload& services, CrashClients crash_clients)
    : stage_(stage),
      testbed_(stage.testbed),
      services_(services),
      crash_clients_(std::move(crash_clients)),
      servers_(testbed_.nodes(Role::server)),
      most_servers_(std::min<size_t>(servers_.size() + kMostAddedServers, kMostLocalServers)),
      majority_(servers_.size() < 5 ? 2 : 3),
      spoiled_(stage.pick(servers_)) {}

bool FaultInjector::run(Duration duration, uint32_t most_rests) {
  Loop& loop = testbed_.loop();
  for (Instant end = loop.now() + duration; loop.now() < end;) {
    if (stage_.random.chance(0.4)) change_network_faults();
    Threads faults(loop);
    for (uint64_t count = 1 + stage_.random.below(4); count > 0; --count) {
      faults.spawn([this] { strike(); });
      loop.sleep_for(stage_.time_below(stage_.random.chance(0.5) ? 30ms : 800ms));
    }
    faults.join();
    if (stage_.random.chance(0.5) && !interlude()) return false;
    if (most_rests > 0 && stage_.random.chance(0.05)) {
      --most_rests;
      const Instant began = loop.now();
      if (!rest()) return false;
      end += loop.now() - began;
    }
  }
  testbed_.set_network_faults({});
  return true;
}

bool FaultInjector::hold_bearable_faults() {
  const Nodes server{stage_.pick(servers_)};
  const Nodes processors = testbed_.nodes(Role::processor);
  Threads faults(testbed_.loop());
  faults.spawn([&] {
    const uint64_t way = stage_.random.below(3);
    if (way == 0) return split(server, 0, kLongFault);
    way == 1 ? interrupt("kill", server, Act::kill, Act::start, kLongFault)
             : interrupt("pause", server, Act::pause, Act::resume, kLongFault);
  });
  if (!processors.empty())
    faults.spawn([&] { interrupt("kill", {stage_.pick(processors)}, Act::kill, Act::start, kLongFault); });
  testbed_.loop().sleep_for(stage_.time_below(2s));
  services_.move_and_follow();
  faults.join();
  return await_wholeness();
}

bool FaultInjector::await(Promise promise, const std::string& what,
                          const std::function<std::string()>& trouble) {
  Loop& loop = testbed_.loop();
  return stage_.audit(promise, what, [&]() -> Result<void> {
    for (const Instant deadline = loop.now() + kTimeToRecover;; loop.sleep_for(100ms)) {
      const std::string found = trouble();
      if (found.empty()) return {};
      if (loop.now() > deadline) return fail(Code::timeout, found);
    }
  });
}

bool FaultInjector::await_serving() {
  return await(kCalls, kServing, [this] { return testbed_.trouble(); });
}

bool FaultInjector::await_wholeness() {
  return await_serving() && await(kFiles, "every file has two copies again", [this]() -> std::string {
           const Result<uint64_t> count = testbed_.files_short_of_copies();
           if (!count) return count.error().message;
           return *count == 0 ? "" : fmt::format("{} files are short of copies", *count);
         });
}

// Runs a step that needs a cluster with no faults but the network's.
bool FaultInjector::interlude() {
  if (!await_serving()) return false;
  const uint64_t choice = stage_.random.below(8);
  if (choice == 0) return move_servers();
  if (choice == 7 && servers_.size() < most_servers_) return add_server();
  if (choice < 3) {
    services_.move_and_follow();
  } else if (choice < 5) {
    cause_amnesia();
  } else {
    testbed_.loop().sleep_for(stage_.time_below(1s));
  }
  return true;
}

bool FaultInjector::move_servers() {
  for (const std::string& server : stage_.random.chance(0.3) ? servers_ : Nodes{stage_.pick(servers_)}) {
    during("move", {server}, [&] {
      for (const Act step : {Act::kill, Act::change_address, Act::start}) act(step, {server});
    });
    if (!await_serving()) return false;
  }
  return true;
}

// It does not wait, so the next faults strike while groups and files move.
bool FaultInjector::add_server() {
  bool added = false;
  during("new server", {},
         [&] { added = stage_.audit(kCalls, "a server joins", [&] { return testbed_.add_server(); }); });
  servers_ = testbed_.nodes(Role::server);
  return added;
}

// A bare majority commits changes. One of its members then loses them, and can reach only the servers that
// never had them. Random faults hardly ever produce this.
void FaultInjector::cause_amnesia() {
  Nodes informed = servers_;
  std::erase(informed, spoiled_);
  Nodes ignorant;
  while (ignorant.size() < informed.size())
    std::erase(informed, ignorant.emplace_back(stage_.pick(informed)));
  during("amnesia", servers_, [&] {
    testbed_.partition(ignorant, false);
    testbed_.loop().sleep_for(500ms + stage_.time_below(500ms));
    testbed_.partition(informed, false);
    spoil_disk(0s);
    testbed_.loop().sleep_for(500ms + stage_.time_below(1s));
    testbed_.partition({}, false);
  });
}

// Gives the cluster time to find and repair all damage, after which another disk may be harmed.
bool FaultInjector::rest() {
  stage_.resting = true;
  const Finally rested([this] { stage_.resting = false; });
  if (!await_wholeness()) return false;
  testbed_.loop().sleep_for(kTimeToScrub);
  spoiled_ = stage_.pick(servers_);
  return await_wholeness() && stage_.audit(kFiles, kRested, [] { return Result<void>(); });
}

void FaultInjector::change_network_faults() {
  NetworkFaults network_faults{.loss = stage_.pick(std::array{0.0, 0.02, 0.02, 0.1})};
  if (stage_.random.chance(0.5))
    network_faults = {network_faults.loss, 0.02, 0.05, 0.01, stage_.time_below(2ms)};
  testbed_.set_network_faults(network_faults);
  stage_.history.note(
      {.kind = Kind::fault,
       .subject = "weather",
       .note = fmt::format("loss {}, duplicate {}, reorder {}, corrupt {}, jitter {} us", network_faults.loss,
                           network_faults.duplicate, network_faults.reorder, network_faults.corrupt,
                           network_faults.jitter / 1us)});
}

// Mostly one server; else several, all of them, or one other node.
FaultInjector::Nodes FaultInjector::victims() {
  const uint64_t choice = stage_.random.below(10);
  if (choice == 0) return servers_;
  if (choice == 1) return {stage_.pick(servers_), stage_.pick(servers_)};
  const Nodes nodes = testbed_.nodes(choice < 4   ? Role::processor
                                     : choice < 5 ? Role::workstation
                                                  : Role::server);
  return {stage_.pick(nodes.empty() ? servers_ : nodes)};
}

void FaultInjector::strike() {
  const Nodes nodes = victims();
  const bool stores = nodes[0].starts_with('s');
  const bool workstation = nodes[0].starts_with('w');
  const bool long_lasting = stage_.random.chance(nodes[0].starts_with('p') ? 0.25 : 0.03);
  const Duration length =
      long_lasting ? kLongFault : stage_.time_below(stage_.random.chance(0.3) ? 100ms : 2s);
  switch (stage_.random.below(15)) {
    case 0:
    case 1:
    case 2:
      if (workstation) return during("crash of clients", nodes, [&] { crash_clients_(nodes[0]); });
      if (stage_.random.chance(0.7) && testbed_.can(Act::cut_power)) {
        return interrupt("power loss", nodes, Act::cut_power, Act::start, length);
      }
      return interrupt("kill", nodes, Act::kill, Act::start, length);
    case 3:
    case 4:
      return interrupt("pause", nodes, Act::pause, Act::resume, length);
    case 5:
    case 6:
    case 7:
      return split(nodes, 0.3, length);
    case 8:
    case 9:
      return spoil_disk(std::min<Duration>(length, 2s));
    case 10:
      return services_.move();
    case 11:
      if (stores) interrupt("full disk", nodes, Act::fill_disk, Act::free_disk, length);
      return;
    case 12:
      return retire_for(length);
    default:
      const Act harm = stores && stage_.random.chance(0.6) ? Act::stall_disk : Act::jump_clock;
      if (testbed_.can(harm))
        during(harm == Act::stall_disk ? "stalled disk" : "clock jump", nodes, [&] { act(harm, nodes); });
  }
}

void FaultInjector::act(Act act, const Nodes& nodes) {
  for (const std::string& node : nodes) {
    const Result<void> done = testbed_.act(act, node);
    if (!done) stage_.audit(kCalls, node + " runs until it is stopped", [&] { return done; });
  }
}

void FaultInjector::during(std::string what, const Nodes& nodes, const std::function<void()>& fault) {
  stage_.history.record({.kind = Kind::fault,
                         .subject = std::move(what),
                         .other = fmt::format("{}", fmt::join(nodes, ",")),
                         .value = servers_.size(),
                         .version = majority_},
                        [&](Event&) {
                          fault();
                          return Result<void>();
                        });
}

void FaultInjector::interrupt(std::string what, const Nodes& nodes, Act begin, Act end, Duration length) {
  if (!testbed_.can(begin)) return;
  Nodes held;
  std::ranges::copy_if(nodes, std::back_inserter(held),
                       [&](const std::string& node) { return busy_.insert(node).second; });
  if (held.empty()) return;
  during(std::move(what), held, [&] {
    act(begin, held);
    testbed_.loop().sleep_for(length);
    act(end, held);
  });
  for (const std::string& node : held) busy_.erase(node);
}

// Each workstation may go with them, so that both sides have clients.
void FaultInjector::split(const Nodes& side, double workstations_chance, Duration length) {
  if (std::exchange(split_, true)) return;
  Nodes cut_off = side;
  std::ranges::copy_if(testbed_.nodes(Role::workstation), std::back_inserter(cut_off),
                       [&](const std::string&) { return stage_.random.chance(workstations_chance); });
  const bool one_way = stage_.random.chance(0.3);
  during(one_way ? "one-way partition" : "partition", cut_off, [&] {
    testbed_.partition(cut_off, one_way);
    testbed_.loop().sleep_for(length);
    testbed_.partition({}, false);
  });
  split_ = false;
}

// Its groups and files start moving to the others, and then move back.
void FaultInjector::retire_for(Duration length) {
  if (servers_.size() <= 3 || std::exchange(retiring_, true)) return;
  const std::string server = stage_.pick(servers_);
  if (servers_.size() <= 5) majority_ = 2;  // Groups of five shrink to three.
  const auto set_state = [&](proto::ServerRecord::State state) {
    return stage_.visit(testbed_.nodes(Role::workstation).front(), "admin", [&](User& user) -> Result<void> {
      return WICK_TRY(Admin::of(user.client)).set_server_state(server, state);
    });
  };
  during("retirement", {server}, [&] {
    std::ignore = set_state(proto::ServerRecord::RETIRING);
    testbed_.loop().sleep_for(length);
    std::ignore = set_state(proto::ServerRecord::ACTIVE);
  });
  retiring_ = false;
}

void FaultInjector::spoil_disk(Duration length) {
  const Nodes server{spoiled_};
  if (!busy_.insert(spoiled_).second) return;
  static const std::array<std::pair<Act, std::string>, 5> kHarms = {{{Act::copy_disk, "copy of a disk"},
                                                                     {Act::put_copy_back, "old disk"},
                                                                     {Act::put_copy_back, "old disk"},
                                                                     {Act::wipe_disk, "wiped disk"},
                                                                     {Act::damage_disk, "damaged disk"}}};
  const auto [harm, what] = copied_.insert(spoiled_).second ? kHarms[0] : stage_.pick(kHarms);
  during(what, server, [&] {
    act(testbed_.can(Act::cut_power) ? Act::cut_power : Act::kill, server);
    act(harm, server);
    testbed_.loop().sleep_for(length);
    act(Act::start, server);
  });
  busy_.erase(server[0]);
}

}  // namespace wick::verify
