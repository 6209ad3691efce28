// Steering a task that has ended on its processor, while the queue has not heard of that.
#include <gtest/gtest.h>

#include "run/studio.h"

namespace wick::test {
namespace {

TEST(UnheardEndings, NoKillOrSkipKeepsASuccessThatARetryHasOutdated) {
  for (const std::string_view orders : {"rk", "kr", "rs", "sr"}) {
    SCOPED_TRACE(orders);
    Studio::test({.processors = 1}, [&](Studio& studio) {
      const Capability render = studio.submit(lasting(0s), {.frames = "1"});
      const Capability comp = studio.submit(lasting(2s), {.frames = "1", .after = {render}});
      studio.sleep(1s);
      studio.cluster.partition({"p0"});
      studio.sleep(2s);
      Threads wranglers(studio.cluster.loop());
      for (const char order : orders) {
        wranglers.spawn([&, order] {
          if (order == 'r') must(studio.jobs().retry(render, "", {.succeeded = true, .dependants = true}));
          if (order == 'k') must(studio.jobs().kill(comp));
          if (order == 's') must(studio.jobs().skip(comp, "1"));
        });
        studio.sleep(500ms);
      }
      studio.cluster.world().heal();
      wranglers.join();
      studio.status_of(comp);
      ASSERT_EQ(studio.history(comp).at(0).ending().cause(), proto::Ending::EXITED);
      EXPECT_EQ(
          must(studio.jobs().status(comp)).counts(orders.contains('k') ? proto::KILLED : proto::SKIPPED), 1);
    });
  }
}

TEST(UnheardEndings, AKillDoesNotMakeALostTasksOutcomeKnown) {
  Studio::test({.processors = 1}, [](Studio& studio) {
    const Capability job = studio.submit(lasting(1min));
    studio.sleep(1s);
    studio.cluster.kill("p0");
    must(studio.jobs().kill(job));
    EXPECT_CODE(studio.jobs().result(job, studio.now() + 1min), Code::outcome_unknown);
  });
}

}  // namespace
}  // namespace wick::test
