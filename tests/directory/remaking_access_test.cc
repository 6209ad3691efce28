// A rollback gives back the access that the tree had: no more, no less, and none that rests on its caller.
#include "client/names/trees.h"
#include "directory/snapshot_testing.h"
#include "directory/users.h"

namespace wick::test {
namespace {

struct Studio {
  Studio(SimCluster& cluster, NameSpace& founder) : cluster(cluster), founder(founder) {
    founder.make("/show/shot");
    must(founder.write(founder.at("/show/shot/f"), "work"));
  }

  void share(std::string_view path, Rights rights) {
    const Capability shared = must(founder.share(founder.get(path).capability, rights));
    must(ann.names.link(ann.names.at("/shared"), shared));
  }
  void snapshot(std::string_view path) { must(Snapshots(founder.client()).create(founder.at(path), "good")); }
  Result<RolledBack> roll_back(std::string_view path) {
    return Snapshots(founder.client()).roll_back(founder.at(path), "good");
  }
  void remove_for_good(std::string_view path) {
    must(founder.remove_tree(founder.at(path)));
    must(founder.forget(founder.at(path)));
    cluster.loop().sleep_for(10s);
  }
  int64_t mark_time() {
    cluster.loop().sleep_for(3s);
    const int64_t time = cluster.loop().wall_time();
    cluster.loop().sleep_for(3s);
    return time;
  }

  SimCluster& cluster;
  NameSpace& founder;
  User ann{cluster, "ann"};
};

void in_studio(const std::function<void(Studio&, NameSpace& founder, NameSpace& ann)>& body) {
  with_names([&](SimCluster& cluster, NameSpace& names) {
    Studio studio(cluster, names);
    body(studio, names, studio.ann.names);
  });
}

TEST(RemakingAccess, ARevokedLinkStaysDeadWhenItsDirectoryIsMadeAnew) {
  for (const bool is_revoked_first : {true, false}) {
    in_studio([&](Studio& studio, NameSpace& founder, NameSpace& ann) {
      studio.share("/show", kRead | kWrite);
      must(founder.link(founder.at("/users/ann/given"), founder.get("/show").capability));
      if (!is_revoked_first) studio.snapshot("/");
      must(founder.revoke(founder.at("/show")));
      if (is_revoked_first) studio.snapshot("/");
      studio.remove_for_good("/show");
      must(studio.roll_back("/"));
      EXPECT_EQ(must(founder.read(founder.at("/show/shot/f"))), "work");
      for (const char* path : {"/shared/shot/f", "/given/shot/f"})
        EXPECT_FALSE(ann.read(ann.at(path))) << path;
    });
  }
}

TEST(RemakingAccess, ALinkThatTheFounderHasRemovedComesBackOnlyForTheFounder) {
  in_studio([](Studio&, NameSpace& founder, NameSpace& ann) {
    for (const char* path : {"/users/ann/taken", "/users/ann/own", "/users/ann/renamed"})
      must(founder.link(founder.at(path), founder.get("/show").capability));
    must(Snapshots(ann.client()).create(ann.at("/"), "mine"));
    must(founder.unlink(founder.at("/users/ann/taken")));
    must(ann.unlink(ann.at("/own")));
    must(ann.forget(ann.at("/"), true));
    must(ann.rename(ann.at("/renamed"), ann.at("/other")));
    must(founder.unlink(founder.at("/users/ann/other")));
    EXPECT_CODE(Snapshots(ann.client()).roll_back(ann.at("/"), "mine"), Code::incomplete);
    EXPECT_EQ(ann.names_in(ann.at("/")), std::vector<std::string>{"own"});
    must(Snapshots(founder.client()).roll_back(founder.at("/users/ann"), "mine"));
    EXPECT_EQ(must(ann.read(ann.at("/taken/shot/f"))), "work");
  });
}

TEST(RemakingAccess, WhatComesBackOutlastsItsRestorer) {
  in_studio([](Studio& studio, NameSpace& founder, NameSpace& ann) {
    const Capability library = founder.make("/library");
    must(founder.write({library, {"f"}}, "work"));
    for (const char* folder : {"/show/a", "/show/b"}) {
      const Capability into = founder.make(folder);
      must(founder.link({into, {"library"}}, founder.restricted(library, kRead)));
      must(founder.link({into, {"shot"}}, founder.get("/show/shot").capability));
    }
    studio.share("/show", kRead | kWrite | kDestroy);
    must(ann.write({ann.make("/work"), {"f"}}, "work"));
    must(Snapshots(ann.client()).create(ann.at("/shared/a"), "good"));
    const int64_t time = studio.mark_time();
    for (const char* link : {"a/library", "a/shot", "b/library", "b/shot"})
      must(ann.unlink(ann.at(fmt::format("/shared/{}", link))));
    must(Snapshots(ann.client()).roll_back(ann.at("/shared/a"), "good"));
    must(trees::restore_at(ann.client(), ann.at("/shared/b"), time, {}));
    must(trees::restore_at(ann.client(), ann.at("/work"), time, {.to = ann.at("/shared/copy")}));
    studio.ann.renew(studio.cluster);
    for (const char* folder : {"a/library", "a/shot", "b/library", "b/shot", "copy"})
      EXPECT_EQ(founder.read(founder.at(fmt::format("/show/{}/f", folder))).value_or(""), "work") << folder;
  });
}

TEST(RemakingAccess, ASharedDirectoryComesBackWhateverWasDoneBeforeItsRemoval) {
  in_studio([](Studio& studio, NameSpace& founder, NameSpace& ann) {
    studio.share("/show/shot", kRead);
    founder.make("/show/trash");
    studio.snapshot("/show");
    must(founder.set_attributes(founder.at("/show/shot"), {.mode = 0700}));
    must(founder.rename(founder.at("/show/shot"), founder.at("/show/trash/old")));
    must(founder.remove_tree(founder.at("/show/trash")));
    founder.make("/show/shot");
    must(studio.roll_back("/show"));
    EXPECT_EQ(ann.read(ann.at("/shared/f")).value_or(""), "work");
    EXPECT_EQ(founder.names_in(founder.at("/show")), (std::vector<std::string>{"shot", "trash"}));
  });
}

TEST(RemakingAccess, ADirectoryThatAGuestBringsBackKeepsItsOwnersRights) {
  in_studio([](Studio& studio, NameSpace& founder, NameSpace& ann) {
    const Capability shot = founder.get("/show/shot").capability;
    studio.share("/show", kRead | kWrite);
    const int64_t time = studio.mark_time();
    must(ann.remove_tree(ann.at("/shared/shot")));
    must(trees::restore_at(ann.client(), ann.at("/shared"), time, {}));
    EXPECT_EQ(founder.get("/show/shot").capability, shot);
  });
}

TEST(RemakingAccess, TheGuestsOfAnotherDirectoryWithTheSameNameGetNothing) {
  in_studio([](Studio& studio, NameSpace& founder, NameSpace& ann) {
    studio.snapshot("/show");
    must(founder.rename(founder.at("/show/shot"), founder.at("/archived")));
    founder.make("/show/shot");
    studio.share("/show/shot", kRead);
    must(studio.roll_back("/show"));
    EXPECT_EQ(must(founder.read(founder.at("/show/shot/f"))), "work");
    EXPECT_FALSE(ann.read(ann.at("/shared/f")));
  });
}

TEST(RemakingAccess, AFileThatWasRevokedAndRenamedGetsItsNameBack) {
  in_studio([](Studio& studio, NameSpace& founder, NameSpace&) {
    studio.snapshot("/show");
    const Capability fresh = must(founder.revoke(founder.at("/show/shot/f")));
    must(founder.rename(founder.at("/show/shot/f"), founder.at("/show/g")));
    must(studio.roll_back("/show"));
    EXPECT_EQ(founder.get("/show/shot/f").capability, fresh);
  });
}

TEST(RemakingAccess, AShareOfADirectoryThatIsMadeAnewIsNamed) {
  in_studio([](Studio& studio, NameSpace&, NameSpace& ann) {
    studio.share("/show", kRead);
    studio.snapshot("/");
    studio.remove_for_good("/show");
    EXPECT_CODE(studio.roll_back("/"), Code::incomplete);
    EXPECT_FALSE(ann.read(ann.at("/shared/shot/f")));
  });
}

}  // namespace
}  // namespace wick::test
