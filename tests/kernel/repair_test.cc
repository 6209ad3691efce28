// What a lost packet costs a job, at 2% loss and a round trip of 1 ms, on channels that are mostly idle.
#include <algorithm>

#include "kernel/bulk/assembly.h"
#include "kernel/rig.h"
#include "platform/urgency.h"

namespace wick::testing {
namespace {

constexpr Duration kRoundTrip = 1ms;

class LossRepair : public ::testing::Test {
 protected:
  using Prelude = std::function<void(Client&)>;

  // In round trips, of calls that each follow three idle seconds and then `prelude`.
  double percentile(size_t percent, size_t calls, const Prelude& prelude = nullptr) {
    rig_.world->network() = {.loss = 0.02, .delay = kRoundTrip / 2};
    server_ = address_of(rig_.add_server({[this](Loop& loop, Listener&, const Request&) {
      if (work_ > 0ns) loop.sleep_for(work_);
      return Message{"", reply_};
    }}));
    std::vector<Duration> times;
    rig_.add_client({server_}, [&](Client& client) {
      const UrgencyScope scope(Urgency::running_job);
      ASSERT_TRUE(client.call("open"));
      while (times.size() < calls) {
        client.kernel->loop().sleep_for(3s);
        if (prelude) prelude(client);
        const Instant began = rig_.now();
        const Result<Message> reply = client.call("timed", Resend::harmless);
        ASSERT_TRUE(reply && reply->bulk.view() == reply_.view());
        times.push_back(rig_.now() - began);
      }
    });
    rig_.run();
    std::ranges::sort(times);
    return std::chrono::duration<double>(times.at(calls * percent / 100)) / kRoundTrip;
  }

  Rig rig_;
  Address server_;
  Bytes reply_;
  Duration work_{};
};

TEST_F(LossRepair, CostsAnIdleChannelUnderOneAndAHalfRoundTrips) { EXPECT_LT(percentile(99, 2000), 2.5); }

TEST_F(LossRepair, CostsANewKernelUnderTwoAndAQuarter) {
  const auto start_afresh = [this](Client& client) {
    client.kernel = Kernel::open(client.machine->loop(), {}).value();
    client.kernel->hint(key_number(1).port, server_);
  };
  EXPECT_LT(percentile(98, 1000, start_afresh), 2 + 2.25);
}

TEST_F(LossRepair, CostsNoMoreJustAfterABurstOfSlowRoundTrips) {
  const auto burst = [this](Client& client) {
    rig_.world->network().jitter = 40ms;
    for (int call = 0; call < 6; ++call) ASSERT_TRUE(client.call("slow", Resend::harmless));
    rig_.sleep(50ms);
    rig_.world->network().jitter = 10us;
    ASSERT_TRUE(client.call("quick", Resend::harmless));
  };
  EXPECT_LT(percentile(98, 1000, burst), 2.5);
}

TEST_F(LossRepair, DoesNotWaitOutASlowHandlersUsualTime) {
  work_ = 6ms;
  EXPECT_LT(percentile(99, 2000), 7 + 2.25);
}

TEST_F(LossRepair, OfTheLastChunkCostsUnderOneAndAHalf) {
  reply_ = pattern(2000, 1);
  EXPECT_LT(percentile(98, 2000), 2.6);
}

// Two such replies in three lose a chunk.
TEST_F(LossRepair, OfALoneMessageUsuallyCostsNothing) {
  reply_ = pattern(60'001, 1);
  EXPECT_LT(percentile(80, 1000), 1.3);
}

TEST(Parity, RebuildsAnyOneChunkOfAStripeAndNeverTwo) {
  using namespace kernel;
  const Bytes message = pattern(9 * kChunkSize + 5, 1);
  const auto size = static_cast<uint32_t>(message.size());
  const uint32_t chunks = chunks_in(size);
  const uint32_t stripes = stripes_in(size);
  const auto chunk = [&](uint32_t index) { return message.slice(index * kChunkSize, kChunkSize).view(); };
  for (uint32_t pair = 0; pair < chunks * chunks; ++pair) {
    const uint32_t one = pair / chunks;
    const uint32_t other = pair % chunks;
    Assembly assembly(size);
    std::vector<Parity> parities(stripes);
    for (uint32_t index = 0; index < chunks; ++index) {
      add_to_parity(parities[index % stripes], chunk(index));
      if (index != one && index != other) assembly.add({.total = size, .index = index, .data = chunk(index)});
    }
    bool whole = false;
    for (uint32_t stripe = 0; stripe < stripes; ++stripe)
      whole = assembly.add({.total = size, .index = chunks + stripe, .data = view_of(parities[stripe])});
    ASSERT_EQ(whole, one == other || one % stripes != other % stripes);
    ASSERT_TRUE(!whole || assembly.bytes().view() == message.view());
  }
}

TEST(Parity, IsNotSentOnAPathThatLosesNothing) {
  Rig rig;
  rig.add_client({address_of(rig.add_server())}, [&](Client& client) {
    for (int call = 0; call < 50; ++call) ASSERT_TRUE(rig.logged_call(client, 30s, 100'000));
    EXPECT_LT(client.kernel->loop().counter("kernel_bytes_sent_total"), 50 * 110'000);
  });
  rig.run();
}

// The link carries a megabyte in 0.93 ms.
TEST_F(LossRepair, LeavesFourMegabytesOnAnIdleChannelOneRoundTripOverTheirTimeOnTheWire) {
  reply_ = pattern(4 << 20, 1);
  EXPECT_LT(percentile(50, 20), 1 + 4 * 0.93 + 1.25);
}

}  // namespace
}  // namespace wick::testing
