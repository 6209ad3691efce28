// A walk of a tree passes over the fault of one name, says which, and does the rest.
#include <gmock/gmock.h>

#include "client/names/name_check.h"
#include "client/names/trees.h"
#include "directory/name_space.h"

namespace wick::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::StartsWith;
using testing::UnorderedElementsAre;

struct Lines : std::vector<std::string> {
  TreeProgress::Report report() {
    return [this](std::string_view line) { emplace_back(line); };
  }
};

TEST(Walks, RestoringPassesOverWhatIsRevokedOrDestroyed) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    names.make("/show/z");
    const Capability revoked = must(names.write(names.at("/show/a"), "lent")).capability;
    const Capability destroyed = must(names.write(names.at("/show/b"), "gone")).capability;
    must(object::destroy(cluster.client().session.kernel(), names.make("/show/c"), kNever));
    must(names.write(names.at("/show/z/f"), "work"));
    must(names.remove_tree(names.at("/show")));
    must(names.revoke({revoked}));
    must(object::destroy(cluster.client().session.kernel(), destroyed, kNever));

    Lines lines;
    EXPECT_CODE(trees::restore(cluster.client(), names.at("/show"), {}, lines.report()), Code::incomplete);
    EXPECT_THAT(lines, ElementsAre(StartsWith("a: "), StartsWith("b: ")));
    EXPECT_EQ(names.read(names.at("/show/z/f")).value_or(""), "work");
  });
}

// What lies behind a link is read live.
TEST(Walks, ASealHasAFileThatIsMovedBehindALinkOnceOrFails) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    std::array<std::string, 2> places = {"/show/f", "/show/1/2/3/4/f"};
    names.make("/show/1/2/3/4");
    must(names.write(names.at(places[0]), "hero"));
    names.make("/links");
    must(names.link(names.at("/links/show"), names.get("/show").capability));
    int refused = 0;
    for (int turn = 0; turn < 60; ++turn) {
      const std::string copy = "/copy" + std::to_string(turn);
      Threads mover(cluster.loop());
      mover.spawn([&] {
        cluster.loop().sleep_for(turn * turn * 100us);
        must(names.rename(names.at(places[turn % 2]), names.at(places[1 - turn % 2])));
      });
      const Result<Entry> sealed = names.seal(names.at("/links"), names.at(copy));
      mover.join();
      if (sealed) {
        EXPECT_NE(names.lookup(names.at(copy + "/show/f")).has_value(),
                  names.lookup(names.at(copy + "/show/1/2/3/4/f")).has_value());
      } else {
        EXPECT_CODE(sealed, Code::version_conflict);
        EXPECT_CODE(names.lookup(names.at(copy)), Code::not_found);
        ++refused;
      }
    }
    EXPECT_GT(refused, 0);
    EXPECT_LT(refused, 60);
  });
}

TEST(Walks, RestoringSucceedsWhileDirectoriesLeaveTheHistory) {
  with_names(
      [](SimCluster& cluster, NameSpace& names) {
        // A restart puts the groups' sweeps out of step.
        cluster.restart("s1");
        names.make("/show");
        for (int turn = 0; turn < 120; ++turn) {
          const std::string scratch = "/show/scratch" + std::to_string(turn);
          names.make(scratch);
          must(names.unlink(names.at(scratch)));
          cluster.loop().sleep_for(250ms);
        }
        EXPECT_OK(names.restore_tree(names.at("/show")));
      },
      {.settings = {.retention = 24s}});
}

TEST(Walks, RemovingAndForgettingGoOnPastARevokedDirectory) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    names.make("/top/a");
    must(names.put("/top/a/x", "1"));
    must(names.revoke({names.make("/top/a/b")}));
    for (int name = 0; name < 40; ++name) names.make("/top/c" + std::to_string(name));
    must(names.put("/top/z", "1"));

    Lines lines;
    EXPECT_CODE(trees::remove(cluster.client(), names.at("/top"), lines.report()), Code::incomplete);
    EXPECT_THAT(names.names_in(names.at("/top")), ElementsAre("a"));
    EXPECT_THAT(names.names_in(names.at("/top/a")), ElementsAre("b"));

    names.make("/top/later");
    for (const char* value : {"1", "2"}) must(names.put("/top/later/f", value));
    EXPECT_CODE(trees::forget(cluster.client(), names.at("/top"), lines.report()), Code::incomplete);
    EXPECT_THAT(must(names.history(names.at("/top/later/f"))), IsEmpty());
    EXPECT_THAT(lines, UnorderedElementsAre(StartsWith("a/b: "), StartsWith("a/b: ")));
  });
}

TEST(Walks, ACheckReachesAnyDepth) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    Capability directory = names.make("/deep");
    for (size_t depth = 0; depth < kMaxPathDepth + 10; ++depth)
      directory = must(names.mkdir({directory, {"d"}})).capability;
    const auto census = check_names(cluster.client(), names.at("/"), {}, [](const NameProblem&) {});
    ASSERT_TRUE(census) << census.error().message;
    EXPECT_EQ(census->directories, kMaxPathDepth + 12);
    EXPECT_EQ(census->problems, 0);
  });
}

TEST(Walks, WithinGoesByTheServersTimeAndCoversTheTarget) {
  for (const Duration error : {Duration(-2h), Duration(2h)}) {
    with_names([&](SimCluster& cluster, NameSpace& names) {
      names.make("/top/folder");
      for (const char* path : {"/top/early", "/top/late"}) must(names.put(path, "1"));
      for (const char* path : {"/top/early", "/top/folder"}) must(names.unlink(names.at(path)));
      cluster.loop().sleep_for(2min);
      must(names.unlink(names.at("/top/late")));
      cluster.machine("w0").jump_wall_clock(error);
      cluster.on("w0", [&](Client& client) {
        const int64_t since = client.session.loop().wall_time() - Duration(1min).count();
        for (const char* path : {"/top/early", "/top/folder", "/top"})
          EXPECT_OK(Names(client).restore_tree(names.at(path), since));
      });
      EXPECT_THAT(names.names_in(names.at("/top")), ElementsAre("late"));
    });
  }
}

TEST(Seal, TheTopKeepsItsMode) {
  with_names([](SimCluster&, NameSpace& names) {
    must(names.mkdir(names.at("/private"), {.mode = 0700}));
    EXPECT_EQ(must(names.seal(names.at("/private"), names.at("/copy"))).mode, 0700);
  });
}

TEST(Seal, LinksThatMultiplyAreRefusedAndLeaveNothing) {
  with_names([](SimCluster&, NameSpace& names) {
    Capability last = names.make("/v/0");
    for (int level = 1; level <= 30; ++level) {
      const Capability next = names.make("/v/" + std::to_string(level));
      for (const char* name : {"a", "b"}) must(names.link({next, {name}}, last));
      last = next;
    }
    EXPECT_CODE(names.seal({last}, names.at("/copy")), Code::too_large);
    EXPECT_THAT(names.names_in(names.at("/")), ElementsAre("v"));
  });
}

TEST(Seal, VersionsRiseInATreeThatIsSealedAgainWhateverTheWallClocksSay) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    names.make("/work/maps");
    must(names.put("/work/maps/z", "1"));
    names.make("/published");
    const std::string own = cluster.leader(group_holding(names.get("/published").capability));
    uint64_t version = 0;
    for (int round = 0; round < 12; ++round) {
      cluster.machine(own == "s1" ? "s2" : "s1").jump_wall_clock(1h);
      must(names.seal(names.at("/work"), names.at("/published/latest")));
      EXPECT_GT(names.get("/published/latest/maps/z").version, version);
      version = names.get("/published/latest/maps/z").version;
      const Target latest = names.at("/published/latest");
      if (round % 2 == 0) {
        must(names.remove_tree(latest));
      } else {
        must(names.rename(latest, names.at("/published/" + std::to_string(round))));
      }
    }
  });
}

}  // namespace
}  // namespace wick::test
