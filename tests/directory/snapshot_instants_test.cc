// Each snapshot equals some real instant, whatever changes and fails meanwhile, and stays so.
//
// Several artists each change their own part of the tree, one call after another, and note when each call
// began and ended. A snapshot must show each part as it was after some call, and one instant must fit them
// all.
#include <gtest/gtest.h>

#include <deque>

#include "directory/snapshot_testing.h"
#include "platform/random.h"

namespace wick::test {
namespace {

constexpr int kArtists = 5;
constexpr int kFoldersOfEach = 4;
constexpr int kSnapshots = 12;

// Its paths are from the root, and lie in /show or in /away.
class Artist {
 public:
  Artist(const Client& client, int number, uint64_t seed)
      : names_(client), prefix_(fmt::format("/a{}-", number)), random_(seed) {
    for (int folder = 0; folder <= kFoldersOfEach; ++folder) {
      const std::string path = fmt::format("{}{}{}", folder == 0 ? "/away" : "/show", prefix_, folder);
      names_.make(path);
      tree_[path] = shown(0755, "/");
    }
    states_.push_back({part_in_show(), Instant::min()});
  }

  void change_something() {
    const Instant began = now();
    change();
    states_.back().until = now();
    states_.push_back({part_in_show(), began});
  }

  // When the snapshot's part may have been true.
  std::vector<std::pair<Instant, Instant>> times_of(Picture snapshot) const {
    std::erase_if(snapshot, [&](const auto& each) { return !each.first.starts_with(prefix_); });
    std::vector<std::pair<Instant, Instant>> times;
    for (const State& state : states_) {
      if (state.part == snapshot) times.emplace_back(state.from, state.until);
    }
    return times;
  }

  std::vector<Capability> files;

 private:
  struct State {
    Picture part;
    Instant from;
    Instant until = kNever;
  };

  Instant now() const { return names_.client().session.loop().now(); }

  Picture part_in_show() const {
    Picture part;
    for (const auto& [path, what] : tree_) {
      if (path.starts_with("/show/")) part[path.substr(5)] = what;
    }
    return part;
  }

  // Empty if there is none.
  template <typename Test>
  std::string any(Test test) {
    std::vector<std::string> paths;
    for (const auto& [path, what] : tree_) {
      if (test(path, what.ends_with('/'))) paths.push_back(path);
    }
    return paths.empty() ? "" : paths[random_.below(paths.size())];
  }

  void change() {
    const auto is_movable = [](const std::string& path, bool) { return std::ranges::count(path, '/') > 2; };
    const std::string folder = any([](const std::string&, bool is_folder) { return is_folder; });
    const std::string place = fmt::format("{}/n{}", folder, random_.below(4));
    const std::string old = any(is_movable);
    const bool is_free = !tree_.contains(place);
    const uint64_t choice = random_.below(10);
    if (choice < 5 && !old.empty() && is_free && !place.starts_with(old)) return move(old, place);
    if (choice == 5 && !old.empty() && !tree_.lower_bound(old + "/")->first.starts_with(old + "/")) {
      must(names_.unlink(names_.at(old)));
      tree_.erase(old);
    } else if (choice == 6 && !old.empty()) {
      const uint32_t mode = 0700 + random_.below(64);
      must(names_.set_attributes(names_.at(old), {.mode = mode}));
      tree_[old] = shown(mode, tree_[old].substr(4));
    } else if (choice == 7 && is_free) {
      must(names_.mkdir(names_.at(place)));
      tree_[place] = shown(0755, "/");
    } else if (choice == 8) {
      must(names_.forget(names_.at(place)));
    } else if (is_free || !tree_[place].ends_with('/')) {
      const std::string bytes = fmt::format("{}{}", prefix_, files.size());
      files.push_back(must(names_.write(names_.at(place), bytes, {.mode = 0644})).capability);
      tree_[place] = shown(0644, bytes);
    }
  }

  void move(const std::string& from, const std::string& to) {
    must(names_.rename(names_.at(from), names_.at(to)));
    Picture moved;
    for (const auto& [path, what] : tree_)
      moved[path == from || path.starts_with(from + "/") ? to + path.substr(from.size()) : path] = what;
    tree_ = std::move(moved);
  }

  NameSpace names_;
  std::string prefix_;
  Random random_;
  Picture tree_{{"~", "the end"}};
  std::vector<State> states_;
};

struct Taken {
  std::string name;
  Instant began;
  Instant ended;
};

bool fits_one_instant(const std::deque<Artist>& artists, const Picture& snapshot, const Taken& taken) {
  std::vector<std::pair<Instant, Instant>> possible{{taken.began, taken.ended}};
  for (const Artist& artist : artists) {
    std::vector<std::pair<Instant, Instant>> both;
    for (const auto& [from, until] : artist.times_of(snapshot)) {
      for (const auto& [first, last] : possible) {
        if (std::max(from, first) <= std::min(until, last))
          both.emplace_back(std::max(from, first), std::min(until, last));
      }
    }
    std::ranges::sort(both);
    both.erase(std::ranges::unique(both).begin(), both.end());
    possible = std::move(both);
  }
  return !possible.empty();
}

// One fault at a time, so every call is answered in the end.
void cause_faults(SimCluster& cluster, Random& random) {
  for (;;) {
    cluster.loop().sleep_for(Duration(1ms) * (300 + random.below(1200)));
    const std::string server = cluster.leader(kFirstNameGroup + random.below(3) * random.below(6));
    const bool kills = random.chance(0.5);
    kills ? cluster.kill(server) : cluster.machine(server).pause();
    const Finally mend([&] { kills ? cluster.start(server) : cluster.machine(server).resume(); });
    cluster.loop().sleep_for(Duration(1ms) * (100 + random.below(900)));
  }
}

class SnapshotsUnderFaults : public testing::TestWithParam<uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Seeds, SnapshotsUnderFaults, testing::ValuesIn(seeds(3)));

TEST_P(SnapshotsUnderFaults, EachEqualsOneInstantAndKeepsItsFilesUntilItIsRemoved) {
  const uint64_t seed = GetParam();
  SCOPED_TRACE(fmt::format("WICK_SEED={}", seed));
  const auto body = [&](SimCluster& cluster, NameSpace& names) {
    Random random(seed);
    Snapshots snapshots(names.client());
    std::deque<Artist> artists;
    for (int number = 0; number < kArtists; ++number)
      artists.emplace_back(names.client(), number, seed * kArtists + number);
    // Delays outlast a pause now and then, which only the last step of a round can notice.
    cluster.world().network().loss = 0.05;
    bool is_over = false;
    Threads working(cluster.loop());
    for (Artist& artist : artists) {
      working.spawn([&] {
        while (!is_over) {
          artist.change_something();
          cluster.loop().sleep_for(Duration(1ms) * random.below(8));
        }
      });
    }
    Threads faults(cluster.loop());
    faults.spawn([&] { cause_faults(cluster, random); });
    std::vector<Taken> all;
    for (int number = 0; number < kSnapshots; ++number) {
      cluster.loop().sleep_for(Duration(1ms) * random.below(400));
      Taken taken{fmt::format("s{}", number), cluster.loop().now(), {}};
      const char* tree = number % 4 == 3 ? "/away" : "/show";
      must(snapshots.create(names.at(tree), taken.name));
      taken.ended = cluster.loop().now();
      if (number % 4 != 3) all.push_back(taken);
      if (number % 4 == 3) must(snapshots.remove(names.at(tree), taken.name));
    }
    is_over = true;
    working.join();
    faults.cancel();
    cluster.world().network().loss = 0;

    must(names.remove_tree(names.at("/away")));
    EXPECT_CODE(names.remove_tree(names.at("/show")), Code::incomplete);
    must(names.forget(names.at("/"), true));
    for (const size_t step : {1, 2}) {
      cluster.loop().sleep_for(kTimeToReclaim);
      for (size_t index = 0; index < all.size(); index += step) {
        const Picture snapshot = must(picture_of(names, "/show/.snapshots/" + all[index].name));
        EXPECT_TRUE(fits_one_instant(artists, snapshot, all[index])) << all[index].name;
        if (step == 2 || index % 2 == 1) must(snapshots.remove(names.at("/show"), all[index].name));
      }
    }
    cluster.loop().sleep_for(kTimeToReclaim);
    for (const Artist& artist : artists) {
      for (const Capability& file : artist.files) EXPECT_TRUE(is_gone(names, file));
    }
  };
  with_names(body, {.servers = 5, .settings = {.retention = 2s}}, seed);
}

}  // namespace
}  // namespace wick::test
