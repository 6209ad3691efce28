#include "replica/recovery_model.h"

#include <gtest/gtest.h>

namespace wick::test {
namespace {

constexpr Model kFive{.members = 5, .campaigns = 2, .faults = 1, .power_cuts = false};

void expect_safe(const Model& model) {
  const Search result = search(model);
  std::cout << result.states << " states\n";
  EXPECT_EQ(result.violation, "");
  EXPECT_GT(result.decided_after_faults, 0);
}

std::string without(bool Model::* part, Model model) {
  model.*part = false;
  return search(model).violation;
}

TEST(RecoveryModel, ThreeMembersBearAnyThreeFaults) { expect_safe({.campaigns = 2, .faults = 3}); }

TEST(RecoveryModel, FiveMembersBearALostDiskAtAnyMoment) { expect_safe(kFive); }

TEST(RecoveryModel, FiveMembersBearAPowerCutAndALostDisk) {
  expect_safe({.members = 5, .faults = 1, .always_power_cut = true});
}

TEST(RecoveryModel, EveryPartOfTheRuleIsNeeded) {
  EXPECT_NE(without(&Model::recovers, {}), "");
  EXPECT_NE(without(&Model::passes_on_lives, kFive), "");
  EXPECT_NE(without(&Model::spends_vote, {}), "");
  EXPECT_NE(without(&Model::distrusts_blank, {}), "");
}

TEST(RecoveryModel, AnyHeirsKeepWhatAnyOfThemHad) {
  constexpr Model kHeirs{.campaigns = 2, .faults = 1, .new_era = true};
  expect_safe(kHeirs);
  expect_safe({.terms = 3, .faults = 0, .new_era = true});
  EXPECT_NE(without(&Model::keeps_to_its_era, kHeirs), "");
  EXPECT_NE(without(&Model::asks_every_heir, kHeirs), "");
}

TEST(RecoveryModel, AMemberOfThreeWithABatonCountsItself) {
  constexpr Model kBatons{.campaigns = 2, .faults = 3, .batons = true};
  expect_safe(kBatons);
  EXPECT_NE(without(&Model::baton_needs_recovery, kBatons), "");
}

TEST(RecoveryModel, AMemberOfFiveWithABatonCountsItself) {
  expect_safe({.members = 5, .campaigns = 2, .faults = 1, .always_power_cut = true, .batons = true});
}

TEST(RecoveryModel, TwoOldDisksAtOnceAreTooMany) { EXPECT_NE(without(&Model::one_old_disk, {}), ""); }

}  // namespace
}  // namespace wick::test
