// A sound processor is not set aside for a job's own failures.
#include <gtest/gtest.h>

#include "run/studio.h"

namespace wick::test {
namespace {

size_t set_aside(Studio& studio) { return studio.processors_in(proto::ProcessorStatus::SET_ASIDE); }

TEST(Blame, AJobThatFailsAtRandomSetsNobodyAside) {
  for (const uint64_t seed : seeds(5)) {
    Studio::test(seed, {.processors = 12}, [](Studio& studio) {
      const auto flaky = [&](Execution& run) {
        return run.exit_after(studio.random(1s), static_cast<int>(studio.cluster.loop().random_below(2)));
      };
      EXPECT_EQ(studio.status_of(studio.submit(flaky, {.frames = "1-400", .retries = 40})), 0);
      EXPECT_EQ(set_aside(studio), 0);
    });
  }
}

TEST(Blame, AJobWhoseFirstAttemptsAllFailSetsNobodyAside) {
  Studio::test({.processors = 4}, [](Studio& studio) {
    const auto second_time = [](Execution& run) { return run.attempt == 1 ? 1 : 0; };
    EXPECT_EQ(studio.status_of(studio.submit(second_time, {.frames = "1-40", .retries = 1})), 0);
    EXPECT_EQ(set_aside(studio), 0);
  });
}

TEST(Blame, AMountThatNoSandboxCouldShowIsRefusedAtOnce) {
  Studio::test({.processors = 1}, [](Studio& studio) {
    const auto submit = [&](size_t size) {
      return studio.jobs().submit(
          {.arguments = {"true"}, .mounts = {{"/tmp/" + std::string(size, 'x'), "/"}}});
    };
    EXPECT_OK(submit(255));
    EXPECT_CODE(submit(256), Code::invalid);
  });
}

TEST(Blame, FramesWaitForAFullPoolRatherThanFailWhereTheyCannotStart) {
  for (const bool no_sandbox : {true, false}) {
    Studio::test({.processors = 2}, [&](Studio& studio) {
      EXPECT_OK(studio.jobs().drain("p1"));
      studio.submit(lasting(3min), {.frames = "1-2"});
      EXPECT_OK(studio.jobs().drain("p1", false));
      proto::Ending false_start;
      false_start.set_cause(proto::Ending::NOT_STARTED);
      false_start.set_no_sandbox(no_sandbox);
      const auto frame = [&](Execution& run) {
        if (run.node == "p1") run.process.end_as(false_start);
        return 0;
      };
      const Capability job = studio.submit(frame, {.frames = "1-20"});
      studio.sleep(5s);
      EXPECT_EQ(set_aside(studio), no_sandbox ? 1 : 0);
      EXPECT_EQ(studio.status_of(job), 0);
      EXPECT_EQ(set_aside(studio), 1);
    });
  }
}

TEST(Blame, AJobThatStartsNowhereFailsAndSetsNobodyAside) {
  Studio::test({.processors = 4}, [](Studio& studio) {
    proto::Ending false_start;
    false_start.set_cause(proto::Ending::NOT_STARTED);
    const auto frame = [&](Execution& run) { return run.process.end_as(false_start), 0; };
    EXPECT_EQ(studio.status_of(studio.submit(frame, {.frames = "1-8"})), 125);
    EXPECT_EQ(set_aside(studio), 0);
  });
}

TEST(Blame, OneUsersFailuresSetAsideAQuarterOfThePoolAtMost) {
  Studio::test({.processors = 8}, [](Studio& studio) {
    const auto choosy = [](Execution& run) { return run.node == "p0" ? run.exit_after(1s) : 1; };
    EXPECT_EQ(studio.status_of(studio.submit(choosy, {.frames = "1-100", .retries = 20})), 0);
    EXPECT_EQ(set_aside(studio), 2);
  });
}

TEST(Blame, FailuresCountOnlyIfNoSuccessCameBetweenThem) {
  for (const bool with_successes : {true, false}) {
    Studio::test({.processors = 2, .slots = 8}, [&](Studio& studio) {
      const auto on_p0 = [&](Body body) {
        EXPECT_OK(studio.jobs().drain("p1"));
        const Capability job = studio.submit(std::move(body), {.retries = 1});
        studio.sleep(100ms);
        EXPECT_OK(studio.jobs().drain("p1", false));
        studio.sleep(2s);
        return job;
      };
      Capability last;
      for (int round = 0; round < 3; ++round) {
        if (with_successes) on_p0(lasting(0s));
        last = on_p0(
            [](Execution& run) { return run.node == "p0" ? run.exit_after(1s, 1) : run.exit_after(1min); });
      }
      EXPECT_EQ(studio.status_of(last), 0);
      EXPECT_EQ(set_aside(studio), with_successes ? 0 : 1);
    });
  }
}

}  // namespace
}  // namespace wick::test
