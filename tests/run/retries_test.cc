// What a retry queues, and what is reported after one.
#include <gtest/gtest.h>

#include "protocol/run.wick.h"
#include "run/studio.h"

namespace wick::test {
namespace {

TEST(Retries, OneThatCanQueueNothingChangesNothing) {
  Studio::test({.processors = 1, .slots = 1}, [](Studio& studio) {
    int status = 1;
    const Capability job = studio.submit([&](Execution& run) { return run.frame == 2 ? status : 0; },
                                         {.frames = "1-4", .max_failures = 1});
    const Capability child = studio.submit(lasting(0s), {.after = {job}});
    EXPECT_NE(studio.status_of(child), 0);
    EXPECT_EQ(must(studio.jobs().retry(job, "1,3", {.succeeded = true})), 0);
    EXPECT_EQ(must(studio.jobs().retry(child)), 0);
    EXPECT_EQ(must(studio.jobs().status(job)).counts(proto::SUCCEEDED), 1);
    status = 0;
    EXPECT_EQ(must(studio.jobs().retry(job, "1-2", {.succeeded = true})), 2);
    EXPECT_EQ(studio.status_of(child), 0);

    status = 1;
    EXPECT_EQ(must(studio.jobs().retry(job, "2", {.succeeded = true})), 1);
    EXPECT_EQ(studio.status_of(job), 1);
    EXPECT_EQ(must(studio.jobs().retry(child, "", {.succeeded = true})), 0);
    EXPECT_EQ(studio.status_of(child), 0);
  });
}

TEST(Retries, DependantsAreTheCallersAndNotTheOwners) {
  Studio::test({.processors = 1}, [](Studio& studio) {
    const Client as_ann = studio.add_user("ann");
    const Client as_bob = studio.add_user("bob");
    Jobs ann(as_ann);
    Jobs bob(as_bob);
    const Capability render = must(ann.submit(studio.command(lasting(0s))));
    const Capability hers = must(ann.submit(studio.command(lasting(0s)), {.after = {render}}));
    const Capability his = must(bob.submit(studio.command(lasting(0s)), {.after = {render}}));
    EXPECT_EQ(studio.status_of(hers) + studio.status_of(his), 0);
    EXPECT_EQ(must(bob.retry(render, "", {.succeeded = true, .dependants = true})), 1);
    EXPECT_EQ(studio.status_of(hers) + studio.status_of(his), 0);
    EXPECT_EQ(studio.history(hers).size(), 1);
    EXPECT_EQ(studio.history(his).size(), 2);

    proto::JobChange of_last_release;
    of_last_release.set_action(proto::JobChange::REDO);
    of_last_release.set_dependants(true);
    const auto attempts_after_retry_by = [&](const Client& user) {
      SimCluster& cluster = studio.cluster;
      const auto session =
          must(Session::open(cluster.loop(), cluster.address(), {.pass = user.login.run_pass}));
      must(proto::RunStub(session->kernel()).change(render, of_last_release, {studio.now() + 30s}));
      EXPECT_EQ(studio.status_of(hers) + studio.status_of(his), 0);
      return std::vector{studio.history(hers).size(), studio.history(his).size()};
    };
    EXPECT_EQ(attempts_after_retry_by(as_bob), (std::vector<size_t>{1, 3}));
    EXPECT_EQ(attempts_after_retry_by(as_ann), (std::vector<size_t>{2, 3}));
  });
}

TEST(Retries, AFailureAfterALostAttemptDoesNotVouchForTheOutputs) {
  for (const bool has_outputs : {true, false}) {
    Studio::test({.processors = 2}, [&](Studio& studio) {
      Command command = studio.command([](Execution& run) {
        if (run.attempt > 1) return 7;
        run.process.write_output([]() -> Result<void> { return fail(Code::outcome_unknown, "no answer"); });
        return 0;
      });
      if (has_outputs) command.outputs = {"/output"};
      const Capability job = must(studio.jobs().submit(command, {.retries = 2}));
      if (has_outputs) {
        EXPECT_CODE(studio.jobs().wait(job), Code::outcome_unknown);
        EXPECT_EQ(must(studio.jobs().retry(job)), 1);
      }
      EXPECT_EQ(studio.status_of(job), 7);
    });
  }
}

}  // namespace
}  // namespace wick::test
