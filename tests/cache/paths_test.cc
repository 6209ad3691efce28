// Fetching many paths at once, and directories that are large or busy.
#include <fmt/format.h>

#include "cache/mount_model.h"
#include "directory/name_space.h"

namespace wick::test {
namespace {

int64_t fetches(SimCluster& cluster) { return cluster.world().total("directory_fetches_total"); }
int64_t rounds(SimCluster& cluster) { return cluster.world().total("name_prefetch_rounds_total"); }

std::string name_of(int number) { return fmt::format("f{:06}", number); }

void fill(NameSpace& names, const Capability& directory, int count) {
  for (int first = 0; first < count; first += 1000) {
    std::vector<NameChange> batch;
    for (int number = first; number < std::min(count, first + 1000); ++number)
      batch.push_back({name_of(number), NameChange::Symlink{"x"}});
    must(names.change(directory, batch));
  }
}

// Lists the directory and looks up each name, as `ls -l` does.
std::vector<Entry> list_long(Client& client, const Capability& directory) {
  NameCache& cache = client.session.name_cache();
  std::vector<Entry> all;
  while (true) {
    const auto page = must(cache.list_page(client, directory, all.empty() ? "" : all.back().name)).value;
    if (page.empty()) break;
    all.insert(all.end(), page.begin(), page.end());
  }
  for (Entry& entry : all) entry = must(cache.lookup(client, directory, entry.name)).value.value_or(Entry());
  return all;
}

// Deep paths in many groups, with present and absent names, a large directory and symlinks.
struct Software {
  explicit Software(NameSpace& names) {
    for (int package = 0; package < 20; ++package) {
      const std::string folder = fmt::format("soft/p{}/lib/a/b/c", package);
      names.make(folder);
      must(names.write(names.at(folder + "/module"), folder));
      paths.insert(paths.end(), {folder + "/module", folder + "/absent", folder + "/no/such", folder + "/"});
    }
    fill(names, names.make("/soft/large"), 5000);
    names.make("/show");
    must(names.put("/show/current", "../soft/p3/lib"));
    must(names.put("/show/absolute", "/wick/show/current/a"));
    must(names.put("/show/loop", "loop"));
    paths.insert(paths.end(),
                 {"soft/large/none", "show/loop/x", "../outside", "show/absolute/b/../b/c/module"});
  }

  PrefetchedPaths prefetch(Client& client, const Capability& root, std::string_view hints) const {
    return must(client.session.name_cache().prefetch(client, {root, paths, hints, mounts}));
  }

  std::vector<std::string> paths;
  std::vector<std::string> mounts = {"/wick"};
};

TEST(PathPrefetch, TakesOneRoundWithHintsAndNoneWhenWarm) {
  with_names(
      [](SimCluster& cluster, NameSpace& names) {
        const Software software(names);
        const Capability root = cluster.login().root;
        std::string hints;
        cluster.on("w0", [&](Client& client) { hints = software.prefetch(client, root, {}).hints; });
        EXPECT_LE(rounds(cluster), 6);
        cluster.on("w1", [&](Client& client) {
          const int64_t rounds_before = rounds(cluster);
          const int64_t fetches_before = fetches(cluster);
          const PrefetchedPaths found = software.prefetch(client, root, hints);
          EXPECT_EQ(rounds(cluster) - rounds_before, 1);
          EXPECT_LE(fetches(cluster) - fetches_before, kFoundedNameGroups);
          EXPECT_EQ(found.hints, hints);
          EXPECT_EQ(found.entries.at(0).value_or(Entry()).size, std::string("soft/p0/lib/a/b/c").size());
          EXPECT_FALSE(found.entries.at(1) || found.entries.at(2));
          EXPECT_EQ(found.entries.back().value_or(Entry()).capability, found.entries.at(12)->capability);

          const int64_t fetches_when_warm = fetches(cluster);
          software.prefetch(client, root, hints);
          EXPECT_EQ(rounds(cluster) - rounds_before, 1);
          client.session.loop().sleep_for(5s);
          software.prefetch(client, root, hints);
          EXPECT_EQ(rounds(cluster) - rounds_before, 2) << "lapsed leases are renewed together";
          EXPECT_EQ(list_long(client, found.entries.at(3)->capability).size(), 1);
          EXPECT_EQ(fetches(cluster), fetches_when_warm);
        });
      },
      {.workstations = 2});
}

TEST(PathPrefetch, HintsGiveNothingThatTheRootDoesNot) {
  with_names(
      [](SimCluster& cluster, NameSpace& names) {
        const Software software(names);
        const Capability root = cluster.login().root;
        std::string hints;
        cluster.on("w0", [&](Client& client) { hints = software.prefetch(client, root, {}).hints; });
        EXPECT_FALSE(hints.contains(view_of(names.get("/soft").capability.check)));
        must(names.rename(names.at("/soft/p0"), names.at("/p0")));
        must(names.revoke(names.at("/soft/p1")));
        const Entry newer = must(names.write(names.at("/soft/p2/lib/a/b/c/module"), "new"));
        cluster.on("w1", [&](Client& client) {
          const PrefetchedPaths found = software.prefetch(client, root, hints);
          EXPECT_FALSE(found.entries.at(0));
          EXPECT_TRUE(found.entries.at(4));
          EXPECT_EQ(found.entries.at(8).value_or(Entry()).version, newer.version);
          EXPECT_EQ(
              software.prefetch(client, *root.restricted(kRead), hints).entries.at(8)->capability.rights,
              kRead);
          Capability forged = root;
          forged.check[0] ^= 1;
          EXPECT_FALSE(software.prefetch(client, forged, hints).entries.at(8));
          EXPECT_TRUE(software.prefetch(client, root, hints.substr(5, 333)).entries.at(8));
        });
      },
      {.workstations = 2});
}

TEST(PathPrefetch, AnswersALookupThatBeginsMeanwhile) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    const Capability root = cluster.login().root;
    must(names.symlink(names.at("/name"), "/x"));
    cluster.on("w0", [&](Client& client) {
      NameCache& cache = client.session.name_cache();
      const std::vector<std::string> paths = {"name"};
      const int64_t before = fetches(cluster);
      Threads prefetching(client.session.loop());
      prefetching.spawn([&] { EXPECT_OK(cache.prefetch(client, {root, paths})); });
      while (rounds(cluster) == 0) client.session.loop().sleep_for(1us);
      EXPECT_TRUE(must(cache.lookup(client, root, "name")).value);
      prefetching.join();
      EXPECT_EQ(fetches(cluster) - before, 1);
    });
  });
}

TEST(PathPrefetch, GoesRoundALoopOfSymlinksOnce) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    const Capability root = cluster.login().root;
    must(names.symlink(names.at("/loop"), "loop"));
    must(names.symlink(names.at("/dead"), "gone"));
    cluster.on("w0", [&](Client& client) {
      const auto hints_for = [&](const std::string& path) {
        const std::vector<std::string> paths = {path};
        const PrefetchedPaths found = must(client.session.name_cache().prefetch(client, {root, paths}));
        EXPECT_FALSE(found.entries.at(0));
        return found.hints;
      };
      EXPECT_EQ(hints_for("loop").size(), hints_for("dead").size());
    });
  });
}

TEST(LargeDirectories, AreListedAndLeasedAPageAtATime) {
  with_names(
      [](SimCluster& cluster, NameSpace& names) {
        const Capability directory = names.make("/d");
        fill(names, directory, 10'000);
        for (const std::string node : {"w0", "w1"}) {
          cluster.on(node, [&](Client& client) {
            Threads tasks(client.session.loop());
            for (int task = 0; task < 5; ++task)
              tasks.spawn([&] { EXPECT_EQ(list_long(client, directory).size(), 10'000); });
            tasks.join();
          });
        }
        EXPECT_EQ(fetches(cluster), 2 * 3);
        EXPECT_EQ(cluster.world().total("directory_entries_listed_total"), 10'000);

        must(names.unlink({directory, {name_of(5000)}}));
        must(names.symlink({directory, {"z"}}, "new"));
        cluster.on("w0", [&](Client& client) {
          const std::vector<Entry> all = list_long(client, directory);
          EXPECT_EQ(all.at(5000).name, name_of(5001));
          EXPECT_EQ(all.back().content, "new");
        });
      },
      {.workstations = 2});
}

TEST(LargeDirectories, FillUpAsTheirNamesAreLookedUpInAnyOrder) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    const Capability directory = names.make("/d");
    fill(names, directory, 10'000);
    cluster.on("w0", [&](Client& client) {
      MountModel mount(client);
      for (int turn = 0; turn < 11'000; ++turn) {
        const int number = turn * 7919 % 11'000;
        ASSERT_EQ(must(mount.version(directory, name_of(number))) != 0, number < 10'000);
      }
    });
    EXPECT_LT(fetches(cluster), 60);
  });
}

TEST(LargeDirectories, OneThatIsBeingFilledIsListedInFewCallsAndTellsOfOnlyOneChange) {
  with_names(
      [](SimCluster& cluster, NameSpace& names) {
        const Capability directory = names.make("/d");
        fill(names, directory, 2000);
        int frames = 0;
        const auto render = [&] {
          for (int turn = 0; turn < 12; ++turn) {
            cluster.on(turn % 2 == 0 ? "w1" : "w2", [&](Client& writer) {
              must(Names(writer).symlink({directory, {"tmp"}}, "x"));
              must(Names(writer).rename({directory, {"tmp"}}, {directory, {fmt::format("z{}", ++frames)}}));
            });
          }
        };
        render();
        cluster.on("w0", [&](Client& client) {
          MountModel mount(client);
          EXPECT_EQ(list_long(client, directory).size(), 2012);
          EXPECT_LE(fetches(cluster), 3);
        });
        const int64_t notices = cluster.world().total("lease_notices_total");
        render();
        EXPECT_EQ(cluster.world().total("lease_notices_total"), notices + 1);
        cluster.on("w0", [&](Client& client) {
          MountModel mount(client);
          EXPECT_EQ(list_long(client, directory).size(), 2024);
          const uint64_t own = must(mount.change(directory, name_of(1)));
          EXPECT_EQ(must(mount.version(directory, name_of(1))), own);
          for (const int number : {0, 1}) {
            const uint64_t theirs = must(names.symlink({directory, {name_of(number)}}, "y")).version;
            EXPECT_EQ(must(mount.version(directory, name_of(number))), theirs);
          }
        });
      },
      {.workstations = 3});
}

}  // namespace
}  // namespace wick::test
