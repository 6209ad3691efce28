// A task that is reported as failed has left its declared outputs as they were.
#include <gtest/gtest.h>

#include "client/connect/admin.h"
#include "run/studio.h"

namespace wick::test {
namespace {

TEST(Outputs, WhoseCommitGotNoAnswerLeaveTheOutcomeUnknown) {
  Studio::test({.processors = 1}, [](Studio& studio) {
    const Capability job = studio.submit([](Execution& run) {
      run.process.write_output([]() -> Result<void> { return fail(Code::outcome_unknown, "no answer"); });
      return 0;
    });
    EXPECT_CODE(studio.jobs().wait(job), Code::outcome_unknown);
  });
}

TEST(Outputs, ChangeOnlyIfTheLogHasBeenSaved) {
  Studio::test({.processors = 1}, [](Studio& studio) {
    Client user = studio.cluster.client();
    Admin admin = must(Admin::of(user));
    user.login.file_pass = must(admin.add_account("printer", {ObjectKind::file_pass})).at(0);
    for (const bool can_save : {true, false}) {
      if (!can_save) must(admin.remove_account("printer"));
      bool changed = false;
      const Command command = studio.command([&](Execution& run) {
        run.process.print(std::string(50'000, 'x'));
        run.process.write_output([&] {
          changed = true;
          return Result<void>();
        });
        return 0;
      });
      const JobResult result = must(studio.jobs().wait(must(Jobs(user).submit(command))));
      EXPECT_EQ(result.cause, can_save ? proto::Ending::EXITED : proto::Ending::NOT_SAVED);
      EXPECT_EQ(changed, can_save);
      EXPECT_EQ(result.out == std::string(50'000, 'x'), can_save);
    }
  });
}

}  // namespace
}  // namespace wick::test
