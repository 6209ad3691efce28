// Commands that somebody is waiting for, on a pool that is full of long frames.
#include <gtest/gtest.h>

#include "run/studio.h"

namespace wick::test {
namespace {

Capability fill(Studio& studio, size_t slots) {
  const Capability frames = studio.submit(lasting(10min), {.frames = "1-1000"});
  EXPECT_TRUE(studio.cluster.eventually([&] { return studio.running() == slots; }));
  return frames;
}

TEST(ExtraSlots, ACommandStartsAtOnceAndStopsNothing) {
  Studio::test_seeds({.processors = 40, .slots = 1}, [](Studio& studio) {
    const Capability frames = fill(studio, 40);
    EXPECT_OK(studio.jobs().tag("gpu", std::vector<std::string>{"p7"}));
    const Instant began = studio.now();
    EXPECT_EQ(studio.status_of(studio.submit(lasting(0s), {.foreground = true})), 0);
    const Body second_time = [](Execution& run) { return run.node == "p7" && run.attempt == 2 ? 0 : 1; };
    EXPECT_EQ(
        studio.status_of(studio.submit(second_time, {.retries = 1, .foreground = true, .tags = {"gpu"}})), 0);
    EXPECT_LT(studio.now(), began + 1s);
    EXPECT_EQ(studio.executions(frames), 40);
    EXPECT_EQ(studio.running(), 40);
  });
}

TEST(ExtraSlots, OtherJobsAndDrainedProcessorsHaveNone) {
  Studio::test_seeds({.processors = 1}, [](Studio& studio) {
    fill(studio, 2);
    EXPECT_OK(studio.jobs().set_limit("nuke", 5));
    studio.submit(lasting(1h));
    studio.submit(lasting(1h), {.frames = "1", .foreground = true});
    studio.submit(lasting(1h), {.paused = true, .foreground = true});
    studio.submit(lasting(1h), {.foreground = true, .tags = {"gpu"}});
    studio.submit(lasting(1h), {.foreground = true, .uses = {{"nuke", 1}}});
    Command reserving = studio.command(lasting(1h));
    reserving.cores = 1;
    must(studio.jobs().submit(reserving, {.foreground = true}));
    EXPECT_OK(studio.jobs().drain("p0"));
    const Capability plain = studio.submit(lasting(0s), {.foreground = true});
    studio.sleep(5s);
    EXPECT_EQ(studio.executions(plain), 0);
    EXPECT_OK(studio.jobs().drain("p0", false));
    studio.sleep(5s);
    EXPECT_EQ(studio.executions(plain), 1);
    EXPECT_EQ(studio.running(), 2);
  });
}

TEST(ExtraSlots, TheyAreBoundedForEachUserAndEachProcessorUnderAnyLeader) {
  Studio::test_seeds({.processors = 2}, [](Studio& studio) {
    const Capability frames = fill(studio, 4);
    for (size_t users = 1; users <= 5; ++users) {
      Jobs user(studio.add_user("user" + std::to_string(users)));
      for (int job = 0; job < 10; ++job) must(user.submit(studio.command(lasting(1h)), {.foreground = true}));
      if (users == 2) studio.cluster.restart(studio.cluster.leader(kRunGroup));
      studio.sleep(5s);
      EXPECT_EQ(studio.running(), 4 + std::min<size_t>(2 * users, 8));
    }
    // An ordinary slot that comes free is filled, however many extra ones are in use.
    EXPECT_OK(studio.jobs().skip(frames, "1"));
    studio.sleep(15s);
    EXPECT_EQ(studio.running(), 12);
  });
}

TEST(ExtraSlots, UsersWhoseCommandsCannotStartHideNobody) {
  Studio::test_seeds({.processors = 2}, [](Studio& studio) {
    fill(studio, 4);
    for (int user = 0; user < 40; ++user)
      must(Jobs(studio.add_user("user" + std::to_string(user)))
               .submit({{"true"}}, {.foreground = true, .tags = {"gpu"}}));
    const Instant began = studio.now();
    studio.submit(lasting(1h), {.foreground = true});
    EXPECT_EQ(studio.status_of(studio.submit(lasting(0s), {.foreground = true})), 0);
    EXPECT_LT(studio.now(), began + 1s);
  });
}

TEST(ExtraSlots, TheyAreChargedToTheirUser) {
  Studio::test_seeds({.processors = 2, .slots = 1}, [](Studio& studio) {
    const Capability frames = fill(studio, 2);
    Jobs ann(studio.add_user("ann"));
    for (int job = 0; job < 3; ++job) must(ann.submit(studio.command(lasting(1h)), {.foreground = true}));
    EXPECT_OK(studio.jobs().skip(frames, "1"));
    studio.sleep(15s);
    EXPECT_EQ(studio.executions(frames), 3);
  });
}

}  // namespace
}  // namespace wick::test
