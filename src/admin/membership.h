// How nodes enter a cluster. A ticket admits one named node, and carries only its role's authority:
// for a workstation none, for a processor one exchange for a pool pass, and for a server the cluster's
// secret. A fleet's ticket is the exception, and is made in fleets.h.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "client/connect/admin.h"
#include "node/local/node_folders.h"
#include "wick/session.h"

namespace wick {

struct Ticket {
  Role role = Role::workstation;
  std::string name;
  Port cluster;
  std::vector<std::string> seeds;
  std::optional<Capability> pool_pass;  // Only what is exchanged for it, until `redeem_ticket`.
  std::optional<ClusterSecret> cluster_secret;
  // A server takes the running cluster's settings, unless its issuer's had been changed and not yet put to
  // use.
  std::optional<std::string> settings;  // As lines of wick.toml.
  std::optional<std::string> fleet;     // If it is a fleet's, each machine replaces `name` with its own.
};

void describe(Fields& fields, Ticket& ticket);

Result<bool> has_processor(Admin& admin, const std::string& name);
// Null if no server of that name is in the cluster now.
const proto::ServerRecord* present_server(const proto::ClusterMap& roster, const std::string& name);

// `denied` unless the folder holds a server.
Result<ClusterSecret> read_cluster_secret(const Folder& folder);

// Leaves `seeds` to the caller. A server's ticket can be made only where `read_cluster_secret` works.
Result<Ticket> issue_ticket(const Client& admin, const Folder& folder, Role role, const std::string& name,
                            bool is_second_try = false);

// Gives this folder the settings that all servers should share, and returns the keys that it had set
// otherwise. Those may date from an earlier join, so they stay only if another server runs from the folder.
Result<std::vector<std::string>> adopt_settings(Session& session, const Folder& folder, const Ticket& ticket,
                                                Duration timeout);
// Exchanges a processor's ticket for a pool pass that only this machine has. With a secret, it can be
// repeated.
Result<void> redeem_ticket(Session& session, Ticket& ticket, Instant deadline,
                           const std::string& secret = {});

// Makes the node's folder, and enters a server in the roster. After a failure it can be tried again.
Result<void> enrol_node(Session& session, const Folder& folder, const Ticket& ticket, Address address,
                        const std::string& machine, Duration timeout);

}  // namespace wick
