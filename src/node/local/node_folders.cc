// Reads and writes nodes/NAME/node.toml and identity.toml.
#include "node/local/node_folders.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sched.h>
#include <sys/file.h>
#include <sys/stat.h>

#include "client/connect/faults.h"
#include "client/connect/machine_memory.h"
#include "client/connect/seeds.h"
#include "node/disk/witness_files.h"
#include "node/founding.h"
#include "node/memory/cache_sizing.h"
#include "platform/linux/disk.h"
#include "protocol/server_ports.h"
#include "replica/host/replicas.h"

namespace wick {
namespace {

uint32_t usable_cores() {
  cpu_set_t cores;
  return ::sched_getaffinity(0, sizeof cores, &cores) == 0 ? CPU_COUNT(&cores) : 1;
}

// The servers of one machine share its cores. If the whole cluster is on that machine, its jobs and clients
// need the cores more, and calls are so quick that passing them to a shard would slow them.
uint32_t share_of_cores(const NodeConfig& config) {
  constexpr uint32_t kMostBesideTheWholeCluster = 2;
  if (is_loopback(config.address.ip)) return std::min(usable_cores(), kMostBesideTheWholeCluster);
  const auto neighbours = std::ranges::count_if(config.peers, [&](const proto::ServerRecord& peer) {
    return peer.id() != config.id && Address::unpack(peer.address()).ip == config.address.ip;
  });
  return std::max<uint32_t>(usable_cores() / (1 + neighbours), 1);
}

// A folder holds the nodes of one machine.
size_t count_nodes(const Folder& folder) {
  std::error_code error;
  return std::ranges::distance(std::filesystem::directory_iterator(folder.nodes(), error));
}

Result<void> require_no_data(const Folder& folder, const std::string& name) {
  const Path data = folder.data(name);
  std::error_code error;
  if (!std::filesystem::is_empty(data, error) && !error) {
    return fail(Code::exists,
                fmt::format("{} holds data, but {} is missing; restore that file, or use an empty "
                            "folder",
                            data.string(), folder.settings().string()));
  }
  return {};
}

// The settings wait under this name until the founding is complete. No node can start before then.
Path unfinished_settings(const Folder& folder) { return folder.path / "wick.toml.founding"; }

// It removes only what belongs to the cluster that was being founded.
void discard_unfinished_founding(const Folder& folder) {
  const auto settings = read_toml<Settings>(unfinished_settings(folder));
  if (!settings) return;
  std::error_code ignored;
  std::vector<Path> made;
  for (const auto& entry : std::filesystem::directory_iterator(folder.nodes(), ignored)) {
    const auto identity = read_toml<Identity>(folder.identity(entry.path().filename().string()));
    if (identity && identity->cluster_secret &&
        ClusterKeys(*identity->cluster_secret).cluster_key().port == settings->cluster)
      made.insert(made.end(), {folder.data(entry.path().filename().string()), entry.path()});
  }
  if (const auto login = read_toml<LoginFile>(folder.login()); login && login->cluster == settings->cluster)
    made.push_back(folder.login());
  made.push_back(unfinished_settings(folder));
  for (const Path& path : made) std::filesystem::remove_all(path, ignored);
}

}  // namespace

bool listed_before(const ListedNode& one, const ListedNode& other) {
  const auto key = [](const ListedNode& node) {
    return std::tuple(node.role, node.name.size(), std::string_view(node.name));
  };
  return key(one) < key(other);
}

Result<std::vector<ListedNode>> list_nodes(const Folder& folder) {
  std::vector<ListedNode> nodes;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(folder.nodes(), error)) {
    const std::string name = entry.path().filename();
    const Result<NodeFile> file = read_node_file(folder, name);
    if (file || file.error().code != Code::not_found)
      nodes.push_back({WICK_TRY(Result<NodeFile>(file)), name});
  }
  std::ranges::sort(nodes, listed_before);
  return nodes;
}

Result<std::vector<ListedNode>> find_nodes(const Folder& folder, std::span<const std::string> names) {
  std::vector<ListedNode> nodes;
  for (const std::string& name : names) {
    if (std::ranges::find(nodes, name, &ListedNode::name) != nodes.end()) continue;
    nodes.push_back({WICK_TRY(read_node_file(folder, name)), name});
  }
  return nodes;
}

Result<NodeConfig> read_node_config(const Folder& folder, const std::string& name) {
  const Settings settings = WICK_TRY(read_settings(folder));
  const NodeFile file = WICK_TRY(read_node_file(folder, name));
  const auto identity = WICK_TRY(read_toml<Identity>(folder.identity(name)));
  const bool complete = file.role == Role::server ? file.id && identity.cluster_secret
                                                  : file.role == Role::workstation || identity.pool_pass;
  NodeConfig config{
      .name = name,
      .role = file.role,
      .address = file.address,
      .secret = identity.secret,
      .cluster = WICK_TRY(find_cluster(settings.cluster, folder, settings.seeds)),
      .settings = settings.servers,
      .file_cache_bytes = settings.file_cache.value_or(ByteSize{SessionOptions().file_cache_bytes}).bytes,
      .name_cache_bytes = name_cache_for_this_machine(),
      .id = file.id.value_or(0),
      .cluster_secret = identity.cluster_secret.value_or(Secret()),
      .machine = identity.machine.value_or(name),
      .pool_pass = identity.pool_pass.value_or(Capability()),
      .slots = settings.slots.value_or(usable_cores()),
      .file_cache_ceiling = settings.file_cache
                                ? settings.file_cache->bytes
                                : usual_cache_ceiling(read_memory_supply().total, count_nodes(folder)),
      .jobs_see = settings.jobs_see,
      .licence_servers = settings.licence_servers};
  const std::string advice = is_present(folder.rekey_note()) ? "; finish `wick cluster rekey`" : "";
  if (!complete || config.key().port != file.port) {
    return fail(Code::invalid,
                fmt::format("{} is not the identity of the {} in {}{}", folder.identity(name).string(),
                            role_name(file.role), folder.node_file(name).string(), advice));
  }
  for (const std::string& peer : identity.peers)
    put_port_in_force(config.cluster_secret, config.peers.emplace_back(WICK_TRY(parse_peer(peer))));
  config.cores = settings.server_cores.value_or(share_of_cores(config));
  if (file.role == Role::server &&
      ClusterKeys(config.cluster_secret).cluster_key().port != settings.cluster) {
    return fail(Code::invalid, fmt::format("{} belongs to another cluster than the one that {} names{}", name,
                                           folder.settings().string(), advice));
  }
  return config;
}

Result<void> write_identity(const Folder& folder, const NodeConfig& config) {
  Identity identity{config.secret};
  if (config.role == Role::processor) identity.pool_pass = config.pool_pass;
  if (config.role == Role::server) {
    identity.cluster_secret = config.cluster_secret;
    identity.machine = config.machine;
    std::ranges::transform(config.peers, std::back_inserter(identity.peers), peer_text);
  }
  WICK_TRY(make_folders(folder.node(config.name)));
  return replace_file(folder.identity(config.name), toml_text(identity), Access::owner);
}

Result<void> write_node(const Folder& folder, const NodeConfig& config) {
  NodeFile file{config.role, config.address, config.key().port};
  if (config.role == Role::server) file.id = config.id;
  WICK_TRY(write_identity(folder, config));
  return replace_file(folder.node_file(config.name), toml_text(file), Access::everyone);
}

Result<void> mark_expelled(const Folder& folder, const std::string& name) {
  remove_witnesses_from_memory(folder.node(name));
  if (::rename(folder.node_file(name).c_str(), folder.expelled_mark(name).c_str()) == 0 || errno == ENOENT)
    return {};
  return system_error("cannot rename " + folder.node_file(name).string());
}

Result<void> forget_node(const Folder& folder, const std::string& name) {
  WICK_TRY(mark_expelled(folder, name));
  ::unlink(folder.identity(name).c_str());
  return {};
}

Result<void> require_owner(const Folder& folder) {
  struct stat held{};
  if (::stat(folder.nodes().c_str(), &held) != 0 && ::stat(folder.path.c_str(), &held) != 0) return {};
  if (::geteuid() != 0 || held.st_uid == 0) return {};
  return fail(
      Code::denied,
      fmt::format("{0} belongs to user {1}, who could not use what root wrote there; give the command "
                  "as that user, with `sudo -u '#{1}'`, or use systemctl",
                  folder.path.string(), held.st_uid));
}

Result<void> require_unused(const Folder& folder, std::span<const NodeConfig> founders) {
  discard_unfinished_founding(folder);
  for (const NodeConfig& founder : founders) WICK_TRY(require_no_data(folder, founder.name));
  if (!is_present(folder.login())) return {};
  return fail(Code::exists,
              folder.login().string() + " is a login for another cluster; name an empty folder with --dir");
}

Result<void> found_cluster(LinuxLoop& loop, const Folder& folder, std::span<NodeConfig> founders,
                           Settings settings) {
  WICK_TRY(require_unused(folder, founders));
  const Secret secret = random_secret(loop);
  const ClusterKeys keys(secret);
  ClusterAddress cluster{keys.cluster_key().port, {}};
  std::vector<proto::ServerRecord> records;
  for (NodeConfig& founder : founders) {
    founder.id = records.size() + 1;
    founder.cluster_secret = secret;
    records.push_back(founder.server_record());
    cluster.seeds.push_back(founder.address);
  }
  settings.cluster = cluster.port;
  WICK_TRY(replace_file(unfinished_settings(folder), commented_settings(settings), Access::everyone));
  WICK_TRY(parallel_for(loop, founders.size(), founders.size(), [&](size_t index) -> Result<void> {
    founders[index].peers = records;
    WICK_TRY(write_identity(folder, founders[index]));
    const auto disk = WICK_TRY(open_data(loop, folder, founders[index].name));
    WICK_TRY(Replicas::found(loop, *disk, founders[index].id, records));
    return write_node(folder, founders[index]);
  }));
  const LoginFile login{cluster.port, seed_texts(cluster.seeds), founder_login(keys)};
  WICK_TRY(replace_file(folder.login(), login_text(login), Access::owner));
  WICK_TRY(remember_servers(folder, cluster.seeds));
  return rename_durably(unfinished_settings(folder), folder.settings());
}

Result<std::unique_ptr<Disk>> open_data(LinuxLoop& loop, const Folder& folder, const std::string& name) {
  const Path data = folder.data(name);
  WICK_TRY(make_folders(data));
  // It holds every user's files and capabilities, and may have been made again by hand.
  if (::chmod(data.c_str(), S_IRWXU) != 0) return system_error("cannot protect " + data.string());
  return open_linux_disk(loop, data);
}

Result<Descriptor> lock_folder(const Folder& folder) {
  WICK_TRY(make_folders(folder.path));
  Descriptor handle(::open(folder.path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!handle || ::flock(handle.get(), LOCK_EX) != 0)
    return system_error("cannot lock " + folder.path.string());
  return handle;
}

}  // namespace wick
