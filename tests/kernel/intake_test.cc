// Hundreds of clients send more than the link into one server carries.
#include <fmt/format.h>

#include <deque>

#include "kernel/raw_peer.h"
#include "kernel/rig.h"
#include "support/seeds.h"

namespace wick::testing {
namespace {

using kernel::FrameType;

constexpr size_t kRequest = 1 << 20;
constexpr uint64_t kLink = 100'000'000;
constexpr uint64_t kSlowLink = 2'500'000;

const Bytes& request() {
  static const Bytes bytes = pattern(kRequest, 1);
  return bytes;
}

class Intake : public ::testing::TestWithParam<uint64_t> {
 protected:
  // Every other seed has shards.
  void start_server(double loss, const KernelLimits& limits = {}) {
    const auto check = [](Loop&, Listener&, const Request& call) -> Result<Message> {
      EXPECT_TRUE(call.message.bulk.empty() || call.message.bulk.view() == request().view());
      return Message{};
    };
    server_ = address_of(rig_.add_server({.handler = check, .limits = limits, .shards = GetParam() % 2 * 3}));
    rig_.world->network() = {.loss = loss,
                             .delay = 1ms,
                             .link_bytes_per_second = kLink,
                             .link_queue_bytes = 64 << 20,
                             .mtu = 9000};
  }

  void slow_down(Duration delay, uint64_t queue) {
    rig_.world->network().delay = delay;
    rig_.world->network().link_bytes_per_second = link_ = kSlowLink;
    rig_.world->network().link_queue_bytes = queue;
    rig_.world->network().mtu = 1500;
  }

  // Its channel has long been open and idle when the crowd begins.
  sim::Machine& add_sender(std::optional<VersionRange> versions = std::nullopt) {
    return rig_.add_client({server_}, [this, versions](Client& client) {
      Loop& loop = client.kernel->loop();
      client.kernel = Kernel::open(loop, {}, {.versions = versions}).value();
      client.kernel->set_resolver(&client.resolver);
      ASSERT_TRUE(client.call("open", Resend::harmless));
      loop.sleep_until(from_);
      EXPECT_TRUE(client.call("send", Resend::harmless, 30s, request()));
      took_.push_back(rig_.now() - from_);
    });
  }

  void time_small_calls(size_t senders) {
    rig_.add_client({server_}, [this, senders](Client& client) {
      Loop& loop = client.kernel->loop();
      for (loop.sleep_until(from_ - 100ms); took_.size() < senders; loop.sleep_for(2ms)) {
        const Instant began = rig_.now();
        EXPECT_TRUE(client.call("small", Resend::harmless));
        small_.push_back(rig_.now() - began);
      }
      std::ranges::sort(small_);
    });
  }

  // The share of the link that so many requests have had, until the last of them ended.
  double useful(size_t senders) const {
    const double share = static_cast<double>(senders * kRequest) / static_cast<double>(link_) /
                         std::chrono::duration<double>(took_.at(senders - 1)).count();
    fmt::print("useful {:.3f}\n", share);
    return share;
  }

  Rig rig_{GetParam()};
  const Instant from_ = rig_.now() + 2s;
  uint64_t link_ = kLink;
  Address server_;
  std::vector<Duration> took_;
  std::vector<Duration> small_;
};

INSTANTIATE_TEST_SUITE_P(Seeds, Intake, ::testing::ValuesIn(test::seeds(2)));

TEST_P(Intake, ACrowdFillsTheLinkAndNotItsQueue) {
  constexpr size_t kSenders = 200;
  start_server(0.02);
  for (size_t count = 0; count < kSenders; ++count) add_sender();
  time_small_calls(kSenders);
  rig_.run();
  fmt::print("small calls: p50 {:.1f} ms, longest {:.1f}\n", small_[small_.size() / 2] / 1.0ms,
             small_.back() / 1.0ms);
  EXPECT_GT(useful(kSenders), 0.8);
  EXPECT_LT(small_[small_.size() / 2], 6ms);
  EXPECT_LT(small_.back(), 200ms);
  EXPECT_EQ(rig_.world->total("link_drops_total"), 0);
  EXPECT_GT(rig_.world->total("kernel_intake_waits_total"), 0);
}

TEST_P(Intake, SoDoAFewSendersOnASlowLink) {
  constexpr size_t kSenders = 10;
  start_server(0.02);
  slow_down(1ms, 4 << 20);
  for (size_t count = 0; count < kSenders; ++count) add_sender();
  time_small_calls(kSenders);
  rig_.run();
  fmt::print("small calls: p50 {:.1f} ms, p99 {:.1f}\n", small_[small_.size() / 2] / 1.0ms,
             small_[small_.size() * 99 / 100] / 1.0ms);
  EXPECT_GT(useful(kSenders), 0.8);
  EXPECT_LT(small_[small_.size() / 2], 20ms);
}

TEST_P(Intake, ALoneSenderFillsASlowLink) {
  constexpr int kRequests = 16;
  start_server(0.02);
  rig_.add_client({server_}, [&](Client& first) {
    for (const Duration delay : {100us, 4000us}) {
      slow_down(delay, 4 << 20);
      Loop& loop = first.kernel->loop();
      first.kernel = Kernel::open(loop, {}).value();
      first.kernel->set_resolver(&first.resolver);
      const Instant began = rig_.now();
      took_.clear();
      Threads calls(loop);
      for (int count = 0; count < kRequests; ++count) {
        calls.spawn([&] {
          EXPECT_TRUE(first.call("send", Resend::harmless, 60s, request()));
          took_.push_back(rig_.now() - began);
        });
      }
      calls.join();
      EXPECT_GT(useful(kRequests), 0.7) << delay / 1us;
    }
  });
  rig_.run();
}

TEST_P(Intake, ACrowdGetsThroughAtTheWorstLoss) {
  start_server(0.3);
  for (int count = 0; count < 40; ++count) add_sender();
  rig_.run();
  EXPECT_GT(useful(36), 0.25);
}

TEST_P(Intake, SendersThatStopHoldNobodyUp) {
  start_server(0.02);
  std::vector<sim::Machine*> stopping;
  for (int count = 0; count < 50; ++count) {
    add_sender();
    stopping.push_back(&add_sender());
  }
  rig_.run([&] {
    rig_.world->loop().sleep_until(from_ + 50ms);
    for (sim::Machine* machine : stopping) machine->pause();
    while (took_.size() < 50) rig_.sleep(10ms);
    for (sim::Machine* machine : stopping) machine->resume();
  });
  EXPECT_GT(useful(50), 0.5);
}

TEST_P(Intake, SendersOfTheLastReleaseShareTheLinkWithACrowd) {
  start_server(0.02);
  for (int count = 0; count < 100; ++count)
    add_sender(count % 10 == 0 ? std::optional(VersionRange{5, 6}) : std::nullopt);
  rig_.run();
  EXPECT_GT(useful(100), 0.7);
}

TEST_P(Intake, AServerOfTheLastReleaseIsAskedForNoTurns) {
  start_server(0.02, {.versions = VersionRange{5, 6}});
  for (int count = 0; count < 20; ++count) add_sender();
  rig_.run();
  EXPECT_EQ(took_.size(), 20);
  EXPECT_EQ(rig_.world->total("kernel_intake_waits_total"), 0);
}

// Only a first request on a channel that has been idle since it opened must ask.
TEST_P(Intake, ALoneSenderWaitsForNoTurn) {
  start_server(0);
  rig_.world->network() = {.delay = 5ms};
  rig_.add_client({server_}, [&](Client& client) {
    for (const int round_trips : {2, 1, 1}) {
      const Instant began = rig_.now();
      ASSERT_TRUE(client.call("send", Resend::harmless, 30s, request()));
      EXPECT_LT(rig_.now() - began, round_trips * 10ms + 5ms);
      client.kernel->loop().sleep_for(1s);
    }
  });
  rig_.run();
}

TEST_P(Intake, ACrowdThatLiesLeavesItUsable) {
  start_server(0);
  for (int count = 0; count < 20; ++count) add_sender();
  rig_.run([&] {
    Loop& loop = rig_.world->loop();
    const auto any = [&] {
      return loop.random_below(4) == 0 ? -loop.random_below(9) : loop.random_below(1 << 24);
    };
    std::deque<RawPeer> liars;
    while (liars.size() < 24) liars.emplace_back(loop, Address()).connect(key_number(1).port, server_);
    loop.sleep_until(from_ - 200ms);
    for (uint64_t count = 1; took_.size() < 20; ++count, rig_.sleep(500us)) {
      std::string frames(200, '\0');
      kernel::Writer out(frames.data());
      write_type(out, FrameType::want).number(any()).number(any());
      write_type(out, FrameType::turn).number(any()).number(static_cast<uint32_t>(any()));
      write_type(out, FrameType::turn_tracer).number(static_cast<uint32_t>(any()));
      for (int receipts = 0; receipts < 16; ++receipts) {
        write_type(out, FrameType::turn_receipt).number(static_cast<uint32_t>(loop.random_below(count)));
        out.number(static_cast<uint32_t>(any()));
      }
      RawPeer& liar = liars[loop.random_below(liars.size())];
      liar.send_frames(frames);
      liar.heard.clear();
    }
  });
  EXPECT_GT(useful(20), 0.05);
}

}  // namespace
}  // namespace wick::testing
