// One link between a processor and a server is cut, in either direction.
#include "protocol/points.h"
#include "run/studio.h"
#include "wick/user_service.h"

namespace wick::test {
namespace {

void cut(Studio& studio, const std::string& processor, const std::string& server, bool outwards) {
  SimCluster& cluster = studio.cluster;
  cluster.world().cut_link(cluster.machine(outwards ? processor : server),
                           cluster.machine(outwards ? server : processor));
}

// It answers with its processor's name.
int serve(const Capability& run_pass, Execution& run) {
  Client gateway = run.process.client();
  gateway.login.run_pass = run_pass;
  Threads serving(gateway.session.loop());
  serving.spawn([&] {
    std::ignore =
        must(UserService::open(gateway, Secret{1}))->serve([&](uint64_t, Rights, uint16_t, const Bytes&) {
          return Bytes(run.node);
        });
  });
  return run.exit_after(1h);
}

void serve_beside_each_cut_link(bool with_bypasses) {
  for (const std::string server : {"s0", "s1", "s2"}) {
    for (const bool outwards : {false, true}) {
      SCOPED_TRACE(server + (outwards ? " is not reached" : " is not heard"));
      Studio::test_seeds({.processors = 2}, [&](Studio& studio) {
        if (!with_bypasses) studio.drop_bypasses();
        Client& client = studio.cluster.client();
        const Capability service = must(must(UserService::open(client, Secret{1}))->capability(1));
        const auto ask = [&](Duration timeout) {
          return call_handler(client.session.kernel(), service, 1, {}, studio.now() + timeout);
        };
        studio.submit(std::bind_front(serve, client.login.run_pass), {.service = true});
        studio.sleep(10s + studio.random(1s));
        cut(studio, std::string(must(ask(1s)).view()), server, outwards);
        studio.sleep(2s);
        EXPECT_OK(ask(3s));
        studio.sleep(20s);
        EXPECT_OK(ask(1s));
      });
    }
  }
}

TEST(CutProcessors, AServiceIsBackWithinFiveSecondsWhicheverLinkIsCut) { serve_beside_each_cut_link(true); }

TEST(CutProcessors, SoIsOneThatMustMoveForWantOfABypass) { serve_beside_each_cut_link(false); }

void run_tasks_beside_a_cut_link(bool with_bypasses) {
  Studio::test_seeds({.processors = 2}, [&](Studio& studio) {
    if (!with_bypasses) studio.drop_bypasses();
    studio.sleep(10s);
    GroupId group = kRunGroup + 1;
    while (studio.cluster.leader(group) == studio.cluster.leader(kRunGroup)) ++group;
    const auto call_the_group = [&](Execution& run) {
      const CallOptions options{studio.now() + 2s, Resend::harmless};
      const Capability at_group{.port = studio.cluster.keys().group_key(group).port};
      return run.process.client().session.kernel().trans(at_group, kWitnessOperation, {}, options) ? 0 : 1;
    };
    const auto failures_of_four = [&] {
      std::vector<Capability> jobs(4);
      for (Capability& job : jobs)
        job = studio.submit([&](Execution& run) { return run.exit_after(1s, call_the_group(run)); });
      return std::ranges::count_if(jobs, [&](const Capability& job) { return studio.status_of(job) != 0; });
    };
    cut(studio, "p0", studio.cluster.leader(group), true);
    // With no bypass, only a call shows that the link is cut.
    EXPECT_TRUE(failures_of_four() == 0 || !with_bypasses);
    studio.sleep(30s);
    EXPECT_EQ(failures_of_four(), 0);
    studio.cluster.world().heal();
    EXPECT_TRUE(
        studio.cluster.eventually([&] { return studio.processors_in(proto::ProcessorStatus::UP) == 2; }, 5s));
  });
}

TEST(CutProcessors, NoTaskFailsForWantOfALeader) { run_tasks_beside_a_cut_link(true); }

TEST(CutProcessors, OneThatCannotReachALeaderIsGivenNoTasksUntilItCan) { run_tasks_beside_a_cut_link(false); }

}  // namespace
}  // namespace wick::test
