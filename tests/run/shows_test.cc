// The pool is divided between shows by weight, and then between their users.
#include <gtest/gtest.h>

#include "run/studio.h"

namespace wick::test {
namespace {

// Keeps the pool wanted, and counts each job's running frames.
class Renders {
 public:
  explicit Renders(Studio& studio) : studio_(studio) {}

  void add(const Client& user, const std::string& show) {
    const Body frame = [](Execution& run) { return run.exit_after(5s + run.frame % 7 * 300ms); };
    jobs.push_back(must(Jobs(user).submit(studio_.command(frame), {.frames = "1-5000", .show = show})));
  }

  std::vector<uint32_t> once_settled() {
    studio_.sleep(20s);
    std::vector<uint32_t> running;
    for (const proto::JobStatus& job : must(studio_.jobs().list(jobs.size(), false, true)))
      running.insert(running.begin(), job.counts(proto::RUNNING));
    return running;
  }

  std::vector<Capability> jobs;

 private:
  Studio& studio_;
};

using Counts = std::vector<uint32_t>;

TEST(Shows, WeightsDecideHoweverManyUsersEachHasAndIdleSharesAreLent) {
  Studio::test_seeds({.processors = 4, .slots = 4}, [](Studio& studio) {
    Renders renders(studio);
    for (const char* user : {"a", "b", "c", "d"}) renders.add(studio.add_user(user), "crowd");
    renders.add(studio.add_user("e"), "solo");
    EXPECT_OK(studio.jobs().set_share("crowd", 1));
    EXPECT_OK(studio.jobs().set_share("solo", 1));
    EXPECT_EQ(renders.once_settled(), (Counts{2, 2, 2, 2, 8}));
    EXPECT_OK(studio.jobs().set_share("solo", 3));
    studio.cluster.restart(studio.cluster.leader(kRunGroup));
    EXPECT_EQ(renders.once_settled(), (Counts{1, 1, 1, 1, 12}));
    EXPECT_OK(studio.jobs().set_share("solo", std::nullopt));
    EXPECT_EQ(renders.once_settled(), (Counts{2, 2, 2, 2, 8}));
    EXPECT_OK(studio.jobs().set_share("crowd", 0));
    EXPECT_EQ(renders.once_settled(), (Counts{0, 0, 0, 0, 16}));
    EXPECT_OK(studio.jobs().pause(renders.jobs.back()));
    EXPECT_EQ(renders.once_settled(), (Counts{4, 4, 4, 4, 0}));

    for (const Capability& job : renders.jobs) EXPECT_OK(studio.jobs().kill(job));
    const proto::PoolStatus pool = must(studio.jobs().pool());
    EXPECT_EQ(pool.shares_size(), 2);
    for (const proto::ShareStatus& share : pool.shares()) EXPECT_EQ(share.cores_in_use(), 0);
  });
}

TEST(Shows, AUserGainsNothingByInventingThem) {
  Studio::test_seeds({.processors = 4, .slots = 4}, [](Studio& studio) {
    Renders renders(studio);
    const Client greedy = studio.add_user("greedy");
    for (const char* show : {"a", "b", "c"}) renders.add(greedy, show);
    renders.add(studio.add_user("ann"), "");
    EXPECT_CODE(Jobs(greedy).set_share("a", 9), Code::denied);
    EXPECT_CODE(studio.jobs().set_share("", 9), Code::invalid);
    EXPECT_EQ(renders.once_settled(), (Counts{8, 0, 0, 8}));
  });
}

}  // namespace
}  // namespace wick::test
