#include "mount/prefetch/walk_follower.h"

#include <gtest/gtest.h>

namespace wick::mount {
namespace {

std::vector<Entry> files(size_t count) { return std::vector<Entry>(count, {.kind = EntryKind::file}); }

TEST(WalkFollower, GivesTheHighestListedFolderOnceMostOfOneHasBeenRead) {
  WalkFollower follower;
  follower.listed("show/shot", {});
  follower.listed("show/shot/a", files(10));
  for (int count = 0; count < 4; ++count) EXPECT_EQ(follower.opened("show/shot/a/f"), std::nullopt);
  EXPECT_EQ(follower.opened("show/shot/a/f"), "show/shot");
  EXPECT_EQ(follower.opened("show/shot/a/f"), std::nullopt);
}

TEST(WalkFollower, IgnoresAFolderThatIsOnlySearchedOrNotListed) {
  WalkFollower follower;
  follower.listed("lib", files(500));
  for (int count = 0; count < 100; ++count) {
    EXPECT_EQ(follower.opened("lib/f"), std::nullopt);
    EXPECT_EQ(follower.opened("lib/other/f"), std::nullopt);
  }
}

}  // namespace
}  // namespace wick::mount
