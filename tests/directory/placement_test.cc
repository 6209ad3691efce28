// A show is spread over the groups, and its shots stay whole.
#include <fmt/format.h>

#include <map>

#include "directory/name_space.h"

namespace wick::test {
namespace {

struct Layout {
  std::string top;
  int sequences = 0;
  int shots = 0;
  std::vector<std::string> in_a_shot;
};

class Shows : public testing::TestWithParam<Layout> {};
INSTANTIATE_TEST_SUITE_P(
    Layouts, Shows,
    testing::Values(Layout{"/shows/moth", 12, 12, {}}, Layout{"/moth", 6, 24, {"/work", "/done"}},
                    Layout{
                        "/shows/moth", 4, 20, {"/a/1/2/3/4/5/6", "/b/1/2/3/4/5/6", "/c/1/2/3/4/5/6", "/d"}},
                    Layout{"/shows/moth/shots", 4, 40, {"/anim/work", "/anim/done", "/fx/work", "/fx/done"}},
                    Layout{"/shows/moth/episodes/1", 5, 30, {"/work", "/done", "/plates"}}));

TEST_P(Shows, NoGroupHasOverASixthOfTheShotsAndEachShotIsInOne) {
  with_names([](SimCluster&, NameSpace& names) {
    const Layout& layout = GetParam();
    const int all = layout.sequences * layout.shots;
    std::map<GroupId, int> shots;
    for (int number = 0; number < all; ++number) {
      const std::string shot = fmt::format("{}/sq{}/sh{}", layout.top, number / layout.shots, number);
      const GroupId group = group_holding(names.make(shot));
      ++shots[group];
      for (const std::string& folder : layout.in_a_shot)
        EXPECT_EQ(group_holding(names.make(shot + folder)), group) << shot << folder;
    }
    for (const auto& [group, count] : shots) EXPECT_LE(count, all / 6) << group;
  });
}

TEST(Placement, FoldersThatAreMadeInOneCallAreSpreadToo) {
  with_names([](SimCluster&, NameSpace& names) {
    std::vector<NameChange> batch(100, {"", NameChange::MakeDirectory{}});
    for (int shot = 0; NameChange & change : batch) change.name = std::to_string(shot++);
    std::map<GroupId, int> shots;
    for (const Entry& made : must(names.change(names.make("/shows/moth/sq1"), batch)))
      EXPECT_LE(++shots[group_holding(made.capability)], 100 / 6);
  });
}

TEST(Placement, AJobsFoldersStayWithTheirParents) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    const Capability renders = names.make("/shows/moth/renders");
    Client job = cluster.client();
    job.login.fence = Fence{.processor = 1, .epoch = 1};
    for (int take = 0; take < 40; ++take) {
      const Entry made = must(Names(job).mkdir({renders, {std::to_string(take)}}));
      EXPECT_EQ(group_holding(made.capability), group_holding(renders));
    }
  });
}

TEST(Placement, DeepFoldersStayWithTheirParents) {
  with_names([](SimCluster&, NameSpace& names) {
    const Capability deep = names.make("/1/2/3/4/5/6");
    for (int folder = 0; folder < 40; ++folder)
      EXPECT_EQ(group_holding(must(names.mkdir({deep, {std::to_string(folder)}})).capability),
                group_holding(deep));
  });
}

}  // namespace
}  // namespace wick::test
