// How long a machine waits to know that its clock has not stopped.
#include "client/leases/leases.h"
#include "protocol/safety_times.h"
#include "run/studio.h"
#include "wick/names.h"

namespace wick::test {
namespace {

class ClockChecks : public testing::TestWithParam<uint64_t> {};

// The claim bridges the restart, so the new servers count as witnesses only after the longest lease.
TEST_P(ClockChecks, AGrantThatCameLateDoesNotLengthenTheWaitAfterARestart) {
  SimCluster cluster(GetParam());
  cluster.run([&] {
    cluster.on("w0", [&](Client& client) {
      Loop& loop = client.session.loop();
      Kernel& kernel = client.session.kernel();
      Leases& leases = client.session.leases();
      const GroupId group = group_of(client.login.root.object);
      proto::LeaseRequest request;
      proto::Grant grant;
      grant.set_life(1);
      grant.set_duration(kCacheLease.count());
      const Leases::Ticket overtaken = leases.ask(group, request);
      loop.sleep_for(20s);
      EXPECT_TRUE(leases.accept(leases.ask(group, request), grant));
      EXPECT_TRUE(leases.accept(overtaken, grant));

      const auto claim = must(Names(client).reserve({client.login.root, {"f"}}));
      for (const std::string& server : cluster.names(Role::server)) cluster.restart(server);
      must(Names(client).mkdir({client.login.root, {"e"}}));
      EXPECT_TRUE(kernel.verify_clock(loop.now() + 5s));
    });
  });
}

TEST_P(ClockChecks, AServiceStaysWhileItsProcessorWaitsForNewServersAsWitnesses) {
  Studio::test(GetParam(), {.processors = 2}, [](Studio& studio) {
    SimCluster& cluster = studio.cluster;
    std::string node;
    const Capability service = studio.submit(
        [&](Execution& run) {
          node = run.node;
          return run.exit_after(1h);
        },
        {.service = true});
    ASSERT_TRUE(cluster.eventually([&] { return !node.empty(); }));
    cluster.on(std::string(node), [&](Client& client) {
      // With a claim's 2 s the wait only just outlasts the run service's patience, and only at times.
      Loop& loop = client.session.loop();
      client.session.kernel().rely_on_clock(cluster.login().root.port, loop.now(), loop.now() + 5s);
      for (const std::string& server : cluster.names(Role::server)) cluster.restart(server);
      loop.sleep_for(15s);
    });
    EXPECT_EQ(studio.executions(service), 1);
  });
}

INSTANTIATE_TEST_SUITE_P(Seeds, ClockChecks, testing::ValuesIn(seeds(3)));

}  // namespace
}  // namespace wick::test
