// A whole cluster on one machine: a process for each node, each at a loopback address of its own.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "node/local/node_folders.h"

namespace wick {

// How many nodes of each role are wanted. A number that is not given stays as it is.
struct LocalShape {
  std::optional<uint32_t> servers;
  std::optional<uint32_t> processors;
  std::optional<uint32_t> workstations;
  std::optional<uint32_t> slots;
  std::optional<uint32_t> disks = std::nullopt;  // Of each server.
};

// Fills in the usual numbers for a new cluster, and those of a first `up` that was interrupted.
LocalShape with_defaults(const Folder& folder, LocalShape shape);

inline constexpr uint32_t kFewestLocalServers = 3;
inline constexpr uint32_t kMostLocalServers = 64;
inline constexpr uint32_t kMostLocalNodes = 4096;  // The limit for processors, and for workstations.

// These two are called on the loop. The first founds the cluster if the folder holds none, and then needs the
// number of servers. The second needs the cluster to serve, makes the nodes that it lacks, and counts them.
Result<void> prepare_local_cluster(LinuxLoop& loop, const Folder& folder, const LocalShape& shape);
Result<size_t> add_local_nodes(LinuxLoop& loop, const Folder& folder, const LocalShape& shape);

// Those that exist, up to the shape's numbers.
Result<std::vector<ListedNode>> local_nodes(const Folder& folder, const LocalShape& shape);

// Gives stopped nodes addresses that no node of this cluster has had.
Result<void> move_local_nodes(const Folder& folder, std::span<ListedNode> nodes);

// The error says that the built-in faults and `wick up` are not for a deployed cluster.
Result<void> require_local_cluster(const Folder& folder);

}  // namespace wick
