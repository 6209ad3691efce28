#include "mount/freshness/reply_guard.h"

#include <gtest/gtest.h>

#include <thread>

#include "wick/linux_loop.h"

namespace wick::mount {
namespace {

struct ReplyGuardTest : testing::Test {
  Duration timeout() const { return std::chrono::seconds(seconds) + Duration(nanoseconds); }
  TimeoutField until(Instant fresh_until) { return {&seconds, &nanoseconds, fresh_until}; }

  std::unique_ptr<LinuxLoop> loop = LinuxLoop::create();
  uint64_t seconds = 0;
  uint32_t nanoseconds = 0;
};

TEST_F(ReplyGuardTest, GivesHalfOfTheLease) {
  // The guard may rightly withdraw any one timeout, if the machine is busy.
  Duration longest = {};
  for (int attempt = 0; attempt < 1000 && longest == 0s; ++attempt) {
    const Instant now = loop->now();
    const TimeoutField field = until(now + 400ms);
    const ReplyGuard guard({&field, 1}, now);
    longest = timeout();
  }
  EXPECT_EQ(longest, 200ms);
}

TEST_F(ReplyGuardTest, GivesNothingOfALeaseThatIsNearlyOver) {
  const Instant now = loop->now();
  const TimeoutField field = until(now + 50ms);
  const ReplyGuard guard({&field, 1}, now);
  EXPECT_EQ(timeout(), 0s);
}

TEST_F(ReplyGuardTest, WithdrawsTheTimeoutAfterAPauseBeforeItIsChosen) {
  const Instant before_pause = loop->now() - 300ms;
  const TimeoutField field = until(before_pause + 400ms);
  const ReplyGuard guard({&field, 1}, before_pause);
  EXPECT_EQ(timeout(), 0s);
}

TEST_F(ReplyGuardTest, WithdrawsTheTimeoutDuringAPauseBeforeItIsWritten) {
  const Instant now = loop->now();
  const TimeoutField field = until(now + 400ms);
  const ReplyGuard guard({&field, 1}, now);
  std::this_thread::sleep_for(100ms);
  EXPECT_EQ(timeout(), 0s);
}

TEST_F(ReplyGuardTest, LeavesWhatCannotChange) {
  const TimeoutField field = until(kNever);
  const ReplyGuard guard({&field, 1}, loop->now() - 1h);
  EXPECT_GT(timeout(), 1h);
}

}  // namespace
}  // namespace wick::mount
