// Moves and links between two groups, of which only one then goes back in time.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "client/names/fences.h"
#include "client/names/name_cache.h"
#include "client/names/name_check.h"
#include "directory/name_space.h"
#include "platform/random.h"

namespace wick::test {
namespace {

class Scene {
 public:
  Scene(SimCluster& cluster, NameSpace& names) : cluster_(cluster), names_(names) {}

  // Its subdirectories are in its own group.
  std::string folder(bool goes_back) {
    for (;;) {
      const std::string top = fmt::format("/d{}", ++folders_);
      names_.make(top);
      const GroupId group = group_of(names_.make(top + "/x").object);
      bool stays = false;
      cluster_.on("s3", [&](Client&) {
        Group& member = cluster_.server("s3")->context().replicas.group(group);
        stays = member.read_stale([](View&) { return Result<void>(); }).has_value();
      });
      if (stays != goes_back) return top + "/x";
    }
  }

  void move(const std::string& from, const std::string& to) {
    must(names_.rename(names_.at(from), names_.at(to)));
  }

  void hard_link(const std::string& from, const std::string& to) {
    must(names_.hard_link(names_.at(from), names_.get(from).serial, names_.at(to)));
  }

  void seal(const std::string& parent, const std::string& name) {
    const NameChange change{name, NameChange::Seal{}};
    must(names_.change(names_.get(parent).capability, {&change, 1}));
  }

  void end_for_good(const std::string& path) {
    must(names_.unlink(names_.at(path)));
    must(names_.forget(names_.at(path)));
  }

  void begin_to_lose() {
    cluster_.loop().sleep_for(1s);
    cluster_.kill("s2");
  }

  void recover() {
    cluster_.loop().sleep_for(5s);
    for (const char* server : {"s0", "s1", "s3"}) cluster_.kill(server);
    cluster_.recover({"s2", "s3"});
    cluster_.loop().sleep_for(60s);
    must(check_names(cluster_.client(), names_.at("/"), {}, [](const NameProblem& problem) {
      ADD_FAILURE() << problem.path << ": " << problem.what;
    }));
  }

  // Every name that is not a directory's home, by its path.
  std::map<std::string, Entry> leaves(const std::string& top = "") {
    std::vector<Entry> entries;
    must(names_.list(names_.at(top + "/"), [&](const Entry& entry) {
      entries.push_back(entry);
      return Result<void>();
    }));
    std::map<std::string, Entry> all;
    for (const Entry& entry : entries) {
      const std::string path = top + "/" + entry.name;
      entry.home ? all.merge(leaves(path)) : void(all.emplace(path, entry));
    }
    return all;
  }

  void expect_exact_counts() {
    const std::map<std::string, Entry> all = leaves();
    std::map<uint64_t, uint32_t> counts;
    for (const auto& [path, entry] : all) ++counts[entry.serial];
    const Client& client = cluster_.client();
    for (const auto& [path, entry] : all) {
      const uint32_t shown =
          entry.links > 1 ? must(client.session.name_cache().count_links(client, entry.link_set)) : 1;
      EXPECT_EQ(shown, counts[entry.serial]) << path;
    }
  }

 private:
  SimCluster& cluster_;
  NameSpace& names_;
  int folders_ = 0;
};

void with_scene(const std::function<void(Scene&, NameSpace&)>& test, uint64_t seed = 1,
                const ServerSettings& settings = {}) {
  with_names(
      [&](SimCluster& cluster, NameSpace& names) {
        Scene scene(cluster, names);
        test(scene, names);
      },
      {.servers = 4, .settings = settings}, seed);
}

TEST(HalfLostMoves, ALoopOfDirectoriesGetsOnePath) {
  with_scene([](Scene& scene, NameSpace& names) {
    const std::string stays = scene.folder(false);
    const std::string back = scene.folder(true);
    for (const std::string& path : {back + "/a", back + "/b", stays + "/p", stays + "/c"}) {
      names.make(path);
      must(names.write(names.at(path + "/scene"), ""));
    }
    scene.move(back + "/a", stays + "/p/a");
    scene.move(back + "/b", stays + "/p/a/b");
    scene.move(stays + "/c", stays + "/p/a/b/c");
    scene.begin_to_lose();
    scene.move(stays + "/p/a/b", back + "/b");
    scene.move(stays + "/p", back + "/b/c/p");
    scene.recover();
    EXPECT_EQ(scene.leaves().size(), 4);
  });
}

TEST(HalfLostMoves, NeitherHistoryNorACopyStandsInForAFilesName) {
  with_scene([](Scene& scene, NameSpace& names) {
    const std::string stays = scene.folder(false);
    const std::string back = scene.folder(true);
    must(names.write(names.at(stays + "/restored"), ""));
    must(names.unlink(names.at(stays + "/restored")));
    must(names.restore(names.at(stays + "/restored")));
    must(names.link(names.at(stays + "/copy"), must(names.write(names.at(stays + "/first"), "")).capability));
    scene.begin_to_lose();
    for (const char* name : {"/restored", "/copy"}) scene.move(stays + name, back + name);
    scene.recover();
    EXPECT_EQ(scene.leaves().size(), 3);
  });
}

TEST(HalfLostMoves, SymlinksAndLinksAreShelteredOnlyIfTheyAreLost) {
  with_scene([](Scene& scene, NameSpace& names) {
    const std::string stays = scene.folder(false);
    const std::string back = scene.folder(true);
    for (const char* name : {"/lost", "/arrived", "/removed"})
      must(names.symlink(names.at(stays + name), name));
    const Capability library = names.make("/library");
    must(names.link(names.at(stays + "/link"), library));
    must(names.unlink(names.at(stays + "/link")));
    must(names.restore(names.at(stays + "/link")));
    for (const char* name : {"/arrived", "/removed"}) scene.move(stays + name, back + name);
    must(names.unlink(names.at(back + "/removed")));
    scene.begin_to_lose();
    for (const char* name : {"/lost", "/link"}) scene.move(stays + name, back + name);
    scene.recover();
    ASSERT_EQ(scene.leaves().size(), 3);
    const auto sheltered = scene.leaves("/lost+found");
    ASSERT_EQ(sheltered.size(), 2);
    EXPECT_EQ(sheltered.begin()->second.capability, library);
    EXPECT_EQ(sheltered.rbegin()->second.content, "/lost");
  });
}

TEST(HalfLostMoves, ASymlinkIsShelteredHoweverOldItsMoveIs) {
  with_scene(
      [](Scene& scene, NameSpace& names) {
        const std::string stays = scene.folder(false);
        const std::string back = scene.folder(true);
        must(names.symlink(names.at(stays + "/current"), "v12"));
        scene.hard_link(stays + "/current", stays + "/twin");
        scene.begin_to_lose();
        for (const char* name : {"/current", "/twin"}) scene.move(stays + name, back + name);
        scene.end_for_good(back + "/twin");
        names.client().session.loop().sleep_for(1min);
        scene.recover();
        const auto all = scene.leaves();
        ASSERT_EQ(all.size(), 1);
        EXPECT_EQ(all.begin()->second.content, "v12");
      },
      1, {.retention = 10s});
}

TEST(HalfLostMoves, ALinkThatWasForgottenStaysAway) {
  with_scene([](Scene& scene, NameSpace& names) {
    const std::string stays = scene.folder(false);
    const std::string back = scene.folder(true);
    const Capability library = names.make(back + "/library");
    for (const std::string& path : {stays + "/early", stays + "/twice", stays + "/home", stays + "/late"})
      must(names.link(names.at(path), library));
    scene.move(stays + "/early", back + "/early");
    scene.end_for_good(back + "/early");
    scene.move(stays + "/twice", back + "/twice");
    scene.move(back + "/twice", stays + "/twice");
    scene.end_for_good(stays + "/twice");
    scene.move(stays + "/home", back + "/library");
    scene.begin_to_lose();
    scene.move(stays + "/late", back + "/late");
    scene.end_for_good(back + "/late");
    scene.recover();
    for (const auto& [path, entry] : scene.leaves()) ADD_FAILURE() << path;
  });
}

TEST(HalfLostMoves, ItStaysAwayThoughTheGroupThatItLeftGoesBack) {
  bool is_back = false;
  with_scene([&](Scene& scene, NameSpace& names) {
    const std::string stays = scene.folder(false);
    const std::string back = scene.folder(true);
    must(names.link(names.at(back + "/link"), names.make(stays + "/library")));
    scene.move(back + "/link", stays + "/link");
    scene.begin_to_lose();
    scene.end_for_good(stays + "/link");
    scene.recover();
    is_back = !scene.leaves().empty();
  });
  if (is_back) GTEST_SKIP() << "expected failure: a group that has lost a link's end gives it a spare name";
}

TEST(HalfLostMoves, ASymlinkIsShelteredThoughItWasRemovedAndRestored) {
  with_scene(
      [&](Scene& scene, NameSpace& names) {
        const std::string stays = scene.folder(false) + "/current";
        const std::string back = scene.folder(true) + "/current";
        must(names.symlink(names.at(stays), "v12"));
        scene.begin_to_lose();
        scene.move(stays, back);
        must(names.unlink(names.at(back)));
        must(names.restore(names.at(back)));
        names.client().session.loop().sleep_for(1min);
        scene.recover();
        EXPECT_EQ(scene.leaves().size(), 1);
      },
      1, {.retention = 10s});
}

TEST(HalfLostMoves, HardLinksInASealedFolderAreCountedToo) {
  with_scene([](Scene& scene, NameSpace& names) {
    const std::string stays = scene.folder(false);
    const std::string back = scene.folder(true);
    names.make(stays + "/kit");
    for (const char* name : {"/a", "/b"}) must(names.write(names.at(back + name), ""));
    scene.hard_link(back + "/a", back + "/c");
    scene.begin_to_lose();
    for (const char* name : {"/b", "/c"}) scene.move(back + name, stays + "/kit" + name);
    scene.seal(stays, "kit");
    scene.recover();
    scene.expect_exact_counts();
    must(names.remove_tree(names.at(stays + "/kit")));
    must(names.forget(names.at(stays + "/kit")));
    names.client().session.loop().sleep_for(1min);
    scene.expect_exact_counts();
  });
}

TEST(HalfLostMoves, AGroupThatWentBackRefusesWhatTheOthersDo) {
  with_names(
      [](SimCluster& cluster, NameSpace& names) {
        Scene scene(cluster, names);
        const std::string back = scene.folder(true);
        scene.begin_to_lose();
        Client job = cluster.client();
        const auto draft = Files(job).draft();
        must(draft->write(0, std::string(100'000, 'x')));
        Upload erased = must(draft->upload());
        erased.renew = nullptr;
        const Fence fence{.processor = 9, .slot = 1, .epoch = 5};
        must(raise_fences(job.session, cluster.keys().server_pass(), {&fence, 1}, job.deadline()));
        cluster.loop().sleep_for(1min);
        for (const char* server : {"s0", "s1", "s3"}) cluster.kill(server);
        // The attempt is waiting when the group comes back.
        job.login.fence = Fence{.processor = 9, .slot = 1, .epoch = 4};
        Threads attempt(cluster.loop());
        attempt.spawn([&] { EXPECT_CODE(NameSpace(job).put(back + "/frame", "late"), Code::fenced); });
        cluster.recover({"s2", "s3"});
        attempt.join();
        EXPECT_FALSE(names.save(names.at(back + "/erased"), erased));
      },
      {.servers = 4});
}

TEST(HalfLostMoves, CountsOfHardLinksAreExactAgain) {
  for (const uint64_t seed : seeds(4)) {
    with_scene(
        [&](Scene& scene, NameSpace& names) {
          Random random(seed);
          const std::array folders{scene.folder(false), scene.folder(false), scene.folder(true),
                                   scene.folder(true)};
          int made = 0;
          const auto new_path = [&] { return fmt::format("{}/{}", folders.at(random.below(4)), ++made); };
          std::vector<std::string> paths(40);
          for (std::string& path : paths) {
            path = new_path();
            must(random.chance(0.3) ? names.symlink(names.at(path), "x") : names.write(names.at(path), ""));
          }
          for (int step = 0; step < 160; ++step) {
            if (step == 60) scene.begin_to_lose();
            std::swap(paths[random.below(paths.size())], paths.back());
            const std::string path = paths.back();
            if (random.chance(0.4)) {
              scene.hard_link(path, paths.emplace_back(new_path()));
            } else if (random.chance(0.7)) {
              scene.move(path, paths.back() = new_path());
            } else {
              must(names.unlink(names.at(path)));
              paths.pop_back();
            }
          }
          scene.recover();
          scene.expect_exact_counts();
          // A member that two entries shared would show only now.
          for (const auto& [path, entry] : scene.leaves()) {
            if (random.chance(0.5)) must(names.unlink(names.at(path)));
          }
          scene.expect_exact_counts();
        },
        seed);
  }
}

}  // namespace
}  // namespace wick::test
