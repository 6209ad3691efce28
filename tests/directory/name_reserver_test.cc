// Exclusive creates that rest on a reservation of a whole directory.
#include "client/claims/name_reserver.h"

#include "client/claims/claimant.h"
#include "client/names/name_cache.h"
#include "directory/name_space.h"
#include "protocol/safety_times.h"

namespace wick::test {
namespace {

// A machine that is in the midst of making many files.
struct Desk {
  Desk(Client& shared, const Capability& directory) : client(Claimant::for_client(shared)) {
    for (int each = 0; each < 10; ++each)
      must(must(reserver.reserve({directory, {"first" + std::to_string(each)}}))->release());
  }

  Client client;
  Loop& loop = client.session.loop();
  NameReserver reserver{client};
};

// Runs `other` while w0 has reserved /top/file with no call, and has kept it for a time. Then w0 saves it.
Result<void> save_after(SimCluster& cluster, const Capability& top, Duration kept,
                        const std::function<void()>& other) {
  bool holding = false;
  bool done = false;
  Result<void> saved;
  Threads threads(cluster.loop());
  threads.spawn([&] {
    cluster.on("w0", [&](Client& shared) {
      Desk desk(shared, top);
      const Instant before = desk.loop.now();
      const auto held = must(desk.reserver.reserve({top, {"file"}}));
      EXPECT_EQ(desk.loop.now(), before);
      EXPECT_CODE(desk.reserver.reserve({top, {"file"}}), Code::exists);
      desk.loop.sleep_for(kept);
      holding = true;
      while (!done) desk.loop.sleep_for(5ms);
      const auto put = NameSpace(desk.client).put("/top/file", "mine", {.reservation = held.get()});
      if (!put) saved = fail(put.error());
    });
  });
  while (!holding) cluster.loop().sleep_for(1ms);
  other();
  done = true;
  threads.join();
  return saved;
}

TEST(NameReserver, AnotherMachineGetsEveryNameButThoseThatWereGivenOut) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    const Capability top = names.make("/top");
    EXPECT_OK(save_after(cluster, top, 0ms, [&] {
      EXPECT_CODE(names.mkdir({top, {"file"}}), Code::exists);
      EXPECT_OK(names.reserve({top, {"other"}}));
    }));
  });
}

TEST(NameReserver, ItsDirectoryIsNotEmpty) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    EXPECT_OK(save_after(cluster, names.make("/top"), 0ms,
                         [&] { EXPECT_CODE(names.unlink(names.at("/top")), Code::not_empty); }));
  });
}

TEST(NameReserver, ASilentHolderLosesANameThatIsWanted) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    const Capability top = names.make("/top");
    std::unique_ptr<Reservation> taken;
    const auto take = [&] {
      cluster.partition({"w0"});
      taken = must(names.reserve({top, {"file"}}));
      cluster.world().heal();
    };
    EXPECT_CODE(save_after(cluster, top, 0ms, take), Code::exists);
  });
}

TEST(NameReserver, NorDoesItGetTheNameBackOnceThatIsFreeAgain) {
  for (const Duration pause : {0s, 3s}) {
    with_names([&](SimCluster& cluster, NameSpace& names) {
      const Capability top = names.make("/top");
      const auto lock_and_unlock = [&] {
        cluster.partition({"w0"});
        EXPECT_OK(must(names.reserve({top, {"file"}}))->release());
        cluster.world().heal();
        cluster.loop().sleep_for(pause);
      };
      EXPECT_CODE(save_after(cluster, top, 0ms, lock_and_unlock), Code::exists);
    });
  }
}

TEST(NameReserver, ANameThatHasBeenKeptDoesNotGoWithTheOthers) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    const Capability top = names.make("/top");
    EXPECT_OK(save_after(cluster, top, 400ms, [&] {
      cluster.partition({"w0"});
      EXPECT_OK(names.reserve({top, {"other"}}));
      cluster.world().heal();
      EXPECT_CODE(names.reserve({top, {"file"}}), Code::exists);
    }));
  });
}

// Each has the name's absence in its cache when they start, and some notices are lost.
TEST(NameReserver, OneOfSeveralRacersGetsEachName) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    std::vector<Capability> folders(150);
    for (size_t each = 0; each < folders.size(); ++each)
      folders[each] = names.make("/f" + std::to_string(each));
    const Capability top = names.make("/top");
    cluster.world().network() = {.loss = 0.2, .jitter = 300us};
    std::vector<int> winners(folders.size());
    size_t arrivals = 0;
    const auto meet = [&](Loop& loop, size_t round) {
      ++arrivals;
      while (arrivals < 2 * (round + 1)) loop.sleep_for(200us);
      loop.sleep_for(Duration(loop.random_below(1'000'000)));
    };
    Threads threads(cluster.loop());
    threads.spawn([&] {
      cluster.on("w0", [&](Client& shared) {
        Desk desk(shared, top);
        std::vector<std::unique_ptr<Reservation>> held;
        for (size_t round = 0; round < folders.size(); ++round) {
          must(shared.session.name_cache().lookup(desk.client, folders[round], "name"));
          meet(desk.loop, round);
          auto taken = desk.reserver.reserve({folders[round], {"name"}});
          winners[round] += taken ? 1 : 0;
          if (taken) held.push_back(*std::move(taken));
        }
        meet(desk.loop, folders.size());
      });
    });
    for (size_t round = 0; round <= folders.size(); ++round) {
      meet(cluster.loop(), round);
      if (round < folders.size() && names.mkdir({folders[round], {"name"}})) ++winners[round];
    }
    threads.join();
    EXPECT_EQ(winners, std::vector(folders.size(), 1));
  });
}

TEST(NameReserver, ADeadHoldersTreeIsRemovedAfterTwoWaitsAtMost) {
  for (const bool one_by_one : {false, true}) {
    with_names([&](SimCluster& cluster, NameSpace& names) {
      constexpr int kFolders = 30;
      const Capability top = names.make("/top");
      bool made = false;
      Threads threads(cluster.loop());
      threads.spawn([&] {
        cluster.on("w0", [&](Client& shared) {
          Desk desk(shared, top);
          const Capability tree = must(desk.reserver.make_directory({top, {"tree"}}, 0755)).capability;
          for (int each = 0; each < kFolders; ++each)
            must(desk.reserver.make_directory({tree, {std::to_string(each)}}, 0755));
          made = true;
          desk.loop.sleep_until(kNever);
        });
      });
      while (!made) cluster.loop().sleep_for(1ms);
      cluster.kill("w0");
      const Instant began = cluster.loop().now();
      for (int each = 0; one_by_one && each < kFolders; ++each)
        EXPECT_OK(names.unlink(names.at("/top/tree/" + std::to_string(each))));
      EXPECT_OK(names.remove_tree(names.at("/top/tree")));
      EXPECT_LT(cluster.loop().now() - began, 3 * kClaimSilence);
      threads.join();
    });
  }
}

}  // namespace
}  // namespace wick::test
