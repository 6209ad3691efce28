// A job's own limits on its running tasks and on its failures.
#include <gtest/gtest.h>

#include "run/studio.h"

namespace wick::test {
namespace {

uint32_t count(Studio& studio, const Capability& job, proto::Progress state) {
  return must(studio.jobs().status(job)).counts(state);
}

TEST(Caps, NoMoreThanMaxRunningRunEvenUnderANewLeader) {
  Studio::test_seeds({.processors = 4}, [](Studio& studio) {
    size_t most = 0;
    const Body frame = [&](Execution& run) {
      most = std::max(most, studio.running());
      return run.exit_after(10s);
    };
    const Capability job = studio.submit(frame, {.frames = "1-12", .max_running = 3});
    EXPECT_EQ(must(studio.jobs().status(job)).why(), "it has reached --max-running 3");
    studio.cluster.restart(studio.cluster.leader(kRunGroup));
    EXPECT_EQ(studio.status_of(job), 0);
    EXPECT_EQ(most, 3);
    EXPECT_EQ(studio.executions(job), 12);
  });
}

TEST(Caps, ARushStopsNoMoreTasksThanItMayRun) {
  Studio::test_seeds({.processors = 2}, [](Studio& studio) {
    const Capability bulk = studio.submit(lasting(1min), {.frames = "1-4"});
    ASSERT_TRUE(studio.cluster.eventually([&] { return studio.running() == 4; }));
    const Capability shot = studio.submit(lasting(2s), {.frames = "1-4", .max_running = 1});
    EXPECT_OK(studio.jobs().rush(sequence_of(shot.object), Rush::preempting));
    EXPECT_EQ(studio.status_of(bulk), 0);
    EXPECT_EQ(studio.executions(bulk), 5);
  });
}

TEST(Caps, ABrokenJobStopsAndARetryBringsItsOtherFramesBack) {
  Studio::test_seeds({.processors = 1, .slots = 1}, [](Studio& studio) {
    int status = 7;
    const Capability job = studio.submit([&](Execution&) { return status; },
                                         {.frames = "1-50", .retries = 1, .paused = true, .max_failures = 3});
    const Capability child = studio.submit(lasting(0s), {.frames = "1-50", .after_frames = {job}});
    EXPECT_OK(studio.jobs().resume(job));
    EXPECT_EQ(studio.status_of(job), 7);
    EXPECT_NE(studio.status_of(child), 0);
    EXPECT_EQ(studio.executions(job), 6);
    EXPECT_EQ(count(studio, job, proto::CANCELLED), 47);
    EXPECT_EQ(must(studio.jobs().status(job)).why(), "it has reached --max-failures 3");

    studio.cluster.restart(studio.cluster.leader(kRunGroup));
    status = 0;
    EXPECT_OK(studio.jobs().retry(job, "1-3"));
    EXPECT_EQ(studio.status_of(child), 0);
    EXPECT_EQ(count(studio, job, proto::SUCCEEDED), 50);
  });
}

TEST(Caps, AJobOfManySlicesStopsAtOnceAndComesBackWhole) {
  Studio::test_seeds({.processors = 1, .slots = 1}, [](Studio& studio) {
    const Capability gate = studio.submit(lasting(0s), {.frames = "1-90000", .paused = true});
    const Capability job = studio.submit([](Execution& run) { return run.exit_after(5s, 7); },
                                         {.frames = "1-91000", .after_frames = {gate}, .max_failures = 1});
    const Capability child = studio.submit(lasting(0s), {.frames = "80000", .after_frames = {job}});
    EXPECT_EQ(studio.status_of(job), 7);
    EXPECT_NE(studio.status_of(child), 0);
    EXPECT_EQ(studio.executions(job), 1);
    EXPECT_OK(studio.jobs().skip(job, "90001-91000"));
    EXPECT_EQ(count(studio, job, proto::WAITING), 90'000);
    EXPECT_EQ(count(studio, child, proto::WAITING), 1);
  });
}

}  // namespace
}  // namespace wick::test
