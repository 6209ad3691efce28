// Which outputs a job's tasks are given.
#include <gmock/gmock.h>

#include "client/jobs/jobs_calls.h"
#include "protocol/run.wick.h"
#include "run/studio.h"

namespace wick::test {
namespace {

TEST(Outputs, TasksShareNoneAlthoughAnEarlierReleaseHasQueuedThemSo) {
  Studio::test({.processors = 1}, [](Studio& studio) {
    std::vector<std::string> declared;
    Command command = studio.command([&](Execution& run) {
      std::ranges::copy(run.process.plan().outputs(), std::back_inserter(declared));
      return 7;
    });
    command.outputs = {"/latest", "/f{frame}"};
    EXPECT_CODE(studio.jobs().submit(command, {.frames = "1-2"}), Code::invalid);

    const Client& client = studio.cluster.client();
    proto::Submission submission;
    *submission.mutable_process() = must(command.describe(client.login));
    submission.set_frames("1-2");
    submission.set_chunk(1);
    const auto queued = must(proto::RunStub(client.session.kernel())
                                 .submit(client.login.run_pass, submission, must(via_run_group(client))));
    EXPECT_EQ(studio.status_of(must(Capability::from_wire(queued.capability()))), 7);
    EXPECT_THAT(declared, testing::UnorderedElementsAre("/f1", "/f2"));
  });
}

}  // namespace
}  // namespace wick::test
