// Kills, skips and retries, where they meet dependencies, faults and great numbers.
#include <gmock/gmock.h>

#include "client/connect/admin.h"
#include "run/studio.h"

namespace wick::test {
namespace {

const Body kFailsOnce = [](Execution& run) { return run.attempt == 1 ? 3 : 0; };

proto::Progress state_of(Studio& studio, const Capability& job) {
  return must(studio.jobs().status(job)).state();
}

void destroy(Studio& studio, const Capability& job) {
  EXPECT_OK(object::destroy(studio.cluster.client().session.kernel(), job, studio.now() + 30s));
}

void restart_leader(Studio& studio) {
  studio.cluster.restart(studio.cluster.leader(kRunGroup));
  studio.cluster.wait_until_serving();
}

TEST(Steering, ACancelledJobThatWasKilledStaysDeadWhenItsParentIsRetried) {
  Studio::test({.processors = 1}, [](Studio& studio) {
    const Capability parent = studio.submit(kFailsOnce);
    const Capability child = studio.submit(lasting(0s), {.after = {parent}});
    EXPECT_EQ(studio.status_of(child), 125);
    EXPECT_OK(studio.jobs().kill(child));
    EXPECT_EQ(must(studio.jobs().retry(parent)), 1);
    EXPECT_EQ(studio.status_of(parent), 0);
    EXPECT_EQ(studio.status_of(child), 137);
    EXPECT_EQ(studio.executions(child), 0);
  });
}

TEST(Steering, ADestroyedParentKeepsItsFailureForAsLongAsItsChildIsRemembered) {
  Studio::test({.processors = 1, .settings = {.job_memory = 60s}}, [](Studio& studio) {
    const Capability destroyed = studio.submit(kFailsOnce);
    const Capability other = studio.submit([](Execution&) { return 3; });
    const Capability child = studio.submit(lasting(0s), {.frames = "1-6", .after = {destroyed, other}});
    EXPECT_EQ(studio.status_of(child), 125);
    destroy(studio, destroyed);
    EXPECT_CODE(studio.jobs().status(destroyed), Code::not_found);
    // Each skip makes the child young again, so it outlasts several sweeps of its parents.
    for (int round = 0; round < 5; ++round) {
      studio.sleep(30s);
      restart_leader(studio);
      if (round == 0) {
        EXPECT_EQ(must(studio.jobs().skip(other, "")), 1);
      }
      EXPECT_EQ(must(studio.jobs().skip(child, std::to_string(round + 1))), 1);
      EXPECT_EQ(must(studio.jobs().retry(child)), 0);
      EXPECT_EQ(state_of(studio, child), proto::CANCELLED);
    }
    EXPECT_EQ(studio.executions(child), 0);
  });
}

TEST(Steering, WithoutTheLocateGroupASkipIsRefusedOrReachesEveryDependant) {
  Studio::test({.servers = 9, .processors = 1}, [](Studio& studio) {
    const Capability parent = studio.submit(kFailsOnce);
    const Capability child = must(Jobs(studio.add_user("ann")).submit({{"true"}}, {.after = {parent}}));
    EXPECT_EQ(studio.status_of(child), 125);
    studio.sleep(20s);
    // The parent's owner has just been seen, and the child's has not.
    must(studio.jobs().pool());
    studio.cluster.kill(studio.cluster.leader(kLocateGroup));
    const Result<uint32_t> skipped = studio.jobs().skip(parent, "");
    studio.sleep(10s);
    EXPECT_EQ(state_of(studio, child), skipped ? proto::SUCCEEDED : proto::CANCELLED);
  });
}

TEST(Steering, ARemovedUsersJobsHaveEndedOnceTheRemovalReturnsAndNeverStartAgain) {
  Studio::test({.processors = 1}, [](Studio& studio) {
    Jobs theirs(studio.add_user("leaver"));
    const Capability parent = studio.submit(kFailsOnce);
    int runs = 0;
    const Command counted = studio.command([&](Execution&) { return ++runs; });
    const Capability cancelled = must(theirs.submit(counted, {.after = {parent}}));
    const Capability paused = must(theirs.submit(counted, {.paused = true}));
    must(theirs.submit(studio.command(lasting(1h))));
    EXPECT_EQ(studio.status_of(cancelled), 125);

    EXPECT_OK(must(Admin::of(studio.cluster.client())).remove_account("leaver"));
    EXPECT_EQ(studio.running(), 0);
    EXPECT_EQ(state_of(studio, paused), proto::KILLED);
    EXPECT_CODE(studio.jobs().retry(paused), Code::denied);
    EXPECT_EQ(must(studio.jobs().retry(parent)), 1);
    EXPECT_EQ(studio.status_of(cancelled), 137);
    EXPECT_EQ(runs, 0);
  });
}

TEST(Steering, AnOrderForTheLongestJobIsCarriedOutWhollyWheneverTheLeaderIsLost) {
  for (const uint64_t seed : seeds(6)) {
    Studio::test(seed, {.processors = 1}, [](Studio& studio) {
      const JobOptions longest{.frames = "1-100000", .paused = true};
      const Capability parent = studio.submit(lasting(0s), longest);
      JobOptions following = longest;
      following.after_frames = {parent};
      const Capability child = studio.submit(lasting(0s), following);
      studio.cluster.world().network().delay = 2ms;
      const auto amid_a_fault = [&](const std::function<void()>& order) {
        Threads orderer(studio.cluster.loop());
        orderer.spawn(order);
        studio.sleep(studio.random(40ms));
        restart_leader(studio);
        orderer.join();
      };
      amid_a_fault([&] { EXPECT_OK(studio.jobs().kill(parent)); });
      EXPECT_EQ(must(studio.jobs().status(parent)).counts(proto::KILLED), 100'000);
      EXPECT_EQ(studio.status_of(child), 125);
      amid_a_fault([&] { EXPECT_EQ(must(studio.jobs().retry(parent)), 100'000); });
      EXPECT_EQ(must(studio.jobs().status(child)).counts(proto::WAITING), 100'000);
      EXPECT_EQ(must(studio.jobs().status(parent)).counts(proto::WAITING), 100'000);
    });
  }
}

// The simulated cluster fails any test in which a server does too much in one step.
TEST(Steering, NoStepGrowsWithTheDependantsOrTheQueue) {
  Studio::test({.processors = 1}, [](Studio& studio) {
    const Capability parent = studio.submit(kFailsOnce, {.paused = true});
    std::vector<Capability> children(6000);
    must(parallel_for(studio.cluster.loop(), children.size(), 16, [&](size_t index) -> Result<void> {
      const JobOptions options{
          .frames = index < 20 ? "1-100000" : "1-240", .after = {parent}, .paused = true};
      children[index] = WICK_TRY(studio.jobs().submit({{"true"}}, options));
      return {};
    }));
    restart_leader(studio);
    EXPECT_OK(studio.jobs().resume(parent));
    EXPECT_EQ(studio.status_of(children.back()), 125);
    EXPECT_EQ(studio.status_of(children.front()), 125);
    EXPECT_EQ(must(studio.jobs().skip(parent, "")), 1);
    EXPECT_EQ(must(studio.jobs().pool()).unfinished_jobs(), children.size());
    restart_leader(studio);
    EXPECT_EQ(must(studio.jobs().status(children.front())).counts(proto::WAITING), 100'000);
  });
}

}  // namespace
}  // namespace wick::test
