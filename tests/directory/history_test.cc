// History, restoring, reclaiming and sealing.
#include <gmock/gmock.h>

#include "directory/name_space.h"
#include "platform/sim/work_meter.h"

namespace wick::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Shape kShortRetention{.settings = {.retention = 10s}};

bool reclaimed(SimCluster& cluster, NameSpace& names, const Capability& capability) {
  for (int minute = 0; minute < 30 && names.info(capability); ++minute) cluster.loop().sleep_for(1min);
  return failed_with(names.info(capability), Code::not_found);
}

TEST(History, ForgettingOneNameDoesNotReadTheOthers) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    const Capability shot = names.make("/shot");
    const auto work_to_forget = [&] {
      for (const char* text : {"old", "new"}) must(names.symlink({shot, {"latest"}}, text));
      cluster.loop().sleep_for(2min);
      const int64_t expired = cluster.world().total("directory_records_expired_total");
      const uint64_t before = sim::work_done;
      must(names.forget({shot, {"latest"}}));
      cluster.loop().sleep_for(500ms);
      EXPECT_GT(cluster.world().total("directory_records_expired_total"), expired);
      return sim::work_done - before;
    };
    const uint64_t alone = work_to_forget();
    std::vector<NameChange> batch(200, {"", NameChange::Symlink{"x"}});
    for (int name = 0; NameChange & change : batch) change.name = std::to_string(name++);
    for (int version = 0; version < 100; ++version) must(names.change(shot, batch));
    EXPECT_LT(work_to_forget(), 2 * alone);
  });
}

TEST(History, ListsAndRestoresEarlierVersions) {
  with_names([](SimCluster&, NameSpace& names) {
    const Target file = names.at("/f");
    const Entry first = must(names.write(file, "one", {.mode = 0600}));
    must(names.write(file, "two"));
    must(names.write(names.at("/f2"), "unrelated"));
    must(names.unlink(names.at("/f2")));
    must(names.unlink(file));
    const auto versions = must(names.history(file));
    ASSERT_EQ(versions.size(), 2);
    EXPECT_EQ(versions[0].entry.version, first.version);
    EXPECT_TRUE(!versions[0].removed && versions[1].removed);

    EXPECT_GT(must(names.restore(file)).version, versions[1].entry.version);
    EXPECT_EQ(must(names.read(file)), "two");
    EXPECT_EQ(must(names.restore(file, first.version)).modified, first.modified);
    EXPECT_EQ(must(names.read(file)), "one");
    EXPECT_CODE(names.restore(file, 999), Code::not_found);
  });
}

TEST(History, KeepsAnUnfinishedVersionWithoutChangingTheName) {
  with_names([](SimCluster&, NameSpace& names) {
    names.make("/d");
    const Target file = names.at("/d/f");
    const Entry good = must(names.write(file, "good"));
    const Entry half = must(names.write(file, "ha", {.unfinished = true}));
    must(names.write(names.at("/d/new"), "ha", {.unfinished = true}));
    EXPECT_EQ(must(names.lookup(file)).version, good.version);
    EXPECT_CODE(names.lookup(names.at("/d/new")), Code::not_found);
    const auto versions = must(names.history(file));
    ASSERT_EQ(versions.size(), 1);
    EXPECT_TRUE(versions[0].unfinished && !versions[0].removed);

    // What was removed later comes back, although its number is lower.
    must(names.unlink(file));
    EXPECT_EQ(must(names.restore_tree(names.at("/d"))), 1);
    EXPECT_EQ(must(names.read(file)), "good");
    must(names.restore(file, half.version));
    EXPECT_EQ(must(names.read(file)), "ha");
    must(names.restore(file));
    EXPECT_EQ(must(names.read(file)), "good");
    must(names.restore(names.at("/d/new")));
    EXPECT_EQ(must(names.read(names.at("/d/new"))), "ha");
  });
}

TEST(History, OnlyAnInterimVersionCanBeOutgrown) {
  with_names([](SimCluster&, NameSpace& names) {
    const Target log = names.at("/log");
    const Entry old = must(names.write(log, "old"));
    const Entry first = must(names.write(log, "1", {.interim = true, .outgrows = old.version}));
    must(names.write(log, "12", {.outgrows = first.version}));
    const auto versions = must(names.history(log));
    ASSERT_EQ(versions.size(), 1);
    EXPECT_EQ(versions[0].entry.version, old.version);
  });
}

TEST(History, BringsBackARemovedTree) {
  with_names([](SimCluster&, NameSpace& names) {
    names.make("/show/seq/shot");
    must(names.write(names.at("/show/seq/shot/frame"), "pixels"));
    must(names.put("/show/link", "seq"));
    must(names.remove_tree(names.at("/show")));
    EXPECT_EQ(must(names.restore_tree(names.at("/show"))), 5);
    EXPECT_EQ(must(names.read(names.at("/show/seq/shot/frame"))), "pixels");
    must(names.rename(names.at("/show"), names.at("/moved")));
    EXPECT_CODE(names.restore(names.at("/show")), Code::exists);
  });
}

TEST(History, AFileIsReclaimedOnlyAfterItsLastNameHasExpired) {
  with_names(
      [](SimCluster& cluster, NameSpace& names) {
        for (const char* path : {"/a", "/b", "/c"}) names.make(path);
        const Capability file = must(names.write(names.at("/a/f"), "bytes")).capability;
        must(names.link(names.at("/b/f"), file));
        must(names.rename(names.at("/b/f"), names.at("/c/f")));
        EXPECT_CODE(names.link(names.at("/c/f"), file, {.if_version = 0}), Code::exists);
        must(names.remove_tree(names.at("/a")));
        cluster.loop().sleep_for(10min);
        EXPECT_THAT(must(names.history(names.at("/a"))), IsEmpty());
        EXPECT_EQ(must(names.read(names.at("/c/f"))), "bytes");
        must(names.put("/c/f", "replaced"));
        cluster.loop().sleep_for(5s);
        EXPECT_OK(names.info(file));
        EXPECT_TRUE(reclaimed(cluster, names, file));
      },
      kShortRetention);
}

TEST(History, ForgettingFreesWhatWasRemovedAndNothingElse) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    const Capability top = names.make("/top");
    names.make("/top/gone/a/b");
    names.make("/top/kept");
    const Capability deep = must(names.write(names.at("/top/gone/a/b/f"), "deep")).capability;
    const Capability old = must(names.write(names.at("/top/kept/f"), "old")).capability;
    must(names.write(names.at("/top/kept/f"), "new"));
    must(names.seal(names.at("/top/gone"), names.at("/top/gone/sealed")));
    must(names.remove_tree(names.at("/top/gone")));
    EXPECT_CODE(names.forget({names.restricted(top, kRead | kWrite), {"gone"}}), Code::denied);

    must(names.forget(names.at("/top/gone")));
    EXPECT_CODE(names.restore(names.at("/top/gone")), Code::not_found);
    EXPECT_TRUE(reclaimed(cluster, names, deep));
    EXPECT_OK(names.info(old));
    must(names.forget(names.at("/"), true));
    EXPECT_TRUE(reclaimed(cluster, names, old));
    EXPECT_EQ(must(names.read(names.at("/top/kept/f"))), "new");
  });
}

TEST(History, ABareFileOutlivesItsNames) {
  with_names(
      [](SimCluster& cluster, NameSpace& names) {
        const File bare = must(Files(cluster.client()).create(Bytes("bare")));
        cluster.loop().sleep_for(5min);
        must(names.link(names.at("/f"), bare.capability));
        must(names.unlink(names.at("/f")));
        cluster.loop().sleep_for(5min);
        EXPECT_EQ(must(names.info(bare.capability)).size(), 4);
      },
      kShortRetention);
}

TEST(Seal, TheCopyNeverChangesAndHoldsOnlyRead) {
  with_names([](SimCluster&, NameSpace& names) {
    names.make("/kit/bin");
    must(names.write(names.at("/kit/bin/cc"), "v1", {.mode = 0755}));
    must(names.link(names.at("/kit/lib"), names.make("/elsewhere")));
    must(names.put("/elsewhere/l", "target"));
    EXPECT_TRUE(must(names.seal(names.at("/kit"), names.at("/kit/v1"))).sealed);
    must(names.write(names.at("/kit/bin/cc"), "v2"));
    must(names.unlink(names.at("/elsewhere/l")));

    EXPECT_THAT(names.names_in(names.at("/kit")), ElementsAre("bin", "lib", "v1"));
    EXPECT_THAT(names.names_in(names.at("/kit/v1")), ElementsAre("bin", "lib"));
    EXPECT_EQ(must(names.read(names.at("/kit/v1/bin/cc"))), "v1");
    EXPECT_EQ(names.get("/kit/v1/bin/cc").mode, 0755);
    EXPECT_EQ(names.get("/kit/v1/lib/l").content, "target");
    for (const char* path : {"/kit/v1", "/kit/v1/bin", "/kit/v1/bin/cc"}) {
      EXPECT_EQ(names.get(path).capability.rights, kRead);
    }
    EXPECT_CODE(names.put("/kit/v1/bin/x", "1"), Code::denied);
    EXPECT_CODE(names.rename(names.at("/kit/v1/bin"), names.at("/bin")), Code::denied);
    EXPECT_CODE(names.seal(names.at("/kit"), names.at("/kit/v1")), Code::exists);
  });
}

TEST(Seal, ACapabilityFromBeforeTheSealCannotWrite) {
  with_names([](SimCluster&, NameSpace& names) {
    const Capability top = names.make("/top");
    const Capability inner = names.make("/top/inner");
    const NameChange seal_top{"top", NameChange::Seal{}};
    const NameChange seal_inner{"inner", NameChange::Seal{}};
    EXPECT_CODE(names.change(names.at("/").start, {&seal_top, 1}), Code::invalid);
    EXPECT_OK(names.change(top, {&seal_inner, 1}));
    EXPECT_CODE(names.symlink({inner, {"x"}}, "1"), Code::denied);
  });
}

TEST(Seal, ALoopOfLinksIsRefusedAndLeavesNothing) {
  with_names([](SimCluster&, NameSpace& names) {
    names.make("/kit/a");
    must(names.link(names.at("/kit/a/up"), names.get("/kit").capability));
    EXPECT_CODE(names.seal(names.at("/kit"), names.at("/v1")), Code::invalid);
    EXPECT_THAT(names.names_in(names.at("/")), ElementsAre("kit"));
  });
}

TEST(Seal, ARemovedCopyCanBeRestoredUntilItIsReclaimed) {
  with_names(
      [](SimCluster& cluster, NameSpace& names) {
        names.make("/kit/a/b");
        const Capability file = must(names.write(names.at("/kit/a/b/f"), "bytes")).capability;
        must(names.seal(names.at("/kit"), names.at("/v1")));
        const Capability inner = names.get("/v1/a/b").capability;
        must(names.remove_tree(names.at("/kit")));
        EXPECT_CODE(names.unlink(names.at("/v1")), Code::not_empty);
        must(names.remove_tree(names.at("/v1")));
        must(names.restore(names.at("/v1")));
        cluster.loop().sleep_for(5min);
        EXPECT_EQ(must(names.read(names.at("/v1/a/b/f"))), "bytes");
        must(names.remove_tree(names.at("/v1")));
        EXPECT_TRUE(reclaimed(cluster, names, file));
        EXPECT_CODE(names.info(inner), Code::not_found);
      },
      kShortRetention);
}

TEST(History, OneThatIsLongerThanAPageShowsEachVersionOnce) {
  with_names([](SimCluster&, NameSpace& names) {
    const Capability directory = names.make("/d");
    std::vector<NameChange> batch;
    batch.reserve(1000);
    for (int name = 0; name < 1000; ++name) batch.push_back({std::to_string(name), NameChange::Symlink{"x"}});
    for (int round = 0; round < 3; ++round) must(names.change(directory, batch));
    must(names.remove_tree(names.at("/d")));
    EXPECT_EQ(must(names.restore_tree(names.at("/d"))), 1001);
  });
}

}  // namespace
}  // namespace wick::test
