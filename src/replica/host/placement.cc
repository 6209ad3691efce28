#include "replica/host/placement.h"

#include <xxhash.h>

#include <algorithm>
#include <map>
#include <tuple>

namespace wick::replica {
namespace {

using proto::ServerRecord;

// Each group has its own lasting order of servers, so a change to the roster moves few groups.
uint64_t distance(GroupId group, ServerId server) {
  return XXH3_64bits_withSeed(nullptr, 0, uint64_t{group} << 32 | server);
}

std::vector<const ServerRecord*> usable(std::span<const ServerRecord> servers) {
  std::vector<const ServerRecord*> found;
  for (const ServerRecord& server : servers) {
    if (server.state() == ServerRecord::ACTIVE) found.push_back(&server);
  }
  // A retiring server stays for as long as nobody can take its place.
  for (const ServerRecord& server : servers) {
    if (server.state() == ServerRecord::RETIRING && found.size() < 3) found.push_back(&server);
  }
  return found;
}

void drop(google::protobuf::RepeatedField<uint32_t>& servers, ServerId server) {
  servers.erase(std::ranges::find(servers, server));
}

}  // namespace

Placement place_groups(std::span<const ServerRecord> servers, GroupId groups) {
  const std::vector<const ServerRecord*> candidates = usable(servers);
  const size_t size = candidates.size() >= 5 ? 5 : std::min<size_t>(candidates.size(), 3);
  Placement placement(groups);
  std::vector<std::map<std::string_view, int>> machines(groups);
  std::map<ServerId, size_t> load;
  for (size_t seat = 0; seat < size; ++seat) {
    for (GroupId turn = 0; turn < groups; ++turn) {
      // The name groups carry the load, so they are spread first.
      const auto group = static_cast<GroupId>((turn + kFirstNameGroup) % groups);
      // Leaders are exactly even. Other seats may be a little uneven, which saves many moves.
      const size_t fair = seat == 0 ? turn / candidates.size() + 1 : size * groups / candidates.size() + 1;
      const ServerRecord* best = std::ranges::min(candidates, {}, [&](const ServerRecord* server) {
        const ServerId id = server->id();
        return std::tuple(among(placement[group], id), server->state(), machines[group][server->machine()],
                          load[id] >= fair, distance(group, id));
      });
      placement[group].push_back(best->id());
      ++machines[group][best->machine()];
      ++load[best->id()];
    }
  }
  return placement;
}

bool responsive(const Raft::Follower& follower, Instant now) {
  return follower.recovered && !follower.health.stalled && now < follower.confirmed + kPromise;
}

std::optional<Members> next_members(const Raft& raft, ServerId self, const std::vector<ServerId>& wanted,
                                    const std::vector<ServerId>& gone, Instant now) {
  if (!raft.can_change_members()) return std::nullopt;
  Members next = raft.log().members();
  const auto alive = [&](ServerId server) {
    return server == self || responsive(raft.followers().at(server), now);
  };
  const auto remove_voter = [&](auto unwanted) {
    std::vector<ServerId> voters(next.voters().begin(), next.voters().end());
    std::ranges::sort(voters, {}, [&](ServerId voter) { return std::pair(alive(voter), voter); });
    const auto living = std::ranges::count_if(voters, alive);
    for (const ServerId voter : voters) {
      const bool majority_left = 2 * (living - (alive(voter) ? 1 : 0)) > std::ssize(voters) - 1;
      if (voter == self || !unwanted(voter) || (alive(voter) && !majority_left)) continue;
      drop(*next.mutable_voters(), voter);
      return true;
    }
    return false;
  };

  // They count for nothing already, so they can all go at once.
  if (raft.gone_back()) {
    for (const ServerId voter : raft.log().members().voters()) {
      if (raft.given_up(voter)) drop(*next.mutable_voters(), voter);
    }
    return next;
  }
  // A voter that is gone is removed first, since it only makes majorities harder to reach.
  if (remove_voter([&](ServerId voter) { return among(gone, voter) || raft.given_up(voter); })) return next;
  for (const ServerId learner : raft.log().members().learners()) {
    const bool promote = among(wanted, learner);
    if (promote && !(alive(learner) && raft.followers().at(learner).match + 1024 > raft.commit())) continue;
    drop(*next.mutable_learners(), learner);
    if (promote) next.add_voters(learner);
    return next;
  }
  for (const ServerId server : wanted) {
    if (!is_member(next, server) && !raft.given_up(server)) next.add_learners(server);
  }
  if (next.learners_size() > raft.log().members().learners_size()) return next;
  const bool too_many = next.voters_size() > std::ssize(wanted);
  if (too_many && remove_voter([&](ServerId voter) { return !among(wanted, voter); })) return next;
  return std::nullopt;
}

}  // namespace wick::replica
