#include "client/files/relay_choice.h"

#include <gtest/gtest.h>

namespace wick::files {
namespace {

TEST(RelayChoice, KeepsToTheFasterWayAndFollowsAChange) {
  RelayChoice choice;
  Instant now;
  const auto share_relayed = [&](Duration relayed, Duration direct) {
    constexpr int kChunks = 20'000;
    int count = 0;
    for (int chunk = 0; chunk < kChunks; ++chunk) {
      count += choice.relay() ? 1 : 0;
      choice.on_chunk_stored(now += choice.relay() ? relayed : direct);
    }
    return 1.0 * count / kChunks;
  };
  // Of 78 stretches, every twelfth is a trial, and a change may go unseen for twelve.
  EXPECT_GT(share_relayed(2ms, 4ms), 0.85);
  EXPECT_LT(share_relayed(800us, 500us), 0.25);
  EXPECT_GT(share_relayed(1ms, 1ms), 0.75);
}

}  // namespace
}  // namespace wick::files
