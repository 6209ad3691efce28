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

// Whether the message is whole without these cells and these rows, both given as bits.
bool survives(const kernel::Grid& grid, const Bytes& message, uint64_t lost_cells, uint32_t lost_rows) {
  using namespace kernel;
  Assembly assembly(grid.total);
  std::vector<Parity> stripes(grid.stripes(), Parity(grid));
  bool whole = false;
  for (uint32_t index = 0; index < grid.cells(); ++index) {
    const Extent cell = grid.cell(index);
    const std::string_view bytes = message.view().substr(cell.offset, cell.size);
    stripes[index % stripes.size()].add(bytes);
    if ((lost_cells >> index & 1) == 0)
      whole = assembly.add({.total = grid.total, .offset = cell.offset, .data = bytes});
  }
  for (uint32_t index = 0; index < grid.rows() * grid.stripes(); ++index) {
    const size_t row = index / stripes.size();
    if ((lost_rows >> row & 1) != 0) continue;
    whole = assembly.add({.type = FrameType::parity,
                          .total = grid.total,
                          .offset = grid.first,
                          .index = index,
                          .data = stripes[index % stripes.size()].row(row)});
  }
  EXPECT_TRUE(!whole || assembly.bytes().view() == message.view());
  return whole;
}

TEST(Parity, AnyRowsRebuildAsManyCellsOfTheirStripeAndNoMore) {
  for (const uint32_t cells : {3, 9, 26, 50}) {
    const kernel::Grid grid{.total = 7 + (cells - 2) * 35 + 5, .stride = 35, .first = 7};
    const Bytes message = pattern(grid.total, cells);
    const uint64_t first_stripe = grid.stripes() == 1 ? UINT64_MAX : UINT64_MAX / 3;
    for (uint32_t choice = 0; choice < cells * cells * cells; ++choice) {
      const std::array three = {choice % cells, choice / cells % cells, choice / cells / cells};
      if (!std::ranges::is_sorted(three)) continue;
      const uint64_t lost = 1ULL << three[0] | 1ULL << three[1] | 1ULL << three[2];
      const uint32_t needed =
          std::max(std::popcount(lost & first_stripe), std::popcount(lost & ~first_stripe));
      for (uint32_t rows = 0; rows < 1U << grid.rows(); ++rows)
        ASSERT_EQ(survives(grid, message, lost, rows), needed + std::popcount(rows) <= grid.rows());
    }
  }
}

TEST(Parity, AddsLittleToRangesThatAreReadOneByOne) {
  Rig rig;
  rig.world->network() = {.loss = 0.02, .delay = kRoundTrip / 2};
  sim::Machine& server = rig.add_server();
  rig.add_client({address_of(server)}, [&](Client& client) {
    for (int call = 0; call < 500; ++call) ASSERT_TRUE(rig.logged_call(client, 30s, 64 << 10));
    EXPECT_LT(server.loop().counter("kernel_bytes_sent_total"), 500 * (64 << 10) * 1.18);
  });
  rig.run();
}

TEST(ShortTransfers, AreAcknowledgedOnce) {
  Rig rig;
  rig.world->network() = {.delay = kRoundTrip / 2};
  const auto send_tile = [](Loop&, Listener&, const Request&) {
    return Message{.bulk = pattern(68 << 10, 1)};
  };
  rig.add_client({address_of(rig.add_server({.handler = send_tile}))}, [&](Client& client) {
    for (int call = 0; call < 100; ++call, client.kernel->loop().sleep_for(5ms))
      ASSERT_TRUE(client.call(std::to_string(call)));
    EXPECT_LT(client.kernel->loop().counter("kernel_packets_sent_total"), 250);
  });
  rig.run();
}

TEST(Assembly, IsWholeExactlyWhenOverlappingChunksCoverIt) {
  constexpr uint32_t kSize = 60;
  const Bytes message = pattern(kSize, 1);
  const Rig rig;
  Loop& loop = rig.world->loop();
  for (int trial = 0; trial < 1000; ++trial) {
    kernel::Assembly assembly(kSize);
    for (uint64_t covered = 0; std::popcount(covered) < int{kSize};) {
      const auto offset = static_cast<uint32_t>(loop.random_below(kSize));
      const std::string_view bytes = message.view().substr(offset, 2 + loop.random_below(12));
      covered |= ((1ULL << bytes.size()) - 1) << offset;
      ASSERT_EQ(assembly.add({.total = kSize, .offset = offset, .data = bytes}),
                std::popcount(covered) == kSize);
    }
    ASSERT_EQ(assembly.bytes().view(), message.view());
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
