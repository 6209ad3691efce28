#include "kernel/link_loss.h"

#include <gtest/gtest.h>

namespace wick::kernel {
namespace {

class LinkLosses : public testing::Test {
 protected:
  void hear(uint64_t number, size_t size) {
    std::string datagram(size, '\0');
    write_prefix(datagram.data(), PacketType::to_server, 7).number(number);
    loss_.on_packet(datagram, now_ += 1ms);
  }

  // Each round is a short packet, a burst of 20, and another short one.
  double loss_of_rounds(bool do_bursts_arrive) {
    for (uint64_t first = 1; first < 22'000; first += 22) {
      hear(first, 100);
      hear(first + 21, 100);
      for (uint64_t count = 1; count <= 20 && do_bursts_arrive; ++count) hear(first + count, kSafeDatagram);
    }
    return loss_.most_share().value();
  }

  LinkLoss loss_;
  Instant now_;
};

TEST_F(LinkLosses, LeaveOutBurstsThatWereOnlyOvertaken) { EXPECT_LT(loss_of_rounds(true), 0.2); }

TEST_F(LinkLosses, CountGapsThatNothingFills) { EXPECT_GT(loss_of_rounds(false), 0.5); }

}  // namespace
}  // namespace wick::kernel
