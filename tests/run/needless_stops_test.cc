// Pre-emption and retries stop or repeat no task for nothing.
#include <gtest/gtest.h>

#include "run/studio.h"

namespace wick::test {
namespace {

using Names = std::vector<std::string>;

void rush(Studio& studio, const Capability& job, Rush how) {
  EXPECT_OK(studio.jobs().rush(sequence_of(job.object), how));
}

TEST(NeedlessStops, DependantsAreOnlyThoseMadeFromTheRetriedFrames) {
  Studio::test({.processors = 2}, [](Studio& studio) {
    const Capability plate = studio.submit(lasting(1min));
    const Capability render = studio.submit(lasting(1min), {.frames = "1-6"});
    const Capability comp =
        studio.submit(lasting(1s), {.frames = "1-6", .after = {plate}, .after_frames = {render}});
    const Capability grade = studio.submit(lasting(1s), {.frames = "1-6", .after_frames = {comp}});
    EXPECT_EQ(studio.status_of(grade), 0);
    EXPECT_OK(studio.jobs().retry(plate, "", {.succeeded = true}));
    EXPECT_OK(studio.jobs().retry(render, "5", {.succeeded = true}));
    EXPECT_OK(studio.jobs().retry(render, "2", {.succeeded = true, .dependants = true}));
    EXPECT_EQ(studio.status_of(grade), 0);
    EXPECT_EQ(studio.executions(comp), 7);
    EXPECT_EQ(studio.executions(grade), 7);
  });
}

TEST(NeedlessStops, ARushThatLacksMemoryStopsOnlyItsHolder) {
  Studio::test({.processors = 1, .slots = 4}, [](Studio& studio) {
    Command large = studio.command(lasting(1min));
    large.memory = must(studio.jobs().pool()).processors(0).memory();
    must(studio.jobs().submit(large, {}));
    studio.sleep(1s);
    const Capability younger = studio.submit(lasting(1min), {.frames = "1-2"});
    studio.sleep(1s);
    Command shot = studio.command(lasting(1s));
    shot.memory = large.memory;
    const Capability rushed = must(studio.jobs().submit(shot, {}));
    rush(studio, rushed, Rush::preempting);
    EXPECT_OK(studio.jobs().result(rushed, studio.now() + 30s));
    EXPECT_EQ(studio.status_of(younger), 0);
    EXPECT_EQ(studio.executions(younger), 2);
  });
}

TEST(NeedlessStops, NoSlotIsClearedForAJobWhoseUnitsAreKeptForALaterRush) {
  Studio::test({.processors = 1, .slots = 2}, [](Studio& studio) {
    EXPECT_OK(studio.jobs().set_limit("nuke", 2));
    const Capability holder = studio.submit(lasting(1min), {.uses = {{"nuke", 1}}});
    const Capability bystander = studio.submit(lasting(2min));
    studio.sleep(1s);
    const Capability small = studio.submit(lasting(1s), {.paused = true, .uses = {{"nuke", 1}}});
    rush(studio, small, Rush::preempting);
    rush(studio, studio.submit(lasting(1s), {.uses = {{"nuke", 2}}}), Rush::ahead);
    EXPECT_OK(studio.jobs().resume(small));
    studio.sleep(50s);
    EXPECT_EQ(studio.executions(bystander), 1);
    EXPECT_EQ(studio.executions(holder), 1);
    EXPECT_EQ(studio.status_of(small), 0);
  });
}

// The victim on the paused processor is the slower to go.
TEST(NeedlessStops, AVictimDoesNotStartAgainWhileAnotherIsStillEnding) {
  for (const std::string slow : {"p0", "p1"}) {
    Studio::test({.processors = 2, .slots = 1}, [&](Studio& studio) {
      EXPECT_OK(studio.jobs().set_limit("nuke", 1));
      EXPECT_OK(studio.jobs().tag("cpu", Names{"p0"}));
      EXPECT_OK(studio.jobs().tag("gpu", Names{"p1"}));
      const Capability licensed = studio.submit(lasting(1min), {.tags = {"cpu"}, .uses = {{"nuke", 1}}});
      const Capability plain = studio.submit(lasting(1min), {.tags = {"gpu"}});
      const Capability shot = studio.submit(lasting(1s), {.tags = {"gpu"}, .uses = {{"nuke", 1}}});
      studio.sleep(1s);
      studio.cluster.machine(slow).pause();
      rush(studio, shot, Rush::preempting);
      studio.sleep(1s);
      studio.cluster.machine(slow).resume();
      EXPECT_EQ(studio.status_of(shot), 0);
      EXPECT_EQ(studio.status_of(licensed) + studio.status_of(plain), 0);
      EXPECT_EQ(studio.executions(licensed), 2);
      EXPECT_EQ(studio.executions(plain), 2);
    });
  }
}

}  // namespace
}  // namespace wick::test
