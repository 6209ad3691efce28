#include <fcntl.h>
#include <gmock/gmock.h>

#include <atomic>
#include <deque>
#include <latch>
#include <thread>

#include "platform/both_forms.h"
#include "platform/encoding.h"
#include "platform/linux/descriptor.h"
#include "platform/socket.h"

namespace wick {
namespace {

using testing::ElementsAre;

WICK_ON_BOTH_FORMS(LoopTest);

TEST_P(LoopTest, TimersFireInOrderOfTheirLastSetting) {
  run([](Loop& loop) {
    const Instant start = loop.now();
    std::vector<Instant> settings(500);
    std::vector<Instant> fired;
    std::deque<Timer> timers;
    for (const Instant& when : settings) timers.emplace_back(loop, [&] { fired.push_back(when); });
    for (int step = 0; step < 5000; ++step) {
      const size_t i = loop.random_below(timers.size());
      timers[i].start(settings[i] = start + loop.random_below(5000) * 1us);
      if (step % 3 == 0) timers[i].stop();
    }
    const size_t running = std::ranges::count_if(timers, &Timer::running);
    loop.sleep_until(start + 5ms);
    EXPECT_GE(loop.now(), start + 5ms);
    EXPECT_EQ(fired.size(), running);
    EXPECT_TRUE(std::ranges::is_sorted(fired));
  });
}

TEST_P(LoopTest, AnIdleTimerFiresAfterTheReadyThreads) {
  run([](Loop& loop) {
    std::vector<int> order;
    Timer idle(loop, [&] { order.push_back(2); });
    Threads threads(loop);
    idle.start_when_idle();
    threads.spawn([&] { order.push_back(1); });
    loop.yield();
    EXPECT_THAT(order, ElementsAre(1, 2));
  });
}

TEST_P(LoopTest, BusyThreadsAndTimersStarveNothing) {
  run([](Loop& loop) {
    Signal ball(loop);
    Timer overdue(loop, [&] { overdue.start(Instant()); });
    overdue.start(Instant());
    Threads players(loop);
    for (int i = 0; i < 2; ++i) {
      players.spawn([&] {
        for (;; ball.wait()) ball.notify_all();
      });
    }
    EXPECT_FALSE(players.join(loop.now() + 200us));
  });
}

TEST_P(LoopTest, SendManyArrivesAsSeparateDatagrams) {
  run([](Loop& loop) {
    const auto sender = loop.bind({kLoopback, 0}).value();
    const auto receiver = loop.bind({kLoopback, 0}).value();
    EXPECT_EQ(loop.bind(receiver->address()).error().code, Code::exists);
    std::vector<std::string> got;
    Signal arrived(loop);
    receiver->set_receiver([&](Address from, std::span<uint8_t> datagram) {
      EXPECT_EQ(from, sender->address());
      got.emplace_back(view_of(datagram));
      arrived.notify_all();
    });
    sender->send_many(receiver->address(), as_octets("aaabbbc"), 3);
    sender->send(receiver->address(), as_octets("last"));
    arrived.wait_for([&] { return got.size() == 4; }, loop.now() + 10s);
    EXPECT_THAT(got, ElementsAre("aaa", "bbb", "c", "last"));
  });
}

TEST(LinuxLoopTest, AFavouredSenderPassesAFullSocket) {
  const auto loop = LinuxLoop::create();
  loop->run([&] {
    const auto crowd = loop->bind({kLoopback, 0}).value();
    const auto peer = loop->bind({kLoopback, 0}).value();
    const auto receiver = loop->bind({kLoopback, 0}).value();
    receiver->favour(std::array{Address{kLoopback, 1}, peer->address()});
    EXPECT_EQ(loop->bind(receiver->address()).error().code, Code::exists);
    int ahead = 0;
    std::optional<Duration> waited;
    Signal arrived(*loop);
    receiver->set_receiver([&](Address from, std::span<uint8_t> /*datagram*/) {
      if (from == peer->address()) waited = receiver->waited();
      if (!waited) ++ahead;
      arrived.notify_all();
    });
    for (int i = 0; i < 50'000; ++i) crowd->send(receiver->address(), as_octets("crowd"));
    peer->send(receiver->address(), as_octets("peer"));
    usleep(5000);
    ASSERT_TRUE(arrived.wait_for([&] { return waited.has_value(); }, loop->now() + 10s));
    EXPECT_LE(ahead, 256);
    EXPECT_GE(*waited, 5ms);
  });
}

TEST(LinuxLoopTest, ManyOffloadedWorksWaitAtOnce) {
  const auto loop = LinuxLoop::create();
  std::latch all_here(100);
  loop->run([&] {
    EXPECT_TRUE(parallel_for(*loop, 100, 100, [&](size_t) -> Result<void> {
      loop->offload([&] { all_here.arrive_and_wait(); });
      return {};
    }));
  });
}

TEST(LinuxLoopTest, CancellingWaitsForOffloadedWork) {
  const auto loop = LinuxLoop::create();
  loop->run([&] {
    std::atomic<int> stage = 0;
    Threads threads(*loop);
    threads.spawn([&] {
      loop->offload([&] {
        stage = 1;
        std::this_thread::sleep_for(20ms);
        stage = 2;
      });
    });
    while (stage == 0) loop->yield();
    threads.cancel();
    EXPECT_EQ(stage, 2);
  });
}

TEST(LinuxLoopTest, EveryPostedTaskRuns) {
  const auto loop = LinuxLoop::create();
  loop->run([&] {
    int count = 0;
    Signal counted(*loop);
    const std::jthread poster([&] {
      for (int i = 0; i < 10'000; ++i) {
        loop->post([&] {
          ++count;
          counted.notify_all();
        });
      }
    });
    EXPECT_TRUE(counted.wait_for([&] { return count == 10'000; }, loop->now() + 60s));
  });
}

TEST(LinuxLoopTest, WaitsForDescriptors) {
  const auto loop = LinuxLoop::create();
  loop->run([&] {
    std::array<int, 2> ends{};
    ASSERT_EQ(pipe2(ends.data(), O_CLOEXEC), 0);
    const Descriptor in(ends[0]);
    Descriptor out(ends[1]);
    EXPECT_FALSE(loop->wait_readable(in.get(), loop->now() + 1ms));
    EXPECT_TRUE(loop->wait_writable(out.get()));
    Threads readers(*loop);
    for (int i = 0; i < 2; ++i) readers.spawn([&] { EXPECT_TRUE(loop->wait_readable(in.get())); });
    loop->yield();
    out = {};
    EXPECT_TRUE(readers.join(loop->now() + 10s));
  });
}

}  // namespace
}  // namespace wick
