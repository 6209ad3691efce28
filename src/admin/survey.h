// The state of a cluster's nodes and groups, pieced together from whichever nodes answer.
#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

#include "admin/disks.h"
#include "admin/observer.h"
#include "node/local/node_folders.h"
#include "protocol/common.pb.h"
#include "wick/linux_loop.h"

namespace wick {

struct Survey {
  struct Node : ListedNode {
    bool here = false;  // The node is in this machine's folder.
    std::optional<pid_t> pid;
    bool up = false;  // For a node that is here, its process exists. For any other, it answers.
    std::string waiting_for;
    std::string version;
    std::optional<uint32_t> protocol;  // The newest that its release has.
    // These fields apply only to servers.
    bool retiring = false;
    std::string caution;  // As in `NodeStatus`.
    std::optional<uint64_t> files_to_move;
    std::vector<std::string> leads;
    DiskSpace disk;  // Of all that take files, together.
    std::vector<proto::DiskState> disks = {};
    bool is_checking = false;  // It has yet to check its copies.
  };
  struct Group {
    std::string name;
    std::vector<std::string> members;
    std::optional<std::string> leader;
  };

  std::vector<Node> nodes;
  std::vector<Group> groups;
  std::optional<uint32_t> protocol;  // The version that the cluster uses.
  // Unknown while a name group has no leader, or a server whose copies are counted on has not answered.
  // While a server is checking its copies, they are unknown unless some file is already known to be short.
  std::optional<uint64_t> files_short_of_copies;
  std::optional<uint64_t> files_short_of_third_copy;  // It includes those.
};

inline constexpr Duration kUsualPatience = 1s;

// Call it on the loop. `patience` is for each of its few steps.
Result<Survey> survey_cluster(LinuxLoop& loop, const Folder& folder, Duration patience = kUsualPatience);
// Two of those steps, for a caller that surveys again and again.
Result<void> add_servers(Survey& survey, const proto::ClusterMap& map);
void question_nodes(Survey& survey, Observer& observer, Duration patience);
// Waits until every server votes and every group has a leader, so that one server can be stopped.
Result<Survey> survey_when_whole(LinuxLoop& loop, const Folder& folder, Instant deadline);

}  // namespace wick
