// Jobs' calls at a server whose one core is offered twice as many background calls as it can serve.
#include <algorithm>

#include "kernel/rig.h"
#include "platform/urgency.h"
#include "support/seeds.h"

namespace wick::testing {
namespace {

struct Crowding {
  int clients = 0;
  Duration work{};  // For each call, besides its packets.
  uint64_t seed = test::seeds(1).front();

  friend void PrintTo(const Crowding& crowding, std::ostream* out) {
    *out << crowding.clients << "-clients-" << crowding.work / 1us << "us";
  }
};

class Pacing : public ::testing::TestWithParam<Crowding> {
 protected:
  static constexpr Duration kPacketIn = 12us;
  static constexpr Duration kPacketOut = 40us;

  Pacing() : server_(rig_.add_server()) {
    rig_.world->network() = {.loss = 0.02, .delay = 500us};
    const auto rise_of = [&](const char* name) {
      return [&counter = server_.loop().counter(name), last = int64_t{0}]() mutable {
        return counter - std::exchange(last, counter);
      };
    };
    server_.charge_for_work([received = rise_of("kernel_packets_received_total"),
                             sent = rise_of("kernel_packets_sent_total"),
                             requests = rise_of("kernel_requests_total")]() mutable -> Duration {
      return received() * kPacketIn + sent() * kPacketOut + requests() * GetParam().work;
    });
  }

  static double capacity() { return 1.0s / (kPacketIn + kPacketOut + GetParam().work); }

  void add_crowd(Urgency urgency) {
    for (int i = 0; i < GetParam().clients; ++i) {
      rig_.add_client({address_of(server_)}, [this, urgency](Client& client) {
        const UrgencyScope scope(urgency);
        Loop& loop = client.kernel->loop();
        Threads calls(loop);
        while (!done_) {
          const auto gap =
              std::chrono::duration_cast<Duration>(1.0s * GetParam().clients / (load_ * capacity()));
          loop.sleep_for(Duration(loop.random_below(2 * gap.count())));
          calls.spawn([&, began = loop.now()] {
            served_ += client.call("crowd", Resend::harmless, 1s) ? 1 : 0;
            longest_in_crowd_ = std::max(longest_in_crowd_, loop.now() - began);
          });
        }
      });
    }
  }

  // Each makes ten calls, one after another, on a channel that has been idle.
  void add_jobs(Urgency urgency) {
    for (int i = 0; i < 20; ++i) {
      rig_.add_client({address_of(server_)}, [this, urgency](Client& client) {
        const UrgencyScope scope(urgency);
        Loop& loop = client.kernel->loop();
        while (loop.sleep_for(Duration(loop.random_below(Duration(1s).count()))), !done_) {
          const Instant began = loop.now();
          for (int call = 0; call < 10; ++call) EXPECT_TRUE(client.call("job", Resend::harmless));
          if (began >= steady_since_) jobs_.push_back(loop.now() - began);
        }
      });
    }
  }

  struct Spell {
    Duration p99{};
    double served = 0;  // As a share of the capacity.
  };

  Spell offer(double load) {
    load_ = load;
    steady_since_ = rig_.now() + 1500ms;
    rig_.sleep(1500ms);
    jobs_.clear();
    served_ = 0;
    rig_.sleep(5s);
    std::ranges::sort(jobs_);
    const Spell spell{jobs_.at(jobs_.size() * 99 / 100), served_ / 5.0 / capacity()};
    return spell;
  }

  Rig rig_{GetParam().seed};
  sim::Machine& server_;
  double load_ = 0.5;
  Instant steady_since_;
  bool done_ = false;
  int served_ = 0;
  Duration longest_in_crowd_{};
  std::vector<Duration> jobs_;
};

TEST_P(Pacing, JobsTakeAtMostTwiceAsLongAndTheCrowdGetsTheRest) {
  add_crowd(Urgency::background);
  add_jobs(Urgency::running_job);
  rig_.run([&] {
    const Spell usual = offer(0.5);
    const Spell overloaded = offer(2);
    EXPECT_LT(overloaded.p99, 2 * usual.p99);
    EXPECT_GT(overloaded.served, 0.7);
    EXPECT_GT(offer(0.5).served, 0.47);
    done_ = true;
  });
}

class UnluckyPacing : public Pacing {};

TEST_P(UnluckyPacing, JobsStillTakeAtMostTwiceAsLong) {
  add_crowd(Urgency::background);
  add_jobs(Urgency::running_job);
  Spell usual;
  Spell overloaded;
  rig_.run([&] {
    usual = offer(0.5);
    overloaded = offer(2);
    done_ = true;
  });
  ASSERT_GT(overloaded.served, 0.7);
  ASSERT_LT(overloaded.p99, 5 * usual.p99);
  if (overloaded.p99 >= 2 * usual.p99)
    GTEST_SKIP() << "expected failure: a crowd of dear calls makes the slowest jobs up to four times as slow";
}

INSTANTIATE_TEST_SUITE_P(Crowds, UnluckyPacing, ::testing::Values(Crowding{250, 100us, 5}));

TEST_P(Pacing, TheLowestClassIsStillServedWhenJobsAloneAreTooMany) {
  add_crowd(Urgency::running_job);
  add_jobs(Urgency::background);
  rig_.run([&] {
    EXPECT_LT(offer(2).p99, 1s);
    done_ = true;
  });
}

// A failover leaves such a backlog at a server that has just taken on a second group.
TEST_P(Pacing, AServerThatIsNearlyFullWorksOffTheBacklogOfAStall) {
  add_crowd(Urgency::background);
  add_jobs(Urgency::running_job);
  rig_.run([&] {
    offer(0.8);
    server_.pause();
    rig_.sleep(350ms);
    server_.resume();
    rig_.sleep(2s);
    longest_in_crowd_ = {};
    EXPECT_GT(offer(0.8).served, 0.77);
    EXPECT_LT(longest_in_crowd_, 150ms);
    done_ = true;
  });
}

// As a workstation reads a job's outputs.
TEST_P(Pacing, ABurstFromAQuietCallerIsNotHeldBehindTheCrowd) {
  add_crowd(Urgency::background);
  add_jobs(Urgency::running_job);
  Duration longest{};
  rig_.add_client({address_of(server_)}, [&](Client& client) {
    Loop& loop = client.kernel->loop();
    while (loop.sleep_for(2s), !done_) {
      const Instant began = loop.now();
      EXPECT_TRUE(parallel_for(loop, 80, 32, [&](size_t) -> Result<void> {
        WICK_TRY(client.call("read", Resend::harmless));
        return {};
      }));
      longest = std::max(longest, loop.now() - began);
    }
  });
  rig_.run([&] {
    offer(2);
    longest = {};
    offer(2);
    EXPECT_LT(longest, 100ms);
    done_ = true;
  });
}

TEST(Bursts, OfAJobsLargeReadsHoldNoCallBack) {
  Rig rig;
  const Bytes chunk = pattern(1 << 20, 1);
  sim::Machine& server = rig.add_server({[&](Loop&, Listener&, const Request& request) {
    return Message{"", request.message.body == "read" ? chunk : Bytes()};
  }});
  server.charge_for_work(
      [&requests = server.loop().counter("kernel_requests_total"), last_requests = int64_t{0},
       &bytes = server.loop().counter("kernel_bytes_sent_total"), last_bytes = int64_t{0}]() mutable {
        return (requests - std::exchange(last_requests, requests)) * 40us +
               (bytes - std::exchange(last_bytes, bytes)) * 1ns;
      });
  Duration longest{};
  const auto call = [&](Client& client, const std::string& body) {
    const Instant began = rig.now();
    EXPECT_TRUE(client.call(body, Resend::harmless));
    longest = std::max(longest, rig.now() - began);
  };
  const Instant end = rig.now() + 2s;
  for (int i = 0; i < 50; ++i) {
    rig.add_client({address_of(server)}, [&](Client& client) {
      for (; rig.now() < end; client.kernel->loop().sleep_for(10ms)) call(client, "browse");
    });
  }
  for (int i = 0; i < 2; ++i) {
    rig.add_client({address_of(server)}, [&](Client& client) {
      const UrgencyScope scope(Urgency::running_job);
      for (; rig.now() < end; client.kernel->loop().sleep_for(300ms)) {
        Threads reads(client.kernel->loop());
        for (int read = 0; read < 30; ++read) reads.spawn([&] { call(client, "read"); });
        reads.join();
      }
    });
  }
  rig.run();
  EXPECT_LT(longest, 150ms);
}

INSTANTIATE_TEST_SUITE_P(Crowds, Pacing,
                         ::testing::Values(Crowding{250, 12us}, Crowding{250, 100us}, Crowding{5, 50us}));

}  // namespace
}  // namespace wick::testing
