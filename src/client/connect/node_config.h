// All that a node is told when it starts, whether from files or by a simulation.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/cluster.h"
#include "protocol/common.pb.h"
#include "protocol/server_settings.h"
#include "wick/login.h"
#include "wick/session.h"

namespace wick {

enum class Role : uint8_t { server, processor, workstation };

std::string_view role_name(Role role);
std::optional<Role> parse_role(std::string_view name);

struct NodeConfig {
  std::string name;
  Role role = Role::workstation;
  Address address;
  Secret secret{};  // Of the node's own port.
  ClusterAddress cluster;
  ServerSettings settings;
  size_t file_cache_bytes = SessionOptions().file_cache_bytes;
  size_t name_cache_bytes = SessionOptions().name_cache_bytes;

  // These fields apply only to a server.
  ServerId id = 0;
  ClusterSecret cluster_secret;
  std::string machine;
  uint32_t cores = 1;                      // How many cores it spreads its work over.
  std::vector<proto::ServerRecord> peers;  // Where the servers were last known to be. May include this one.

  // These fields apply only to a processor.
  Capability pool_pass;
  uint32_t slots = 1;
  size_t file_cache_ceiling = 0;  // Its cache grows to this while the machine has memory to spare.
  std::vector<std::string> jobs_see;
  std::vector<std::string> licence_servers = {};

  PortKey key() const;
  proto::ServerRecord server_record() const;
};

}  // namespace wick
