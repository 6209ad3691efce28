// Seeds: the hosts at which a node or client first looks for a server.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "client/connect/folder.h"
#include "protocol/common.pb.h"
#include "wick/address.h"
#include "wick/error.h"
#include "wick/login.h"

namespace wick {

struct Seed {
  std::string host;
  uint16_t udp_port = 0;
};

// HOST or HOST:PORT.
std::optional<Seed> parse_seed(std::string_view text);
std::vector<std::string> seed_texts(std::span<const Address> addresses);

// For a ticket or a login: the host names among `seeds`, and the servers' present addresses.
std::vector<std::string> lasting_seeds(std::vector<std::string> seeds, const proto::ClusterMap& map);
std::vector<Address> server_addresses(const proto::ClusterMap& map);

// Skips the hosts that cannot be found, unless that is all of them. It waits for the name service with no
// limit, so it is only for setting a machine up.
Result<std::vector<Address>> resolve_seeds(std::span<const std::string> seeds);
// Where the folder last saw the servers, and then the addresses among `seeds`. The host names, and the
// folder's file, are left for the session to consult whenever it has lost the servers.
Result<ClusterAddress> find_cluster(const Port& port, const Folder& folder,
                                    std::span<const std::string> seeds);

Result<void> remember_servers(const Folder& folder, std::span<const Address> addresses);

}  // namespace wick
