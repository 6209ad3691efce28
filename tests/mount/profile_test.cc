#include "mount/prefetch/profile.h"

#include <gmock/gmock.h>

#include "support/expect.h"

namespace wick::mount {
namespace {

using testing::ElementsAre;

// Each run goes through the wire format, as it does between two jobs.
bool learn(Profile& profile, const std::vector<PathUse>& uses,
           Profile::UnseenNames unseen = Profile::UnseenNames::keep) {
  std::vector<const PathUse*> run;
  run.reserve(uses.size());
  for (const PathUse& use : uses) run.push_back(&use);
  const bool changed = profile.learn(run, unseen);
  profile = test::must(Profile::parse(profile.wire()));
  return changed;
}

std::vector<std::string> likely_paths(const Profile& profile) {
  std::vector<std::string> paths;
  for (const Profile::Use* use : profile.likely()) paths.push_back(use->path);
  return paths;
}

PathUse file(std::string path) { return {std::move(path), Need::contents}; }
PathUse large(ChunkSet missed) {
  return {"big", Need::contents, std::make_shared<ChunkSet>(std::move(missed))};
}

TEST(Profile, ExpectsWhatRecursAndForgetsWhatHasStopped) {
  Profile profile;
  learn(profile, {file("sw/a"), file("sw/ab"), file("frame1")});
  EXPECT_THAT(likely_paths(profile), ElementsAre("sw/a", "sw/ab", "frame1"));
  learn(profile, {file("sw/ab"), file("sw/a"), file("frame2")});
  EXPECT_THAT(likely_paths(profile), ElementsAre("sw/ab", "sw/a"));
  for (int run = 0; run < 8; ++run) EXPECT_TRUE(learn(profile, {file("sw/new")}));
  EXPECT_THAT(likely_paths(profile), ElementsAre("sw/new"));
  EXPECT_FALSE(learn(profile, {file("sw/new")}));
}

TEST(Profile, KeepsANameThatItsOwnSuccessHides) {
  Profile profile;
  for (int run = 0; run < 2; ++run) learn(profile, {{"include", Need::name}, file("a")});
  for (int run = 0; run < 20; ++run) learn(profile, {file("a")});
  EXPECT_THAT(likely_paths(profile), ElementsAre("a", "include"));
  for (int run = 0; run < 8; ++run) learn(profile, {file("a")}, Profile::UnseenNames::age);
  EXPECT_THAT(likely_paths(profile), ElementsAre("a"));
}

TEST(Profile, GathersAFilesChunksInOrderOfUseUnlessEachRunWantsOthers) {
  Profile profile;
  for (const ChunkSet& missed : {ChunkSet{7, 0}, {}, {900, 7, 3}}) learn(profile, {large(missed)});
  EXPECT_THAT(profile.likely().front()->chunks, ElementsAre(7, 0, 900, 3));
  for (uint64_t run = 1; run < 100; ++run) learn(profile, {large({1000 * run, 1000 * run + 1})});
  EXPECT_LE(profile.likely().front()->chunks.size(), 9);
}

TEST(Profile, ANewOneExpectsTheChunksThatWereReadButNoOperand) {
  Profile profile;
  const PathUse program = large({5});
  learn(profile, {program, {.path = "frame1", .need = Need::contents, .operand = true}});
  EXPECT_THAT(likely_paths(profile), ElementsAre("big"));
  EXPECT_THAT(profile.likely().front()->chunks, ElementsAre(5));
}

}  // namespace
}  // namespace wick::mount
