// The queue's count of graphics cards. Each simulated processor has 2, and 8 cores.
#include <gtest/gtest.h>

#include "run/studio.h"

namespace wick::test {
namespace {

Command with_gpus(Studio& studio, uint32_t gpus, Body body, uint32_t cores = 0) {
  Command command = studio.command(std::move(body));
  command.gpus = gpus;
  command.cores = cores;
  return command;
}

Capability submit(Studio& studio, uint32_t gpus, Body body, const JobOptions& options = {}) {
  return must(studio.jobs().submit(with_gpus(studio, gpus, std::move(body)), options));
}

void await_running(Studio& studio, size_t count) {
  ASSERT_TRUE(studio.cluster.eventually([&] { return studio.running() == count; }));
}

TEST(Gpus, NoProcessorIsGivenMoreThanItHasWhileLeadersChange) {
  Studio::test_seeds({.processors = 2, .slots = 8}, [](Studio& studio) {
    std::map<std::string, uint32_t> in_use;
    uint32_t most = 0;
    const Body counting = [&](Execution& run) {
      most = std::max(most, in_use[run.node] += run.process.plan().gpus());
      run.process.work_for(3s);
      in_use[run.node] -= run.process.plan().gpus();
      return 0;
    };
    const std::array jobs = {submit(studio, 1, counting, {.frames = "1-15"}),
                             submit(studio, 2, counting, {.frames = "1-6"}),
                             submit(studio, 1, counting, {.foreground = true})};
    for (int restarts = 0; restarts < 6; ++restarts) {
      studio.sleep(1s + studio.random(2s));
      studio.cluster.restart(studio.cluster.leader(kRunGroup));
      studio.cluster.wait_until_serving();
    }
    for (const Capability& job : jobs) EXPECT_EQ(studio.status_of(job), 0);
    EXPECT_EQ(most, 2);
  });
}

TEST(Gpus, AJobThatWaitsForOneSaysSoAndLeavesTheCoresToOthers) {
  Studio::test_seeds({.processors = 1, .slots = 4}, [](Studio& studio) {
    const Capability job = submit(studio, 1, lasting(1h), {.frames = "1-3"});
    await_running(studio, 2);
    EXPECT_EQ(must(studio.jobs().status(job)).why(), "waiting for a free GPU");
    EXPECT_EQ(must(studio.jobs().pool()).processors(0).gpus_reserved(), 2);
    EXPECT_EQ(studio.status_of(studio.submit(lasting(0s))), 0);
    EXPECT_CODE(studio.jobs().submit(with_gpus(studio, 3, lasting(0s))), Code::invalid);
  });
}

TEST(Gpus, SmallerTasksDoNotKeepALargeOneWaiting) {
  Studio::test_seeds({.processors = 1, .slots = 8}, [](Studio& studio) {
    const Body uneven = [&](Execution& run) { return run.exit_after(5s + studio.random(5s)); };
    submit(studio, 1, uneven, {.frames = "1-1000"});
    must(studio.jobs().submit(with_gpus(studio, 0, uneven, 2), {.frames = "1-1000"}));
    await_running(studio, 6);
    const Instant began = studio.now();
    EXPECT_EQ(
        studio.status_of(must(studio.jobs().submit(with_gpus(studio, 2, lasting(0s), 8), {.priority = 1}))),
        0);
    EXPECT_LT(studio.now(), began + 21s);
  });
}

TEST(Gpus, ARushStopsOnlyTheTaskWhoseCardItNeeds) {
  Studio::test_seeds({.processors = 1, .slots = 4}, [](Studio& studio) {
    int starts = 0;
    submit(studio, 1, [&](Execution& run) { return ++starts, run.exit_after(1h); }, {.frames = "1-2"});
    await_running(studio, 2);
    const Capability younger = studio.submit(lasting(1h), {.frames = "1-2"});
    await_running(studio, 4);
    const Capability shot = submit(studio, 1, lasting(1s));
    EXPECT_OK(studio.jobs().rush(sequence_of(shot.object), Rush::preempting));
    EXPECT_EQ(studio.status_of(shot), 0);
    await_running(studio, 4);
    EXPECT_EQ(starts, 3);
    EXPECT_EQ(studio.executions(younger), 2);
  });
}

TEST(Gpus, AJobThatAServiceKeepsOutHoldsNothing) {
  Studio::test_seeds({.processors = 1}, [](Studio& studio) {
    submit(studio, 1, lasting(2h), {.service = true});
    await_running(studio, 1);
    const Capability large = submit(studio, 2, lasting(0s));
    EXPECT_EQ(studio.status_of(submit(studio, 1, lasting(0s))), 0);
    EXPECT_EQ(must(studio.jobs().status(large)).why(), "waiting for 2 free GPUs");
  });
}

}  // namespace
}  // namespace wick::test
