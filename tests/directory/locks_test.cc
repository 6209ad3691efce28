// File locks between claimants on different machines.
#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "client/claims/claimant.h"
#include "client/claims/file_lock.h"
#include "client/names/name_calls.h"
#include "directory/name_space.h"
#include "protocol/safety_times.h"

namespace wick::test {
namespace {

constexpr uint64_t kFile = 77;
constexpr auto kFcntl = proto::LockRequest::FCNTL;
constexpr LockRange kAll{.mode = LockMode::exclusive};

LockRange shared(uint64_t start, uint64_t end) { return {start, end, LockMode::shared}; }
LockRange exclusive(uint64_t start, uint64_t end) { return {start, end, LockMode::exclusive}; }
bool gets(FileLock& lock, const LockRange& range, FileLock::Owner owner = 1) {
  return !must(lock.lock(owner, range, false));
}

RC_GTEST_PROP(LockRanges, AgreeWithAModeForEachByte, ()) {
  constexpr uint64_t kBytes = 12;
  LockRanges ranges;
  std::vector<LockMode> model(kBytes);
  const auto any_range = [&] {
    const uint64_t start = *rc::gen::inRange<uint64_t>(0, kBytes);
    return LockRange{start, *rc::gen::inRange(start + 1, kBytes + 1),
                     static_cast<LockMode>(*rc::gen::inRange(0, 3))};
  };
  for (int step = 0; step < 20; ++step) {
    const LockRange range = any_range();
    const int action = *rc::gen::inRange(0, 5);
    action == 0   ? ranges.limit_to(LockRanges(range))
    : action == 1 ? ranges.add(LockRanges(range))
                  : ranges.set(range);
    for (uint64_t at = 0; at < kBytes; ++at) {
      const bool within = at >= range.start && at < range.end;
      const LockMode mode = within ? range.mode : LockMode::none;
      if (action == 0) model[at] = std::min(model[at], mode);
      if (action == 1) model[at] = std::max(model[at], mode);
      if (action > 1 && within) model[at] = mode;
    }
    const LockRange asked = any_range();
    bool covered = true;
    bool conflicts = false;
    for (uint64_t at = asked.start; at < asked.end; ++at) {
      covered &= model[at] >= asked.mode;
      conflicts |= LockRange{at, at + 1, model[at]}.conflicts_with(asked);
    }
    RC_ASSERT(ranges.covers(asked) == covered);
    RC_ASSERT(ranges.obstacle_to(asked).has_value() == conflicts);
    RC_ASSERT(LockRanges::from_wire(ranges.wire()) == ranges);
  }
}

TEST(Locks, RangesExcludeEachOtherAndTheLastHolderNeedsNoCall) {
  with_names([](SimCluster& cluster, NameSpace&) {
    FileLock first(Claimant::for_client(cluster.client()), kFile, kFcntl, {});
    FileLock second(Claimant::for_client(cluster.client()), kFile, kFcntl, {});
    FileLock whole(Claimant::for_client(cluster.client()), kFile, proto::LockRequest::FLOCK, {});
    EXPECT_TRUE(gets(first, exclusive(0, 10)));
    const Instant began = cluster.loop().now();
    first.limit(1, {});
    EXPECT_TRUE(gets(first, shared(5, 20)));
    EXPECT_FALSE(gets(first, exclusive(19, 30), 2));
    EXPECT_EQ(cluster.loop().now(), began);

    EXPECT_TRUE(gets(whole, kAll));
    EXPECT_TRUE(gets(second, shared(0, 10)));
    EXPECT_TRUE(gets(second, exclusive(20, 30)));
    EXPECT_FALSE(gets(second, exclusive(0, 6)));
    EXPECT_FALSE(gets(first, shared(29, 31)));
    EXPECT_EQ(must(first.test(1, exclusive(15, 40)))->range.start, 20);
    second.limit(1, {});
    EXPECT_TRUE(gets(first, kAll));
    EXPECT_LT(cluster.loop().now() - began, 100ms);
  });
}

TEST(Locks, ASilentHolderLosesItsLockOnlyIfAskedAndThenChangesNothing) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    for (int index = 0; index < 12; ++index) names.make("/" + std::to_string(index));
    cluster.on("w0", [&](Client& session) {
      const Client client = Claimant::for_client(session);
      int losses = 0;
      FileLock lock(client, kFile, kFcntl, {.lost = [&](const auto&) { ++losses; }});
      EXPECT_TRUE(gets(lock, kAll));
      cluster.partition({"w0"});
      client.session.loop().sleep_for(5min);
      cluster.world().heal();
      EXPECT_OK(NameSpace(client).put("/0/x", "kept"));

      Threads other(cluster.loop());
      other.spawn([&] {
        cluster.machine("w0").pause();
        cluster.restart(cluster.leader(lock_group(kFile)));
        FileLock successor(Claimant::for_client(cluster.client()), kFile, kFcntl, {});
        EXPECT_TRUE(gets(successor, kAll));
        cluster.machine("w0").resume();
      });
      client.session.loop().sleep_for(1s);
      for (int index = 0; index < 12; ++index)
        EXPECT_CODE(NameSpace(client).put("/" + std::to_string(index) + "/x", "late"), Code::fenced);
      lock.check();
      EXPECT_EQ(losses, 1);
      EXPECT_TRUE(gets(lock, kAll));
      EXPECT_OK(NameSpace(client).put("/0/x", "again"));
    });
  });
}

TEST(Locks, AHolderWhoseAnswersAreLateKeepsItsLock) {
  with_names([](SimCluster& cluster, NameSpace&) {
    cluster.on("w0", [&](Client& session) {
      FileLock lock(Claimant::for_client(session), kFile, kFcntl, {});
      EXPECT_TRUE(gets(lock, kAll));
      // Other traffic keeps 0.8 s of packets in its link's queue.
      cluster.world().network().uplinks[cluster.machine("w0").ip()] = {100'000, 10'000};
      Loop& loop = session.session.loop();
      Threads filling(loop);
      filling.spawn([&] {
        const std::unique_ptr<Socket> socket = must(loop.bind({}));
        const std::vector<uint8_t> packet(900);
        for (int sent = 0;; loop.sleep_for(++sent < 80 ? 0ms : 10ms)) socket->send({}, packet);
      });
      loop.sleep_for(100ms);
      Threads other(cluster.loop());
      other.spawn([&] {
        FileLock rival(Claimant::for_client(cluster.client()), kFile, kFcntl, {});
        EXPECT_FALSE(gets(rival, kAll));
      });
      loop.sleep_for(10s);
      EXPECT_EQ(other.size(), 0);
      EXPECT_EQ(cluster.world().total("claims_revoked_total"), 0);
    });
  });
}

TEST(Locks, ASilentHolderKeepsTheLocksAndNamesThatNobodyWants) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    Capability top = names.make("/0");
    for (int index = 1; group_holding(top) != lock_group(kFile); ++index)
      top = names.make("/" + std::to_string(index));
    cluster.on("w0", [&](Client& session) {
      const Client client = Claimant::for_client(session);
      FileLock wanted(client, kFile, kFcntl, {});
      FileLock unwanted(client, kFile + kFoundedNameGroups, kFcntl, {});
      client.claimant->on_refusal([&] {
        wanted.check();
        unwanted.check();
      });
      EXPECT_TRUE(gets(wanted, kAll) && gets(unwanted, kAll));
      const auto reservation = must(Names(client).reserve({top, {"new"}}));

      Threads other(cluster.loop());
      other.spawn([&] {
        cluster.machine("w0").pause();
        FileLock successor(Claimant::for_client(cluster.client()), kFile, kFcntl, {});
        EXPECT_TRUE(gets(successor, kAll));
        cluster.machine("w0").resume();
      });
      client.session.loop().sleep_for(100ms);
      const Claimant::Operation bystander(*client.claimant, [] { return false; });
      EXPECT_OK(NameSpace(client).write({top, {"x"}}, "sent again"));
      EXPECT_FALSE(wanted.in_use());
      EXPECT_TRUE(unwanted.in_use());

      other.spawn([&] {
        FileLock rival(Claimant::for_client(cluster.client()), kFile + kFoundedNameGroups, kFcntl, {});
        EXPECT_FALSE(gets(rival, kAll));
        EXPECT_CODE(names.reserve({top, {"new"}}), Code::exists);
      });
      while (other.size() > 0) client.session.loop().sleep_for(5ms);
    });
  });
}

TEST(Locks, AFencedOperationFailsAtOnceAndLeavesOtherLocksAlone) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    names.make("/top");
    const Client client = Claimant::for_client(cluster.client());
    FileLock other(client, kFile, kFcntl, {});
    EXPECT_TRUE(gets(other, kAll));
    // Giving the lock up ends a loop that would otherwise go on for ever.
    client.claimant->on_refusal([&] { other.limit(1, {}); });
    const Claimant::Operation operation(*client.claimant, [] { return true; });
    client.claimant->fence_operations({Code::fenced, "its lock was lost"});
    EXPECT_CODE(NameSpace(client).put("/top/x", "late"), Code::fenced);
    EXPECT_TRUE(other.in_use());
  });
}

TEST(Locks, AChangeWhoseOutcomeIsUnknownIsCalledOffBeforeItsRangeIsTakenAgain) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    const Capability top = names.make("/top");
    const Client client = Claimant::for_client(cluster.client());
    FileLock held(client, kFile, kFcntl, {});
    FileLock rival(Claimant::for_client(cluster.client()), kFile, kFcntl, {});
    EXPECT_TRUE(gets(held, exclusive(0, 10)) && gets(held, exclusive(10, 20), 2));
    proto::ChangeRequest late;
    late.add_edits()->set_name("x");
    late.mutable_edits(0)->set_symlink("elsewhere");
    const auto delay = [&](const proto::ChangeOrigin& origin) -> Result<void> {
      *late.mutable_origin() = origin;
      return fail(Code::outcome_unknown);
    };
    for (FileLock* taker : {&held, &rival}) {
      EXPECT_CODE(client.claimant->send_change(name_calls::origin_of(client), delay), Code::outcome_unknown);
      EXPECT_TRUE(gets(rival, exclusive(30, 40)));
      EXPECT_FALSE(gets(rival, exclusive(0, 1)));
      held.limit(2, {});
      EXPECT_FALSE(gets(rival, exclusive(0, 1)));
      EXPECT_TRUE(gets(*taker, exclusive(10, 20), 2));
      EXPECT_CODE(proto::DirectoryStub(client.session.kernel()).change(top, late, {client.deadline()}),
                  Code::fenced);
      EXPECT_FALSE(held.held_by(1).empty());
      EXPECT_OK(NameSpace(client).put("/top/y", "still under the lock"));
    }
  });
}

TEST(Locks, AHolderWithTheMajorityKeepsAWantedLockWhenItsLeaderIsCutOff) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    names.make("/top");
    const Client client = Claimant::for_client(cluster.client());
    int losses = 0;
    FileLock held(client, kFile, kFcntl, {.lost = [&](const auto&) { ++losses; }});
    FileLock wanted(Claimant::for_client(cluster.client()), kFile, kFcntl, {});
    EXPECT_TRUE(gets(held, kAll));
    Threads waiter(cluster.loop());
    waiter.spawn([&] { EXPECT_OK(wanted.lock(1, kAll, true)); });
    for (int round = 0; round < 5; ++round) {
      cluster.partition({cluster.leader(lock_group(kFile))});
      for (int step = 0; step < 10; ++step) {
        EXPECT_OK(NameSpace(client).put("/top/x", "kept"));
        held.check();
        cluster.loop().sleep_for(kClaimSilence / 4);
      }
      cluster.world().heal();
      cluster.wait_until_serving();
    }
    EXPECT_EQ(losses, 0);
    EXPECT_FALSE(wanted.in_use());
    held.limit(1, {});
    waiter.join();
  });
}

TEST(Locks, WaitersTakeTurnsAndCountRightWhileServersFail) {
  for (const uint64_t seed : seeds(4)) {
    const auto count = [](SimCluster& cluster, NameSpace& names) {
      constexpr size_t kWorkers = 6;
      constexpr int kRounds = 40;
      must(names.put("/count", "0"));
      cluster.world().network().loss = 0.02;
      std::vector<size_t> order;
      Threads faults(cluster.loop());
      faults.spawn([&] {
        cluster.eventually([&] { return order.size() > kWorkers * kRounds / 2; });
        cluster.restart(cluster.leader(lock_group(kFile)));
      });
      must(parallel_for(cluster.loop(), kWorkers, kWorkers, [&](size_t worker) {
        cluster.on("w" + std::to_string(worker), [&](Client& session) {
          const Client client = Claimant::for_client(session);
          NameSpace theirs(client);
          FileLock lock(client, kFile, kFcntl, {});
          for (int round = 0; round < kRounds; ++round) {
            EXPECT_FALSE(must(lock.lock(1, kAll, true)));
            order.push_back(worker);
            must(theirs.put("/count", std::to_string(std::stoi(theirs.get("/count").content) + 1)));
            lock.limit(1, {});
          }
        });
        return Result<void>();
      }));
      EXPECT_EQ(names.get("/count").content, std::to_string(kWorkers * kRounds));
      for (size_t worker = 0; worker < kWorkers; ++worker)
        EXPECT_GE(std::count(order.begin(), order.begin() + kWorkers * kRounds / 2, worker), kRounds / 4);
    };
    with_names(count, {.servers = 5, .workstations = 6}, seed);
  }
}

}  // namespace
}  // namespace wick::test
