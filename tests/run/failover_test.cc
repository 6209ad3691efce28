// What the loss of the queue's leader costs those who are waiting for jobs. Times are virtual.
#include "run/studio.h"
#include "wick/service.h"

namespace wick::test {
namespace {

class QueueFailover : public testing::TestWithParam<uint64_t> {};

TEST_P(QueueFailover, AJobThatEndsJustAfterItIsReportedWithin350Milliseconds) {
  const Shape shape{.servers = 5, .processors = 2, .server_cores = GetParam() % 2 == 0 ? 4U : 1U};
  const auto lose_leader = [](Studio& studio) {
    studio.sleep(2s);
    bool ending = false;
    const Capability job = studio.submit([&](Execution& run) {
      while (!ending) run.process.work_for(1ms);
      return 7;
    });
    Threads waiting(studio.cluster.loop());
    waiting.spawn([&] { EXPECT_EQ(studio.status_of(job), 7); });
    studio.sleep(2s + studio.random(1s));
    studio.cluster.machine(studio.cluster.leader(kRunGroup)).pause();
    const Instant lost = studio.now();
    ending = true;
    waiting.join();
    EXPECT_LE((studio.now() - lost) / 1ms, 350);
    EXPECT_EQ(studio.executions(job), 1);
  };
  Studio::test(GetParam(), shape, lose_leader, {.loss = 0.02});
}

// A destroy commits twice, and the hand-over comes between the two commits of some.
TEST_P(QueueFailover, ADestroyThatGivesADefiniteErrorHasKilledNothing) {
  const auto stop_leader = [](Studio& studio) {
    SimCluster& cluster = studio.cluster;
    studio.sleep(5s);
    const std::string leader = cluster.leader(kRunGroup);
    cluster.on("w0", [](Client& client) { EXPECT_OK(Jobs(client).pool()); });
    studio.drop_bypasses();
    for (const std::string& server : cluster.names(Role::server))
      if (server != leader) cluster.world().cut_link(cluster.machine("w0"), cluster.machine(server));
    size_t refused = 0;
    const auto destroy_one = [&] {
      const Capability job = studio.submit(lasting(0s), {.paused = true});
      Result<void> destroyed;
      cluster.on("w0", [&](Client& client) {
        destroyed = object::destroy(client.session.kernel(), job, client.session.loop().now() + 1s);
      });
      if (destroyed || destroyed.error().code == Code::outcome_unknown) return;
      ++refused;
      EXPECT_EQ(must(studio.jobs().status(job)).counts(proto::WAITING), 1) << destroyed.error().message;
    };
    Threads callers(cluster.loop());
    callers.spawn([&] { cluster.on(leader, [&](Client&) { cluster.node(leader)->leave(); }); });
    for (; cluster.leader_now(kRunGroup) == leader; studio.sleep(2ms)) callers.spawn(destroy_one);
    callers.join();
    EXPECT_GT(refused, 0U);
  };
  Studio::test(GetParam(), {}, stop_leader, {.delay = 5ms});
}

TEST(QueueFailoverInALargePool, TheFewFreeProcessorsAreFoundWithoutWaitingForTheirPulses) {
  Studio::test({.servers = 5, .processors = 200, .slots = 1}, [](Studio& studio) {
    for (int job = 0; job < 190; ++job) studio.submit(lasting(1h));
    studio.sleep(3s);
    ASSERT_EQ(studio.running(), 190);
    studio.cluster.kill(studio.cluster.leader(kRunGroup));
    const Instant lost = studio.now();
    for (int job = 0; job < 10; ++job) studio.submit(lasting(1h));
    studio.sleep(lost + 450ms - studio.now());
    EXPECT_EQ(studio.running(), 200);
  });
}

TEST(QueueFailoverInALargePool, TheSuccessorDoesNotCallEveryBusyProcessorAtOnce) {
  Studio::test({.servers = 5, .processors = 200, .slots = 4}, [](Studio& studio) {
    studio.submit(lasting(1h), {.frames = "1-800"});
    studio.sleep(3s);
    ASSERT_EQ(studio.running(), 800);
    const auto orders = [&] {
      int64_t sum = 0;
      for (const std::string& name : studio.cluster.names(Role::processor))
        sum += studio.cluster.machine(name).loop().counter("kernel_requests_total");
      return sum;
    };
    const int64_t before = orders();
    studio.cluster.kill(studio.cluster.leader(kRunGroup));
    studio.sleep(500ms);
    EXPECT_LT(orders() - before, 400);
    studio.sleep(2s);
    EXPECT_GE(orders() - before, 800);
    EXPECT_EQ(studio.running(), 800);
  });
}

INSTANTIATE_TEST_SUITE_P(Seeds, QueueFailover, testing::ValuesIn(seeds(8)));

}  // namespace
}  // namespace wick::test
