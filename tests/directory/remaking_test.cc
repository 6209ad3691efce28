// Rolling a tree back to a snapshot, and restoring it as it was at a time.
#include <gmock/gmock.h>

#include "client/names/trees.h"
#include "directory/snapshot_testing.h"
#include "directory/users.h"
#include "platform/random.h"

namespace wick::test {
namespace {

// Few names, so that they are taken again by things of other kinds. Many of the changes are refused.
void scramble(NameSpace& names, Random& random, int changes) {
  const auto any_path = [&] {
    std::string path = "/show";
    for (uint64_t depth = 1 + random.below(3); depth > 0; --depth)
      path += fmt::format("/{}", random.below(3));
    return names.at(path);
  };
  for (int made = 0; made < changes;) {
    const uint64_t choice = random.below(12);
    const std::string text = std::to_string(random.below(1000));
    const auto mode = static_cast<uint32_t>(0700 + random.below(64));
    const bool is_made = choice < 3    ? names.mkdir(any_path()).has_value()
                         : choice < 5  ? names.write(any_path(), text).has_value()
                         : choice == 5 ? names.symlink(any_path(), text).has_value()
                         : choice == 6 ? names.set_attributes(any_path(), {.mode = mode}).has_value()
                         : choice == 7 ? names.remove_tree(any_path()).has_value()
                                       : names.rename(any_path(), any_path()).has_value();
    made += is_made ? 1 : 0;
  }
}

class Remaking : public testing::TestWithParam<uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Seeds, Remaking, testing::ValuesIn(seeds(3)));

TEST_P(Remaking, ARollbackGivesTheSnapshotAndCanBeUndone) {
  with_names([&](SimCluster&, NameSpace& names) {
    Random random(GetParam());
    Snapshots snapshots(names.client());
    const Target show{names.make("/show")};
    for (int round = 0; round < 12; ++round) {
      scramble(names, random, 15);
      const Picture then = must(picture_of(names, "/show"));
      const std::string name = must(snapshots.create(show, std::to_string(round))).name;
      scramble(names, random, 20);
      if (round % 2 == 0) must(names.forget(show, true));
      const Picture now = must(picture_of(names, "/show"));
      const RolledBack done = must(snapshots.roll_back(show, name));
      ASSERT_EQ(must(picture_of(names, "/show")), then);
      EXPECT_EQ(must(snapshots.roll_back(show, name)).names, 0);
      if (round % 3 != 0 || done.undo.empty()) continue;
      must(snapshots.roll_back(show, done.undo));
      ASSERT_EQ(must(picture_of(names, "/show")), now);
    }
  });
}

TEST_P(Remaking, ARestoreGivesTheTreeOfAnyTime) {
  with_names([&](SimCluster& cluster, NameSpace& names) {
    Random random(GetParam());
    const Target show{names.make("/show")};
    std::vector<std::pair<int64_t, Picture>> states;
    for (int round = 0; round < 12; ++round) {
      cluster.loop().sleep_for(3s);
      states.emplace_back(cluster.loop().wall_time(), must(picture_of(names, "/show")));
      cluster.loop().sleep_for(3s);
      scramble(names, random, 20);
      const auto& [time, then] = states[random.below(states.size())];
      const Picture now = must(picture_of(names, "/show"));
      trees::RestoreAt options{.is_dry_run = true,
                               .remark = [](std::string_view line) { ADD_FAILURE() << line; }};
      const uint64_t foretold = must(trees::restore_at(names.client(), show, time, options)).names;
      EXPECT_TRUE(foretold > 0 || now == then);
      ASSERT_EQ(must(picture_of(names, "/show")), now);
      options.is_dry_run = false;
      const std::string path = round % 3 == 2 ? "/show" : fmt::format("/copy{}", round);
      if (path != "/show") options.to = names.at(path);
      must(trees::restore_at(names.client(), show, time, options));
      ASSERT_EQ(must(picture_of(names, path)), then) << "round " << round;
    }
  });
}

TEST(RemakingCases, ARestoreNamesWhatItCannotKnow) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    for (const char* path : {"/show/a", "/show/b", "/private"}) names.make(path);
    for (const char* name : {"close", "secret", "forgotten", "plain"})
      must(names.write(names.at(fmt::format("/show/a/{}", name)), "old"));
    cluster.loop().sleep_for(10s);
    const int64_t time = cluster.loop().wall_time();
    cluster.loop().sleep_for(500ms);
    must(names.rename(names.at("/show/a/close"), names.at("/show/b/close")));
    cluster.loop().sleep_for(10s);
    must(names.rename(names.at("/show/a/secret"), names.at("/private/secret")));
    for (const char* path : {"/show/a/forgotten", "/show/a/plain"}) must(names.write(names.at(path), "new"));
    must(names.forget(names.at("/show/a/forgotten")));
    std::vector<std::string> said;
    const auto note = [&](std::string_view line) { said.emplace_back(line); };
    const Target show{names.get("/show").capability};
    EXPECT_CODE(trees::restore_at(names.client(), {names.restricted(show.start, kRead)}, time, {}),
                Code::denied);
    EXPECT_CODE(trees::restore_at(names.client(), show, time, {.report = note, .remark = note}),
                Code::incomplete);
    using testing::StartsWith;
    EXPECT_THAT(said, testing::UnorderedElementsAre(StartsWith("./a/close was moved at about"),
                                                    StartsWith("./a/secret has been moved out"),
                                                    StartsWith("./a/forgotten: its history")));
    const Picture expected{{"/a", "755 /"},
                           {"/a/close", "644 old"},
                           {"/a/forgotten", "644 new"},
                           {"/a/plain", "644 old"},
                           {"/b", "755 /"}};
    EXPECT_EQ(must(picture_of(names, "/show")), expected);
  });
}

int64_t mark_time(SimCluster& cluster) {
  cluster.loop().sleep_for(3s);
  const int64_t time = cluster.loop().wall_time();
  cluster.loop().sleep_for(3s);
  return time;
}

TEST(RemakingCases, ARestoreTakesTheDirectoryThatThePathLedToThen) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    for (const char* path : {"/removed/shot/renders/beauty", "/renamed/renders/beauty"})
      must(names.write({names.make(path), {"1"}}, "old"));
    const Picture then = must(picture_of(names, "/renamed/renders"));
    const int64_t time = mark_time(cluster);
    must(names.remove_tree(names.at("/removed/shot")));
    must(names.rename(names.at("/renamed/renders"), names.at("/renamed/kept")));
    must(names.write(names.at("/renamed/kept/beauty/1"), "newer"));
    for (const char* path : {"/removed/shot/renders", "/renamed/renders", "/young"})
      must(names.write({names.make(path), {"9"}}, "new"));
    for (const char* path : {"/removed/shot/renders", "/renamed/renders"}) {
      must(trees::restore_at(names.client(), names.at(path), time, {}));
      EXPECT_EQ(must(picture_of(names, path)), then) << path;
    }
    EXPECT_EQ(must(names.read(names.at("/renamed/kept/beauty/1"))), "newer");
    EXPECT_CODE(trees::restore_at(names.client(), names.at("/young"), time, {}), Code::not_found);
    EXPECT_EQ(must(names.read(names.at("/young/9"))), "new");
  });
}

TEST(RemakingCases, ARestoreLeavesWhatHasComeByAForgottenMove) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    for (const char* path : {"/show/assets", "/show/props"})
      must(names.write({names.make(path), {"f"}}, "old"));
    const int64_t time = mark_time(cluster);
    must(names.rename(names.at("/show/assets"), names.at("/show/library")));
    must(names.rename(names.at("/show/props"), {names.make("/show/new/deep"), {"props"}}));
    const Picture moved = must(picture_of(names, "/show"));
    must(names.write(names.at("/show/junk"), ""));
    must(names.forget(names.at("/show"), true));
    EXPECT_FALSE(trees::restore_at(names.client(), names.at("/show"), time, {}));
    EXPECT_EQ(must(picture_of(names, "/show")), moved);
  });
}

TEST(RemakingCases, ARestoreTakesNoOtherHardLinkForTheEndOfAMove) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    for (const char* path : {"/show/a", "/show/b", "/show/z/y/x"}) names.make(path);
    const uint64_t serial = must(names.write(names.at("/show/a/one"), "mesh")).serial;
    must(names.hard_link(names.at("/show/a/one"), serial, names.at("/show/z/y/x/two")));
    must(names.hard_link(names.at("/show/z/y/x/two"), serial, names.at("/show/z/y/x/three")));
    const Picture then = must(picture_of(names, "/show"));
    const int64_t time = mark_time(cluster);
    must(names.rename(names.at("/show/a/one"), names.at("/show/b/moved")));
    must(trees::restore_at(names.client(), names.at("/show"), time, {}));
    EXPECT_EQ(must(picture_of(names, "/show")), then);
  });
}

TEST(RemakingCases, ARestoreGivesASealedTreeThatHasBeenRemoved) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    must(names.write({names.make("/work/maps"), {"wood"}}, "map"));
    must(names.set_attributes(names.at("/work/maps"), {.mode = 0750}));
    must(names.write(names.at("/work/model"), "mesh"));
    const Target show{names.make("/show")};
    const Capability sealed = must(names.seal(names.at("/work"), show.child("v1"))).capability;
    const Picture then = must(picture_of(names, "/show"));
    const int64_t time = mark_time(cluster);
    must(names.rename(show.child("v1"), show.child("old")));
    must(names.remove_tree(show.child("old")));
    must(trees::restore_at(names.client(), show, time, {.to = names.at("/copy")}));
    EXPECT_EQ(must(picture_of(names, "/copy")), then);
    EXPECT_TRUE(names.get("/copy/v1").sealed);
    must(trees::restore_at(names.client(), show, time, {}));
    EXPECT_EQ(names.get("/show/v1").capability, sealed);
  });
}

TEST(RemakingCases, ARestoreFindsWhatHasGoneIntoItsNewTopAndFollowsNoRepointedLink) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    must(names.write({names.make("/shot/plates"), {"1"}}, "old"));
    const Capability other = names.make("/other/plates");
    must(names.link(names.at("/current"), names.get("/shot").capability));
    const Picture then = must(picture_of(names, "/shot"));
    const int64_t time = mark_time(cluster);
    must(names.rename(names.at("/shot"), names.at("/old")));
    must(names.rename(names.at("/old/plates"), {names.make("/shot/in"), {"plates"}}));
    must(trees::restore_at(names.client(), names.at("/shot"), time, {}));
    EXPECT_EQ(must(picture_of(names, "/shot")), then);
    must(names.link(names.at("/current"), names.get("/other").capability));
    must(names.write({other, {"1"}}, "new"));
    EXPECT_CODE(trees::restore_at(names.client(), names.at("/current/plates"), time, {}),
                Code::version_conflict);
  });
}

TEST(RemakingCases, ARestoreDoesNotEmptyAFolderThatHasTakenItsParentsName) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    must(names.write({names.make("/shot/v1"), {"1"}}, "plate"));
    const int64_t time = mark_time(cluster);
    must(names.rename(names.at("/shot"), names.at("/x")));
    must(names.rename(names.at("/x/v1"), names.at("/shot")));
    must(names.remove_tree(names.at("/x")));
    const Picture hoisted = must(picture_of(names, "/shot"));
    EXPECT_CODE(trees::restore_at(names.client(), names.at("/shot"), time, {}), Code::version_conflict);
    EXPECT_EQ(must(picture_of(names, "/shot")), hoisted);
  });
}

TEST(RemakingCases, ARestoreDoesNotEmptyAFolderWhoseParentLeftTheTreeFirst) {
  for (const bool is_forgotten : {false, true}) {
    with_names([&](SimCluster& cluster, NameSpace& names) {
      must(names.write({names.make("/shot/pkg/v1"), {"1"}}, "plate"));
      const int64_t time = mark_time(cluster);
      must(names.rename(names.at("/shot"), names.at("/old")));
      must(names.rename(names.at("/old/pkg"), names.at("/pkg")));
      must(names.rename(names.at("/pkg/v1"), names.at("/shot")));
      if (is_forgotten) must(names.forget(names.at("/old/pkg")));
      const Picture hoisted = must(picture_of(names, "/shot"));
      EXPECT_CODE(trees::restore_at(names.client(), names.at("/shot"), time, {}), Code::version_conflict);
      EXPECT_EQ(must(picture_of(names, "/shot")), hoisted);
    });
  }
}

TEST(RemakingCases, ARestoreFillsANewTopAndSparesWhatCameBackFromAFolderThatLeft) {
  for (const std::string folder : {"/shot", "/shot/new/deep"}) {
    with_names([&](SimCluster& cluster, NameSpace& names) {
      must(names.write({names.make("/shot/pkg/v1"), {"1"}}, "plate"));
      must(names.write(names.at("/shot/notes"), "notes"));
      const int64_t time = mark_time(cluster);
      must(names.rename(names.at("/shot"), names.at("/old")));
      must(names.rename(names.at("/old/pkg"), names.at("/pkg")));
      must(names.rename(names.at("/pkg/v1"), {names.make(folder), {"v1"}}));
      EXPECT_FALSE(trees::restore_at(names.client(), names.at("/shot"), time, {}));
      EXPECT_TRUE(names.lookup(names.at("/shot/notes"))) << folder;
      EXPECT_TRUE(names.lookup(names.at(folder + "/v1/1"))) << folder;
    });
  }
}

TEST(RemakingCases, ARestoreFollowsNoLinkInAFolderThatHasBeenSwapped) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    must(names.link({names.make("/live"), {"shot"}}, names.make("/old")));
    must(names.link({names.make("/next"), {"shot"}}, names.make("/new")));
    const int64_t time = mark_time(cluster);
    must(names.rename(names.at("/live"), names.at("/previous")));
    must(names.rename(names.at("/next"), names.at("/live")));
    must(names.write(names.at("/new/work"), "today"));
    EXPECT_CODE(trees::restore_at(names.client(), names.at("/live/shot"), time, {}), Code::version_conflict);
    EXPECT_TRUE(names.lookup(names.at("/new/work")));
  });
}

TEST(RemakingCases, ARollbackJoinsAndPartsNamesWithTheSameBytes) {
  with_names([](SimCluster&, NameSpace& names) {
    const Target show{names.make("/show")};
    const Entry first = must(names.write(show.child("a"), "x"));
    const NameOptions alike{.mode = first.mode, .modified = first.modified};
    must(names.hard_link(show.child("a"), first.serial, show.child("twin")));
    const uint64_t copy = must(names.link(show.child("copy"), first.capability, alike)).version;
    must(Snapshots(names.client()).create(show, "good"));
    must(names.link(show.child("twin"), first.capability, alike));
    must(names.hard_link(show.child("a"), first.serial, show.child("copy"), copy));
    must(Snapshots(names.client()).roll_back(show, "good"));
    EXPECT_EQ(names.get("/show/twin").serial, names.get("/show/a").serial);
    EXPECT_NE(names.get("/show/copy").serial, names.get("/show/a").serial);
  });
}

TEST(RemakingCases, ASaveThatIsForgottenUnderItsBackupsNameIsGone) {
  with_names([](SimCluster&, NameSpace& names) {
    const Target scene = names.at("/scene");
    const Target backup = names.at("/scene1");
    must(names.write(scene, "secret"));
    must(names.rename(scene, backup));
    must(names.write(scene, "clean"));
    must(names.unlink(backup));
    EXPECT_EQ(must(names.history(scene, HistoryScope::versions)).size(), 1);
    must(names.forget(backup));
    EXPECT_TRUE(must(names.history(scene, HistoryScope::versions)).empty());
    EXPECT_CODE(names.restore(scene), Code::not_found);
  });
}

TEST(RemakingCases, ARollbackKeepsSharesAndGivesNoMoreRightsThanItsCallerHas) {
  with_names([](SimCluster&, NameSpace& names) {
    const Capability renamed = names.make("/show/renamed");
    const Capability removed = names.make("/show/removed");
    const Capability forgotten = names.make("/show/forgotten");
    const Capability library = names.restricted(names.make("/library"), kRead | kWrite);
    must(names.link(names.at("/show/inward"), names.restricted(forgotten, kRead)));
    must(names.link(names.at("/show/library"), library));
    must(names.write(names.at("/show/renamed/f"), "f"));
    must(names.seal(names.at("/show/renamed"), names.at("/show/sealed")));
    const Capability show = names.get("/show").capability;
    Snapshots snapshots(names.client());
    must(snapshots.create({show}, "monday"));
    must(names.unlink(names.at("/show/renamed/f")));
    must(names.rename(names.at("/show/renamed"), names.at("/show/other")));
    for (const char* name : {"removed", "forgotten", "library", "sealed"})
      must(names.remove_tree({show, {name}}));
    for (const char* name : {"forgotten", "sealed"}) must(names.forget({show, {name}}));

    EXPECT_CODE(snapshots.roll_back({names.restricted(show, kRead | kWrite)}, "monday"), Code::denied);
    must(snapshots.roll_back({show}, "monday"));
    EXPECT_EQ(names.get("/show/renamed").capability, renamed);
    EXPECT_EQ(names.get("/show/removed").capability, removed);
    EXPECT_EQ(names.get("/show/library").capability, library);
    EXPECT_EQ(names.get("/show/inward").capability,
              names.restricted(names.get("/show/forgotten").capability, kRead));
    EXPECT_EQ(names.get("/show/renamed/f").capability.rights, kAllRights);
    EXPECT_TRUE(names.get("/show/sealed/f").sealed);

    must(names.unlink(names.at("/show/renamed/f")));
    must(snapshots.roll_back({names.restricted(show, kAllRights & ~kOwn)}, "monday"));
    EXPECT_EQ(names.get("/show/renamed/f").capability.rights, kAllRights & ~kOwn);
  });
}

TEST(RemakingCases, AnothersRollbackGetsNoHoldOnWhatWasMovedOut) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    const Capability show = names.make("/show");
    const Capability secret = names.make("/private");
    for (const char* path : {"/show/link", "/show/slip"}) must(names.link(names.at(path), secret));
    for (const char* path : {"/show/moved", "/show/stays"}) must(names.write(names.at(path), "work"));
    must(Snapshots(names.client()).create({show}, "monday"));
    must(names.rename(names.at("/show/moved"), names.at("/private/moved")));
    must(names.unlink(names.at("/show/slip")));
    User guest(cluster, "guest");
    const Capability share = must(names.share(show, kAllRights));
    EXPECT_CODE(Snapshots(guest.names.client()).roll_back({share}, "monday"), Code::incomplete);
    EXPECT_EQ(names.names_in({show}), (std::vector<std::string>{"link", "moved", "stays"}));
    EXPECT_EQ(names.get("/show/link").capability.rights, kAllRights);
    EXPECT_EQ(names.get("/show/moved").capability.rights, kRead);
    EXPECT_EQ(names.get("/show/stays").capability.rights, kAllRights);
  });
}

TEST(RemakingCases, ASealOfAChangingTreeHasOneInstantAndLeavesNoSnapshot) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    for (int shot = 0; shot < 6; ++shot) names.make(fmt::format("/show/{}", shot));
    const auto place = [&](int move) { return names.at(fmt::format("/show/{}/hero", move * 5 % 6)); };
    must(names.write(place(0), "hero"));
    const Capability passing = must(names.write(names.at("/show/passing"), "")).capability;
    Threads moving(cluster.loop());
    moving.spawn([&] {
      for (int move = 0;; ++move) must(names.rename(place(move), place(move + 1)));
    });
    for (int copy = 0; copy < 4; ++copy) {
      const std::string path = fmt::format("/copy{}", copy);
      must(names.seal(names.at("/show"), names.at(path)));
      EXPECT_EQ(must(picture_of(names, path)).size(), 8);
      must(names.remove_tree(names.at(path)));
    }
    moving.cancel();
    must(names.unlink(names.at("/show/passing")));
    must(names.forget(names.at("/"), true));
    EXPECT_TRUE(cluster.eventually([&] { return is_gone(names, passing); }, 100s));
  });
}

TEST(RemakingCases, ARollbackEmptiesAFolderThatHasSnapshotsAndSucceeds) {
  with_names([](SimCluster&, NameSpace& names) {
    Snapshots snapshots(names.client());
    const Target show{names.make("/show")};
    must(names.write({names.make("/show/remade"), {"f"}}, "old"));
    must(names.write(show.child("file"), "old"));
    must(snapshots.create(show, "good"));
    Picture expected = must(picture_of(names, "/show"));
    for (const char* name : {"remade", "file"}) must(names.remove_tree(show.child(name)));
    std::vector<Target> folders;
    for (const char* path : {"/show/remade", "/show/file/inner", "/show/new"}) {
      must(names.write(folders.emplace_back(names.make(path)).child("g"), "new"));
      must(snapshots.create(folders.back(), "own"));
    }
    const Picture spoiled = must(picture_of(names, "/show"));

    std::vector<std::string> said;
    const RolledBack done =
        must(snapshots.roll_back(show, "good", [&](std::string_view line) { said.emplace_back(line); }));
    EXPECT_THAT(said,
                testing::AllOf(testing::SizeIs(3), testing::Each(testing::EndsWith("it has snapshots"))));
    using testing::StartsWith;
    const std::vector<std::string> left = names.names_in(show);
    ASSERT_THAT(left, testing::ElementsAre("file", StartsWith("file.snapshots-"), "new", "remade",
                                           StartsWith("remade.snapshots-")));
    for (const std::string& name : {left[1], left[1] + "/inner", left[2], left[4]})
      expected["/" + name] = "755 /";
    EXPECT_EQ(must(picture_of(names, "/show")), expected);
    for (const Target& folder : folders)
      EXPECT_EQ(must(names.read(folder.child(".snapshots").child("own").child("g"))), "new");
    EXPECT_EQ(must(snapshots.roll_back(show, "good")).names, 0);
    must(snapshots.roll_back(show, done.undo));
    EXPECT_EQ(must(picture_of(names, "/show")), spoiled);
  });
}

}  // namespace
}  // namespace wick::test
