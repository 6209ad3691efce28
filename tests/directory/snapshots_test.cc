#include <gtest/gtest.h>

#include "client/names/custody.h"
#include "client/names/name_cache.h"
#include "directory/snapshot_testing.h"
#include "protocol/frozen.h"
#include "servers/directory/snapshots/cuts.wick.h"

namespace wick::test {
namespace {

constexpr Shape kShortRetention{.settings = {.retention = 2s}};

// A file and a folder in each of several groups.
void make_show(NameSpace& names, int shots = 8) {
  for (int shot = 0; shot < shots; ++shot) {
    names.make(fmt::format("/show/shot{}/frames", shot));
    must(names.write(names.at(fmt::format("/show/shot{}/frames/f", shot)), fmt::format("frame of {}", shot)));
  }
}

TEST(Snapshots, AreReadOnlyAndUnlistedAndGiveNoRightThatThePathDidNot) {
  with_names([](SimCluster&, NameSpace& names) {
    make_show(names, 1);
    Snapshots snapshots(names.client());
    const Capability show = names.get("/show").capability;
    const Capability secret = names.make("/secret");
    must(names.link(names.at("/show/drop-box"), names.restricted(secret, kWrite)));
    must(names.link(names.at("/show/library"), secret));
    EXPECT_CODE(names.lookup(names.at("/show/.snapshots")), Code::not_found);
    EXPECT_CODE(snapshots.create({names.restricted(show, kRead)}, "mine"), Code::denied);
    const Snapshot monday = must(snapshots.create({show}, "monday"));
    EXPECT_CODE(snapshots.create({show}, "monday"), Code::exists);
    EXPECT_CODE(snapshots.create({show}, "a/b"), Code::invalid);
    EXPECT_EQ(names.names_in({show}), (std::vector<std::string>{"drop-box", "library", "shot0"}));
    EXPECT_EQ(names.names_in(names.at("/show/.snapshots")), std::vector<std::string>{"monday"});

    const Entry frames = names.get("/show/.snapshots/monday/shot0/frames");
    EXPECT_TRUE(frames.sealed && frames.home);
    EXPECT_EQ(frames.capability.rights, kRead);
    EXPECT_EQ(names.get("/show/.snapshots/monday/shot0/frames/f").capability.rights, kRead);
    EXPECT_EQ(names.get("/show/.snapshots/monday/drop-box").capability.rights, 0);
    const Entry library = names.get("/show/.snapshots/monday/library");
    EXPECT_EQ(library.capability, names.restricted(secret, 0));
    EXPECT_CODE(names.lookup(names.at("/show/.snapshots/monday/library/later")), Code::denied);
    EXPECT_FALSE(library.sealed);

    EXPECT_CODE(names.put("/show/.snapshots/monday/new", "x"), Code::denied);
    EXPECT_CODE(names.put("/show/.snapshots/new", "x"), Code::denied);
    EXPECT_CODE(names.rename(names.at("/show/.snapshots/monday/shot0"), names.at("/taken")), Code::denied);
    EXPECT_CODE(names.link(names.at("/taken"), monday.top), Code::denied);
    EXPECT_CODE(names.lookup({names.restricted(show, kWrite), {".snapshots"}}), Code::denied);
    EXPECT_CODE(snapshots.remove({names.restricted(show, kRead | kWrite)}, "monday"), Code::denied);
    EXPECT_CODE(snapshots.remove(names.at("/show/.snapshots"), "monday"), Code::denied);
    // It shows nothing of the live directory's history, and its number opens no other directory.
    must(names.write(names.at("/show/shot0/frames/f"), "later"));
    must(names.write(names.at("/show/shot0/frames/f"), "latest"));
    EXPECT_TRUE(must(names.history({frames.capability, {"f"}})).empty());
    Capability forged = monday.top;
    forged.object = live_number(forged.object);
    EXPECT_CODE(names.list_page(forged, ""), Code::bad_capability);

    const Capability shelf = names.get("/show/.snapshots").capability;
    must(names.revoke(names.at("/show")));
    EXPECT_CODE(names.list_page(shelf, ""), Code::bad_capability);
    EXPECT_EQ(must(names.read(names.at("/show/.snapshots/monday/shot0/frames/f"))), "frame of 0");
    must(snapshots.remove(names.at("/show"), "monday"));
    EXPECT_CODE(names.list_page(frames.capability, ""), Code::bad_capability);
    EXPECT_CODE(names.lookup(names.at("/show/.snapshots")), Code::not_found);
  });
}

TEST(Snapshots, KeepTheSealedTreesOfTheirLinksOnlyIfTheyHeldThem) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    must(names.write({names.make("/work"), {"model"}}, "mesh"));
    const Target shot{names.make("/show/shot")};
    names.make("/show/assets/hero");
    const std::map<std::string, std::string> homes{
        {"inside", "/show/assets/hero/v1"}, {"outside", "/v1"}, {"revoked", "/show/v2"}, {"late", "/v3"}};
    for (const auto& [link, home] : homes)
      must(names.link(shot.child(link), must(names.seal(names.at("/work"), names.at(home))).capability));
    const Capability owned =
        must(present_capability(names.client().session, *cluster.login().admin_pass,
                                names.get("/show/v2").capability.object, names.client().deadline()));
    must(object::revoke(names.client().session.kernel(), owned, names.client().deadline()));
    must(Snapshots(names.client()).create(names.at("/show"), "monday"));
    must(names.rename(names.at("/v3"), names.at("/show/v3")));
    const auto read = [&](std::string_view link) {
      return names.read(names.at(fmt::format("/show/.snapshots/monday/shot/{}/model", link)));
    };
    EXPECT_EQ(must(read("outside")), "mesh");
    for (const char* path : {"/show/assets", "/v1", "/show/v3"}) must(names.remove_tree(names.at(path)));
    must(names.forget(names.at("/"), true));
    cluster.loop().sleep_for(kTimeToReclaim);
    cluster.restart(cluster.leader(group_holding(shot.start)));
    EXPECT_EQ(must(read("inside")), "mesh");
    for (const char* link : {"outside", "revoked", "late"}) EXPECT_FALSE(read(link)) << link;
  });
}

TEST(Snapshots, AStoredNameWins) {
  with_names([](SimCluster&, NameSpace& names) {
    names.make("/show/.snapshots");
    must(names.put("/show/.snapshots/own", "x"));
    EXPECT_CODE(Snapshots(names.client()).create(names.at("/show"), "monday"), Code::exists);
    EXPECT_EQ(names.get("/show/.snapshots/own").content, "x");
  });
}

TEST(Snapshots, HoldOnlyWhatWasInTheirTreesThen) {
  with_names(
      [](SimCluster& cluster, NameSpace& names) {
        const auto file_in = [&](const std::string& folder) {
          names.make(folder);
          return must(names.write(names.at(folder + "/f"), folder)).capability;
        };
        const Capability leaving = file_in("/show/leaving/deep");
        const Capability coming = file_in("/other/coming/deep");
        const Capability outside = file_in("/other/outside");
        must(Snapshots(names.client()).create(names.at("/show"), "monday"));
        const Capability later = file_in("/show/later");
        must(names.rename(names.at("/show/leaving"), names.at("/other/leaving")));
        must(names.rename(names.at("/other/coming"), names.at("/show/coming")));
        // The copies of the directories' records go first, and must not be missed afterwards.
        cluster.loop().sleep_for(1min);
        for (const char* tree : {"/other", "/show/coming", "/show/later"})
          must(names.remove_tree(names.at(tree)));
        cluster.loop().sleep_for(kTimeToReclaim);
        for (const Capability& file : {coming, outside, later}) EXPECT_TRUE(is_gone(names, file));
        EXPECT_EQ(must(names.read(names.at("/show/.snapshots/monday/leaving/deep/f"))), "/show/leaving/deep");

        EXPECT_CODE(names.unlink(names.at("/show")), Code::not_empty);
        must(Snapshots(names.client()).remove(names.at("/show"), "monday"));
        EXPECT_OK(names.unlink(names.at("/show")));
        EXPECT_TRUE(cluster.eventually([&] { return is_gone(names, leaving); }, kTimeToReclaim));
      },
      kShortRetention);
}

TEST(Snapshots, ListPastAnyNumberOfLaterNames) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    const Capability frames = names.make("/frames");
    const auto put_all = [&](const char* prefix, size_t count, const std::string& value) {
      std::vector<NameChange> batch;
      for (size_t number = 1; number <= count; ++number) {
        batch.push_back({fmt::format("{}{:05}", prefix, number), NameChange::Symlink{value}});
        if (batch.size() == kMaxBatchSize || number == count)
          must(names.change(frames, std::exchange(batch, {})));
      }
    };
    put_all("z", 1500, "first");
    std::vector<Picture> pictures;
    for (const char* value : {"second", "third", "fourth"}) {
      must(Snapshots(names.client()).create({frames}, std::to_string(pictures.size())));
      pictures.push_back(must(picture_of(names, "/frames")));
      put_all("z", 400 * pictures.size(), value);
    }
    put_all("a", 12000, "later");
    const int64_t waits = cluster.world().total("directory_waits_total");
    for (size_t index = 0; index < pictures.size(); ++index)
      EXPECT_TRUE(must(picture_of(names, fmt::format("/frames/.snapshots/{}", index))) == pictures[index]);
    EXPECT_GT(cluster.world().total("directory_waits_total"), waits);
  });
}

TEST(Snapshots, WaitForARenameThatIsHalfMade) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    const Capability from = names.make("/show/from");
    Capability to = from;
    for (int number = 0; group_holding(to) == group_holding(from); ++number)
      to = names.make(fmt::format("/show/{}", number));
    must(names.symlink({from, {"hero"}}, "hero"));
    const size_t count = must(picture_of(names, "/show")).size();
    // The old name's group is told to finish only once this cache's lease has run out.
    cluster.on("w0", [&](Client& client) { must(client.session.name_cache().lookup(client, to, "hero")); });
    cluster.machine("w0").pause();
    bool is_renamed = false;
    Threads renaming(cluster.loop());
    renaming.spawn([&] { is_renamed = names.rename({from, {"hero"}}, {to, {"hero"}}).has_value(); });
    cluster.loop().sleep_for(50ms);
    ASSERT_FALSE(is_renamed);
    must(Snapshots(names.client()).create(names.at("/show"), "now"));
    EXPECT_EQ(must(picture_of(names, "/show/.snapshots/now")).size(), count);
  });
}

TEST(Snapshots, OnASlowClusterOnlyTheFirstHasRoundsThatFail) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    names.make("/show");
    cluster.world().network().delay = 40ms;
    bool is_over = false;
    Threads saving(cluster.loop());
    saving.spawn([&] {
      while (!is_over) must(names.put("/show/scene", "x"));
    });
    must(Snapshots(names.client()).create(names.at("/show"), "first"));
    const int64_t failed = cluster.world().total("snapshot_rounds_failed_total");
    EXPECT_GT(failed, 0);
    for (const char* name : {"second", "third", "fourth"})
      must(Snapshots(names.client()).create(names.at("/show"), name));
    EXPECT_EQ(cluster.world().total("snapshot_rounds_failed_total"), failed);
    is_over = true;
  });
}

// As if its pause had run out, or its leader had changed.
TEST(Snapshots, AGroupConfirmsACutOnlyIfItHasStoodStill) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    const std::string server = cluster.leader(kFirstNameGroup);
    const auto ask = [&](auto step, uint64_t id) {
      stored::Cuts round;
      round.add_cuts()->mutable_point()->set_id(id);
      round.mutable_cuts(0)->set_root(kRootDirectory);
      Result<proto::Nothing> reply;
      cluster.on(server, [&](Client&) {
        const ServerContext& context = cluster.server(server)->context();
        reply = (proto::CuttingStub(context.kernel()).*step)(cluster.keys().server_pass(), round,
                                                             context.to_group(kFirstNameGroup, kNever));
      });
      return reply;
    };
    must(ask(&proto::CuttingStub::begin, 1));
    must(names.put("/changed", "x"));
    // A late copy of the first step must not start the count again.
    must(ask(&proto::CuttingStub::begin, 1));
    EXPECT_CODE(ask(&proto::CuttingStub::confirm, 1), Code::version_conflict);
    must(ask(&proto::CuttingStub::begin, 2));
    EXPECT_CODE(ask(&proto::CuttingStub::confirm, 1), Code::version_conflict);
    EXPECT_OK(ask(&proto::CuttingStub::confirm, 2));
    // Nobody names them.
    const Capability file = must(names.write(names.at("/file"), "")).capability;
    must(ask(&proto::CuttingStub::begin, 3));
    must(names.unlink(names.at("/file")));
    must(names.forget(names.at("/file")));
    EXPECT_TRUE(cluster.eventually([&] { return is_gone(names, file); }, 2 * kTimeToReclaim));
  });
}

TEST(Snapshots, TakenAtOnceShareARound) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    make_show(names, 20);
    must(parallel_for(cluster.loop(), 20, 20, [&](size_t shot) -> Result<void> {
      WICK_TRY(Snapshots(names.client()).create(names.at(fmt::format("/show/shot{}", shot)), "now"));
      return {};
    }));
    EXPECT_LE(cluster.world().total("snapshot_rounds_total"), 3);
  });
}

TEST(Snapshots, AScheduleKeepsItsLatestAndOutlastsItsLeader) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    Snapshots snapshots(names.client());
    const Target show{names.make("/show")};
    must(snapshots.create(show, "by-hand"));
    EXPECT_CODE(snapshots.schedule(show, SnapshotSchedule{1ms, 3}), Code::invalid);
    EXPECT_CODE(snapshots.schedule(show, SnapshotSchedule{1min, 0}), Code::invalid);
    must(snapshots.schedule(show, SnapshotSchedule{1min, 3}));
    cluster.loop().sleep_for(2min);
    cluster.kill(cluster.leader(group_holding(show.start)));
    cluster.loop().sleep_for(3min);
    EXPECT_EQ(must(snapshots.list(show)).schedule.value().keep, 3);
    must(snapshots.schedule(show, std::nullopt));
    cluster.loop().sleep_for(2min);
    const SnapshotList list = must(snapshots.list(show));
    EXPECT_FALSE(list.schedule);
    ASSERT_EQ(list.snapshots.size(), 4);
    EXPECT_EQ(list.snapshots[0].name, "by-hand");
    for (const int index : {2, 3}) {
      const Duration apart(list.snapshots[index].taken - list.snapshots[index - 1].taken);
      EXPECT_TRUE(apart > 55s && apart < 65s);
    }
    EXPECT_LT(Duration(cluster.loop().wall_time() - list.snapshots[3].taken), 185s);
  });
}

// The groups that s3 is not in go back to the time at which s2 was killed.
void go_back(SimCluster& cluster) {
  cluster.loop().sleep_for(5s);
  for (const char* server : {"s0", "s1", "s3"}) cluster.kill(server);
  cluster.recover({"s2", "s3"});
}

TEST(Snapshots, AfterARecoveryAreRightOrRefused) {
  with_names(
      [](SimCluster& cluster, NameSpace& names) {
        constexpr int kShots = 12;
        const auto shot = [](int number) { return fmt::format("/show/shot{}", number % kShots); };
        Snapshots snapshots(names.client());
        for (int number = 0; number < kShots; ++number) {
          names.make(shot(number));
          must(names.write(names.at(shot(number) + "/made"), ""));
        }
        // So each file's record is in another group than its name.
        for (int number = 0; number < kShots; ++number)
          must(names.rename(names.at(shot(number) + "/made"), names.at(shot(number + 1) + "/f")));
        const Picture before = must(picture_of(names, "/show"));
        must(snapshots.create(names.at("/show"), "before"));
        cluster.loop().sleep_for(1s);
        cluster.kill("s2");
        for (int number = 0; number < kShots; ++number) must(names.unlink(names.at(shot(number) + "/f")));
        must(snapshots.create(names.at("/show"), "after"));
        std::vector<Capability> tops;
        tops.reserve(kShots);
        for (int number = 0; number < kShots; ++number)
          tops.push_back(names.get(fmt::format("/show/.snapshots/after/shot{}", number)).capability);
        go_back(cluster);

        int refused = 0;
        for (const Capability& top : tops) {
          const auto page = names.list_page(top, "");
          refused += page ? 0 : 1;
          EXPECT_TRUE(page ? page->empty() : page.error().code == Code::bad_capability);
        }
        EXPECT_GT(refused, 0);
        for (int number = 0; number < kShots; ++number)
          std::ignore = names.unlink(names.at(shot(number) + "/f"));
        // A reference whose copy was lost gets a name there, which would keep the file too.
        cluster.loop().sleep_for(kTimeToReclaim);
        std::ignore = names.remove_tree(names.at("/lost+found"));
        cluster.loop().sleep_for(2 * kTimeToReclaim);
        EXPECT_EQ(must(picture_of(names, "/show/.snapshots/before")), before);
        for (int number = 0; number < kShots; ++number)
          EXPECT_OK(
              names.info(names.get(fmt::format("/show/.snapshots/before/shot{}/f", number)).capability));
        EXPECT_OK(snapshots.create(names.at("/show"), "recovered"));
      },
      {.servers = 4, .settings = {.retention = 1min}});
}

}  // namespace
}  // namespace wick::test
