// What each change to names does, with no faults.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <set>

#include "client/names/fences.h"
#include "directory/name_space.h"
#include "protocol/directory.wick.h"

namespace wick::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST(Names, AVersionRisesWithEveryChangeAndNeverRepeats) {
  with_names([](SimCluster&, NameSpace& names) {
    uint64_t last = 0;
    for (int round = 0; round < 3; ++round) {
      names.make("/a/b");
      for (const auto& changed : {names.put("/a/b/x", "1"), names.put("/a/b/x", "2"),
                                  names.set_attributes(names.at("/a/b/x"), {.mode = 0600})}) {
        EXPECT_GT(must(changed).version, last);
        last = changed->version;
      }
      EXPECT_EQ(names.get("/a/b/x").version, last);
      EXPECT_OK(names.remove_tree(names.at("/a")));
    }
  });
}

TEST(Names, AConditionalChangeNeedsThePresentVersion) {
  with_names([](SimCluster&, NameSpace& names) {
    EXPECT_CODE(names.put("/x", "0", {.if_version = 7}), Code::version_conflict);
    const uint64_t first = must(names.put("/x", "1", {.if_version = 0})).version;
    EXPECT_CODE(names.put("/x", "2", {.if_version = 0}), Code::exists);
    const uint64_t second = must(names.put("/x", "3", {.if_version = first})).version;
    EXPECT_CODE(names.put("/x", "4", {.if_version = first}), Code::version_conflict);
    EXPECT_CODE(names.unlink(names.at("/x"), first), Code::version_conflict);
    EXPECT_EQ(names.get("/x").content, "3");
    EXPECT_OK(names.unlink(names.at("/x"), second));
    EXPECT_CODE(names.unlink(names.at("/x")), Code::not_found);
  });
}

TEST(Names, AChangeCanNeedTheSameFileAtAnyVersion) {
  with_names([](SimCluster&, NameSpace& names) {
    EXPECT_OK(names.put("/x", "1", {.serial = 7}));
    EXPECT_OK(names.put("/x", "2", {.serial = 7}));
    EXPECT_OK(names.set_attributes(names.at("/x"), {.mode = 0600, .if_serial = 7}));
    EXPECT_OK(names.put("/x", "3", {.serial = 8}));
    EXPECT_CODE(names.set_attributes(names.at("/x"), {.mode = 0777, .if_serial = 7}), Code::version_conflict);
    EXPECT_EQ(names.get("/x").mode, 0600);
  });
}

TEST(Names, ADirectoryRemembersEachSaversLastSaveAndTakesItOnlyOnce) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    const Capability top = names.make("/top");
    const auto append = [&](uint64_t saver, uint64_t number) {
      const Rewrite rewrite = {
          .new_serial = 7, .saver = saver, .save_number = number, .saved_through = 10 * number};
      return names.write(names.at("/top/log"), "line", {.rewrite = rewrite});
    };
    const auto ask = [&](uint64_t saver) {
      proto::LookupRequest request;
      request.set_saver(saver);
      proto::LookupReply reply;
      cluster.on("w0", [&](Client& client) {
        reply = must(proto::DirectoryStub(client.session.kernel()).lookup(top, request, {client.deadline()}));
      });
      return std::pair(reply.last_save().number(), reply.last_save().through());
    };
    EXPECT_OK(append(1, 5));
    EXPECT_OK(append(1, 6));
    EXPECT_OK(names.write(names.at("/top/log"), "edited", {.serial = 7}));
    EXPECT_THAT(ask(1), testing::Pair(6, 60));
    EXPECT_THAT(ask(2), testing::Pair(0, 0));
    for (uint64_t other = 2; other <= 100; ++other) EXPECT_OK(append(other, 9));
    EXPECT_OK(names.rename(names.at("/top/log"), names.at("/rotated")));
    EXPECT_THAT(ask(1), testing::Pair(6, 60));
    EXPECT_THAT(ask(2), testing::Pair(9, 90));
    EXPECT_CODE(append(1, 6), Code::version_conflict);
    EXPECT_CODE(append(1, 5), Code::version_conflict);
  });
}

TEST(Names, TheTopLevelsSpreadAndDeeperOnesStay) {
  with_names([](SimCluster&, NameSpace& names) {
    std::set<GroupId> groups;
    for (int i = 0; i < kFoundedNameGroups; ++i)
      groups.insert(group_holding(names.make(fmt::format("/{}", i))));
    EXPECT_EQ(groups.size(), kFoundedNameGroups);
    EXPECT_EQ(group_holding(names.make("/0/a/b/c")), group_holding(names.make("/0/a")));
  });
}

TEST(Names, AWalkAsksItsGroupsAtOnceYetSeesEveryChange) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    names.make("/a/b");
    EXPECT_OK(names.put("/a/b/value", "old"));
    const int64_t& shortened = cluster.loop().counter("name_walks_shortened_total");
    const int64_t before = shortened;
    EXPECT_EQ(names.get("/a/b/value").content, "old");
    EXPECT_GT(shortened, before);

    // The directories that the walk remembers still exist, and still hold the old value.
    EXPECT_OK(names.rename(names.at("/a"), names.at("/moved")));
    EXPECT_CODE(names.lookup(names.at("/a/b/value")), Code::not_found);
    names.make("/a/b");
    EXPECT_CODE(names.lookup(names.at("/a/b/value")), Code::not_found);
    EXPECT_OK(names.put("/a/b/value", "new"));
    EXPECT_EQ(names.get("/a/b/value").content, "new");
    EXPECT_EQ(names.get("/moved/b/value").content, "old");
  });
}

TEST(Names, ABatchHappensWholeOrNotAtAll) {
  with_names([](SimCluster&, NameSpace& names) {
    const Capability top = names.make("/top");
    must(names.put("/top/taken", "old"));
    std::vector<NameChange> batch = {{"d1", NameChange::MakeDirectory{}},
                                     {"d2", NameChange::MakeDirectory{}},
                                     {"taken", NameChange::Symlink{"new"}, {.if_version = 0}}};
    EXPECT_CODE(names.change(top, batch), Code::exists);
    EXPECT_THAT(names.names_in({top}), ElementsAre("taken"));
    batch.back().options = {};
    EXPECT_EQ(must(names.change(top, batch)).size(), 3);
    EXPECT_OK(names.put("/top/d2/x", "1"));
    batch = {batch.back(), batch.back()};
    EXPECT_CODE(names.change(top, batch), Code::invalid);
  });
}

TEST(Names, RenameFollowsPosixWithinAndAcrossGroups) {
  with_names([](SimCluster&, NameSpace& names) {
    for (const char* path : {"/a/d/e", "/b/empty", "/b/full/x"}) names.make(path);
    const Entry saved = must(names.write(names.at("/a/f"), "frame", {.mode = 0640}));
    must(names.write(names.at("/b/g"), "old"));
    const auto rename = [&](const char* from, const char* to) {
      return names.rename(names.at(from), names.at(to));
    };

    EXPECT_CODE(rename("/a/f", "/b/empty"), Code::is_directory);
    EXPECT_CODE(rename("/a/d", "/b/g"), Code::not_directory);
    EXPECT_CODE(rename("/a/d", "/b/full"), Code::not_empty);
    EXPECT_CODE(rename("/a/d/e", "/a/d"), Code::not_empty);
    EXPECT_CODE(rename("/a", "/a/d/e/loop"), Code::invalid);
    EXPECT_CODE(rename("/a/missing", "/b/x"), Code::not_found);
    EXPECT_OK(rename("/a/f", "/a/f"));

    const Entry moved = must(rename("/a/f", "/b/g"));
    EXPECT_EQ(std::tie(moved.serial, moved.mode, moved.modified),
              std::tie(saved.serial, saved.mode, saved.modified));
    EXPECT_EQ(must(names.read(names.at("/b/g"))), "frame");
    const Capability replaced = names.get("/b/empty").capability;
    EXPECT_OK(rename("/a/d", "/b/empty"));
    EXPECT_CODE(names.info(replaced), Code::not_found);
    EXPECT_THAT(names.names_in(names.at("/a")), IsEmpty());
    EXPECT_CODE(rename("/b", "/b/empty/e/loop"), Code::invalid);
    EXPECT_OK(rename("/a", "/b/empty/e/a"));
  });
}

TEST(Names, OfTwoEqualMovesOfADirectoryTheLoserFindsItGone) {
  with_names(
      [](SimCluster& cluster, NameSpace& names) {
        names.make("/a/d/inside");
        names.make("/b");
        cluster.world().network() = {.loss = 0.2, .jitter = 300us};
        for (int round = 0; round < 600; ++round) {
          const Target from = names.at(round % 2 == 0 ? "/a/d" : "/b/d");
          const Target to = names.at(round % 2 == 0 ? "/b/d" : "/a/d");
          int moved = 0;
          EXPECT_OK(parallel_for(cluster.loop(), 4, 4, [&](size_t) -> Result<void> {
            cluster.loop().sleep_for(Duration(cluster.loop().random_below(Duration(10ms).count())));
            const Result<Entry> outcome = names.rename(from, to);
            moved += outcome ? 1 : 0;
            return outcome || outcome.error().code == Code::not_found ? Result<void>()
                                                                      : fail(outcome.error());
          }));
          ASSERT_EQ(moved, 1);
        }
      },
      {.servers = 12});
}

TEST(Names, RemovingATreeDoesNotDescendThroughLinks) {
  with_names([](SimCluster&, NameSpace& names) {
    names.make("/tree/a/b");
    must(names.put("/tree/a/b/x", "1"));
    EXPECT_FALSE(must(names.link(names.at("/tree/a/link"), names.make("/kept"))).home);
    must(names.put("/tree/a/link/y", "2"));
    EXPECT_CODE(names.unlink(names.at("/tree")), Code::not_empty);
    EXPECT_CODE(names.put("/tree", "3"), Code::is_directory);
    EXPECT_OK(names.remove_tree(names.at("/tree")));
    EXPECT_THAT(names.names_in(names.at("/")), ElementsAre("kept"));
    EXPECT_EQ(names.get("/kept/y").content, "2");
  });
}

TEST(Names, AnyBytesMakeAName) {
  with_names([](SimCluster&, NameSpace& names) {
    const Target top{names.make("/top")};
    const std::vector<std::string> odd = {"\n", "-rf", std::string(255, 'n'), "\xff\xfe"};
    for (const std::string& name : odd) EXPECT_OK(names.symlink(top.child(name), name));
    EXPECT_EQ(names.names_in(top), odd);
    EXPECT_CODE(names.symlink(top.child(std::string(256, 'n')), "x"), Code::name_too_long);
    for (const char* bad : {"", "..", "a/b"}) EXPECT_CODE(names.symlink(top.child(bad), "x"), Code::invalid);
  });
}

TEST(Names, ADirectoryHasATimeThatCanBeSet) {
  with_names([](SimCluster&, NameSpace& names) {
    const Capability inner = names.make("/a/b");
    EXPECT_EQ(must(names.set_attributes(names.at("/a/b"), {.mode = 0700, .modified = 5})).mode, 0700);
    EXPECT_EQ(must(names.directory_time(inner)), 5);
    must(names.put("/a/b/x", "1"));
    EXPECT_GT(must(names.directory_time(inner)), 5);
  });
}

TEST(Names, AReservationExcludesOthersUntilItIsUsedOrReleased) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    names.make("/d");
    auto held = must(names.reserve(names.at("/d/lock")));
    cluster.loop().sleep_for(30s);
    EXPECT_CODE(names.lookup(names.at("/d/lock")), Code::not_found);
    EXPECT_CODE(names.reserve(names.at("/d/lock")), Code::exists);
    EXPECT_CODE(names.mkdir(names.at("/d/lock")), Code::exists);
    EXPECT_CODE(names.unlink(names.at("/d")), Code::not_empty);
    EXPECT_OK(held->release());
    held = must(names.reserve(names.at("/d/lock")));
    EXPECT_OK(names.put("/d/lock", "mine", {.if_version = 0, .reservation = held.get()}));
    EXPECT_OK(names.put("/d/lock", "again", {.reservation = held.get()}));
    EXPECT_OK(names.remove_tree(names.at("/d")));
  });
}

TEST(Names, APausedHolderLosesItsReservation) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    cluster.on("w0", [&](Client& client) {
      NameSpace theirs(client);
      const auto held = must(theirs.reserve(theirs.at("/lock")));
      Threads other(cluster.loop());
      other.spawn([&] {
        cluster.machine("w0").pause();
        cluster.loop().sleep_for(10s);
        const auto taken = must(names.reserve(names.at("/lock")));
        EXPECT_OK(names.put("/lock", "second", {.reservation = taken.get()}));
        cluster.machine("w0").resume();
      });
      client.session.loop().sleep_for(1s);
      EXPECT_CODE(theirs.put("/lock", "first", {.reservation = held.get()}), Code::exists);
    });
    EXPECT_EQ(names.get("/lock").content, "second");
  });
}

TEST(Names, OfRacingRunsOfExclusiveCreatesOneWinsEachName) {
  for (const uint64_t seed : seeds(5)) {
    const auto race = [](SimCluster& cluster, NameSpace& names) {
      cluster.world().network().loss = 0.02;
      const Capability top = names.make("/top");
      std::vector<int> winners(300);
      must(parallel_for(cluster.loop(), 3, 3, [&](size_t racer) {
        Client client = cluster.client();
        cluster.loop().sleep_for(40ms * racer);
        for (size_t turn = 0; turn < winners.size(); ++turn) {
          const size_t index = (turn + 15 * racer) % winners.size();
          const auto held = Names(client).reserve({top, {std::to_string(index)}});
          if (!held) continue;
          ++winners[index];
          EXPECT_OK(Names(client).symlink({top, {std::to_string(index)}}, "x", {.reservation = held->get()}));
        }
        return Result<void>();
      }));
      EXPECT_THAT(winners, testing::Each(1));
    };
    with_names(race, {}, seed);
  }
}

TEST(Names, AFencedAttemptChangesNothing) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    names.make("/a");
    names.make("/b");
    Client job = cluster.client();
    job.login.fence = Fence{.processor = 9, .slot = 1, .epoch = 4};
    NameSpace old(job);
    EXPECT_OK(old.put("/a/frame", "first"));
    job.login.fence->epoch = 5;
    const std::span<const Fence> fences(&*job.login.fence, 1);
    EXPECT_FALSE(raise_fences(job.session, job.login.root, fences, job.deadline()));
    EXPECT_OK(raise_fences(job.session, cluster.keys().server_pass(), fences, job.deadline()));
    EXPECT_CODE(old.put("/a/frame", "late"), Code::fenced);
    EXPECT_CODE(old.rename(old.at("/a/frame"), old.at("/b/frame")), Code::fenced);
    EXPECT_CODE(old.mkdir(old.at("/c")), Code::fenced);
    EXPECT_OK(NameSpace(job).put("/a/frame", "retry"));
  });
}

TEST(Names, AVersionNeverRepeatsWhateverBecomesOfItsDirectory) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    std::vector<uint64_t> seen;
    const auto write_again = [&](int times) {
      names.make("/d/e/f");
      for (int time = 0; time < times; ++time) {
        const uint64_t version = must(names.put("/d/e/f/x", "1")).version;
        if (!seen.empty()) {
          EXPECT_GT(version, seen.back());
        }
        for (const uint64_t stale : seen)
          EXPECT_CODE(names.put("/d/e/f/x", "2", {.if_version = stale}), Code::version_conflict);
        seen.push_back(version);
      }
    };
    write_again(8);
    must(names.rename(names.at("/d"), names.at("/away")));
    write_again(8);

    must(names.unlink(names.at("/d/e/f/x")));
    must(object::destroy(cluster.client().session.kernel(), names.get("/d/e/f").capability, kNever));
    must(names.unlink(names.at("/d/e/f")));
    write_again(2);

    const uint64_t removed = names.get("/d").version;
    must(names.remove_tree(names.at("/d")));
    write_again(8);
    must(names.remove_tree(names.at("/d")));
    must(names.restore(names.at("/d"), removed));
    must(names.restore_tree(names.at("/d")));
    write_again(2);
  });
}

TEST(Names, VersionsRiseInATreeThatIsMadeAgainWhateverTheWallClocksSay) {
  using Ending = std::function<void(SimCluster&, NameSpace&)>;
  const std::vector<Ending> endings = {
      [](SimCluster&, NameSpace& names) { must(names.rename(names.at("/top/d"), names.at("/top/away"))); },
      [](SimCluster&, NameSpace& names) { must(names.remove_tree(names.at("/top"))); },
      [](SimCluster&, NameSpace& names) {
        must(names.rename(names.at("/top/d"), names.at("/away")));
        must(names.unlink(names.at("/top")));
      },
      [](SimCluster& cluster, NameSpace& names) {
        must(names.unlink(names.at("/top/d/x")));
        must(object::destroy(cluster.client().session.kernel(), names.get("/top/d").capability, kNever));
        must(names.unlink(names.at("/top/d")));
      }};
  for (const Ending& end_tree : endings) {
    SCOPED_TRACE(&end_tree - endings.data());
    with_names([&](SimCluster& cluster, NameSpace& names) {
      const auto set_clocks = [&](Duration by) {
        for (const std::string& server : cluster.names(Role::server))
          cluster.machine(server).jump_wall_clock(by);
      };
      names.make("/top/d");
      set_clocks(24h);
      const uint64_t before = must(names.put("/top/d/x", "1")).version;
      set_clocks(-24h);
      end_tree(cluster, names);
      names.make("/top/d");
      EXPECT_GT(must(names.put("/top/d/x", "2")).version, before);
    });
  }
}

TEST(Names, ABatchMayReachOneDirectoryThroughTwoNames) {
  with_names([](SimCluster&, NameSpace& names) {
    const Capability top = names.make("/top");
    Capability other = names.make("/top/d");
    for (int tries = 0; group_holding(other) == group_holding(top); ++tries)
      other = names.make("/top/d" + std::to_string(tries));
    for (const char* link : {"/top/a", "/top/b"}) must(names.link(names.at(link), other));
    const NameChange times[] = {{"a", NameChange::SetAttributes{}, {.modified = 1}},
                                {"b", NameChange::SetAttributes{}, {.modified = 2}}};
    must(names.change(top, times));
    EXPECT_EQ(must(names.directory_time(other)), 2);
  });
}

}  // namespace
}  // namespace wick::test
