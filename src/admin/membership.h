// How nodes enter and leave a cluster. A ticket admits one named node, and carries only its role's authority:
// for a workstation none, for a processor a pool pass of its own, and for a server the cluster's secret.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "node/local/node_folders.h"
#include "wick/session.h"

namespace wick {

struct Ticket {
  Role role = Role::workstation;
  std::string name;
  Port cluster;
  std::vector<std::string> seeds;
  std::optional<Capability> pool_pass;
  std::optional<Secret> cluster_secret;
};

void describe(Fields& fields, Ticket& ticket);

// `denied` unless the folder holds a server.
Result<Secret> read_cluster_secret(const Folder& folder);

// Leaves `seeds` to the caller. A server's ticket can be made only where `read_cluster_secret` works.
Result<Ticket> issue_ticket(const Client& admin, const Folder& folder, Role role, const std::string& name);

// Makes the node's folder, and enters a server in the roster. After a failure it can be tried again.
Result<void> enrol_node(Session& session, const Folder& folder, const Ticket& ticket, Address address,
                        const std::string& machine, Duration timeout);

// For a processor, or for a server that is lost for good. If the node is in this folder, it is also stopped.
Result<void> expel_node(const Client& admin, const Folder& folder, const std::string& name);

// Blocks until the server's groups and file copies have moved to the others, and then expels it.
Result<void> retire_server(LinuxLoop& loop, const Client& admin, const Folder& folder,
                           const std::string& name, Instant deadline);

}  // namespace wick
