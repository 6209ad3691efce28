// The totals of what each show and user has used.
#include <gtest/gtest.h>

#include "run/studio.h"

namespace wick::test {
namespace {

TEST(Usage, EachAttemptCountsOnceUnderChangingLeadersAndOutlivesItsJob) {
  Studio::test_seeds({.processors = 2}, [](Studio& studio) {
    Jobs ann(studio.add_user("ann"));
    Command wide = studio.command(lasting(10s));
    wide.cores = 2;
    const Capability hers = must(ann.submit(wide, {.frames = "1-3", .show = "advert"}));
    EXPECT_EQ(studio.status_of(hers), 0);
    const Capability job = studio.submit(
        [](Execution& run) { return run.exit_after(100ms, run.attempt == 1 && run.frame == 9 ? 1 : 0); },
        {.frames = "1-400", .retries = 1, .show = "dragons"});
    for (int change = 0; change < 3; ++change) {
      studio.sleep(1s + studio.random(1s));
      studio.cluster.restart(studio.cluster.leader(kRunGroup));
    }
    EXPECT_EQ(studio.status_of(job), 0);
    for (const Capability& each : {hers, job})
      EXPECT_OK(object::destroy(studio.cluster.client().session.kernel(), each, kNever));
    studio.sleep(10s);

    const std::vector<PoolUsage> all = must(studio.jobs().usage());
    ASSERT_EQ(all.size(), 2);
    EXPECT_EQ(std::tie(all[0].show, all[0].user, all[0].attempts), std::tuple("advert", "ann", 3U));
    EXPECT_NEAR(all[0].core_seconds, 60, 1);
    EXPECT_EQ(std::tie(all[1].show, all[1].user, all[1].attempts), std::tuple("dragons", "admin", 401U));
    const std::vector<PoolUsage> own = must(ann.usage({.by = "show"}));
    ASSERT_EQ(own.size(), 1);
    EXPECT_EQ(own[0].attempts, 3);
  });
}

TEST(Usage, InventedShowsMakeFewRowsAndEveryPageIsCounted) {
  Studio::test_seeds({.processors = 2}, [](Studio& studio) {
    for (const char* name : {"a", "b", "c", "d", "e"}) {
      Jobs user(studio.add_user(name));
      for (int show = 0; show < 70; ++show)
        must(user.result(must(user.submit({{"true"}}, {.show = std::to_string(show)}))));
      EXPECT_EQ(must(user.usage()).size(), 65);
    }
    const std::vector<PoolUsage> all = must(studio.jobs().usage({.by = "user"}));
    EXPECT_EQ(std::ranges::count(all, 70U, &PoolUsage::attempts), 5);
  });
}

TEST(Usage, EarlierHoursAreLeftOut) {
  SimCluster cluster(1, {.servers = 1, .processors = 1, .workstations = 0});
  const auto body = [&] {
    Jobs jobs(cluster.client());
    must(jobs.result(must(jobs.submit({{"true"}}))));
    cluster.loop().sleep_for(62min);
    must(jobs.result(must(jobs.submit({{"true"}}))));
    EXPECT_EQ(must(jobs.usage({.since = 1min})).at(0).attempts, 1);
    EXPECT_EQ(must(jobs.usage({.since = 63min})).at(0).attempts, 2);
  };
  cluster.run(body, 2h);
}

}  // namespace
}  // namespace wick::test
