// Whole servers under one fault at a time. Times are virtual, so they are exact and say nothing of this
// machine.
#include <gtest/gtest.h>

#include "replica/rig.h"

namespace wick::test {
namespace {

constexpr GroupId kGroup = kFirstNameGroup;

// The longest that any of a steady stream of changes and reads waited while `fault` ran.
Duration longest_wait(Rig& rig, Rig::Client& client, const std::function<void()>& fault) {
  Duration longest{};
  bool done = false;
  Threads callers(rig.loop());
  for (GroupId group = 0; group < kFoundedGroups; ++group) {
    callers.spawn([&, group] {
      uint64_t count = must(client.get(group));
      while (!done) {
        const Instant began = rig.loop().now();
        EXPECT_EQ(must(client.add(group)), ++count);
        EXPECT_EQ(must(client.get(group)), count);
        longest = std::max(longest, rig.loop().now() - began);
        rig.loop().sleep_for(group == kGroup ? 5ms : 50ms);
      }
    });
  }
  rig.loop().sleep_for(300ms);
  fault();
  done = true;
  callers.join();
  return longest;
}

class EverySize : public testing::TestWithParam<size_t> {};
INSTANTIATE_TEST_SUITE_P(Servers, EverySize, testing::Values(1, 2, 3, 5, 12));

TEST_P(EverySize, ServesSoonAfterFoundingAndAfterAPowerCut) {
  Rig rig;
  const Instant began = rig.loop().now();
  rig.run(GetParam(), [&](Rig::Client& client) {
    for (GroupId group = 0; group < kFoundedGroups; ++group) EXPECT_EQ(must(client.add(group)), 1);
    EXPECT_LT((rig.loop().now() - began) / 1ms, 500);
    for (auto& node : rig.nodes()) rig.lose_power(node.id);
    const Instant restarted = rig.loop().now();
    for (auto& node : rig.nodes()) rig.start(node.id);
    for (GroupId group = 0; group < kFoundedGroups; ++group) EXPECT_EQ(must(client.add(group)), 2);
    EXPECT_LT((rig.loop().now() - restarted) / 1ms, 1200);
  });
}

class Failover : public testing::TestWithParam<size_t> {
 protected:
  void expect_short_waits(const std::function<void(Rig&, ServerId)>& fault,
                          const std::function<void(Rig&, ServerId)>& cure) {
    Rig rig;
    rig.world().network().loss = 0.02;
    rig.run(GetParam(), [&](Rig::Client& client) {
      const Duration longest = longest_wait(rig, client, [&] {
        const ServerId leader = rig.leader(kGroup);
        fault(rig, leader);
        rig.loop().sleep_for(2s);
        cure(rig, leader);
        EXPECT_TRUE(rig.await_settled());
      });
      EXPECT_LE(longest / 1ms, 350);
    });
  }
};
INSTANTIATE_TEST_SUITE_P(Servers, Failover, testing::Values(3, 6));

TEST_P(Failover, LeaderKilled) { expect_short_waits(&Rig::kill, &Rig::start); }

TEST_P(Failover, LeaderPaused) {
  expect_short_waits([](Rig& rig, ServerId leader) { rig.machine(leader).pause(); },
                     [](Rig& rig, ServerId leader) { rig.machine(leader).resume(); });
}

TEST_P(Failover, LeaderCutOff) {
  expect_short_waits([](Rig& rig, ServerId leader) { rig.world().partition({&rig.machine(leader)}); },
                     [](Rig& rig, ServerId) { rig.world().heal(); });
}

// The first copy is slow, and its server leads again by the time that it goes on.
void outrun_first_copy(Rig& rig, Rig::Client& client, Addition addition,
                       const std::function<void(const Result<uint64_t>&)>& answered) {
  const ServerId first = rig.leader(kGroup);
  addition.set_dawdle_ms(5000);
  Timer cut(rig.loop(), [&] { rig.world().partition({&rig.machine(first)}); });
  cut.start(rig.loop().now() + 100ms);
  answered(client.add(kGroup, addition));
  rig.world().heal();
  EXPECT_TRUE(rig.await_settled(3s));
  rig.loop().sleep_for(5s);
  EXPECT_EQ(rig.total("replies_repeated"), 3) << "once on each member";
}

TEST(Copies, ALateFirstOneDoesNotRunAgain) {
  Rig rig;
  rig.run(3, [&](Rig::Client& client) {
    outrun_first_copy(rig, client, {}, [](const auto& result) { EXPECT_OK(result); });
    EXPECT_EQ(must(client.get(kGroup)), 1);
  });
}

TEST(Copies, ALateFirstOneDoesNotRunOnceAnotherHasBeenRefused) {
  Rig rig;
  rig.run(3, [&](Rig::Client& client) {
    Addition addition;
    addition.set_if_at(1);
    outrun_first_copy(rig, client, addition, [&](const auto& result) {
      EXPECT_CODE(result, Code::version_conflict);
      // Now its condition holds. Another client does it, so that the first one's floor stays where it is.
      EXPECT_OK(Rig::Client(rig, rig.loop()).add(kGroup));
    });
    EXPECT_EQ(must(client.get(kGroup)), 1);
  });
}

TEST(Leaders, OneThatWakesAfterItsSuccessorAnswersNoRead) {
  Rig rig;
  rig.run(3, [&](Rig::Client& client) {
    const ServerId frozen = rig.leader(kGroup);
    rig.machine(frozen).pause();
    EXPECT_EQ(must(client.add(kGroup)), 1);
    rig.world().partition({&rig.machine(frozen)});
    Result<void> read;
    rig.machine(frozen).start(
        [&] { read = rig.node(frozen).replicas->group(kGroup).read([](View&) { return Result<void>(); }); });
    rig.machine(frozen).resume();
    rig.loop().sleep_for(2s);
    EXPECT_CODE(read, Code::not_here);
  });
}

TEST(Leaders, OneThatLeadsAgainLogsNothingThatRestsOnItsEarlierTerm) {
  Rig rig;
  rig.run(3, [&](Rig::Client& client) {
    const ServerId leader = rig.leader(kGroup);
    Group& group = rig.node(leader).replicas->group(kGroup);
    const uint64_t earlier = group.term();
    rig.machine(leader).pause();
    EXPECT_EQ(must(client.add(kGroup)), 1);
    rig.machine(leader).resume();
    ASSERT_TRUE(rig.await_settled());
    rig.machine(leader).start([&] {
      EXPECT_CODE(group.change<Count>(MachineId::directory, Addition(), {.term = earlier}), Code::busy);
      EXPECT_OK(group.change<Count>(MachineId::directory, Addition(), {.term = group.term()}));
    });
    rig.loop().sleep_for(2s);
    EXPECT_EQ(must(client.get(kGroup)), 2);
  });
}

TEST(Leaders, OneThatKeepsStallingIsNotGivenItsGroupBackUntilItIsWell) {
  Rig rig;
  rig.run(5, [&](Rig::Client&) {
    const ServerId slow = rig.leader(kGroup);
    int stalls_as_leader = 0;
    for (int round = 0; round < 12; ++round) {
      stalls_as_leader += rig.leader(kGroup) == slow ? 1 : 0;
      rig.machine(slow).pause();
      rig.loop().sleep_for(2s);
      rig.machine(slow).resume();
      rig.loop().sleep_for(8s);
    }
    EXPECT_EQ(stalls_as_leader, 3);
    EXPECT_TRUE(rig.await_settled());
  });
}

TEST(Leaders, StayPutUnderHeavyLoss) {
  Rig rig;
  rig.run(3, [&](Rig::Client& client) {
    const int64_t elections = rig.total("elections");
    rig.world().network().loss = 0.1;
    longest_wait(rig, client, [&] { rig.loop().sleep_for(3s); });
    rig.loop().sleep_for(2min);
    EXPECT_EQ(rig.total("elections"), elections);
  });
}

TEST(Leaders, StayPutWhenEveryServerIsPausedAtOnce) {
  Rig rig;
  rig.run(5, [&](Rig::Client& client) {
    const int64_t elections = rig.total("elections");
    for (const Duration pause : {200ms, 400ms, 1000ms, 5000ms}) {
      for (auto& node : rig.nodes()) node.machine->pause();
      rig.loop().sleep_for(pause);
      for (auto& node : rig.nodes()) node.machine->resume();
      EXPECT_OK(client.add(kGroup));
      rig.loop().sleep_for(1s);
    }
    EXPECT_EQ(rig.total("elections"), elections);
  });
}

TEST(Leaders, HandOverBeforeACleanStopAndComeBackUnnoticed) {
  Rig rig;
  rig.run(3, [&](Rig::Client& client) {
    const Duration longest = longest_wait(rig, client, [&] {
      bool handed = false;
      rig.machine(1).start([&] {
        rig.node(1).replicas->hand_over();
        handed = true;
      });
      EXPECT_TRUE(rig.await([&] { return handed; }));
      rig.kill(1);
      rig.loop().sleep_for(1s);
      rig.start(1);
      EXPECT_TRUE(rig.await_settled());
    });
    EXPECT_LT(longest / 1ms, 50);
    EXPECT_GE(rig.total("hand_overs"), 8);
  });
}

TEST(Leaders, OneWhoseDiskStallsIsReplaced) {
  Rig rig;
  rig.run(3, [&](Rig::Client& client) {
    const Duration longest = longest_wait(rig, client, [&] {
      const ServerId stalled = rig.leader(kGroup);
      rig.machine(stalled).stall_disk(30s);
      rig.loop().sleep_for(2s);
      for (GroupId group = 0; group < kFoundedGroups; ++group) EXPECT_NE(rig.leader(group), stalled);
      EXPECT_TRUE(rig.await_settled(40s));
    });
    EXPECT_LT(longest / 1ms, 1500);
  });
}

TEST(Leaders, StayPutWhenEveryDiskIsSlow) {
  Rig rig;
  rig.run(3, [&](Rig::Client& client) {
    const int64_t elections = rig.total("elections");
    Threads stallers(rig.loop());
    for (auto& node : rig.nodes()) {
      stallers.spawn([&] {
        while (true) {
          const Duration stall = 400ms + 1ms * rig.loop().random_below(500);
          node.machine->stall_disk(stall);
          rig.loop().sleep_for(stall + 100us);
        }
      });
    }
    longest_wait(rig, client, [&] { rig.loop().sleep_for(1min); });
    EXPECT_EQ(rig.total("elections"), elections);

    rig.kill(rig.leader(kGroup));
    EXPECT_OK(client.add(kGroup, {}, 30s));
  });
}

void keep_disk_slow(Rig& rig, ServerId server, Duration sync) {
  for (;; rig.loop().sleep_for(sync + 100us)) rig.machine(server).stall_disk(sync);
}

void expect_steady_service(Rig& rig, Rig::Client& client) {
  const int64_t elections = rig.total("elections");
  longest_wait(rig, client, [&] { rig.loop().sleep_for(1min); });
  EXPECT_EQ(rig.total("elections"), elections) << rig.describe();
}

TEST(Leaders, ASlowDiskAndAStoppedServerLeaveAMajorityThatServes) {
  for (const Duration sync : {400ms, 800ms, 2500ms}) {
    Rig rig;
    rig.run(3, [&](Rig::Client& client) {
      Threads staller(rig.loop());
      staller.spawn([&] { keep_disk_slow(rig, 1, sync); });
      rig.loop().sleep_for(10s);
      rig.kill(2);
      rig.loop().sleep_for(1s + 4 * sync);
      expect_steady_service(rig, client);
    });
  }
}

TEST(Leaders, SettleAfterARestartOnSlowDisks) {
  for (const Duration sync : {300ms, 400ms, 1000ms}) {
    for (const ServerId servers : {3, 5}) {
      Rig rig;
      rig.run(servers, [&](Rig::Client& client) {
        Threads stallers(rig.loop());
        for (ServerId server = 1; server <= servers; ++server) {
          stallers.spawn([&, server] { keep_disk_slow(rig, server, sync + 7ms * server); });
          rig.kill(server);
        }
        for (ServerId server = 1; server <= servers; ++server) rig.start(server);
        rig.loop().sleep_for(20 * sync);
        expect_steady_service(rig, client);
      });
    }
  }
}

TEST(Leaders, AreElectedAndRecoverOverLongLinks) {
  Rig rig;
  rig.world().network().delay = 50ms;
  rig.run(3, [&](Rig::Client& client) {
    longest_wait(rig, client, [&] {
      rig.kill(1);
      rig.machine(1).wipe_disk();
      rig.loop().sleep_for(5s);
      rig.start(1);
      EXPECT_TRUE(rig.await_settled());
    });
  });
}

TEST(Roster, OneServerGrowsToSevenAndShrinksUnderLoad) {
  Rig rig;
  rig.run(1, [&](Rig::Client& client) {
    const Duration longest = longest_wait(rig, client, [&] {
      for (int added = 0; added < 6; ++added) {
        rig.add_server();
        ASSERT_TRUE(rig.await_settled()) << added;
      }
      EXPECT_EQ(rig.members(kGroup).size(), 5);
      for (const ServerId retired : {1, 2, 3}) {
        rig.set_state(retired, proto::ServerRecord::RETIRING);
        ASSERT_TRUE(rig.await_settled()) << retired;
        rig.loop().sleep_for(1s);
        for (GroupId group = 0; group < kFoundedGroups; ++group)
          EXPECT_EQ(rig.node(retired).replicas->status(group).applied, 0);
        rig.kill(retired);
        rig.set_state(retired, proto::ServerRecord::GONE);
      }
      EXPECT_EQ(rig.members(kGroup).size(), 3);
    });
    EXPECT_LT(longest / 1ms, 100);
  });
}

TEST(StoredReplies, OutlastAMachineThatPosesAsManyClients) {
  Rig rig(1, {.replies = 200});
  rig.run(3, [&](Rig::Client& /*client*/) {
    sim::Machine& honest = rig.world().add_machine("honest");
    std::optional<Result<uint64_t>> outcome;
    honest.start([&] {
      Addition addition;
      addition.set_counter("honest");
      addition.set_dawdle_ms(100);
      outcome = Rig::Client(rig, honest.loop()).add(kGroup, addition, 1min);
    });
    // The change is made, but its reply is lost along with the channel.
    rig.loop().sleep_for(50ms);
    rig.world().partition({&honest});
    for (int i = 0; i < 400; ++i) std::ignore = Rig::Client(rig, rig.loop()).add(kGroup, {}, 20ms);
    rig.loop().sleep_for(6s);
    rig.world().heal();
    ASSERT_TRUE(rig.await([&] { return outcome.has_value(); }));
    EXPECT_EQ(must(std::move(*outcome)), 1);
    EXPECT_GT(rig.total("calls_overdrawn"), 0);
  });
}

TEST(Roster, AServerLostForGoodIsReplaced) {
  Rig rig;
  rig.run(4, [&](Rig::Client& client) {
    longest_wait(rig, client, [&] {
      const ServerId lost = rig.leader(kGroup);
      rig.kill(lost);
      rig.set_state(lost, proto::ServerRecord::GONE);
      EXPECT_TRUE(rig.await_settled());
    });
  });
}

TEST(NewServer, IsReadyOnlyOnceTheGroupCanDoWithoutAnother) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    Rig rig(seed);
    rig.run(2, [&](Rig::Client& client) {
      const Rig::Node& third = rig.node(rig.add_server());
      const Instant deadline = rig.loop().now() + 30s;
      const auto is_ready = [&] {
        if (third.replicas == nullptr) return false;
        const auto status = third.replicas->status(kGroup);
        return status.voting || !status.member;
      };
      while (!is_ready()) {
        ASSERT_LT(rig.loop().now(), deadline);
        rig.loop().sleep_for(20us);
      }
      rig.kill(rig.leader(kGroup) == 1 ? 2 : 1);
      EXPECT_OK(client.add(kGroup));
    });
  }
}

}  // namespace
}  // namespace wick::test
