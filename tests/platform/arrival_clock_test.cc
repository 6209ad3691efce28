// Waits in a socket, as read from a wall clock that may be wrong.
#include "platform/linux/arrival_clock.h"

#include <gtest/gtest.h>

namespace wick {
namespace {

TEST(ArrivalClock, GivesTrueWaitsAgainAfterOneDatagramUnderAnyClock) {
  ArrivalClock clock;
  const auto since_empty = [] { return Duration(3s); };
  for (const Duration skew : {0h, 5h, -5h, 0h}) {
    EXPECT_EQ(clock.waited(skew, since_empty), 0ns);
    for (const Duration wait : {2000ms, 1ms, 0ms}) EXPECT_EQ(clock.waited(skew + wait, since_empty), wait);
  }
}

}  // namespace
}  // namespace wick
