// Counted limits whose units the tasks of one processor share.
#include <gmock/gmock.h>

#include "run/studio.h"

namespace wick::test {
namespace {

using Names = std::vector<std::string>;

uint32_t running(Studio& studio, const Capability& job) {
  return must(studio.jobs().status(job)).counts(proto::RUNNING);
}
// A new cluster takes a moment to reach the protocol version.
void set_first_limit(Studio& studio, uint32_t count) {
  studio.sleep(3s);
  EXPECT_OK(studio.jobs().set_limit("nuke", count, true));
}
uint64_t in_use(Studio& studio) { return must(studio.jobs().pool()).limits(0).in_use(); }

TEST(MachineLimits, AreNeverExceededWhateverFails) {
  for (const uint64_t seed : seeds(8)) {
    std::map<std::string, std::multiset<int>> held;
    int most = 0;
    size_t most_tasks = 0;
    const auto count = [&] {
      int units = 0;
      size_t tasks = 0;
      for (const auto& [node, there] : held) {
        units += there.empty() ? 0 : *there.rbegin();
        tasks += there.size();
      }
      most = std::max(most, units);
      most_tasks = std::max(most_tasks, tasks);
    };
    const auto body = [&](Studio& studio) {
      set_first_limit(studio, 3);
      std::vector<Capability> jobs;
      for (const int units : {1, 2, 1}) {
        const auto holding = [&, units](Execution& run) {
          const auto own = held[run.node].insert(units);
          const Finally give_back([&] { held[run.node].erase(own); });
          count();
          return run.exit_after(studio.random(run.frame % 4 == 0 ? 90s : 5s));
        };
        jobs.push_back(studio.submit(holding, {.frames = "1-24", .retries = 100, .uses = {{"nuke", units}}}));
      }
      for (int fault = 0; fault < 8; ++fault) {
        const std::string processor = "p" + std::to_string(studio.cluster.loop().random_below(5));
        studio.sleep(1s);
        if (fault % 4 == 3) {
          studio.cluster.restart(processor);
        } else {
          studio.cluster.partition({processor});
        }
        studio.sleep(studio.random(20s));
        studio.cluster.restart(studio.cluster.leader(kRunGroup));
        studio.sleep(studio.random(50s));
        studio.cluster.world().heal();
      }
      for (const Capability& job : jobs) EXPECT_EQ(studio.status_of(job), 0);
      studio.sleep(40s);
      EXPECT_EQ(in_use(studio), 0);
      EXPECT_TRUE(must(studio.jobs().pool()).limits(0).per_machine());
    };
    Studio::test(seed, {.processors = 5, .slots = 4}, body, {.loss = 0.02});
    EXPECT_EQ(most, 3);
    EXPECT_EQ(most_tasks, 12);
  }
}

TEST(MachineLimits, TasksFillOneProcessorBeforeTheyTakeAnotherUnit) {
  Studio::test({.processors = 3, .slots = 4}, [](Studio& studio) {
    set_first_limit(studio, 2);
    const Capability first = studio.submit(lasting(1min), {.frames = "1-4", .uses = {{"nuke", 1}}});
    EXPECT_EQ(std::pair(running(studio, first), in_use(studio)), std::pair(4U, 1UL));
    const Capability second = studio.submit(lasting(1min), {.frames = "1-9", .uses = {{"nuke", 1}}});
    EXPECT_EQ(std::pair(running(studio, second), in_use(studio)), std::pair(4U, 2UL));
    EXPECT_EQ(must(studio.jobs().status(second)).why(),
              "waiting for room on a processor that holds units of its limits");
    EXPECT_EQ(studio.status_of(studio.submit(lasting(0s))), 0);
    EXPECT_OK(studio.jobs().set_limit("nuke", 2));
    EXPECT_EQ(in_use(studio), 8);
    EXPECT_EQ(studio.status_of(second), 0);
  });
}

TEST(MachineLimits, AUnitMovesToAJobThatNeedsAnotherProcessorAndALoweredLimitIsReached) {
  Studio::test({.processors = 3, .slots = 4}, [](Studio& studio) {
    EXPECT_OK(studio.jobs().tag("old", Names{"p0", "p1"}));
    EXPECT_OK(studio.jobs().tag("new", Names{"p2"}));
    set_first_limit(studio, 2);
    const auto uneven = [&](Execution& run) { return run.exit_after(1s + studio.random(1s)); };
    studio.submit(uneven, {.frames = "1-1000", .tags = {"old"}, .uses = {{"nuke", 1}}});
    const Capability other =
        must(Jobs(studio.add_user("ann")).submit({{"true"}}, {.tags = {"new"}, .uses = {{"nuke", 1}}}));
    EXPECT_OK(studio.jobs().result(other, studio.now() + 10s));
    studio.sleep(5s);
    EXPECT_EQ(in_use(studio), 2);
    EXPECT_OK(studio.jobs().set_limit("nuke", 1, true));
    studio.sleep(5s);
    EXPECT_EQ(in_use(studio), 1);
  });
}

TEST(MachineLimits, ARushStopsTasksOnlyWhereItCanHaveAUnit) {
  Studio::test({.processors = 3, .slots = 2}, [](Studio& studio) {
    set_first_limit(studio, 1);
    studio.submit(lasting(10min), {.frames = "1-6"});
    studio.sleep(1s);
    const Capability shot = studio.submit(lasting(20s), {.frames = "1-6", .uses = {{"nuke", 1}}});
    EXPECT_OK(studio.jobs().rush(sequence_of(shot.object), Rush::preempting));
    EXPECT_OK(studio.jobs().result(shot, studio.now() + 90s));
    EXPECT_EQ(studio.cluster.world().total("run_attempts_preempted_total"), 2);
  });
}

}  // namespace
}  // namespace wick::test
