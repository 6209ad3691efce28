// After some groups have gone back in time, no file is reclaimed while an entry names it, and nothing that
// survives is left without a name.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "client/files/content.h"
#include "client/names/name_check.h"
#include "directory/name_space.h"
#include "platform/random.h"
#include "servers/catalogue/salvage.h"
#include "servers/common/mending.wick.h"

namespace wick::test {
namespace {

constexpr int kFolders = 12;
constexpr int kFiles = 60;

class GoingBack : public testing::TestWithParam<uint64_t> {
 protected:
  static std::string folder(uint64_t number) { return fmt::format("/d{}", number); }
  // It comes before or after the padding, at random.
  std::string new_path() {
    return fmt::format("{}/{}{}", folder(random_.below(kFolders)), random_.chance(0.5) ? 'a' : 'z',
                       ++names_made_);
  }

  static std::map<std::string, Capability> all_names(NameSpace& names) {
    std::map<std::string, Capability> all;
    for (int number = 0; number < kFolders; ++number) {
      must(names.list(names.at(folder(number)), [&](const Entry& entry) {
        if (!entry.name.starts_with("padding")) all[folder(number) + "/" + entry.name] = entry.capability;
        return Result<void>();
      }));
    }
    return all;
  }

  // A search then takes several pages in each group.
  static void make_padded_folders(SimCluster& cluster, NameSpace& names) {
    for (int number = 0; number < kFolders; ++number) names.make(folder(number));
    must(parallel_for(cluster.loop(), 1100 * kFolders, 256, [&](size_t number) -> Result<void> {
      WICK_TRY(names.put(fmt::format("{}/padding{}", folder(number % kFolders), number), "x"));
      return {};
    }));
  }

  // The groups that s3 is not in go back to before each file was linked or renamed. Returns the links.
  std::vector<std::string> lose_some_changes(SimCluster& cluster, NameSpace& names) {
    make_padded_folders(cluster, names);
    for (int number = 0; number < kFiles; ++number) must(names.write(names.at(new_path()), ""));
    std::vector<std::string> links;
    cluster.loop().sleep_for(1s);
    cluster.kill("s2");
    for (const auto& [path, file] : all_names(names)) {
      if (random_.chance(0.5)) {
        must(names.link(names.at(links.emplace_back(new_path())), file));
      } else {
        must(names.rename(names.at(path), names.at(new_path())));
      }
    }
    give_up(cluster);
    return links;
  }

  static void give_up(SimCluster& cluster) {
    cluster.loop().sleep_for(5s);
    for (const char* server : {"s0", "s1", "s3"}) cluster.kill(server);
    cluster.recover({"s2", "s3"});
  }

  // Every file that a path leads to, and the homes of directories whose own records were given up.
  static void find_files(NameSpace& names, const std::string& path, std::map<uint64_t, Entry>& files,
                         std::set<std::string>& lost_homes) {
    std::vector<Entry> entries;
    const Result<void> listed = names.list(names.at(path + "/"), [&](const Entry& entry) {
      entries.push_back(entry);
      return Result<void>();
    });
    if (!listed) {
      EXPECT_CODE(listed, Code::not_found);
      lost_homes.insert(path);
    }
    for (const Entry& entry : entries) {
      if (entry.kind == EntryKind::file) files[entry.capability.object] = entry;
      if (entry.home) find_files(names, path + "/" + entry.name, files, lost_homes);
    }
  }

  Random random_{GetParam()};
  int names_made_ = 0;
};

INSTANTIATE_TEST_SUITE_P(Seeds, GoingBack, testing::ValuesIn(seeds(4)));

TEST_P(GoingBack, AFileStaysAsLongAsItsLastName) {
  with_names(
      [&](SimCluster& cluster, NameSpace& names) {
        const std::vector<std::string> links = lose_some_changes(cluster, names);
        const auto is_led = [&] {
          for (GroupId group = 0; group < kFoundedGroups; ++group) {
            if (cluster.leader_now(group).empty()) return false;
          }
          return true;
        };
        ASSERT_TRUE(cluster.eventually(is_led));
        const auto lost_links = std::ranges::count_if(
            links, [&](const std::string& link) { return !names.lookup(names.at(link)); });
        // Each file keeps just one of its names.
        std::map<uint64_t, std::pair<std::string, Capability>> kept;
        for (const auto& [path, file] : all_names(names)) {
          if (!kept.try_emplace(file.object, path, file).second) must(names.unlink(names.at(path)));
        }
        // Those names move whenever a search begins.
        const auto searches = [&] { return cluster.world().total("files_searches_total"); };
        cluster.loop().sleep_for(60s);
        for (const Instant until = cluster.loop().now() + 20s; cluster.loop().now() < until;) {
          const int64_t before = searches();
          cluster.loop().sleep_for(2ms);
          if (searches() == before) continue;
          Threads renaming(cluster.loop());
          for (auto& [object, name] : kept) {
            renaming.spawn([&, &path = name.first] {
              const std::string next = new_path();
              must(names.rename(names.at(path), names.at(next)));
              path = next;
            });
          }
          renaming.join();
        }
        cluster.loop().sleep_for(90s);
        EXPECT_GT(cluster.world().total("files_recounted_total"), 0);
        for (const auto& [object, name] : kept) EXPECT_OK(names.info(name.second)) << name.first;

        for (const auto& [object, name] : kept) must(names.unlink(names.at(name.first)));
        cluster.loop().sleep_for(3min);
        // A file whose link was lost keeps that link's count.
        const auto stays = [&](const auto& each) { return names.info(each.second.second).has_value(); };
        EXPECT_LE(std::ranges::count_if(kept, stays), lost_links);
      },
      {.servers = 4, .settings = {.retention = 1s}}, GetParam());
}

TEST_P(GoingBack, ARecountMissesNoNameThatMovesBehindIt) {
  with_names(
      [&](SimCluster& cluster, NameSpace& names) {
        lose_some_changes(cluster, names);
        std::vector<std::pair<std::string, Capability>> all;
        for (const auto& each : all_names(names)) all.emplace_back(each);
        // Every name keeps moving until all groups have recounted.
        const auto is_over = [&] { return cluster.world().total("files_recounts_total") >= kFolders; };
        ASSERT_FALSE(is_over());
        must(parallel_for(cluster.loop(), all.size(), all.size(), [&](size_t index) -> Result<void> {
          while (!is_over()) {
            const int64_t before = cluster.world().total("files_searches_total");
            cluster.loop().sleep_for(2ms);
            if (cluster.world().total("files_searches_total") == before) continue;
            const std::string next = new_path();
            WICK_TRY(names.rename(names.at(std::exchange(all[index].first, next)), names.at(next)));
          }
          return {};
        }));
        std::map<uint64_t, Capability> kept;
        for (const auto& [path, file] : all) {
          if (!kept.try_emplace(file.object, file).second) must(names.unlink(names.at(path)));
        }
        cluster.loop().sleep_for(3min);
        EXPECT_GT(cluster.world().total("files_recounted_total"), 0);
        for (const auto& [object, file] : kept) EXPECT_OK(names.info(file));
      },
      {.servers = 4, .settings = {.retention = 1s}}, GetParam());
}

TEST(AfterARecount, FilesWithSoundCountsAreFreedWithNoSearch) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    std::vector<Capability> files;
    files.reserve(kFolders);
    for (int number = 0; number < kFolders; ++number)
      files.push_back(must(names.write({names.make(fmt::format("/{}", number)), {"file"}}, "")).capability);
    for (const std::string& server : cluster.names(Role::server)) cluster.kill(server);
    cluster.recover(cluster.names(Role::server));
    cluster.loop().sleep_for(30s);
    const int64_t searches = cluster.world().total("files_searches_total");
    for (int number = 0; number < kFolders; ++number)
      must(names.unlink(names.at(fmt::format("/{}/file", number))));
    must(names.forget(names.at("/"), true));
    cluster.loop().sleep_for(2min);
    for (const Capability& file : files) EXPECT_CODE(names.info(file), Code::not_found);
    EXPECT_EQ(cluster.world().total("files_searches_total"), searches);
  });
}

TEST_P(GoingBack, WhateverSurvivesHasAName) {
  with_names(
      [&](SimCluster& cluster, NameSpace& names) {
        std::vector<Capability> made;
        const auto fill = [&](const std::string& directory) {
          names.make(directory);
          made.push_back(must(names.write(names.at(directory + "/file"), "")).capability);
        };
        for (int number = 0; number < kFolders; ++number) names.make(folder(number));
        std::vector<std::string> old;
        for (int number = 0; number < kFiles; ++number) {
          const std::string& path = old.emplace_back(new_path());
          number % 2 == 0 ? fill(path) : made.push_back(must(names.write(names.at(path), "")).capability);
        }
        cluster.loop().sleep_for(1s);
        cluster.kill("s2");
        for (const std::string& path : old) must(names.rename(names.at(path), names.at(new_path())));
        for (int number = 0; number < kFiles; ++number) fill(new_path());
        give_up(cluster);
        cluster.loop().sleep_for(60s);

        EXPECT_GT(cluster.world().total("directory_objects_sheltered_total"), 0);
        std::map<uint64_t, Entry> named;
        std::set<std::string> lost_homes;
        find_files(names, "", named, lost_homes);
        for (const Capability& file : made)
          EXPECT_EQ(names.info(file).has_value(), named.contains(file.object));
        std::set<std::string> reported;
        must(check_names(cluster.client(), names.at("/"), {},
                         [&](const NameProblem& problem) { reported.insert(problem.path); }));
        EXPECT_FALSE(lost_homes.empty());
        EXPECT_EQ(reported, lost_homes);
      },
      {.servers = 4}, GetParam());
}

TEST_P(GoingBack, ANamedFileKeepsItsBytesThoughItsRecordWasGivenUp) {
  with_names(
      [&](SimCluster& cluster, NameSpace& names) {
        for (int number = 0; number < kFolders; ++number) names.make(folder(number));
        std::vector<std::string> destroyed;
        for (int number = 0; number < kFolders; ++number) {
          const Capability file =
              must(names.write(names.at(destroyed.emplace_back(new_path())), "")).capability;
          must(object::destroy(cluster.client().session.kernel(), file, cluster.loop().now() + 10s));
        }
        cluster.loop().sleep_for(1s);
        cluster.kill("s2");
        std::map<std::string, std::string> on_s3;
        for (int number = 0; number < kFiles; ++number) {
          const std::string path = new_path();
          const std::string bytes = std::string(100'000, 'x') + path;
          const Entry entry = must(names.write(names.at(path), bytes));
          const std::string link = new_path();
          must(names.link(names.at(link), entry.capability));
          if (std::ranges::count(must(files::Content::parse(entry.content)).places, 4) > 0)
            on_s3[link] = bytes;
        }
        give_up(cluster);
        // By then the servers would have erased what no record lists.
        cluster.loop().sleep_for(3min);

        EXPECT_GT(cluster.world().total("files_reinstated_total"), 0);
        for (const auto& [link, bytes] : on_s3) {
          if (!names.lookup(names.at(link))) continue;
          EXPECT_TRUE(names.read(names.at(link)) == bytes) << link;
        }
        for (const std::string& path : destroyed)
          EXPECT_CODE(names.info(must(names.lookup(names.at(path))).capability), Code::not_found);
      },
      {.servers = 4}, GetParam());
}

TEST_P(GoingBack, AGroupWithOneMemberLeftSavesNothingOnItsDiskAlone) {
  with_names(
      [&](SimCluster& cluster, NameSpace& names) {
        for (int number = 0; number < kFolders; ++number) names.make(folder(number));
        cluster.loop().sleep_for(1s);
        cluster.kill("s2");
        give_up(cluster);
        cluster.loop().sleep_for(10s);
        for (int number = 0; number < kFolders; ++number)
          must(names.write(names.at(folder(number) + "/a"), "x"));
        cluster.machine("s3").stall_disk(3s);
        const Instant synced = cluster.loop().now() + 3s;
        must(parallel_for(cluster.loop(), kFolders, kFolders, [&](size_t number) -> Result<void> {
          WICK_TRY(names.write(names.at(folder(number) + "/b"), "x"));
          EXPECT_GE(cluster.loop().now(), synced) << folder(number);
          return {};
        }));
      },
      {.servers = 4}, GetParam());
}

bool some_group_lacks_records(SimCluster& cluster) {
  bool lacks = false;
  for (GroupId group = kFirstNameGroup; group < kFoundedGroups; ++group) {
    const std::string leader = cluster.leader(group);
    cluster.on(leader, [&](Client&) {
      lacks |= must(cluster.server(leader)->context().replicas.group(group).query(
          [](View& view) -> Result<bool> { return files::may_lack_records(view); }));
    });
  }
  return lacks;
}

TEST(Mending, IsNotRepeatedWhileTheSearchForCopiesWaits) {
  with_names(
      [&](SimCluster& cluster, NameSpace& names) {
        const auto path = [](int number, std::string_view name) {
          return fmt::format("/d{}/{}", number % kFolders, name);
        };
        for (int number = 0; number < kFolders; ++number) names.make(fmt::format("/d{}", number));
        // Some of these have both copies on the two servers that are given up.
        for (int number = 0; number < 200; ++number)
          must(names.write(names.at(path(number, std::to_string(number))), std::string(70'000, 'x')));
        // The last of them have no third copy yet.
        cluster.loop().sleep_for(50ms);
        for (const std::string& server : cluster.names(Role::server)) cluster.kill(server);
        // The search takes many round trips, so it has not asked s6 by the time that all groups are led.
        const Duration usual_delay = std::exchange(cluster.world().network().delay, 20ms);
        Threads recovery(cluster.loop());
        recovery.spawn([&] { cluster.recover({"s0", "s1", "s2", "s3", "s6"}); });
        for (GroupId group = 0; group < kFoundedGroups; ++group) cluster.leader(group);
        // All that is left of the recovery is to compare the histories once more, and the search would outrun
        // that.
        recovery.cancel();
        cluster.kill("s6");
        cluster.world().network().delay = usual_delay;
        cluster.loop().sleep_for(30s);
        for (int number = 0; number < kFolders; ++number) {
          const Target secret = names.at(path(number, "secret"));
          must(names.link(names.at(path(number, "shared")), must(names.write(secret, "")).capability));
          must(names.revoke(secret));
          must(names.unlink(secret));
          must(names.forget(secret));
        }
        cluster.loop().sleep_for(2min);
        ASSERT_TRUE(some_group_lacks_records(cluster));
        EXPECT_CODE(names.lookup(names.at("/lost+found")), Code::not_found);
        cluster.start("s6");
        cluster.loop().sleep_for(2min);
        EXPECT_FALSE(some_group_lacks_records(cluster));
        EXPECT_CODE(names.lookup(names.at("/lost+found")), Code::not_found);
      },
      {.servers = 7});
}

TEST(Mending, AListingFindsANameThatMovesBehindIt) {
  with_names([&](SimCluster& cluster, NameSpace& names) {
    must(parallel_for(cluster.loop(), 1100, 256, [&](size_t number) -> Result<void> {
      WICK_TRY(names.put(fmt::format("/padding{}", number), "x"));
      return {};
    }));
    const uint64_t file = must(names.write(names.at("/z"), "")).capability.object;
    const ServerContext& server = cluster.server("s0")->context();
    const proto::MendingStub stub(cluster.client().session.kernel());
    const Via via = server.to_group(kFirstNameGroup, cluster.loop().now() + 10s);
    proto::GivenUpFiles wanted;
    wanted.set_group(group_of(file));
    wanted.add_sequences()->set_through(sequence_of(file));
    proto::MentionsCursor cursor = must(stub.begin(server.keys.server_pass(), wanted, via));
    std::vector<uint64_t> found;
    do {
      const proto::Mentions page = must(stub.list(server.keys.server_pass(), cursor, via));
      if (cursor.from().empty()) must(names.rename(names.at("/z"), names.at("/a")));
      for (const proto::NamedFile& each : page.files()) found.push_back(each.file());
      cursor.set_from(page.next());
    } while (!cursor.from().empty());
    EXPECT_EQ(found, std::vector{file});
  });
}

}  // namespace
}  // namespace wick::test
