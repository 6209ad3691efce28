// A large pool on a slow, lossy network. The times are virtual, so they count round trips and not this
// machine.
#include "run/studio.h"

namespace wick::test {
namespace {

constexpr Duration kRoundTrip = 3ms;

TEST(Scale, SevenHundredProcessorsStayBusyWithShortTasks) {
  const auto body = [](Studio& studio) {
    // Under open channels, which must not take the longer path for a queue.
    studio.cluster.world().network().delay = kRoundTrip / 2;
    studio.cluster.world().network().loss = 0.02;
    studio.sleep(3s);
    const Instant start = studio.now();
    const Capability job = studio.submit(lasting(1s), {.frames = "1-7000"});
    EXPECT_EQ(studio.status_of(job), 0);
    EXPECT_EQ(studio.executions(job), 7000);
    const double busy = 10.0s / (studio.now() - start);
    testing::Test::RecordProperty("busy", std::to_string(busy));
    EXPECT_GT(busy, 0.97);
  };
  Studio::test(1, {.servers = 5, .processors = 700, .slots = 1}, body);
}

TEST(Scale, AnIdleProcessorSendsAtMostFourPacketsASecond) {
  Studio::test({.processors = 1}, [](Studio& studio) {
    EXPECT_EQ(studio.status_of(studio.submit(lasting(1s))), 0);
    studio.sleep(10s);
    const int64_t& sent = studio.cluster.machine("p0").loop().counter("kernel_packets_sent_total");
    const int64_t before = sent;
    studio.sleep(100s);
    testing::Test::RecordProperty("packets", std::to_string(sent - before));
    EXPECT_GT(sent, before);
    EXPECT_LE(sent - before, 400);
  });
}

TEST(Scale, ALongChainOfJobsSurvivesAChangeOfLeaderAndIsCancelledAtOnce) {
  Studio::test({.processors = 1}, [](Studio& studio) {
    const Capability first = studio.submit(lasting(1h));
    Capability last = first;
    for (int link = 0; link < 5000; ++link) last = must(studio.jobs().submit({{"true"}}, {.after = {last}}));
    Threads waiter(studio.cluster.loop());
    waiter.spawn([&] { EXPECT_EQ(studio.status_of(last), 125); });
    studio.sleep(1s);
    studio.cluster.partition({studio.cluster.leader(kRunGroup)});
    EXPECT_OK(studio.jobs().kill(first));
    waiter.join();
    EXPECT_EQ(must(studio.jobs().skip(first, "")), 1);
    EXPECT_EQ(studio.status_of(last), 0);
  });
}

TEST(Scale, AJobCostsUnderFiveRoundTrips) {
  const auto body = [](Studio& studio) {
    Duration took{};
    for (int job = 0; job < 30; ++job) {
      const Instant start = studio.now();
      EXPECT_EQ(studio.status_of(studio.submit(lasting(0s))), 0);
      took = studio.now() - start;
    }
    testing::Test::RecordProperty("microseconds", std::to_string(took / 1us));
    EXPECT_LT(took, 5 * kRoundTrip);
  };
  Studio::test(1, {.processors = 2}, body, {.delay = kRoundTrip / 2});
}

TEST(Scale, AForegroundJobCostsFourRoundTripsThoughJobsAreRare) {
  constexpr Duration kLongTrip = 20ms;
  const auto body = [&](Studio& studio) {
    // Passes are the locate group's, and checking one costs nothing where it has the same leader.
    ASSERT_NE(studio.cluster.leader(kRunGroup), studio.cluster.leader(kLocateGroup));
    std::vector<double> trips;
    for (int job = 0; job < 30; ++job) {
      studio.sleep(studio.random(5s));
      const Instant start = studio.now();
      const Capability made = studio.submit(lasting(0s), {.foreground = true});
      EXPECT_EQ(studio.status_of(made), 0);
      trips.push_back((studio.now() - start) / (1.0 * kLongTrip));
    }
    std::ranges::sort(trips);
    testing::Test::RecordProperty("round_trips", std::to_string(trips[trips.size() / 2]));
    EXPECT_LT(trips[trips.size() / 2], 4.5);
  };
  Studio::test(1, {.servers = 5, .processors = 2}, body, {.delay = kLongTrip / 2});
}

}  // namespace
}  // namespace wick::test
