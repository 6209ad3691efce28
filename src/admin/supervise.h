// Starts and stops the processes of a folder's nodes.
#pragma once

#include <map>
#include <span>
#include <string>

#include "node/local/node_folders.h"

namespace wick {

enum class Goal : uint8_t {
  nodes_ready,     // Each of these nodes waits for nothing.
  cluster_serves,  // And every group has a leader among them.
};

// The last words of each node that has ended, by its name.
using EndedNodes = std::map<std::string, std::string>;

// Starts those that do not run, all at once, and blocks until the goal or the deadline. Returns what they
// still wait for, on one line, or nothing. An error if one of them ends. With `ended`, a server that ends is
// noted there instead, and is not waited for, as long as another of them runs.
Result<std::string> start_nodes(LinuxLoop& loop, const Folder& folder, std::span<const ListedNode> nodes,
                                Goal goal, Instant deadline, EndedNodes* ended = nullptr);

// Sends the signal to those that run, wakes any that are paused, and kills what is left after a few seconds.
// Returns how many ran.
Result<size_t> stop_nodes(const Folder& folder, std::span<const ListedNode> nodes, int signal);

}  // namespace wick
