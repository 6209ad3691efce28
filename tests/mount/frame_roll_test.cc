#include "servers/common/frame_roll.h"

#include <gmock/gmock.h>

#include <numeric>
#include <random>

#include "mount/prefetch/command_line.h"
#include "support/sim_cluster.h"

namespace wick::test {
namespace {

// A frame's number is also its processor's.
class FrameRolls : public testing::Test {
 protected:
  std::map<int, bool> join(uint64_t shot, int frame, bool is_new = true, int machine = 0) {
    proto::JoinRequest request;
    request.set_shot(shot);
    request.set_port(Port().wire());
    request.set_udp_port(frame);
    request.set_is_new(is_new);
    request.set_frame(mount::CommandLine{.arguments = {"render3", "-f" + std::to_string(frame)}}.numbers());
    const proto::JoinReply reply = must(roll_.join(request, machine == 0 ? 1000 + frame : machine));
    std::map<int, bool> are_senior;
    for (const auto& mate : reply.mates())
      are_senior[Address::unpack(mate.address()).udp_port] = mate.is_senior();
    return are_senior;
  }

  SimCluster cluster_{1};
  FrameRoll roll_{cluster_.loop()};
};

TEST_F(FrameRolls, AWaveInAnyOrderGetsItsNeighboursAndNobodyIsChosenByMany) {
  std::vector<int> frames(700);
  std::iota(frames.begin(), frames.end(), 1);
  std::ranges::shuffle(frames, std::mt19937(1));
  for (const int frame : frames) join(1, frame);
  std::map<int, int> chosen;
  for (const int frame : frames) {
    for (const auto& [mate, is_senior] : join(1, frame, false)) {
      EXPECT_EQ(is_senior, mate < frame);
      EXPECT_LE(++chosen[mate], 7);
    }
  }
  using testing::Key;
  EXPECT_THAT(join(1, 101, false), testing::IsSupersetOf({Key(93), Key(97), Key(99), Key(100), Key(102)}));
}

TEST_F(FrameRolls, MatesAreAlsoOnTheMachineAndOneOfEachOtherShot) {
  join(1, 1, true, 7);
  for (int frame = 2; frame <= 30; ++frame) join(1 + frame % 3, frame);
  using testing::Pair;
  EXPECT_THAT(join(1, 33, true, 7),
              testing::ElementsAre(Pair(1, true), Pair(9, true), Pair(21, true), Pair(27, true),
                                   Pair(28, false), Pair(29, false), Pair(30, true)));
}

}  // namespace
}  // namespace wick::test
