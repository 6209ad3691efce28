#include "mount/prefetch/profile.h"

#include <gmock/gmock.h>

#include "support/expect.h"

namespace wick::mount {
namespace {

using testing::ElementsAre;
using testing::Key;
using testing::Pair;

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
PathUse large(std::initializer_list<files::Extent> reads, bool is_program = false) {
  const auto read = std::make_shared<ChunkSet>();
  read->is_program = is_program;
  for (uint32_t turn = 0; const files::Extent extent : reads) read->add(extent, turn++);
  return {"big", Need::contents, read};
}
PathUse program(auto... chunks) {
  return large({files::Extent::of_leaves(chunks, 1)...}, /*is_program=*/true);
}

std::map<uint64_t, files::Leaves> likely_parts(const Profile& profile) {
  std::map<uint64_t, files::Leaves> parts;
  const Profile::Use& use = *profile.likely().front();
  for (const auto& [chunk, history] : use.chunks) {
    if (const files::Leaves leaves = use.likely_leaves(history)) parts[chunk] = leaves;
  }
  return parts;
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

TEST(Profile, GathersAProgramsChunksUnlessEachRunWantsOthers) {
  Profile profile;
  for (const PathUse& run : {program(7, 0), program(), program(900, 7, 3)}) learn(profile, {run});
  EXPECT_THAT(likely_parts(profile), ElementsAre(Key(0), Key(3), Key(7), Key(900)));
  for (uint64_t run = 1; run < 100; ++run) {
    learn(profile, {program(1000 * run, 1000 * run + 1)});
    EXPECT_LE(likely_parts(profile).size(), 9);
  }
}

TEST(Profile, ExpectsOnlyTheLeavesOfOtherFilesThatRecur) {
  Profile profile;
  learn(profile, {large({files::Extent::of_leaves(9, 0b0110), files::Extent::of_leaves(2, 1)})});
  EXPECT_THAT(likely_parts(profile), ElementsAre(Pair(2, 1), Pair(9, 0b0110)));
  EXPECT_LT(profile.likely().front()->chunks.at(9).turn, profile.likely().front()->chunks.at(2).turn);
  learn(profile, {large({files::Extent::of_leaves(9, 0b1100), files::Extent::of_leaves(5, 1)})});
  EXPECT_THAT(likely_parts(profile), ElementsAre(Pair(9, 0b0100)));
  for (int run = 0; run < 8; ++run) learn(profile, {large({files::Extent::of_chunk(4)})});
  EXPECT_FALSE(learn(profile, {large({files::Extent::of_chunk(4)})}));
  EXPECT_THAT(profile.likely().front()->chunks, ElementsAre(Key(4)));
}

TEST(Profile, ANewOneInheritsTheChunksThatLinuxWasGiven) {
  const auto read = std::make_shared<ChunkSet>(*program(9).chunks_read);
  read->given = {0, 4};
  Profile profile;
  learn(profile, {{"big", Need::contents, read}});
  EXPECT_THAT(likely_parts(profile), ElementsAre(Key(0), Key(4), Key(9)));
  EXPECT_TRUE(profile.likely().front()->is_program());
}

TEST(Profile, TakesGivenDataAsReadUntilARunDoesWithout) {
  constexpr uint64_t kSize = 2 * files::kChunkSize;
  const auto unseen = std::make_shared<ChunkSet>();
  unseen->given = {0, 1};
  Profile profile;
  for (int run = 0; run < 3; ++run) {
    learn(profile, {{"big", Need::contents, unseen}});
    EXPECT_THAT(likely_parts(profile), ElementsAre(Key(0), Key(1)));
    EXPECT_TRUE(profile.likely().front()->is_read_whole(kSize));
  }
  learn(profile, {large({{0, 100}})});
  EXPECT_FALSE(profile.likely().front()->is_read_whole(kSize));
}

TEST(Profile, TellsAFileThatIsReadWholeFromOneThatIsReadAllOver) {
  constexpr uint64_t kSize = 3 * files::kChunkSize - 10;
  Profile whole;
  learn(whole, {large({{0, kSize}})});
  EXPECT_TRUE(whole.likely().front()->is_read_whole(kSize));
  EXPECT_FALSE(whole.likely().front()->is_read_all_over(kSize));
  Profile scattered;
  learn(scattered, {large({files::Extent::of_leaves(0, 4), files::Extent::of_leaves(2, 8)})});
  EXPECT_FALSE(scattered.likely().front()->is_read_whole(kSize));
  EXPECT_TRUE(scattered.likely().front()->is_read_all_over(kSize));
  EXPECT_FALSE(scattered.likely().front()->is_read_all_over(10 * kSize));
}

TEST(Profile, ANewOneExpectsTheChunksThatWereReadButNoOperand) {
  Profile profile;
  learn(profile, {program(5), {.path = "frame1", .need = Need::contents, .operand = true}});
  EXPECT_THAT(likely_paths(profile), ElementsAre("big"));
  EXPECT_THAT(likely_parts(profile), ElementsAre(Pair(5, files::kAllLeaves)));
}

}  // namespace
}  // namespace wick::mount
