// From the files in a cluster's folder to a session. They are read once; all else comes over the network.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "client/connect/folder.h"
#include "wick/linux_loop.h"
#include "wick/session.h"

namespace wick {

struct ClientSettings {
  ClusterAddress cluster;
  std::vector<std::string> seed_names;  // As they were written, before any host name was looked up.
  Login login;
  std::string node;  // It is empty on a machine that has a login but is not a node.
  Address address;   // The address to send from.
  std::optional<Path> faults;
  Folder folder = {};
};

// For `node`, or else $WICK_NODE, or else the folder's usual node. $WICK_LOGIN names another login file.
Result<ClientSettings> read_client_settings(const Folder& folder,
                                            const std::optional<std::string>& node = std::nullopt);

// This works on a machine that is a node but has no login.
Result<ClusterAddress> read_cluster_address(const Folder& folder);

// An error after `wick down`, so that a command need not wait for its timeout to learn that.
Result<void> require_not_stopped(const Folder& folder);

// Call it on the loop. It sets `options.address`. One loop may hold sessions of many nodes.
Result<std::unique_ptr<Session>> open_session(LinuxLoop& loop, const ClientSettings& settings,
                                              SessionOptions options = {});

}  // namespace wick
