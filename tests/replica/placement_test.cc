#include "replica/host/placement.h"

#include <gtest/gtest.h>

#include <map>
#include <set>

namespace wick::test {
namespace {

using namespace replica;

std::vector<proto::ServerRecord> servers(ServerId count, ServerId per_machine = 1) {
  std::vector<proto::ServerRecord> records(count);
  for (ServerId i = 0; i < count; ++i) {
    records[i].set_id(i + 1);
    records[i].set_machine(std::to_string(i / per_machine));
  }
  return records;
}

TEST(Placement, NameGroupsHaveTheirLeadersSpreadEvenly) {
  for (ServerId count = 1; count <= 20; ++count) {
    const Placement placement = place_groups(servers(count), kFoundedGroups);
    std::vector<int> led(count);
    for (GroupId group = kFirstNameGroup; group < kFoundedGroups; ++group)
      ++led[placement[group].front() - 1];
    EXPECT_LE(std::ranges::max(led) - std::ranges::min(led), 1) << count;
    for (const auto& members : placement) {
      EXPECT_EQ(std::set(members.begin(), members.end()).size(), count >= 5 ? 5 : std::min(count, 3U));
    }
  }
}

TEST(Placement, MembersAreOnDifferentMachines) {
  for (const auto& members : place_groups(servers(12, 2), kFoundedGroups)) {
    std::set<ServerId> machines;
    for (const ServerId server : members) machines.insert((server - 1) / 2);
    EXPECT_EQ(machines.size(), 5);
  }
}

TEST(Placement, ATwelfthServerTakesItsShareAndLittleElseMoves) {
  const Placement before = place_groups(servers(11), kFoundedGroups);
  const Placement after = place_groups(servers(12), kFoundedGroups);
  int moved = 0;
  std::map<ServerId, int> seats;
  for (GroupId group = 0; group < kFoundedGroups; ++group) {
    for (const ServerId server : after[group]) {
      moved += among(before[group], server) ? 0 : 1;
      ++seats[server];
    }
  }
  EXPECT_LE(moved, 20) << "of 70";
  for (ServerId server = 1; server <= 12; ++server) EXPECT_NEAR(seats[server], 5.8, 2) << server;
}

TEST(Placement, ARetiringServerStaysOnlyIfNobodyCanReplaceIt) {
  for (const ServerId count : {3, 4}) {
    auto records = servers(count);
    records[0].set_state(proto::ServerRecord::RETIRING);
    for (const auto& members : place_groups(records, kFoundedGroups)) {
      EXPECT_EQ(among(members, 1), count == 3);
      EXPECT_NE(members.front(), 1);
    }
  }
}

}  // namespace
}  // namespace wick::test
