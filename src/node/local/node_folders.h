// Between the nodes' folders and their configurations.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "client/connect/settings.h"
#include "platform/disk.h"
#include "platform/linux/descriptor.h"
#include "wick/linux_loop.h"

namespace wick {

struct ListedNode : NodeFile {
  std::string name;
};

// Servers, then processors, then workstations; s9 before s10.
bool listed_before(const ListedNode& one, const ListedNode& other);
Result<std::vector<ListedNode>> list_nodes(const Folder& folder);
Result<std::vector<ListedNode>> find_nodes(const Folder& folder, std::span<const std::string> names);

// May wait for the name service.
Result<NodeConfig> read_node_config(const Folder& folder, const std::string& name);
// A node exists once this has returned. It stores only what `read_node_config` cannot take from the settings.
Result<void> write_node(const Folder& folder, const NodeConfig& config);
Result<void> write_identity(const Folder& folder, const NodeConfig& config);
// The node can be started no more. Nothing is erased.
Result<void> mark_expelled(const Folder& folder, const std::string& name);
// The same, but its keys are erased too.
Result<void> forget_node(const Folder& folder, const std::string& name);

// `denied` for root in another user's folder, since that user's nodes could not open root's files.
Result<void> require_owner(const Folder& folder);

// `exists` if founding a cluster would write over data or a login. What an interrupted founding left is
// removed.
Result<void> require_unused(const Folder& folder, std::span<const NodeConfig> founders);
// Writes the founders' first state and their folders, the founder's login and, last, the settings: until
// then the folder holds no cluster. Call it on the loop.
Result<void> found_cluster(LinuxLoop& loop, const Folder& folder, std::span<NodeConfig> founders,
                           Settings settings);

// A server's disk. Call it on the loop.
Result<std::unique_ptr<Disk>> open_data(LinuxLoop& loop, const Folder& folder, const std::string& name);

// Makes the folder if need be. Commands that change it take turns: this waits for the one before.
Result<Descriptor> lock_folder(const Folder& folder);

}  // namespace wick
