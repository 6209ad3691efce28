// A service never ends by itself, so the run service must not wait for that.
#include <gtest/gtest.h>

#include "directory/name_space.h"
#include "run/studio.h"
#include "servers/run/pool.h"

namespace wick::test {
namespace {

Capability submit(Studio& studio, Body body, uint32_t cores, const JobOptions& options) {
  Command command = studio.command(std::move(body));
  command.cores = cores;
  return must(studio.jobs().submit(command, options));
}

TEST(BesideServices, ALargeJobWaitsForAProcessorThatCanEmpty) {
  Studio::test({.processors = 2, .slots = 4}, [](Studio& studio) {
    submit(studio, lasting(1h), 4, {.service = true});
    // The service's processor starts the fewest of these, which makes it look the emptiest.
    const auto uneven = [&](Execution& run) { return run.exit_after(1s + studio.random(1s)); };
    const Capability small = submit(studio, uneven, 2, {.frames = "1-1000"});
    studio.sleep(12s);
    const Capability large = submit(studio, lasting(1s), 7, {.priority = 10});
    EXPECT_OK(studio.jobs().result(large, studio.now() + 10s));
    EXPECT_GT(must(studio.jobs().status(small)).counts(proto::WAITING), 0);
  });
}

bool large_job_runs_beside_a_service_that_lasts(const std::vector<Duration>& lives, uint32_t task_cores = 1,
                                                Duration patience = 130s) {
  bool ran = false;
  Studio::test({.processors = 2, .slots = 4}, [&](Studio& studio) {
    const auto uneven = [&](Execution& run) { return run.exit_after(1min + studio.random(1min)); };
    submit(studio, uneven, task_cores, {.frames = "1-1000"});
    const auto live = [&](Execution& run) { return run.exit_after(lives[run.attempt % lives.size()]); };
    submit(studio, live, 2, {.service = true});
    studio.sleep(1s);
    const Capability large = submit(studio, lasting(1s), 7, {.priority = 10});
    ran = studio.jobs().result(large, studio.now() + patience).has_value();
  });
  return ran;
}

TEST(BesideServices, OneThatKeepsEndingDoesNotChaseTheHoldAway) {
  EXPECT_TRUE(large_job_runs_beside_a_service_that_lasts({6s}));
}

TEST(BesideServices, NorDoesOneThatLastsALittleLonger) {
  EXPECT_TRUE(large_job_runs_beside_a_service_that_lasts({12s}));
}

// The service must first wait for a task to end, and then the job for a processor to empty.
TEST(BesideServices, NorDoesOneThatPausesNowAndThen) {
  EXPECT_TRUE(large_job_runs_beside_a_service_that_lasts({12s, 1s}, 2, 5min));
}

TEST(BesideServices, NoProcessorIsLeftToEmptyForOneThatHasNoPlace) {
  Studio::test({.processors = 1}, [](Studio& studio) {
    for (uint32_t count = 0; count < run::kMaxServices; ++count)
      studio.submit(lasting(1h), {.service = true});
    submit(studio, lasting(1h), 1, {.service = true});
    EXPECT_OK(studio.jobs().result(studio.submit(lasting(1s)), studio.now() + 15s));
  });
}

TEST(BesideServices, NoUnitsAreKeptForAJobThatNeedsTheirsToo) {
  Studio::test({.processors = 2}, [](Studio& studio) {
    EXPECT_OK(studio.jobs().set_limit("nuke", 4));
    const Capability service = studio.submit(lasting(1h), {.uses = {{"nuke", 1}}, .service = true});
    studio.sleep(12s);
    const Capability large = studio.submit(lasting(1s), {.uses = {{"nuke", 4}}});
    const auto uneven = [&](Execution& run) { return run.exit_after(1s + studio.random(1s)); };
    const Capability small = studio.submit(uneven, {.frames = "1-3", .uses = {{"nuke", 1}}});
    EXPECT_OK(studio.jobs().result(small, studio.now() + 10s));
    // Once the service has gone they are kept again.
    studio.submit(uneven, {.frames = "1-1000", .uses = {{"nuke", 1}}});
    EXPECT_OK(studio.jobs().kill(service));
    EXPECT_OK(studio.jobs().result(large, studio.now() + 10s));
  });
}

TEST(BesideServices, ThoseThatKeepEndingHoldUpNoOther) {
  Studio::test({.processors = 4}, [](Studio& studio) {
    for (int count = 0; count < 40; ++count) studio.submit(lasting(0s), {.service = true});
    // All are now in a pause of 16 s.
    studio.sleep(20s);
    const Capability sound = studio.submit(lasting(1h), {.service = true});
    EXPECT_TRUE(studio.cluster.eventually([&] { return studio.executions(sound) == 1; }, 1s));
  });
}

TEST(BesideServices, NoneMayDeclareAnOutput) {
  Studio::test({.processors = 1}, [](Studio& studio) {
    Command command = studio.command(lasting(1h));
    command.outputs = {"state"};
    EXPECT_CODE(studio.jobs().submit(command, {.service = true}), Code::invalid);
  });
}

TEST(BesideServices, DrainingStopsOnlyAsManyAsFitElsewhere) {
  Studio::test({.processors = 2}, [](Studio& studio) {
    // Two of these fill a processor.
    const auto serve = [&](const std::vector<std::string>& tags) {
      submit(studio, lasting(1h), 4, {.tags = tags, .service = true});
    };
    EXPECT_OK(studio.jobs().tag("disk", std::vector<std::string>{"p1"}));
    serve({"disk"});
    EXPECT_OK(studio.jobs().drain("p1"));
    serve({});
    serve({});
    ASSERT_TRUE(studio.cluster.eventually([&] { return studio.running() == 3; }));
    EXPECT_OK(studio.jobs().drain("p1", false));
    EXPECT_OK(studio.jobs().drain("p0"));
    studio.sleep(20s);
    EXPECT_EQ(studio.running(), 3);
    EXPECT_EQ(studio.cluster.world().total("run_attempts_total"), 4);
  });
}

// The small service fits on both other processors, and the large one only on `roomy`.
bool draining_p1_keeps_all_running(const std::string& tight, const std::string& roomy) {
  size_t running = 0;
  Studio::test({.processors = 3}, [&](Studio& studio) {
    for (const std::string& name : {tight, roomy}) EXPECT_OK(studio.jobs().tag(name, std::vector{name}));
    submit(studio, lasting(1h), 4, {.tags = {tight}, .service = true});
    submit(studio, lasting(1h), 1, {.tags = {roomy}});
    for (const std::string& name : {tight, roomy}) EXPECT_OK(studio.jobs().drain(name));
    for (const uint32_t cores : {2, 6}) submit(studio, lasting(1h), cores, {.service = true});
    ASSERT_TRUE(studio.cluster.eventually([&] { return studio.running() == 4; }));
    for (const std::string& name : {tight, roomy}) EXPECT_OK(studio.jobs().drain(name, false));
    EXPECT_OK(studio.jobs().drain("p1"));
    studio.sleep(20s);
    running = studio.running();
  });
  return running == 4;
}

TEST(BesideServices, NorDoesItStrandOneOfAnotherSize) {
  EXPECT_TRUE(draining_p1_keeps_all_running("p0", "p2"));
  EXPECT_TRUE(draining_p1_keeps_all_running("p2", "p0"));
}

TEST(BesideServices, OneThatWasFencedStartsAgainAlthoughTheLeaderIsLostMeanwhile) {
  Studio::test({.processors = 2}, [](Studio& studio) {
    std::string node;
    Client stale = studio.cluster.client();
    const auto serve = [&](Execution& run) {
      if (run.attempt == 1) {
        node = run.node;
        stale.login = run.process.client().login;
      }
      return run.exit_after(1h);
    };
    const Capability service = studio.submit(serve, {.service = true});
    ASSERT_TRUE(studio.cluster.eventually([&] { return !node.empty(); }));
    // With this delay the first refusal arrives well before the leader can have recorded the loss.
    studio.cluster.world().network().delay = 20ms;
    studio.cluster.machine(node).pause();
    NameSpace names(stale);
    bool fenced = false;
    Threads probes(studio.cluster.loop());
    ASSERT_TRUE(studio.cluster.eventually([&] {
      probes.spawn([&] {
        const auto saved = names.write(names.at("/state"), "");
        fenced |= !saved && saved.error().code == Code::fenced;
      });
      return fenced;
    }));
    studio.cluster.kill(studio.cluster.leader(kRunGroup));
    studio.cluster.machine(node).resume();
    EXPECT_TRUE(studio.cluster.eventually([&] { return studio.executions(service) == 2; }, 5s));
    EXPECT_TRUE(studio.cluster.eventually([&] { return studio.running() == 1; }));
  });
}

}  // namespace
}  // namespace wick::test
