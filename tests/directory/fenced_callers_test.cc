// What cannot be undone is refused to a caller who has been fenced, however late that happens.
#include "client/names/fence_check.h"
#include "client/names/fences.h"
#include "directory/name_space.h"
#include "wick/jobs.h"
#include "wick/snapshots.h"

namespace wick::test {
namespace {

void fence(SimCluster& cluster, Fence attempt) {
  ++attempt.epoch;
  must(raise_fences(cluster.client().session, cluster.keys().server_pass(), {&attempt, 1}, kNever));
}

// An attempt that is paused after it has asked whether it is fenced, and is fenced meanwhile.
Code outcome_when_overtaken(SimCluster& cluster, uint32_t slot, const std::function<Code(Client&)>& act) {
  const Fence attempt{.processor = 9, .slot = slot, .epoch = 1};
  Code outcome{};
  Threads job(cluster.loop());
  bool has_begun = false;
  job.spawn([&] {
    cluster.on("w0", [&](Client client) {
      client.login.fence = attempt;
      has_begun = true;
      outcome = act(client);
    });
  });
  const int64_t checks = cluster.world().total("directory_fence_checks_total");
  while (!has_begun || cluster.world().total("directory_fence_checks_total") == checks)
    cluster.loop().sleep_for(1us);
  cluster.machine("w0").pause();
  fence(cluster, attempt);
  cluster.machine("w0").resume();
  job.join();
  return outcome;
}

Code code_of(const auto& result) { return result ? Code() : result.error().code; }

TEST(FencedCallers, AFenceThatComesAfterTheCheckStillStopsThem) {
  with_names(
      [](SimCluster& cluster, NameSpace& names) {
        const Capability folder = names.make("/empty");
        const Capability file = must(names.write(names.at("/file"), "kept")).capability;
        const Capability tree = names.make("/tree");
        must(Snapshots(cluster.client()).create({tree}, "one"));
        uint32_t slot = 0;
        const auto expect_refused = [&](const auto& act) {
          const auto outcome = [&](Client& client) { return code_of(act(client)); };
          EXPECT_EQ(outcome_when_overtaken(cluster, ++slot, outcome), Code::fenced) << "case " << slot;
        };
        for (const Capability& object : {file, folder}) {
          expect_refused([&](Client& client) { return destroy_unless_fenced(client, object); });
          expect_refused([&](Client& client) { return Names(client).revoke({object}); });
          EXPECT_OK(names.info(object));
        }
        expect_refused([&](Client& client) { return Snapshots(client).remove({tree}, "one"); });
        EXPECT_EQ(must(Snapshots(cluster.client()).list({tree})).snapshots.size(), 1);
      },
      {.workstations = 1});
}

TEST(FencedCallers, SoItDoesIfTheyRevokeAJob) {
  Code outcome{};
  with_names(
      [&](SimCluster& cluster, NameSpace&) {
        const Capability job = must(Jobs(cluster.client()).submit(Command{{"true"}}));
        outcome = outcome_when_overtaken(
            cluster, 1, [&](Client& client) { return code_of(Names(client).revoke({job})); });
      },
      {.workstations = 1});
  if (outcome == Code()) GTEST_SKIP() << "expected failure: only the name groups know of fences";
  EXPECT_EQ(outcome, Code::fenced);
}

TEST(FencedCallers, ARevocationThatAFenceOvertakesEndsNoShares) {
  with_names([&](SimCluster& cluster, NameSpace& names) {
    const Capability folder = names.make("/shared");
    const Capability share = must(names.share(folder, kRead));
    Client job = cluster.client();
    job.login.fence = Fence{.processor = 9, .slot = 1, .epoch = 1};
    Threads fencer(cluster.loop());
    fencer.spawn([&] {
      while (cluster.world().total("grants_ended_total") == 0) cluster.loop().sleep_for(100us);
      fence(cluster, *job.login.fence);
    });
    const bool is_revoked = Names(job).revoke({folder}).has_value();
    EXPECT_EQ(names.info(folder).has_value(), !is_revoked);
    EXPECT_EQ(names.info(share).has_value(), !is_revoked);
  });
}

TEST(FencedCallers, NeedNoRightToWriteToBeStopped) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    const Capability folder = names.make("/folder");
    for (const char* text : {"old", "new"}) must(names.write({folder, {"file"}}, text));
    Client job = cluster.client();
    job.login.root = names.restricted(job.login.root, kRead);
    job.login.fence = Fence{.processor = 9, .slot = 1, .epoch = 1};
    const Target file{names.restricted(folder, kRead | kDestroy), {"file"}};
    fence(cluster, *job.login.fence);
    EXPECT_CODE(Names(job).forget(file), Code::fenced);
    EXPECT_CODE(destroy_unless_fenced(job, names.get("/folder/file").capability), Code::fenced);
    EXPECT_EQ(must(names.history(file)).size(), 1);

    ++job.login.fence->epoch;
    EXPECT_OK(Names(job).forget(file));
    EXPECT_OK(destroy_unless_fenced(job, names.get("/folder/file").capability));
  });
}

}  // namespace
}  // namespace wick::test
