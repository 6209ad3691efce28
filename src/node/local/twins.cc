#include "node/local/twins.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <filesystem>
#include <fstream>

#include "client/connect/settings.h"
#include "client/locate/locator.h"
#include "node/local/deployed.h"
#include "node/monitor.h"
#include "platform/linux/descriptor.h"
#include "replica/host/peers.wick.h"

namespace wick {
namespace {

constexpr Duration kPatience = 1s;
// A copy that waits for the others is calling them, and must be gone before an original that starts can
// serve.
constexpr Duration kGapWhileWaiting = 100ms;

Path twin_mark(const Folder& folder, const NodeConfig& config) {
  return folder.node(config.name) / "gave-way";
}

// Where this folder has run. Each address is saved as one number, so that whoever edits the address in the
// folder's other files leaves it alone.
struct Trail {
  Address latest;
  Address earlier;
};

Path trail_file(const Folder& folder, const NodeConfig& config) {
  return folder.node(config.name) / "ran-at";
}

Trail read_trail(const Folder& folder, const NodeConfig& config) {
  uint64_t latest = 0;
  uint64_t earlier = 0;
  std::ifstream(trail_file(folder, config)) >> latest >> earlier;
  return {Address::unpack(latest), Address::unpack(earlier)};
}

// A full disk must not stop the server.
void write_trail(const Folder& folder, const NodeConfig& config, const Trail& trail) {
  const std::string text = fmt::format("{} {}\n", trail.latest.packed(), trail.earlier.packed());
  std::ignore = replace_file(trail_file(folder, config), text, Access::everyone);
}

std::vector<Address> former_addresses(Loop& loop, const Folder& folder, const NodeConfig& config) {
  NodeFile file;
  Trail trail;
  loop.offload([&] {
    file = read_node_file(folder, config.name).value_or(NodeFile());
    trail = read_trail(folder, config);
  });
  std::vector<Address> addresses;
  for (const std::string& text : file.former_addresses.value_or(std::vector<std::string>())) {
    if (const std::optional<Address> address = Address::parse(text)) addresses.push_back(*address);
  }
  for (const Address address : {trail.latest, trail.earlier}) {
    if (address != Address() && address != config.address && std::ranges::count(addresses, address) == 0)
      addresses.push_back(address);
  }
  return addresses;
}

class TwinSearch {
 public:
  // `running` is null before this server has started.
  TwinSearch(Loop& loop, const NodeConfig& config, ServerNode* running)
      : loop_(loop), config_(config), running_(running), calls_(loop) {}

  // Each call has a kernel of its own, since a kernel keeps one address for a port.
  void ask_at(Address address) {
    calls_.spawn([this, address] {
      const auto kernel = Kernel::open(loop_, {});
      if (!kernel) return;
      const Capability monitor = monitor_at(**kernel, config_.key().port, address);
      const auto status = proto::MonitorStub(**kernel).status(monitor, {}, {loop_.now() + kPatience});
      if (status && (running_ == nullptr || must_give_way(**kernel, *status))) found_ = address;
    });
  }

  // It waits until the calls have ended, or the deadline has passed.
  Result<void> verdict(Instant deadline) {
    calls_.join(deadline);
    if (!found_) return {};
    return fail(
        Code::exists,
        fmt::format("{} is running at {} too, and this folder is a copy of it; stop that one first, or "
                    "try the copy on a network of its own",
                    config_.name, found_->text()));
  }

 private:
  bool must_give_way(Kernel& kernel, const proto::NodeStatus& other) const {
    // The address may be forwarded to this very process.
    if (other.instance() == running_->instance()) return false;
    const ServerContext& context = running_->context();
    replica::TwinProgress own;
    own.set_progress(context.replicas.progress());
    const Via via{loop_.now() + kPatience, config_.key().port};
    const auto verdict = replica::ReplicaStub(kernel).meet_twin(context.keys.server_pass(), own, via);
    return verdict && !verdict->gives_way();
  }

  Loop& loop_;
  const NodeConfig& config_;
  ServerNode* running_;
  std::optional<Address> found_;
  Threads calls_;
};

Result<void> look_for_twin(Loop& loop, const Folder& folder, const NodeConfig& config) {
  const std::vector<Address> former = former_addresses(loop, folder, config);
  std::error_code error;
  const bool has_just_joined = std::filesystem::is_empty(folder.data(config.name), error) || error;
  if (former.empty() && has_just_joined) return {};

  TwinSearch search(loop, config, nullptr);
  for (const Address address : former) search.ask_at(address);
  for (const Address address : config.cluster.seeds) search.ask_at(address);
  // The original may have moved since the copy was made.
  if (const auto session = Session::open(loop, config.cluster, {})) {
    const auto map = (*session)->locator().map(loop.now() + kPatience);
    const proto::ServerRecord* listed = map ? find_server(**map, config.id) : nullptr;
    const Address address = listed != nullptr ? Address::unpack(listed->address()) : config.address;
    if (address != config.address && std::ranges::count(config.cluster.seeds, address) == 0)
      search.ask_at(address);
  }
  return search.verdict(kNever);
}

}  // namespace

Result<uint64_t> this_place() {
  struct stat network{};
  if (::stat("/proc/self/ns/net", &network) != 0) return system_error("cannot look at /proc/self/ns/net");
  return std::hash<std::string>()(WICK_TRY(this_machine())) ^ network.st_ino;
}

Result<void> require_no_twin(Loop& loop, const Folder& folder, const NodeConfig& config) {
  if (const Path mark = twin_mark(folder, config); is_present(mark)) {
    return fail(Code::exists,
                fmt::format("{} has given way to a copy of it on another machine; if that one is gone "
                            "for good, remove {}",
                            config.name, mark.string()));
  }
  Trail trail;
  loop.offload([&] { trail = read_trail(folder, config); });
  const bool has_moved = trail.latest != Address() && trail.latest != config.address;
  if (has_moved || std::ranges::count(config.cluster.seeds, config.address) == 0)
    WICK_TRY(look_for_twin(loop, folder, config));
  if (trail.latest != config.address)
    loop.offload([&] { write_trail(folder, config, {config.address, trail.latest}); });
  return {};
}

void note_running_move(const Folder& folder, const NodeConfig& config, Address address) {
  write_trail(folder, config, {address, read_trail(folder, config).earlier});
}

Error await_twin(ServerNode& node, const Folder& folder, const NodeConfig& config) {
  Loop& loop = node.session().loop();
  const std::vector<Address> former = former_addresses(loop, folder, config);
  TwinSearch search(loop, config, &node);
  Result<void> alone;
  for (Instant next = loop.now(); alone; loop.sleep_for(kGapWhileWaiting)) {
    if (!former.empty() && loop.now() >= next) {
      next = loop.now() + (node.waiting_for().empty() ? kPatience : Duration());
      for (const Address address : former) search.ask_at(address);
    }
    alone = search.verdict(loop.now());
    if (node.context().replicas.is_outrun())
      alone = fail(Code::exists,
                   "a copy of this server runs on another machine, and has later data than this one");
  }
  // If it were started again it could catch up, and then pass for the later of the two.
  loop.offload([&] { std::ignore = replace_file(twin_mark(folder, config), "", Access::everyone); });
  return alone.error();
}

}  // namespace wick
