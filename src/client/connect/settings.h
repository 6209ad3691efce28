// The files of a cluster's folder (see folder.h), as values. `read_toml<T>` and `toml_text` convert them.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "client/connect/node_config.h"
#include "client/connect/toml_file.h"

namespace wick {

inline constexpr uint16_t kUsualUdpPort = 7447;

// wick.toml: the one file that people edit.
struct Settings {
  Port cluster;
  std::vector<std::string> seeds;        // HOST or HOST:PORT.
  std::optional<std::string> node;       // The one that clients run on.
  std::optional<uint32_t> slots;         // As many as there are cores, if not given.
  std::optional<uint32_t> server_cores;  // Its share of the machine's, if not given.
  std::optional<ByteSize> file_cache;
  std::vector<std::string> jobs_see;
  std::vector<std::string> licence_servers = {};  // HOST:PORT.
  ServerSettings servers;
};

// servers.toml: where the servers were last seen, which outlives the seeds.
struct KnownServers {
  std::vector<std::string> addresses;
};

// login.toml. It is all that a user needs, even on a machine that is not a node.
struct LoginFile {
  Port cluster;
  std::vector<std::string> seeds;
  Login login;
};

// nodes/NAME/node.toml
struct NodeFile {
  Role role = Role::workstation;
  Address address;
  Port port;
  std::optional<uint32_t> id;  // Only a server has an id.
  // The addresses, oldest first, that were missing at a start. The node goes back to one whose network
  // returns.
  std::optional<std::vector<std::string>> former_addresses;
  // Each is one of those addresses or the present one, a space, and the interface that last had it.
  std::optional<std::vector<std::string>> addresses_interfaces;
  // For an address that is not among those. It had the address at the last start with no former addresses.
  std::optional<std::string> interface;
};

// nodes/NAME/identity.toml
struct Identity {
  Secret secret{};
  std::optional<ClusterSecret> cluster_secret;  // These three are a server's.
  std::optional<std::string> machine;
  std::vector<std::string> peers;  // See `peer_text`.
  std::optional<Capability> pool_pass;
};

void describe(Fields& fields, ServerSettings& settings);
void describe(Fields& fields, Settings& settings);
void describe(Fields& fields, KnownServers& known);
void describe(Fields& fields, LoginFile& file);
void describe(Fields& fields, NodeFile& file);
void describe(Fields& fields, Identity& identity);

// Says what to do if the folder holds no cluster.
Result<Settings> read_settings(const Folder& folder);
// A first wick.toml, with the other keys in comments.
std::string commented_settings(const Settings& settings);
// Sets one key, and keeps the rest of the file as its owner wrote it.
Result<void> change_setting(const Folder& folder, std::string_view key, const TomlValue& value);
// The settings' `node`, unless that has been expelled.
std::optional<std::string> own_node(const Folder& folder, const Settings& settings);

std::string login_text(const LoginFile& login);

// 1 to 63 letters, digits, `-`, `_` and `.`, starting with a letter or digit.
Result<void> check_node_name(std::string_view name);
Result<NodeFile> read_node_file(const Folder& folder, const std::string& name);

// A server's record on one line: ID NAME PORT ADDRESS MACHINE.
std::string peer_text(const proto::ServerRecord& record);
Result<proto::ServerRecord> parse_peer(const std::string& text);

}  // namespace wick
