// Where each group should live. It is a function of the roster, so every server works out the same answer.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "protocol/common.pb.h"
#include "replica/raft/raft.h"

namespace wick::replica {

// Each group's members, the preferred leader first: five of them once there are five servers, else up to
// three.
using Placement = std::vector<std::vector<ServerId>>;

Placement place_groups(std::span<const proto::ServerRecord> servers, GroupId groups);

// Whether a leader can count on this follower now.
bool responsive(const Raft::Follower& follower, Instant now);

// The leader's next step towards `wanted`, if one can be taken safely now. It never removes the leader.
std::optional<Members> next_members(const Raft& raft, ServerId self, const std::vector<ServerId>& wanted,
                                    const std::vector<ServerId>& gone, Instant now);

}  // namespace wick::replica
