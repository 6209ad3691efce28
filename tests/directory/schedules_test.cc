// What a schedule keeps, and what the limits on snapshots may not stop.
#include "directory/snapshot_testing.h"
#include "directory/users.h"
#include "protocol/snapshot_limits.h"

namespace wick::test {
namespace {

std::vector<std::string> snapshots_of(NameSpace& names, const Target& tree) {
  std::vector<std::string> found;
  for (const Snapshot& each : must(Snapshots(names.client()).list(tree)).snapshots)
    found.push_back(each.name);
  return found;
}

TEST(Schedules, TakeOneInEachPeriodThoughTheClocksDiffer) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    const std::string cutter = cluster.leader(kFirstNameGroup);
    Capability show;
    int number = 0;
    ASSERT_TRUE(cluster.eventually([&] {
      show = names.make(fmt::format("/show{}", number++));
      return cluster.leader(group_holding(show)) != cutter;
    }));
    cluster.machine(cutter).jump_wall_clock(-2h);
    must(Snapshots(names.client()).schedule({show}, SnapshotSchedule{10min, 20}));
    cluster.loop().sleep_for(10min);
    EXPECT_EQ(snapshots_of(names, {show}).size(), 2);
  });
}

TEST(Schedules, SpareTheSnapshotOfARollbackUntilThatHasFinished) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    Snapshots snapshots(names.client());
    const Target show{names.make("/show")};
    for (int shot = 0; shot < 20; ++shot)
      must(names.write({names.make(fmt::format("/show/{}/a", shot)), {"f"}}, ""));
    const Picture then = must(picture_of(names, "/show"));
    must(snapshots.schedule(show, SnapshotSchedule{1min, 1}));
    ASSERT_TRUE(cluster.eventually([&] { return !snapshots_of(names, show).empty(); }));
    const std::string good = snapshots_of(names, show).front();
    for (const std::string& shot : names.names_in(show)) must(names.remove_tree(show.child(shot)));
    {
      Threads interrupted(cluster.loop());
      interrupted.spawn([&] { must(snapshots.roll_back(show, good)); });
      while (names.names_in(show).empty()) cluster.loop().sleep_for(100us);
    }
    cluster.loop().sleep_for(5min);
    EXPECT_NE(must(picture_of(names, "/show")), then);
    must(snapshots.roll_back(show, good));
    EXPECT_EQ(must(picture_of(names, "/show")), then);

    // The newest but one is held only while this rollback runs.
    const std::string last = must(snapshots.list(show)).snapshots.end()[-2].name;
    ASSERT_TRUE(last.starts_with("auto-"));
    must(snapshots.roll_back(show, last));
    EXPECT_TRUE(
        cluster.eventually([&] { return std::ranges::count(snapshots_of(names, show), last) == 0; }, 3min));
  });
}

TEST(Schedules, AndRollbacksGoOnAtTheLimits) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    Snapshots snapshots(names.client());
    const Target show{names.make("/0")};
    must(names.write(show.child("f"), "good"));
    must(snapshots.create(show, "good"));
    must(snapshots.schedule(show, SnapshotSchedule{1min, 1}));
    ASSERT_TRUE(cluster.eventually([&] { return snapshots_of(names, show).size() == 2; }));
    for (size_t tree = 0; tree < kMostSnapshots / kMostSnapshotsOfATree; ++tree) {
      const Target top{names.make(fmt::format("/{}", tree))};
      const size_t room = kMostSnapshotsOfATree - snapshots_of(names, top).size();
      must(parallel_for(cluster.loop(), room, 128, [&](size_t index) -> Result<void> {
        const auto taken = snapshots.create(top, std::to_string(index));
        return taken || taken.error().code == Code::too_large ? Result<void>() : fail(taken.error());
      }));
    }
    const Target other{names.make("/other")};
    for (int last = 0; snapshots.create(other, std::to_string(last));) ASSERT_LT(++last, 3);
    EXPECT_CODE(snapshots.schedule(other, SnapshotSchedule{1min, 1}), Code::too_large);
    const auto before = snapshots_of(names, show);
    cluster.loop().sleep_for(70s);
    EXPECT_NE(snapshots_of(names, show), before);
    must(names.unlink(show.child("f")));
    must(snapshots.roll_back(show, "good"));
    EXPECT_EQ(must(names.read(show.child("f"))), "good");
  });
}

TEST(Schedules, AndRollbacksGoOnBehindAFolderNamedSnapshots) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    Snapshots snapshots(names.client());
    const Target show{names.make("/show")};
    must(snapshots.create(show, "empty"));
    must(snapshots.schedule(show, SnapshotSchedule{1min, 20}));
    must(names.mkdir(show.child(".snapshots")));
    ASSERT_EQ(names.names_in(show).size(), 1);
    EXPECT_TRUE(cluster.eventually([&] { return snapshots_of(names, show).size() > 3; }, 4min));
    must(snapshots.roll_back(show, "empty"));
    EXPECT_TRUE(names.names_in(show).empty());
  });
}

TEST(Schedules, EndWithTheirUsersAccount) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    User ann(cluster, "ann");
    const Target shot{ann.names.make("/shot")};
    must(Snapshots(ann.client).schedule(shot, SnapshotSchedule{1min, 20}));
    const Target left = names.at("/users/ann/shot");
    ASSERT_TRUE(cluster.eventually([&] { return !snapshots_of(names, left).empty(); }));
    must(must(Admin::of(cluster.client())).remove_account("ann"));
    cluster.loop().sleep_for(5s);
    const auto before = snapshots_of(names, left);
    cluster.loop().sleep_for(3min);
    EXPECT_EQ(snapshots_of(names, left), before);
    Snapshots snapshots(names.client());
    EXPECT_FALSE(must(snapshots.list(left)).schedule);
    must(snapshots.schedule(left, SnapshotSchedule{1min, 20}));
    EXPECT_TRUE(cluster.eventually([&] { return snapshots_of(names, left) != before; }));
  });
}

}  // namespace
}  // namespace wick::test
