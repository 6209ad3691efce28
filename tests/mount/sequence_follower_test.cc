#include "mount/prefetch/sequence_follower.h"

#include <gmock/gmock.h>

namespace wick::mount {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

TEST(SequenceFollower, KeepsAheadOfFramesAndGivesEachOnce) {
  SequenceFollower follower;
  EXPECT_THAT(follower.after("v2/a.0097.jp2", 1), IsEmpty());
  EXPECT_THAT(follower.after("v2/a.0098.jp2", 1),
              ElementsAre("v2/a.0099.jp2", "v2/a.0100.jp2", "v2/a.0101.jp2", "v2/a.0102.jp2"));
  EXPECT_THAT(follower.after("v2/a.0099.jp2", 1),
              ElementsAre("v2/a.0103.jp2", "v2/a.0104.jp2", "v2/a.0105.jp2"));
}

TEST(SequenceFollower, FollowsSeveralSequencesAtOnce) {
  SequenceFollower follower;
  follower.after("beauty8", 1);
  follower.after("depth.8", 1);
  EXPECT_THAT(follower.after("beauty9", 1), Contains("beauty10"));
  EXPECT_THAT(follower.after("depth.9", 1), Contains("depth.10"));
}

TEST(SequenceFollower, BelievesAnotherStepOnlyOnceItHasRecurred) {
  SequenceFollower follower;
  for (const char* path : {"a50.exr", "a3.exr", "a9.exr", "a7.exr"})
    EXPECT_THAT(follower.after(path, 1), IsEmpty());
  EXPECT_THAT(follower.after("a5.exr", 1), ElementsAre("a3.exr", "a1.exr"));
}

TEST(SequenceFollower, FetchesFewerOfLargeFilesAndNothingOfOtherNames) {
  SequenceFollower follower;
  follower.after("a1.vdb", 1 << 30);
  EXPECT_THAT(follower.after("a2.vdb", 1 << 30), SizeIs(1));
  for (const char* path : {"v1/a", "v2/a", "a.mp3", "a.mp4", "a12345678901", "a12345678902", ""})
    EXPECT_THAT(follower.after(path, 1), IsEmpty());
}

}  // namespace
}  // namespace wick::mount
