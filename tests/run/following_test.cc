// One who follows a job gets all its output, and can give it input, whatever holds either side up.
#include <gtest/gtest.h>

#include <set>

#include "protocol/process.wick.h"
#include "protocol/process_objects.h"
#include "run/studio.h"
#include "wick/processes.h"

namespace wick::test {
namespace {

TEST(Following, OutputGoesOnAfterTheProcessorWasOutOfReach) {
  Studio::test({.processors = 1}, [](Studio& studio) {
    const Capability job = studio.submit([](Execution& run) {
      run.process.print("live");
      return run.exit_after(1min);
    });
    ASSERT_TRUE(studio.cluster.eventually([&] { return studio.running() == 1; }));
    studio.sleep(100ms);
    studio.cluster.machine("p0").pause();
    std::string seen;
    Threads follower(studio.cluster.loop());
    follower.spawn([&] {
      EXPECT_OK(studio.jobs().follow(job, [&](const proto::Attempt&, Stream, std::string_view bytes) {
        seen += bytes;
        return Result<void>();
      }));
    });
    studio.sleep(5s);
    studio.cluster.machine("p0").resume();
    EXPECT_TRUE(studio.cluster.eventually([&] { return seen == "live"; }, 30s));
    follower.join();
  });
}

// The details of the first page's last tasks reach into the second page, which is listed only afterwards.
TEST(Following, ATaskThatEndsBetweenTwoPagesIsNotPassedOver) {
  Studio::test({.processors = 1, .slots = 32}, [](Studio& studio) {
    bool may_end = false;
    const Capability job = studio.submit(
        [&](Execution& run) {
          while (run.frame == 4097 && !may_end) run.process.work_for(10ms);
          if (run.frame == 4096 || run.frame == 4097) run.process.print("x");
          return 0;
        },
        {.frames = "1-4100", .paused = true});
    // This shifts the batches of details against the pages.
    ASSERT_OK(studio.jobs().skip(job, "1"));
    ASSERT_OK(studio.jobs().resume(job));
    const auto succeeded = [&] { return must(studio.jobs().status(job)).counts(proto::SUCCEEDED); };
    ASSERT_TRUE(studio.cluster.eventually([&] { return succeeded() == 4098; }));
    std::set<std::string> frames;
    EXPECT_OK(studio.jobs().follow(job, [&](const proto::Attempt& attempt, Stream, std::string_view) {
      frames.insert(attempt.frames());
      may_end = true;
      studio.cluster.eventually([&] { return succeeded() == 4099; });
      return Result<void>();
    }));
    EXPECT_EQ(frames.size(), 2);
  });
}

TEST(Following, AFrameThatIsDoneAgainIsShownAgain) {
  Studio::test({.processors = 1}, [](Studio& studio) {
    const Capability job = studio.submit(
        [](Execution& run) {
          run.process.print("x");
          return run.exit_after(run.frame == 1 ? 0s : 10s);
        },
        {.frames = "1-2"});
    Threads wrangler(studio.cluster.loop());
    wrangler.spawn([&] {
      studio.sleep(5s);
      EXPECT_OK(studio.jobs().retry(job, "1", {.succeeded = true}));
    });
    std::string seen;
    EXPECT_OK(studio.jobs().follow(job, [&](const proto::Attempt&, Stream, std::string_view bytes) {
      seen += bytes;
      return Result<void>();
    }));
    EXPECT_EQ(seen, "xxx");
  });
}

TEST(Following, InputThatIsNotReadIsNotKeptForEver) {
  Studio::test({.processors = 1}, [](Studio& studio) {
    Command command = studio.command(lasting(1h));
    command.input_open = true;
    const Capability process = must(Processes(studio.cluster.client()).spawn("p0", command));
    proto::Input input;
    input.set_data(std::string(256 << 10, 'x'));
    const Instant deadline = studio.now() + 2 * kLongestInputWait;
    EXPECT_CODE(
        proto::ProcessStub(studio.cluster.client().session.kernel()).write_input(process, input, {deadline}),
        Code::timeout);
    EXPECT_LT(studio.now(), deadline);
  });
}

}  // namespace
}  // namespace wick::test
