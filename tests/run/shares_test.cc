// What one user asks for leaves room for the others, and is bounded on the nodes that hold it.
#include <gtest/gtest.h>

#include "client/jobs/jobs_calls.h"
#include "protocol/process_objects.h"
#include "protocol/run.wick.h"
#include "run/studio.h"
#include "wick/processes.h"

namespace wick::test {
namespace {

TEST(Shares, AQueueThatOneUserHasFilledStillTakesOthersJobs) {
  Studio::test({.processors = 1}, [](Studio& studio) {
    const Capability ended = studio.submit(lasting(0s));
    EXPECT_EQ(studio.status_of(ended), 0);
    for (int job = 0; job < 200; ++job)
      must(studio.jobs().submit({{"true"}}, {.frames = "1-100000", .paused = true}));
    EXPECT_CODE(studio.jobs().submit({{"true"}}), Code::no_space);
    EXPECT_CODE(studio.jobs().retry(ended, "", {.succeeded = true}), Code::no_space);
    Jobs ann(studio.add_user("ann"));
    EXPECT_EQ(must(ann.result(must(ann.submit({{"true"}})))).status, 0);
  });
}

TEST(Shares, AProcessorThatOneUserHasFilledStillTakesOthersProcessesAndSegments) {
  Studio::test({.processors = 1}, [](Studio& studio) {
    Processes greedy(studio.cluster.client());
    Processes ann(studio.add_user("ann"));
    for (int process = 0; process < 256; ++process) must(greedy.spawn("p0", {{"sleep", "600000"}}));
    EXPECT_CODE(greedy.spawn("p0", {{"true"}}), Code::no_space);
    EXPECT_OK(ann.spawn("p0", {{"true"}}));
    for (int segment = 0; segment < 4096; ++segment) must(greedy.create_segment("p0", 0));
    EXPECT_CODE(greedy.create_segment("p0", 0), Code::no_space);
    EXPECT_OK(ann.create_segment("p0", 1000));
  });
}

TEST(Shares, OneUsersWaitsLeaveRoomAtThePortForOthersCalls) {
  Studio::test({.processors = 1, .workstations = 3}, [](Studio& studio) {
    Jobs ann(studio.add_user("ann"));
    const Capability held = studio.submit(lasting(0s), {.paused = true});
    Threads workstations(studio.cluster.loop());
    for (const std::string& name : studio.cluster.names(Role::workstation)) {
      workstations.spawn([&, name] {
        studio.cluster.on(name, [&](Client& client) {
          Loop& loop = client.session.loop();
          proto::WaitRequest request;
          request.set_wait_ms(20'000);
          Threads waits(loop);
          for (int wait = 0; wait < 11'000; ++wait) {
            waits.spawn([&] {
              std::ignore = proto::RunStub(client.session.kernel()).wait(held, request, {loop.now() + 25s});
            });
            if (wait % 20 == 0) loop.sleep_for(2ms);
          }
          waits.join();
        });
      });
    }
    studio.sleep(3s);
    const Instant began = studio.now();
    EXPECT_EQ(must(ann.result(must(ann.submit({{"true"}})))).status, 0);
    EXPECT_LT(studio.now() - began, 1s);
    workstations.join();
  });
}

TEST(Shares, LargeOrdersArriveOverASlowLink) {
  Studio::test({.processors = 8, .slots = 1, .processors_per_machine = 8}, [](Studio& studio) {
    const Capability job = must(studio.jobs().submit(
        {.arguments = {"true"}, .input = std::string(1'000'000, 'x')}, {.frames = "1-16", .paused = true}));
    studio.cluster.world().network().link_bytes_per_second = 800'000;
    studio.cluster.world().network().link_queue_bytes = 64 << 10;
    EXPECT_OK(studio.jobs().resume(job));
    EXPECT_EQ(must(studio.jobs().result(job, studio.now() + 1min)).status, 0);
  });
}

TEST(Shares, HugeCommandsAreRefusedBeforeTheyAreSent) {
  Studio::test({.processors = 1}, [](Studio& studio) {
    const Command many{std::vector<std::string>(200'000, "x")};
    const Command long_output{.arguments = {"true"}, .outputs = {std::string(2 << 20, 'x')}};
    studio.cluster.machine("p0").pause();
    for (const std::string& server : studio.cluster.names(Role::server))
      studio.cluster.machine(server).pause();
    for (const Command& command : {many, long_output}) {
      EXPECT_CODE(studio.jobs().submit(command), Code::too_large);
      EXPECT_CODE(Processes(studio.cluster.client()).spawn("p0", command), Code::too_large);
    }
  });
}

TEST(Shares, AHugeRequestIsRefusedBeforeItIsParsed) {
  Studio::test({.processors = 1}, [](Studio& studio) {
    const Client& client = studio.cluster.client();
    proto::Submission submission;
    submission.set_name(std::string(3 << 20, 'x'));
    const auto refused = proto::RunStub(client.session.kernel())
                             .submit(client.login.run_pass, submission, must(via_run_group(client)));
    ASSERT_FALSE(refused);
    EXPECT_EQ(refused.error().message, "this request can have at most 2048 KiB");
  });
}

TEST(Shares, TheLogsOfEndedProcessesAreTrimmedWithoutAnotherSpawn) {
  Studio::test({.processors = 1}, [](Studio& studio) {
    Processes processes(studio.cluster.client());
    const Command talkative = studio.command([](Execution& run) {
      run.process.work_for(5s);
      run.process.print(std::string(kLogLimit, 'x'));
      return 0;
    });
    const Capability oldest = must(processes.spawn("p0", talkative));
    for (int more = 0; more < 16; ++more) must(processes.spawn("p0", talkative));
    studio.sleep(10s);
    EXPECT_CODE(processes.wait(oldest), Code::not_found);
  });
}

}  // namespace
}  // namespace wick::test
