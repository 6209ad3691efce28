// The stacks of a burst are given up once they have gone unused.
#include "platform/fiber.h"

#include <gtest/gtest.h>

namespace wick {
namespace {

void run_at_once(int count) {
  std::vector<Fiber*> fibers(count);
  for (Fiber*& fiber : fibers) fiber = &Fiber::take([](void*) noexcept {}, nullptr);
  for (Fiber* fiber : fibers) EXPECT_TRUE(fiber->resume());
}

TEST(Fibers, StacksStayWhileTheyAreNeededAndNoLonger) {
  run_at_once(1000);
  const auto go_on_with = [](int count) {
    for (int period = 0; period < 12; ++period) {
      Fiber::take_spare();
      run_at_once(count);
    }
    Fiber::take_spare();
  };
  go_on_with(1000);
  EXPECT_GE(Fiber::count(), 1000);
  go_on_with(10);
  EXPECT_LT(Fiber::count(), 200);
}

TEST(Fibers, TheStacksOfABacklogGoLittleByLittle) {
  run_at_once(3000);
  EXPECT_GT(Fiber::count(), 2900);
  for (int round = 0; round < 1000; ++round) run_at_once(100);
  EXPECT_LT(Fiber::count(), 2200);
}

}  // namespace
}  // namespace wick
