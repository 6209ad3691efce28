// No route through a directory gives more rights than its capability has.
#include "directory/name_space.h"
#include "wick/jobs.h"

namespace wick::test {
namespace {

TEST(Rights, EveryWayOutRestrictsTheEntry) {
  with_names([](SimCluster&, NameSpace& names) {
    const Capability top = names.make("/top");
    names.make("/top/sub/deep");
    names.make("/mine");
    for (const char* text : {"1", "2"}) must(names.write(names.at("/top/sub/deep/f"), text));
    for (Rights keep = kRead; keep <= kAllRights; keep += 2) {
      const Target file{names.restricted(top, keep), {"sub", "deep", "f"}};
      const Capability found = must(names.lookup(file)).capability;
      EXPECT_EQ(found.rights, keep);
      EXPECT_OK(names.info(found));
      EXPECT_EQ(must(names.history(file)).at(0).entry.capability.rights, keep);
      EXPECT_EQ(must(names.list_page(file.start, "")).at(0).capability.rights, keep);
    }
    const Target file{names.restricted(top, kRead | kWrite), {"sub", "deep", "f"}};
    EXPECT_EQ(must(names.restore(file)).capability.rights, kRead | kWrite);
    EXPECT_EQ(names.get("/top/sub/deep/f").capability.rights, kAllRights);
    must(names.write(names.at("/top/sub/deep/f"), "3"));
    must(names.rename(file, names.at("/mine/f")));
    EXPECT_EQ(names.get("/mine/f").capability.rights, kRead | kWrite);
  });
}

TEST(Rights, ChangesNeedWriteAndLookupsNeedRead) {
  with_names([](SimCluster&, NameSpace& names) {
    const Capability top = names.make("/top");
    must(names.write(names.at("/top/x"), "secret"));
    const Target readable{names.restricted(top, kRead)};
    EXPECT_CODE(names.symlink(readable.child("y"), "1"), Code::denied);
    EXPECT_CODE(names.remove_tree(readable.child("x")), Code::denied);
    EXPECT_CODE(names.rename(readable.child("x"), names.at("/x")), Code::denied);
    EXPECT_CODE(names.rename(names.at("/top/x"), readable.child("y")), Code::denied);
    EXPECT_CODE(names.revoke(readable.child("x")), Code::denied);

    const Target writable{names.restricted(top, kWrite)};
    EXPECT_CODE(names.lookup(writable.child("x")), Code::denied);
    EXPECT_CODE(names.list_page(writable.start, ""), Code::denied);
    EXPECT_CODE(names.history(writable.child("x")), Code::denied);
    EXPECT_EQ(must(names.set_attributes(writable.child("x"), {.mode = 0})).content, "");
  });
}

TEST(Rights, ASymlinkCannotBeReadByMovingItOutWithoutRead) {
  with_names([](SimCluster&, NameSpace& names) {
    const Capability top = names.make("/top");
    must(names.put("/top/x", "secret"));
    const Target writable{names.restricted(top, kWrite)};
    EXPECT_CODE(names.rename(writable.child("x"), names.at("/x")), Code::denied);
    EXPECT_CODE(names.lookup(names.at("/x")), Code::not_found);

    EXPECT_EQ(must(names.rename(writable.child("x"), writable.child("y"))).content, "");
    must(names.rename({names.restricted(top, kRead | kWrite), {"y"}}, names.at("/y")));
    EXPECT_EQ(names.get("/y").content, "secret");
  });
}

TEST(Rights, ATreeThatHoldsARevokedDirectorySaysWhere) {
  with_names([](SimCluster&, NameSpace& names) {
    names.make("/top");
    names.make("/top/a");
    must(names.revoke({names.make("/top/a/b")}));
    const Result<void> removed = names.remove_tree(names.at("/top"));
    const Result<Entry> sealed = names.seal(names.at("/top"), names.at("/copy"));
    const std::string where = "in " + quoted_name("a") + ": in " + quoted_name("b") + ": ";
    ASSERT_FALSE(removed || sealed);
    EXPECT_TRUE(removed.error().message.starts_with("a/b: ")) << removed.error().message;
    EXPECT_TRUE(sealed.error().message.starts_with(where)) << sealed.error().message;
  });
}

TEST(Rights, AnAlteredCapabilityIsRefusedAndCannotBeLinked) {
  with_names([](SimCluster&, NameSpace& names) {
    const Capability top = names.make("/top");
    const Capability file = must(names.write(names.at("/top/x"), "1")).capability;
    for (const Capability& real : {top, file}) {
      Capability widened = names.restricted(real, kRead);
      widened.rights = kAllRights;
      EXPECT_CODE(names.link(names.at("/y"), widened), Code::bad_capability);
      EXPECT_CODE(names.lookup({widened, {"x"}}), Code::bad_capability);
      EXPECT_CODE(names.symlink({widened, {"y"}}, "1"), Code::bad_capability);
      EXPECT_CODE(names.rename({widened, {"x"}}, names.at("/y")), Code::bad_capability);
      for (int bit = 0; bit < 64; ++bit) {
        Capability other = real;
        other.object ^= uint64_t{1} << bit;
        for (const auto& result : {names.lookup({other, {"x"}}), names.link(names.at("/y"), other)}) {
          EXPECT_TRUE(failed_with(result, Code::bad_capability) || failed_with(result, Code::not_found))
              << "bit " << bit << ": " << outcome_text(result);
        }
      }
    }
  });
}

TEST(Rights, RevokingThroughAPathUpdatesItsEntry) {
  with_names([](SimCluster&, NameSpace& names) {
    const Capability top = names.make("/top");
    const Capability file = must(names.write(names.at("/top/x"), "1")).capability;
    must(names.link(names.at("/shared"), names.restricted(top, kRead)));
    must(names.rename(names.at("/top/x"), names.at("/x")));

    const Capability new_top = must(names.revoke(names.at("/top")));
    EXPECT_EQ(names.get("/top").capability, new_top);
    EXPECT_TRUE(names.get("/top").home);
    EXPECT_CODE(names.info(top), Code::bad_capability);
    EXPECT_CODE(names.lookup(names.at("/shared/y")), Code::bad_capability);

    const Capability new_file = must(names.revoke(names.at("/x")));
    EXPECT_CODE(names.info(file), Code::bad_capability);
    EXPECT_CODE(names.link(names.at("/top/y"), file), Code::bad_capability);
    EXPECT_OK(names.link(names.at("/top/y"), new_file));
    EXPECT_EQ(must(names.read(names.at("/x"))), "1");
    EXPECT_EQ(must(names.read(names.at("/top/y"))), "1");
  });
}

TEST(Rights, AnotherServicesCapabilityIsRestrictedWhateverRightsItHas) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    const Capability top = names.make("/top");
    const Capability pass = cluster.login().file_pass;
    const Capability odd = names.restricted(pass, kRead | kOwn);
    EXPECT_EQ(must(names.link(names.at("/top/pass"), odd)).kind, EntryKind::other);
    EXPECT_EQ(names.get("/top/pass").capability, odd);
    EXPECT_EQ(must(names.lookup({names.restricted(top, kRead), {"pass"}})).capability,
              names.restricted(pass, kRead));
  });
}

TEST(Rights, ARenameWithinADirectoryLeavesTheEntryAsItIs) {
  with_names([](SimCluster&, NameSpace& names) {
    const Target writable{names.restricted(names.make("/top"), kWrite)};
    const Capability file = must(names.write(names.at("/top/a"), "1")).capability;
    must(names.rename(writable.child("a"), writable.child("b")));
    must(names.rename(writable.child("b"), writable.child("a")));
    EXPECT_EQ(names.get("/top/a").capability, file);
    EXPECT_TRUE(must(names.history(names.at("/top/a"))).empty());
  });
}

TEST(Rights, AHolderWithoutReadLearnsNothingFromItsChanges) {
  with_names([](SimCluster&, NameSpace& names) {
    const Target writable{names.restricted(names.make("/top"), kWrite)};
    for (const char* text : {"1", "22"}) must(names.write(names.at("/top/a"), text, {.mode = 0640}));
    const uint64_t first = must(names.history(names.at("/top/a"))).at(0).entry.version;
    for (const Entry& shown : {must(names.set_attributes(writable.child("a"), {.modified = 5})),
                               must(names.restore(writable.child("a"), first)),
                               must(names.rename(writable.child("a"), writable.child("a"))),
                               must(names.rename(writable.child("a"), writable.child("b")))}) {
      EXPECT_GT(shown.version, first);
      EXPECT_EQ(shown.size, 0);
      EXPECT_EQ(shown.mode, 0);
      EXPECT_EQ(shown.capability, Capability());
    }
  });
}

TEST(Rights, AMoveThatNarrowsAFileLeavesTheFullEntryInHistory) {
  with_names([](SimCluster&, NameSpace& names) {
    const Target writable{names.restricted(names.make("/top"), kWrite)};
    names.make("/top/near/near");
    names.make("/far");
    for (const std::string to : {"/far/a", "/top/a2/a", "/top/near/near/a"}) {
      names.make(to.substr(0, to.size() - 2));
      const Capability file = must(names.write(names.at("/top/a"), to)).capability;
      EXPECT_EQ(must(names.rename(writable.child("a"), names.at(to))).capability.rights, kWrite);
      EXPECT_CODE(names.read(names.at(to)), Code::denied);
      EXPECT_EQ(must(names.restore(names.at("/top/a"))).capability, file);
      EXPECT_EQ(must(names.read(names.at("/top/a"))), to);
    }
  });
}

TEST(Rights, BothEntriesOfANarrowingMoveKeepTheFile) {
  Shape shape;
  shape.settings.retention = 2s;
  with_names(
      [](SimCluster& cluster, NameSpace& names) {
        const Target shared{names.restricted(names.make("/top"), kRead | kWrite)};
        names.make("/mine");
        must(names.write(names.at("/top/a"), "1"));
        must(names.rename(shared.child("a"), names.at("/mine/a")));
        cluster.loop().sleep_for(5min);
        EXPECT_TRUE(must(names.history(names.at("/top/a"))).empty());
        EXPECT_EQ(must(names.read(names.at("/mine/a"))), "1");
      },
      shape);
}

TEST(Rights, AnOwnerTakesBackADirectoryThatAColleagueMovedAway) {
  with_names([](SimCluster&, NameSpace& names) {
    const Target shared{names.restricted(names.make("/top"), kRead | kWrite)};
    const Capability directory = names.make("/top/d");
    names.make("/mine");
    must(names.put("/top/d/x", "1"));

    must(names.rename(shared.child("d"), names.at("/mine/d")));
    must(names.rename(names.at("/mine/d"), shared.child("d")));
    EXPECT_EQ(must(names.restore(names.at("/top/d"))).capability, directory);

    must(names.rename(shared.child("d"), names.at("/mine/d")));
    EXPECT_CODE(names.revoke(names.at("/mine/d")), Code::denied);
    EXPECT_TRUE(must(names.restore(names.at("/top/d"))).home);
    EXPECT_FALSE(names.get("/mine/d").home);
    must(names.revoke(names.at("/top/d")));
    EXPECT_CODE(names.lookup(names.at("/mine/d/x")), Code::bad_capability);
    must(names.remove_tree(names.at("/mine")));
    EXPECT_EQ(names.get("/top/d/x").content, "1");
  });
}

TEST(Rights, AnOwnerRestoresADirectoryThatAColleagueMovedAwayAndRemoved) {
  with_names([](SimCluster&, NameSpace& names) {
    const Target shared{names.restricted(names.make("/top"), kRead | kWrite)};
    const Capability directory = names.make("/top/d");
    must(names.put("/top/d/x", "1"));
    must(names.rename(shared.child("d"), names.at("/d")));
    must(names.remove_tree(names.at("/d")));
    EXPECT_EQ(must(names.restore_tree(names.at("/top/d"))), 2);
    EXPECT_EQ(names.get("/top/d").capability, directory);
  });
}

TEST(Rights, AnOwnerRestoresASealedTreeThatAColleagueMovedAwayAndForgot) {
  for (const bool removes : {false, true}) {
    with_names([&](SimCluster& cluster, NameSpace& names) {
      const Target shared{names.restricted(names.make("/top"), kRead | kWrite)};
      names.make("/work");
      must(names.put("/work/x", "1"));
      must(names.seal(names.at("/work"), names.at("/top/asset")));
      must(names.rename(shared.child("asset"), names.at("/asset")));
      if (removes) {
        must(names.remove_tree(names.at("/asset")));
        must(names.forget(names.at("/asset")));
        cluster.loop().sleep_for(1min);
      }
      EXPECT_OK(names.restore(names.at("/top/asset")));
      EXPECT_OK(names.lookup(names.at("/top/asset/x")));
    });
  }
}

TEST(Rights, RevokingThroughANarrowerDirectoryTakesNoRightFromTheName) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    const Target shared{names.restricted(names.make("/top"), kRead | kWrite | kOwn)};
    must(names.link(names.at("/top/job"), must(Jobs(cluster.client()).submit(Command{{"true"}}))));
    EXPECT_CODE(names.revoke(shared.child("job")), Code::denied);
    EXPECT_EQ(must(names.revoke(names.at("/top/job"))).rights, kAllRights);
  });
}

TEST(Rights, AnOperationOnATreeThatStopsPartwaySaysSo) {
  with_names([](SimCluster&, NameSpace& names) {
    names.make("/top/a/b");
    must(names.put("/top/a/x", "1"));
    must(names.revoke({names.make("/top/z")}));
    EXPECT_CODE(names.remove_tree(names.at("/top/z")), Code::bad_capability);
    EXPECT_CODE(names.remove_tree(names.at("/top")), Code::incomplete);
    EXPECT_CODE(names.lookup(names.at("/top/a/x")), Code::not_found);
    EXPECT_CODE(names.restore_tree(names.at("/top")), Code::incomplete);
    EXPECT_CODE(names.forget(names.at("/top"), true), Code::incomplete);
  });
}

}  // namespace
}  // namespace wick::test
