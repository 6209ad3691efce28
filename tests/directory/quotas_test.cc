// Totals follow every change to a tree, and a quota stops only those who write in it.
#include "wick/quotas.h"

#include <fmt/format.h>

#include <random>
#include <ranges>

#include "directory/users.h"
#include "protocol/space.wick.h"
#include "wick/snapshots.h"

namespace wick::test {
namespace {

// The bound that the guide states.
constexpr Duration kLag = 3s;

std::string text_of(const TreeTotals& totals) {
  return fmt::format("{} in {}, and {} in {} kept", totals.bytes, totals.files, totals.kept_bytes,
                     totals.kept_files);
}

TreeSpace space_of(NameSpace& names, const Capability& tree) {
  return must(Quotas(names.client()).space({tree}));
}

std::string totals_of(NameSpace& names, const Capability& tree) {
  return space_of(names, tree).totals.transform(text_of).value_or("uncounted");
}

// By the listings and the history, which know nothing of totals.
void walk(NameSpace& names, const Capability& directory, bool is_removed, std::set<uint64_t>& seen,
          TreeTotals& sum) {
  const proto::DirectorySpaceStub space(names.client().session.kernel());
  proto::KeptRequest request;
  request.set_if_removed(is_removed);
  for (const bool entries : {true, false}) {
    request.set_entries(entries);
    const proto::KeptPage page = must(space.list_kept(directory, request, {}));
    EXPECT_EQ(page.after(), "");
    for (const proto::KeptPage::Kept& each : page.kept()) {
      if (each.directory().empty()) {
        (entries && !is_removed ? sum.bytes : sum.kept_bytes) += each.size();
        ++(entries && !is_removed ? sum.files : sum.kept_files);
        continue;
      }
      const Capability child = must(Capability::from_wire(each.directory()));
      if ((entries || space_of(names, child).is_removed) && seen.insert(child.object).second)
        walk(names, child, is_removed || !entries, seen, sum);
    }
  }
}

std::string walked(NameSpace& names, const Capability& tree) {
  TreeTotals sum;
  std::set<uint64_t> seen;
  walk(names, tree, false, seen, sum);
  return text_of(sum);
}

// Gives the folders that it has made.
std::vector<Capability> change_at_random(SimCluster& cluster, NameSpace& names, uint64_t seed,
                                         bool with_snapshots) {
  std::mt19937_64 random(seed);
  std::vector<Capability> folders = {names.client().login.root};
  const auto somewhere = [&](const char* kind) {
    return Target{folders[random() % folders.size()], {fmt::format("{}{}", kind, random() % 3)}};
  };
  for (int count = 0; count < 300; ++count) {
    const uint64_t choice = random() % 100;
    if (choice < 12) {
      if (const auto made = names.mkdir(somewhere("d"))) folders.push_back(made->capability);
    } else if (choice < 50) {
      std::ignore = names.write(somewhere("f"), std::string(random() % 1000, 'x'));
    } else if (choice < 72) {
      const char* kind = choice < 62 ? "f" : "d";
      std::ignore = names.rename(somewhere(kind), somewhere(kind),
                                 {.if_version = choice < 62 ? std::nullopt : std::optional<uint64_t>(0)});
    } else if (choice < 80) {
      std::ignore = names.unlink(somewhere("f"));
    } else if (choice < 83) {
      std::ignore = names.remove_tree(somewhere("d"));
    } else if (choice < 87) {
      std::ignore = names.restore(somewhere("f"));
    } else if (choice < 90) {
      std::ignore = names.forget(somewhere("f"));
    } else if (choice < 94) {
      std::ignore = names.set_attributes(somewhere("f"), {.mode = 0600});
    } else if (choice < 96) {
      if (with_snapshots) std::ignore = Snapshots(names.client()).create({folders[0]}, std::to_string(count));
    } else if (choice < 98) {
      cluster.restart(cluster.names(Role::server)[random() % 3]);
    } else {
      cluster.loop().sleep_for(300ms);
    }
  }
  cluster.wait_until_serving();
  cluster.loop().sleep_for(10s);
  std::erase_if(folders, [&](const Capability& each) { return !names.info(each); });
  return folders;
}

class Totals : public ::testing::TestWithParam<uint64_t> {};
INSTANTIATE_TEST_SUITE_P(, Totals, ::testing::ValuesIn(seeds(4)));

TEST_P(Totals, EqualAWalkAfterChangesAndFailovers) {
  with_names(
      [&](SimCluster& cluster, NameSpace& names) {
        for (const Capability& folder : change_at_random(cluster, names, GetParam(), false))
          EXPECT_EQ(totals_of(names, folder), walked(names, folder));
        const int64_t rounds = total(cluster, "totals_rounds_total");
        cluster.loop().sleep_for(5s);
        EXPECT_EQ(total(cluster, "totals_rounds_total"), rounds);
      },
      {}, GetParam());
}

TEST_P(Totals, AreCountedAgainAfterARecovery) {
  with_names(
      [&](SimCluster& cluster, NameSpace& names) {
        const std::vector<Capability> folders = change_at_random(cluster, names, GetParam(), true);
        std::vector<std::string> before;
        before.reserve(folders.size());
        for (const Capability& folder : folders) before.push_back(totals_of(names, folder));
        for (const std::string& name : cluster.names(Role::server)) cluster.machine(name).remember_disk();
        must(names.write(names.at("/lost"), "x"));
        for (const std::string& name : cluster.names(Role::server)) {
          cluster.machine(name).lose_power();
          cluster.machine(name).roll_back_disk();
        }
        cluster.recover(cluster.names(Role::server));
        cluster.wait_until_serving();
        cluster.loop().sleep_for(10s);
        for (size_t index = 0; index < folders.size(); ++index)
          EXPECT_EQ(totals_of(names, folders[index]), before[index]);
      },
      {}, GetParam());
}

TEST(Quotas, AVersionCountsOnceWhetherTheHistoryOrASnapshotKeepsIt) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    const Capability top = names.make("/t");
    const auto becomes = [&](std::string_view wanted) {
      cluster.loop().sleep_for(kLag);
      EXPECT_EQ(totals_of(names, top), wanted);
    };
    must(names.write(names.at("/t/f"), "12345"));
    must(names.write(names.at("/t/moved"), "1"));
    must(Snapshots(names.client()).create({top}, "s"));
    must(names.rename(names.at("/t/moved"), names.at("/t/g")));
    must(names.unlink(names.at("/t/f")));
    becomes("1 in 1, and 5 in 1 kept");
    must(names.forget(names.at("/t/f")));
    becomes("1 in 1, and 5 in 1 kept");
    must(Snapshots(names.client()).remove({top}, "s"));
    cluster.loop().sleep_for(2min);
    becomes("1 in 1, and 0 in 0 kept");
  });
}

TEST(Quotas, AFullTreeStopsOnlyWhatAddsToIt) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    // The top levels are spread over the groups.
    for (const char* path : {"/t/a/deep", "/t/b", "/other"}) names.make(path);
    must(Quotas(names.client()).set_quota(names.at("/t"), 1000, std::nullopt));
    must(names.write(names.at("/other/f"), "x"));
    const Instant began = cluster.loop().now();
    Result<Entry> saved;
    while ((saved = names.write(names.at("/t/a/deep/f"), std::string(1001, 'x'))) &&
           cluster.loop().now() < began + kLag)
      cluster.loop().sleep_for(100ms);
    EXPECT_CODE(saved, Code::over_quota);
    EXPECT_CODE(names.mkdir(names.at("/t/b/new")), Code::over_quota);
    EXPECT_CODE(names.link(names.at("/t/b/f"), names.get("/other/f").capability), Code::over_quota);
    EXPECT_CODE(names.rename(names.at("/other/f"), names.at("/t/b/f")), Code::over_quota);
    EXPECT_OK(names.write(names.at("/other/g"), "x"));
    EXPECT_OK(names.rename(names.at("/t/a/deep/f"), names.at("/t/b/f")));
    EXPECT_OK(names.unlink(names.at("/t/b/f")));
    EXPECT_OK(names.restore(names.at("/t/b/f")));

    // New leaders hear of it too.
    for (const std::string& name : cluster.names(Role::server)) cluster.restart(name);
    cluster.wait_until_serving();
    cluster.loop().sleep_for(kLag);
    EXPECT_CODE(names.write(names.at("/t/b/g"), "x"), Code::over_quota);

    must(names.rename(names.at("/t/b"), names.at("/other/b")));
    cluster.loop().sleep_for(300ms);
    EXPECT_OK(names.write(names.at("/other/b/g"), "x"));
    must(names.forget(names.at("/t"), true));
    cluster.loop().sleep_for(kLag);
    EXPECT_OK(names.write(names.at("/t/a/deep/f"), "x"));
  });
}

TEST(Quotas, TheyHoldOverSlowLinks) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    const Capability full = names.make("/full");
    must(names.write({full, {"f"}}, "too much"));
    Capability inner = full;
    for (int count = 0; cluster.leader(group_holding(inner)) == cluster.leader(group_holding(full)); ++count)
      inner = names.make(fmt::format("/full/{}", count));
    cluster.world().network().delay = 60ms;
    must(Quotas(names.client()).set_quota({full}, 1, std::nullopt));
    cluster.loop().sleep_for(kLag);
    for (int count = 0; count < 10; ++count) EXPECT_CODE(names.write({inner, {"f"}}, "x"), Code::over_quota);
  });
}

TEST(Quotas, NobodyIsRefusedForWhereAFolderUsedToBe) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    must(names.write({names.make("/full"), {"f"}}, "too much"));
    const Capability moving = names.make("/moving");
    Capability inner = moving;
    for (int count = 0; group_holding(inner) == group_holding(moving); ++count)
      inner = names.make(fmt::format("/moving/{}", count));
    must(names.rename(names.at("/moving"), names.at("/full/moving")));
    must(Quotas(names.client()).set_quota(names.at("/full"), 1, std::nullopt));
    cluster.loop().sleep_for(kLag);
    EXPECT_CODE(names.write({inner, {"f"}}, "x"), Code::over_quota);
    must(names.rename(names.at("/full/moving"), names.at("/moving")));
    cluster.loop().sleep_for(300ms);
    EXPECT_OK(names.write({inner, {"f"}}, "x"));
  });
}

TEST(Quotas, AFolderThatMovesWithinATreeNeverCountsTwice) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    const Capability top = names.make("/t");
    must(names.write({names.make("/t/0/moving"), {"f"}}, std::string(600, 'x')));
    for (int step = 1; step < 12; ++step) {
      names.make(fmt::format("/t/{}", step));
      cluster.loop().sleep_for(kLag);
      ASSERT_EQ(space_of(names, top).totals->bytes, 600);
      must(names.rename(names.at(fmt::format("/t/{}/moving", step - 1)),
                        names.at(fmt::format("/t/{}/moving", step))));
      for (int look = 0; look < 100; ++look, cluster.loop().sleep_for(20ms))
        ASSERT_LE(space_of(names, top).totals->bytes, 600);
    }
  });
}

TEST(Quotas, AUserCannotLiftTheAdministrators) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    User user(cluster, "ann");
    must(Quotas(names.client()).set_quota({user.home}, std::nullopt, 1));
    Quotas own(user.client);
    EXPECT_CODE(own.set_quota(user.names.at("/"), kNoQuota, kNoQuota), Code::denied);
    EXPECT_OK(own.set_quota({user.names.make("/cache")}, 1 << 20, 100));
    for (const char* name : {"/cache/a", "/cache/b"}) must(user.names.write(user.names.at(name), ""));
    cluster.loop().sleep_for(kLag);
    EXPECT_CODE(user.names.write(user.names.at("/cache/c"), ""), Code::over_quota);
    const Capability guests = must(user.names.share(user.names.make("/cache"), kRead | kWrite));
    EXPECT_CODE(own.set_retention({guests}, 1s), Code::denied);
  });
}

TEST(Quotas, NobodyWithoutDMovesHistoryToAShorterRetention) {
  with_names([](SimCluster& /*cluster*/, NameSpace& names) {
    for (const char* path : {"/t/work/shot", "/t/other", "/t/scratch/deep"}) names.make(path);
    const Capability guests = must(names.share(names.get("/t").capability, kRead | kWrite));
    const auto move = [&](const std::string& from, const std::string& to) {
      return names.rename(must(Target::parse(guests, from)), must(Target::parse(guests, to)));
    };
    must(move("work/shot", "scratch/deep/shot"));
    must(Quotas(names.client()).set_retention(names.at("/t/scratch"), 1min));
    must(move("scratch/deep/shot", "other/shot"));
    EXPECT_CODE(move("other/shot", "scratch/deep/shot"), Code::cross_grant);
    EXPECT_OK(names.rename(names.at("/t/other/shot"), names.at("/t/scratch/deep/shot")));
  });
}

TEST(Quotas, AMoveWithinAGroupAsksNoOtherForItsRetention) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    const auto make_in = [&](const Capability& parent, const std::string& name) {
      const NameChange made{name, NameChange::MakeDirectory{.with_parent = true}};
      return must(names.change(parent, {&made, 1})).at(0).capability;
    };
    Capability shot = names.client().login.root;
    for (int tries = 0; group_of(shot.object) == group_of(names.client().login.root.object); ++tries)
      shot = names.make(fmt::format("/shot{}", tries));
    make_in(make_in(shot, "work"), "take");
    make_in(shot, "published");
    must(Quotas(names.client()).set_retention({make_in(shot, "scratch")}, 1min));
    const Capability artists = shot.restricted(kRead | kWrite).value();
    const auto move = [&](const Capability& top, const std::string& from, const std::string& to) {
      return names.rename({top, {from, "take"}}, {top, {to, "take"}});
    };
    cluster.loop().sleep_for(kLag);
    cluster.world().network().delay = 5ms;
    const auto time_to_move = [&](const Capability& top, const std::string& from, const std::string& to) {
      cluster.loop().sleep_for(1s);
      const Instant began = cluster.loop().now();
      must(move(top, from, to));
      return cluster.loop().now() - began;
    };
    time_to_move(shot, "work", "published");
    const Duration with_d = time_to_move(shot, "published", "work");
    EXPECT_LT(time_to_move(artists, "work", "published"), with_d + 5ms);
    EXPECT_CODE(move(artists, "published", "scratch"), Code::cross_grant);
  });
}

TEST(Quotas, TheNearestRetentionHolds) {
  Shape shape;
  shape.settings.retention = 40s;
  with_names(
      [](SimCluster& cluster, NameSpace& names) {
        const std::array folders = {"/long/short/deep", "/plain", "/long/deep"};
        for (const char* folder : folders) names.make(folder);
        must(Quotas(names.client()).set_retention(names.at("/long"), 200s));
        must(Quotas(names.client()).set_retention(names.at("/long/short"), 4s));
        for (const char* folder : folders) {
          for (const char* text : {"old", "new"}) must(names.write(names.at(folder).child("f"), text));
        }
        const auto kept_after = [&](Duration wait) {
          cluster.loop().sleep_for(wait);
          std::string kept;
          for (const char* folder : folders)
            kept += std::to_string(must(names.history(names.at(folder).child("f"))).size());
          return kept;
        };
        EXPECT_EQ(kept_after(2s), "111");
        EXPECT_EQ(kept_after(8s), "011");
        EXPECT_EQ(kept_after(90s), "001");
        EXPECT_EQ(kept_after(120s), "000");
      },
      shape);
}

TEST(Quotas, ARemovedTreeCanBeReachedForAsLongAsItsOwnRetention) {
  with_names(
      [](SimCluster& cluster, NameSpace& names) {
        names.make("/above/long/deep");
        names.make("/plain");
        must(Quotas(names.client()).set_retention(names.at("/above/long"), 60s));
        must(names.write(names.at("/above/long/deep/f"), "kept"));
        const std::array paths = {"/above", "/above/long", "/above/long/deep", "/above/long/deep/f"};
        const auto remove_all = [&] {
          for (const char* path : paths | std::views::reverse) must(names.unlink(names.at(path)));
        };
        remove_all();
        must(names.unlink(names.at("/plain")));
        cluster.loop().sleep_for(30s);
        EXPECT_CODE(names.restore(names.at("/plain")), Code::not_found);
        for (const char* path : paths) ASSERT_TRUE(names.restore(names.at(path))) << path;
        EXPECT_EQ(must(names.read(names.at(paths.back()))), "kept");
        remove_all();
        cluster.loop().sleep_for(90s);
        EXPECT_CODE(names.restore(names.at("/above")), Code::not_found);
      },
      {.settings = {.retention = 4s}});
}

}  // namespace
}  // namespace wick::test
