// Raft's own rules, one story at a time. Server 1 leads at the start of each.
#include <gtest/gtest.h>

#include "replica/scenario.h"

namespace wick::test {
namespace {

using namespace replica;

Members members(const std::vector<ServerId>& voters, const std::vector<ServerId>& learners = {}) {
  Members made;
  made.mutable_voters()->Add(voters.begin(), voters.end());
  made.mutable_learners()->Add(learners.begin(), learners.end());
  return made;
}

TEST(Raft, AnEntryCommitsOnceAMajorityHasSyncedIt) {
  Scenario group(3);
  group.disk(2).stalled = group.disk(3).stalled = true;
  group[1].propose("a");
  group.run(1s);
  EXPECT_EQ(group.committed(1), "");
  EXPECT_EQ(group.leader(), 1) << "slow disks cost no lease";
  group.disk(3).stalled = false;
  group.settle();
  EXPECT_EQ(group.committed(1), "a");
}

TEST(Raft, TheLeaderNeedNotWaitForItsOwnDisk) {
  Scenario group(3);
  group.disk(1).stalled = true;
  group[1].propose("a");
  group.settle();
  EXPECT_EQ(group.committed(1), "a");
}

TEST(Raft, AnAppendThatOvertakesAnotherWaitsForIt) {
  Scenario group(3);
  group[1].propose("a");
  const auto first = group.intercept(1);
  group[1].propose("b");
  group.settle();
  EXPECT_EQ(group.log(2), "");
  group.deliver(1, first);
  EXPECT_EQ(group.log(2), "ab");
}

TEST(Raft, ALostAppendIsSentAgainAfterTheNextHeartbeat) {
  Scenario group(3);
  group[1].propose("a");
  group.intercept(1);
  group.run(kHeartbeat);
  EXPECT_EQ(group.committed(1), "a");
}

TEST(Raft, ACutOffLeaderLosesItsLeaseBeforeAnotherIsElectedAndThenItsEntries) {
  Scenario group(3);
  group.connect({{2, 3}});
  group[1].propose("lost");
  const Instant lease_end = group[1].lease_end();
  group.run(300ms);
  const ServerId successor = group.leader();
  ASSERT_GT(successor, 1);
  EXPECT_GE(group[successor].predecessor_ended(), lease_end - kLease);
  EXPECT_LE(group[successor].predecessor_ended(), lease_end - kLease + 10ms);
  group[successor].propose("kept");
  group.run(1s);
  EXPECT_NE(group[1].role(), Raft::Role::leader);
  group.connect();
  group.run(100ms);
  EXPECT_EQ(group.committed(1), "kept");
}

TEST(Raft, AMemberThatCannotHearTheLeaderDisturbsNobody) {
  Scenario group(3);
  const uint64_t term = group[1].term();
  group.connect({{1, 2}, {2, 3}});
  group.run(5s);
  group.connect();
  group.run(1s);
  EXPECT_EQ(group.leader(), 1);
  EXPECT_EQ(group[3].term(), term);
}

TEST(Raft, AMemberThatLacksACommittedEntryCannotWin) {
  for (const ServerId informed : {2, 3}) {
    Scenario group(3);
    group.connect({{1, informed}});
    group[1].propose("a");
    group.settle();
    group.connect({{2, 3}});
    group.run(400ms);
    EXPECT_EQ(group.leader(), informed);
  }
}

TEST(Raft, ALeaderWhoseAnswersComeTooLateForALeaseMakesWay) {
  for (const Duration delay : {220ms, 300ms, 440ms}) {
    Scenario group(3);
    group.delay(1, delay);
    group.run(2s);
    const ServerId successor = group.leader();
    ASSERT_GT(successor, 1);
    group.run(10s);
    EXPECT_EQ(group.leader(), successor);
  }
}

TEST(Raft, AnElectionWaitsForTheDiskThatItNeeds) {
  Scenario group(3);
  group.stop(2);
  group.disk(1).stalled = true;
  group[1].hand_over(3, {}, group.now());
  group.settle();
  const uint64_t term = group[3].term();
  group.run(10s);
  group.disk(1).stalled = false;
  group.run(kHeartbeat);
  EXPECT_EQ(group.leader(), 3);
  EXPECT_EQ(group[3].term(), term);
}

TEST(Raft, AHandOverNeedsNoWait) {
  Scenario group(3);
  group[1].hand_over(3, 1s, group.now());
  group.settle();
  EXPECT_EQ(group.leader(), 3);
  EXPECT_LT(group[3].predecessor_ended(), group.now() - 900ms);
}

TEST(Raft, ALateHandOverCannotBreakALease) {
  Scenario group(3);
  group[1].hand_over(3, {}, group.now());
  const auto late = group.intercept(1);
  group.run(1s);
  const ServerId leader = group.leader();
  ASSERT_NE(leader, 0);
  group.deliver(1, late);
  group.settle();
  EXPECT_EQ(group.leader(), leader);
}

TEST(Raft, ALearnerGetsTheLogButCountsForNothing) {
  Scenario group(3);
  group.start(4);
  group[1].change_members(members({1, 2, 3}, {4}));
  group.run(200ms);
  group.connect({{1, 4}});
  group[1].propose("a");
  group.run(300ms);
  EXPECT_EQ(group.log(4), "a");
  EXPECT_EQ(group.committed(1), "");
  EXPECT_EQ(group.leader(), 0);
}

TEST(Raft, AChangeOfMembersNeedsTheOutgoingMajorityToo) {
  Scenario group(4);
  group.connect({{1, 2}});
  group[1].change_members(members({1, 2, 3}));
  group.settle();
  EXPECT_FALSE(group[1].can_change_members());
  group.connect({{1, 2, 4}});
  group.run(kHeartbeat);
  EXPECT_TRUE(group[1].can_change_members());
}

TEST(Raft, ASnapshotThatIsNotRestoredYetTrimsNothingUncommitted) {
  Scenario group(3);
  group.connect({{2, 3}});
  group[1].propose("a");
  group.settle();
  group[1].trim(group[1].log().last().index, 0);
  EXPECT_EQ(group.log(1), "a");
}

TEST(Recovery, ARestartedMemberWaitsForAMajorityOfTheOthers) {
  Scenario group(3);
  group.stop(3);
  group.start(2);
  group[1].propose("a");
  group.run(2s);
  EXPECT_EQ(group.committed(1), "");
  EXPECT_EQ(group[2].unanswered(), std::set<ServerId>{3});

  for (const ServerId survivor : {1, 2}) group[survivor].enter_era({1, {1, 2}}, true, group.now());
  group.run(1s);
  EXPECT_EQ(group.committed(2), "a");
}

TEST(Recovery, AWholeGroupRestartsWithOneDiskOldOrEmpty) {
  for (const bool empty : {false, true}) {
    Scenario group(3);
    const Scenario::Disk before = empty ? Scenario::Disk() : group.disk(1);
    group.connect({{1, 2}});
    group[1].propose("a");
    group.settle();
    ASSERT_EQ(group.committed(1), "a");

    group.disk(1) = before;
    for (const ServerId server : {1, 2, 3}) group.start(server);
    group.connect({{1, 3}});
    group.run(2s);
    EXPECT_EQ(group.leader(), 0) << "together they are a majority, but one that has forgotten";
    group.connect();
    group.run(1s);
    for (const ServerId server : {1, 2, 3}) EXPECT_EQ(group.committed(server), "a");
  }
}

TEST(Recovery, TwoEmptyDisksOfThreeStallTheGroup) {
  Scenario group(3);
  for (const ServerId server : {2, 3}) {
    group.disk(server) = {};
    group.start(server);
  }
  group.run(2s);
  EXPECT_EQ(group.leader(), 0);
  EXPECT_FALSE(group.recovered(2) || group.recovered(3));
}

TEST(Recovery, AnAcknowledgementFromAnEarlierLifeStopsCounting) {
  Scenario group(5);
  group.connect({{1, 2}});
  group[1].propose("a");
  group.settle();

  group.disk(2) = {};
  group.start(2);
  group.connect({{2, 3, 4, 5}});
  // Any message wakes it.
  group[2].step(3, {}, group.now());
  group.run(2 * kHeartbeat);
  ASSERT_TRUE(group.recovered(2));
  ASSERT_EQ(group.log(2), "");

  group.connect({{1, 3}});
  group.run(kHeartbeat);
  EXPECT_EQ(group.log(3), "a");
  EXPECT_EQ(group.committed(1), "") << "only servers 1 and 3 have it";
}

TEST(Recovery, AMemberThatHasJustStartedKeepsItsEarlierPromise) {
  Scenario group(3);
  // Server 3 is ready to campaign, and the lease rests on server 2 alone.
  group.connect({{1, 2}, {2, 3}});
  group.run(1s);
  const Instant lease_end = group[1].lease_end();
  group.start(2);
  group.settle();
  ASSERT_TRUE(group.recovered(2));
  group.connect({{2, 3}});
  group.run(lease_end - group.now());
  EXPECT_EQ(group[3].term(), group[1].term());
}

TEST(Recovery, AMemberThatLeftDoesNotRejoinThoseItLeft) {
  Scenario group(4);
  group[1].change_members(members({1, 2, 3}, {4}));
  group.run(kHeartbeat);
  const Scenario::Disk old_disk = group.disk(1);
  group.connect({{1, 3, 4}});
  group[1].change_members(members({1, 2, 3, 4}));
  group.settle();
  group[1].change_members(members({1, 2, 4}));
  group[1].propose("a");
  group.settle();
  ASSERT_EQ(group.committed(1), "a");
  group[3].leave(1, group[1].log().last(), group.now());
  group.settle();
  ASSERT_TRUE(group[3].log().blank());

  // Server 2 missed all that, and server 1 forgets it.
  group.disk(1) = old_disk;
  group.start(1);
  group.connect({{1, 2, 3}});
  group.run(2s);
  EXPECT_EQ(group.leader(), 0);
}

}  // namespace
}  // namespace wick::test
