#include "mount/fuse/idle_cores.h"

#include <gtest/gtest.h>

namespace wick::mount {
namespace {

TEST(IdleCores, FollowTheLatestPeriod) {
  IdleCores idle;
  const Instant start(1h);
  idle.note(start, 20h);
  EXPECT_FALSE(idle.has_plenty(32, 32));
  EXPECT_FALSE(idle.wants_reading(start + 5ms));
  idle.note(start + 1s, 20h + 14s);
  EXPECT_TRUE(idle.has_plenty(32, 32));
  EXPECT_FALSE(idle.has_plenty(16, 32)) << "the idle ones may all be forbidden";
  idle.note(start + 2s, 20h + 14s + 900ms);
  EXPECT_FALSE(idle.has_plenty(32, 32));
  EXPECT_FALSE(idle.has_plenty(2, 2));
}

}  // namespace
}  // namespace wick::mount
