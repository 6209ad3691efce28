// Moves of folders never cut a tree off, and wait only for each other's ancestors.
#include <gtest/gtest.h>

#include <map>
#include <set>

#include "client/names/name_check.h"
#include "directory/snapshot_testing.h"
#include "platform/random.h"

namespace wick::test {
namespace {

constexpr size_t kNomads = 7;
constexpr int kRounds = 60;

// Nomads are folders that move into each other, all at once, in rounds.
class Caravan {
 public:
  Caravan(SimCluster& cluster, NameSpace& names, uint64_t seed)
      : cluster_(cluster), names_(names), random_(seed), top_(names.make("/top")) {
    // Most lie in one group, where a move is one command. Each has a floor that never moves.
    for (size_t nomad = 0; nomad < kNomads; ++nomad) {
      const NameChange make{name_of(nomad),
                            NameChange::MakeDirectory{.with_parent = nomad < kNomads * 2 / 3}};
      const Capability made = must(names.change(top_, {&make, 1})).at(0).capability;
      places_.push_back(made);
      places_.push_back(must(names.mkdir({made, {"floor"}})).capability);
    }
  }

  // Each nomad of a ring moves into the next, so they cannot all succeed. The others go anywhere.
  void round() {
    const std::map<std::string, Capability> homes = find_homes(top_);
    ASSERT_EQ(homes.size(), kNomads);
    const size_t ring = 2 + random_.below(3);
    const size_t first = random_.below(kNomads);
    const Duration spread = Duration(100us) * (1 << random_.below(8));
    must(parallel_for(cluster_.loop(), kNomads, kNomads, [&](size_t place) -> Result<void> {
      const std::string name = name_of((first + place) % kNomads);
      const size_t host = place < ring ? (first + (place + 1) % ring) % kNomads : random_.below(kNomads);
      const bool goes_home = place >= ring && random_.chance(0.8);
      const Capability into = goes_home ? top_ : places_[2 * host + random_.below(2)];
      cluster_.loop().sleep_for(Duration(random_.below(spread.count())));
      const auto moved = names_.rename({homes.at(name), {name}}, {into, {name}});
      EXPECT_TRUE(moved || moved.error().code == Code::invalid) << outcome_text(moved);
      ++(moved ? moves : refusals);
      return {};
    }));
  }

  std::map<std::string, Capability> find_homes(const Capability& directory) {
    std::map<std::string, Capability> homes;
    must(names_.list({directory}, [&](const Entry& entry) {
      std::map<std::string, Capability> below = find_homes(entry.capability);
      const bool is_nomad = entry.name.starts_with("nomad");
      const size_t count = homes.size() + below.size() + (is_nomad ? 1 : 0);
      if (is_nomad) homes.emplace(entry.name, directory);
      homes.merge(below);
      EXPECT_EQ(homes.size(), count) << "a folder has two homes";
      return Result<void>();
    }));
    return homes;
  }

  int moves = 0;
  int refusals = 0;

 private:
  static std::string name_of(size_t nomad) { return fmt::format("nomad{}", nomad); }

  SimCluster& cluster_;
  NameSpace& names_;
  Random random_;
  Capability top_;
  std::vector<Capability> places_;
};

// One fault at a time, so every call is answered in the end.
void fail_leaders(SimCluster& cluster, Random& random) {
  for (;;) {
    cluster.loop().sleep_for(Duration(1ms) * (200 + random.below(600)));
    const std::string server = cluster.leader(kFirstNameGroup + random.below(kFoundedNameGroups));
    const bool kills = random.chance(0.5);
    kills ? cluster.kill(server) : cluster.machine(server).pause();
    const Finally mend([&] { kills ? cluster.start(server) : cluster.machine(server).resume(); });
    cluster.loop().sleep_for(Duration(1ms) * (100 + random.below(900)));
  }
}

class MovesUnderFaults : public testing::TestWithParam<uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Seeds, MovesUnderFaults, testing::ValuesIn(seeds(3)));

TEST_P(MovesUnderFaults, LeaveEachFolderOnePathAlsoInSnapshots) {
  const uint64_t seed = GetParam();
  SCOPED_TRACE(fmt::format("WICK_SEED={}", seed));
  const auto body = [&](SimCluster& cluster, NameSpace& names) {
    Random random(seed);
    Caravan caravan(cluster, names, seed);
    cluster.world().network() = {.loss = 0.02, .duplicate = 0.01, .reorder = 0.01};
    cluster.world().network().delay = 500us;
    bool is_over = false;
    int snapshots = 0;
    Threads faults(cluster.loop());
    faults.spawn([&] { fail_leaders(cluster, random); });
    Threads taker(cluster.loop());
    taker.spawn([&] {
      while (!is_over) {
        must(Snapshots(names.client()).create(names.at("/top"), std::to_string(snapshots++)));
        cluster.loop().sleep_for(Duration(1ms) * random.below(2000));
      }
    });
    for (int round = 0; round < kRounds && !HasFailure(); ++round) caravan.round();
    is_over = true;
    taker.join();
    faults.cancel();

    EXPECT_GT(caravan.moves, kRounds);
    EXPECT_GE(caravan.refusals, kRounds);
    EXPECT_GT(cluster.world().total("directory_moves_withdrawn_total"), 0);
    for (int taken = 0; taken < snapshots; ++taken) {
      const Capability top = names.get(fmt::format("/top/.snapshots/{}", taken)).capability;
      EXPECT_EQ(caravan.find_homes(top).size(), kNomads);
    }
    EXPECT_OK(check_names(cluster.client(), names.at("/"), {}, [](const NameProblem& problem) {
      ADD_FAILURE() << problem.path << ": " << problem.what;
    }));
  };
  with_names(body, {.servers = 5}, seed);
}

// Gives the simulated time in which each of a thousand callers moves a folder, by the paths of `place`.
Duration time_to_publish(const std::function<std::string(size_t, bool done)>& place) {
  constexpr size_t kMovers = 1000;
  Duration taken{};
  with_names([&](SimCluster& cluster, NameSpace& names) {
    for (size_t mover = 0; mover < kMovers; ++mover) {
      names.make(fmt::format("{}/{}", place(mover, false), mover));
      names.make(place(mover, true));
    }
    cluster.world().network().delay = 500us;
    cluster.world().network().loss = 0.02;
    const Instant began = cluster.loop().now();
    must(parallel_for(cluster.loop(), kMovers, kMovers, [&](size_t mover) {
      EXPECT_OK(names.rename(names.at(fmt::format("{}/{}", place(mover, false), mover)),
                             names.at(fmt::format("{}/{}", place(mover, true), mover))));
      return Result<void>();
    }));
    taken = cluster.loop().now() - began;
  });
  return taken;
}

TEST(Moves, AThousandBetweenGroupsTakeUnderASecond) {
  const auto place = [](size_t mover, bool done) {
    return fmt::format("/{}/{}", done ? "done" : "work", mover);
  };
  EXPECT_LT(time_to_publish(place), 1s);
}

TEST(Moves, SoDoAThousandFromOneFolderToOneOther) {
  EXPECT_LT(time_to_publish([](size_t, bool done) { return done ? "/show/done" : "/scratch/work"; }), 1s);
}

TEST(MovesAcrossGroups, AFoldersTimeStaysOnceTheMoveHasReturned) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    const Capability one = names.make("/one");
    Capability other = one;
    for (int count = 0; group_holding(other) == group_holding(one); ++count)
      other = names.make("/" + std::to_string(count));
    must(names.write({one, {"f"}}, "x"));
    must(names.rename({one, {"f"}}, {other, {"f"}}));
    const auto times = [&] {
      return std::pair(must(names.directory_time(one)), must(names.directory_time(other)));
    };
    const auto at_once = times();
    cluster.loop().sleep_for(2s);
    EXPECT_EQ(times(), at_once);
  });
}

}  // namespace
}  // namespace wick::test
