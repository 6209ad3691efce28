// Joins the roles to Linux: the folder's files, the real loop and disk, and signals.
#include "node/run_node.h"

#include <spdlog/spdlog.h>
#include <sys/signalfd.h>
#include <unistd.h>

#include "client/connect/faults.h"
#include "client/connect/point_file.h"
#include "client/files/file_cache.h"
#include "client/locate/cluster_map.h"
#include "client/locate/locator.h"
#include "node/disk/listed_disks.h"
#include "node/disk/witness_files.h"
#include "node/job_mounts.h"
#include "node/local/address_watch.h"
#include "node/local/admin_login.h"
#include "node/local/deployed.h"
#include "node/local/node_folders.h"
#include "node/local/node_log.h"
#include "node/local/node_process.h"
#include "node/local/twins.h"
#include "node/memory/cache_sizing.h"
#include "node/memory/usage.h"
#include "node/processor_node.h"
#include "node/server_node.h"
#include "platform/linux/loop_set.h"
#include "platform/linux/spare_cores.h"
#include "protocol/retry.h"
#include "servers/locate/locate_server.h"
#include "servers/process/sandbox/linux_sandboxes.h"
#include "wick/version.h"

namespace wick {
namespace {

// Call it before any other system thread exists, so that all of them inherit the signal mask.
Result<Descriptor> catch_stop_signals() {
  sigset_t stops;
  ::sigemptyset(&stops);
  for (const int signal : {SIGTERM, SIGINT, kStopWithCluster}) ::sigaddset(&stops, signal);
  ::sigprocmask(SIG_BLOCK, &stops, nullptr);
  std::signal(SIGPIPE, SIG_IGN);
  Descriptor signals(::signalfd(-1, &stops, SFD_CLOEXEC));
  if (!signals) return system_error("cannot catch signals");
  return signals;
}

[[noreturn]] void serve_until_stopped(LinuxLoop& loop, Node& node, const Descriptor& signals) {
  loop.wait_readable(signals.get());
  signalfd_siginfo signal{};
  if (::read(signals.get(), &signal, sizeof signal) > 0 && signal.ssi_signo != kStopWithCluster) {
    node.leave();
    node.session().leave();
  }
  spdlog::info("stopped");
  // No clean-up is needed, since whatever must survive a crash is on the disk already.
  ::_exit(0);
}

[[noreturn]] void stop_for(const std::string& reason) {
  fmt::print(stderr, "wick: {}\n", reason);
  ::_exit(1);
}

void stop_once_it_is_out(ServerNode& server, const Folder& folder, const std::string& name) {
  constexpr Duration kLookInterval = 250ms;
  for (; !has_left(server.context()); server.session().loop().sleep_for(kLookInterval)) {
    if (const std::string refusal = server.context().replicas.refusal(); !refusal.empty()) stop_for(refusal);
  }
  server.session().leave();
  if (const Result<void> marked = mark_expelled(folder, name); !marked)
    spdlog::warn("{}", marked.error().message);
  spdlog::info("stopped, since it has been expelled");
  ::_exit(0);
}

// Only a start can judge what is now in the log's place. Whoever is replacing it gets time to finish.
void await_loss_of_log(ServerNode& server) {
  constexpr int kSecondsOfPatience = 10;
  for (int seconds = 0; seconds < kSecondsOfPatience; server.session().loop().sleep_for(1s))
    seconds = server.context().replicas.disk_trouble().contains("removed or replaced") ? seconds + 1 : 0;
  spdlog::warn("starting afresh, since its log has gone");
}

// The cluster must not depend on one machine for its administration.
void see_to_login(ServerNode& server, const Folder& folder) {
  constexpr Duration kPatience = 10s;
  Loop& loop = server.session().loop();
  const Result<void> supplied = retry({loop, 1s}, [&] {
    return supply_admin_login(server.session(), server.context().keys, folder, loop.now() + kPatience);
  });
  if (!supplied) spdlog::warn("{}", supplied.error().message);
}

Result<void> live(LinuxLoop& loop, const Folder& folder, const NodeConfig& config,
                  process::Launcher* launcher, const AddressWatch& address_watch, const Descriptor& signals) {
  const auto prepare = [faults = faults_file(folder, config.address)](LinuxLoop& each) {
    return obey_faults(each, faults);
  };
  WICK_TRY(prepare(loop));
  std::unique_ptr<Disk> disk;
  std::unique_ptr<Node> node;
  if (config.role == Role::server) {
    if (!is_made_by_up(folder)) WICK_TRY(require_no_twin(loop, folder, config));
    disk = WICK_TRY(open_data(loop, folder, config.name));
    WitnessRecord witness = WICK_TRY(open_witness_files(loop, folder, config));
    witness.place = WICK_TRY(this_place());
    DiskSource disks = WICK_TRY(open_listed_disks(loop, folder, config));
    node = WICK_TRY(ServerNode::start(loop, linux_loop_sets(loop, prepare), *disk, config, std::move(witness),
                                      std::move(disks)));
  } else if (config.role == Role::processor) {
    auto sandboxes = process::make_linux_sandboxes(
        loop, *launcher, job_mounts(loop, launcher->segment_folder(), config.pool_pass),
        config.licence_servers);
    node = WICK_TRY(ProcessorNode::start(loop, std::move(sandboxes), config));
  } else {
    node = WICK_TRY(start_workstation(loop, config));
  }
  if (config.role != Role::server) share_points(node->session(), folder);
  if (config.role != Role::workstation) {
    const size_t cores = config.role == Role::server ? config.cores : SpareCores::allowed() + 1;
    node->session().file_cache().couriers.allow(cores, linux_loop_sets(loop, prepare));
  }
  spdlog::info("started as a {} at {}, version {}", role_name(config.role), config.address.text(), kVersion);
  Threads background(loop);
  if (!is_made_by_up(folder)) {
    background.spawn([&] { keep_house(*node, folder); });
    background.spawn([&] { address_watch.run(*node, folder, config); });
  }
  if (auto* server = dynamic_cast<ServerNode*>(node.get())) {
    background.spawn([&, server] { stop_once_it_is_out(*server, folder, config.name); });
    background.spawn([&, server] {
      await_loss_of_log(*server);
      address_watch.start_afresh(folder, config.name);
    });
    if (!is_made_by_up(folder)) {
      background.spawn([&, server] { see_to_login(*server, folder); });
      background.spawn([&, server] { stop_for(await_twin(*server, folder, config).message); });
    }
  }
  background.spawn([&] { tend_usage(loop, config.role == Role::server ? 10s : kRelaxedTending); });
  if (config.role == Role::processor) {
    background.spawn([&] {
      keep_cache_sized(
          loop, node->session().file_cache().chunks, config.file_cache_ceiling,
          [] { return read_memory_supply(); }, release_free_pages);
    });
  }
  serve_until_stopped(loop, *node, signals);
}

}  // namespace

Result<void> run_node(const Folder& folder, const std::string& name) {
  const Descriptor signals = WICK_TRY(catch_stop_signals());
  NodeConfig config = WICK_TRY(read_node_config(folder, name));
  WICK_TRY(require_owner(folder));
  const Descriptor lock = WICK_TRY(lock_node(folder, name));
  std::unique_ptr<process::Launcher> launcher;
  const auto cgroup = config.role == Role::processor ? process::delegated_cgroup() : std::nullopt;
  const AddressWatch address_watch(cgroup.has_value());
  raise_descriptor_limit();
  if (config.role == Role::processor)
    launcher = WICK_TRY(process::Launcher::start({name, folder.path, config.jobs_see, cgroup, true}));
  start_log(folder, name);
  if (!is_made_by_up(folder)) {
    WICK_TRY(follow_machine(folder, config));
    config.machine = WICK_TRY(this_machine());
  }

  const auto loop = LinuxLoop::create();
  Result<void> outcome;
  loop->run([&] { outcome = live(*loop, folder, config, launcher.get(), address_watch, signals); });
  return outcome;
}

}  // namespace wick
