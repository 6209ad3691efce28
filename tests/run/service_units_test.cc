// A service holds a limit's last unit, which it must neither share with its successor nor keep from it.
#include "protocol/safety_times.h"
#include "run/studio.h"

namespace wick::test {
namespace {

// Notes when each attempt ran, and on which node.
struct Holder {
  explicit Holder(Studio& studio) {
    studio.sleep(3s);  // The cluster must speak the newest protocol.
    EXPECT_OK(studio.jobs().set_limit("nuke", 1));
    const auto hold = [this, &studio](Execution& run) {
      runs.push_back({run.node, studio.now(), studio.now()});
      for (const size_t index = runs.size() - 1;; run.process.work_for(10ms)) runs[index].last = studio.now();
      return 0;
    };
    studio.submit(hold, {.uses = {{"nuke", 1}}, .service = true});
    studio.sleep(12s);
  }

  struct Run {
    std::string node;
    Instant first;
    Instant last;
  };
  std::vector<Run> runs;
};

void check_move(const std::function<void(Studio&, const std::string& node)>& fault, Duration at_most) {
  for (const uint64_t seed : seeds(4)) {
    Studio::test(seed, {.processors = 2}, [&](Studio& studio) {
      Holder holder(studio);
      studio.sleep(seed % 4 * 70ms);
      ASSERT_EQ(holder.runs.size(), 1U);
      const Instant lost = studio.now();
      fault(studio, holder.runs[0].node);
      studio.sleep(50s);
      ASSERT_EQ(holder.runs.size(), 2U);
      EXPECT_LT(holder.runs[0].last, holder.runs[1].first);
      EXPECT_LT(holder.runs[1].first - lost, at_most);
      for (const char* node : {"p0", "p1"}) studio.cluster.kill(node);
    });
  }
}

// What is left of 5 s is for the program's start and the port's lease.
constexpr Duration kSoon = 5s - kPortLease - 1s;

TEST(ServiceUnits, ComeFreeSoonAfterItsProcessorDies) {
  check_move([](Studio& studio, const std::string& node) { studio.cluster.kill(node); }, kSoon);
}

TEST(ServiceUnits, ComeFreeSoonAfterItsProcessorIsCutOffButNotBeforeItHasEnded) {
  check_move([](Studio& studio, const std::string& node) { studio.cluster.partition({node}); }, kSoon);
}

TEST(ServiceUnits, AreNotSharedIfTheLeaderChangesJustThen) {
  const auto fault = [](Studio& studio, const std::string& node) {
    studio.cluster.partition({node});
    studio.cluster.kill(studio.cluster.leader(kRunGroup));
  };
  check_move(fault, 5s);
}

TEST(ServiceUnits, OutlastAChangeOfLeader) {
  Studio::test_seeds({.processors = 2}, [](Studio& studio) {
    Holder holder(studio);
    studio.cluster.kill(studio.cluster.leader(kRunGroup));
    studio.sleep(20s);
    ASSERT_EQ(holder.runs.size(), 1U);
    EXPECT_GT(holder.runs[0].last, studio.now() - 1s);
    for (const char* node : {"p0", "p1"}) studio.cluster.kill(node);
  });
}

}  // namespace
}  // namespace wick::test
