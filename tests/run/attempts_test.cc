// What a running attempt leaves behind when its job is revoked, its processor given up or its input cut off.
#include <gmock/gmock.h>

#include "protocol/safety_times.h"
#include "run/studio.h"
#include "servers/catalogue/file_table.h"
#include "wick/processes.h"

namespace wick::test {
namespace {

TEST(Attempts, RevokingAJobRevokesItsProcesses) {
  Studio::test({.processors = 2}, [](Studio& studio) {
    Processes processes(studio.cluster.client());
    const Capability job = studio.submit(lasting(1min), {.frames = "1-2"});
    studio.sleep(1s);
    const std::vector<Capability> before = must(studio.jobs().processes(job));
    ASSERT_EQ(before.size(), 2);
    const Capability renewed =
        must(object::revoke(studio.cluster.client().session.kernel(), job, studio.now() + 10s));
    for (const Capability& process : before) EXPECT_CODE(processes.signal(process, 9), Code::bad_capability);
    studio.cluster.partition({studio.cluster.leader(kRunGroup)});
    studio.sleep(3s);
    const std::vector<Capability> after = must(studio.jobs().processes(renewed));
    ASSERT_EQ(after.size(), 2);
    for (const Capability& process : after) EXPECT_OK(processes.resume(process));
    EXPECT_EQ(studio.status_of(renewed), 0);
    EXPECT_EQ(studio.executions(job), 2);
  });
}

uint64_t stored_files(SimCluster& cluster) {
  uint64_t count = 0;
  for (GroupId group = kFirstNameGroup; group < kFoundedGroups; ++group) {
    const std::string leader = cluster.leader(group);
    cluster.on(leader, [&](Client&) {
      EXPECT_OK(cluster.server(leader)->context().replicas.group(group).read([&](View& view) {
        const proto::HolderTotals totals = files::holder_totals(view);
        for (const proto::HolderTotal& total : totals.totals()) count += total.files();
        return Result<void>();
      }));
    });
  }
  return count;
}

TEST(Attempts, TheLogsOfOneThatWasGivenUpAreDestroyed) {
  Studio::test({.processors = 2}, [](Studio& studio) {
    studio.cluster.world().network().delay = 5ms;
    std::string node;
    const Capability job = studio.submit([&](Execution& run) {
      node = run.node;
      run.process.print(std::string(100'000, 'x'));
      return 0;
    });
    while (node.empty() || stored_files(studio.cluster) == 0) studio.sleep(1ms);
    // It hears that its log is saved, but cannot report.
    studio.cluster.partition({node}, true);
    studio.sleep(30s);
    EXPECT_EQ(studio.history(job).at(0).ending().cause(), proto::Ending::LOST);
    studio.cluster.partition({});
    studio.sleep(kHoldGrace + 25s);  // The grace of a file that nobody keeps.
    EXPECT_EQ(stored_files(studio.cluster), 0);
  });
}

TEST(Attempts, NoLogLeaksWheneverTheProcessorOrTheLeaderDies) {
  Studio::test({.processors = 1, .settings = {.job_memory = 10s}}, [](Studio& studio) {
    SimCluster& cluster = studio.cluster;
    const std::string log(100'000, 'x');
    for (int step = 0; step < 60; ++step) {
      Signal exiting(cluster.loop());
      const Capability job = studio.submit([&](Execution& run) {
        run.process.work_for(100ms);
        run.process.print(log);
        exiting.notify_all();
        return 0;
      });
      const std::string leader = cluster.leader(kRunGroup);
      exiting.wait();
      studio.sleep(step * 150us);
      if (step % 2 == 0) cluster.restart(leader);
      cluster.restart("p0");
      const Result<JobResult> result = studio.jobs().wait(job);
      EXPECT_TRUE(result ? result->out == log : result.error().code == Code::outcome_unknown);
      ASSERT_TRUE(cluster.wait_until_serving());
    }
    studio.sleep(2min);
    EXPECT_GT(cluster.world().total("files_reclaimed_total"), 0);
    EXPECT_EQ(stored_files(cluster), 0);
  });
}

TEST(Attempts, ACommandThatReadsAbandonedInputIsKilledAndOneThatIgnoresItIsNot) {
  Studio::test({.processors = 2}, [](Studio& studio) {
    const Capability reader =
        must(studio.jobs().submit({.arguments = {"cat"}, .input = "start", .input_open = true}, {}));
    const Capability sleeper =
        must(studio.jobs().submit({.arguments = {"sleep", "600000"}, .input_open = true}, {}));
    const JobResult result = must(studio.jobs().result(reader, studio.now() + 5min));
    EXPECT_EQ(result.cause, proto::Ending::KILLED);
    EXPECT_THAT(result.reason, testing::HasSubstr("input"));
    EXPECT_EQ(studio.status_of(sleeper), 0);
  });
}

TEST(Attempts, InputMayBeSilentForAsLongAsItsSourceIsThere) {
  Studio::test({.processors = 1}, [](Studio& studio) {
    const Capability job = must(studio.jobs().submit({.arguments = {"cat"}, .input_open = true}, {}));
    std::string out;
    const OutputSink sink = [&](const proto::Attempt&, Stream, std::string_view bytes) -> Result<void> {
      out += bytes;
      return {};
    };
    const InputSource slow = [&](uint64_t offset) -> Result<std::string> {
      studio.sleep(10min);
      return offset == 0 ? "late" : "";
    };
    EXPECT_EQ(must(studio.jobs().follow(job, sink, kNever, slow)).status, 0);
    EXPECT_EQ(out, "late");
  });
}

}  // namespace
}  // namespace wick::test
