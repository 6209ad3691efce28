// A follower of a tree hears of every change in it, whatever moves or fails meanwhile.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <map>

#include "client/names/change_feed.h"
#include "directory/snapshot_testing.h"
#include "platform/random.h"

namespace wick::test {
namespace {

using Lines = std::vector<std::string>;

ChangeFeed feed_of(NameSpace& names, const std::string& path) {
  return must(ChangeFeed::open(names.client(), names.at(path), path, Duration()));
}

Lines next_lines(NameSpace& names, ChangeFeed& feed) {
  Lines lines;
  for (const Change& change : must(feed.next(names.client())))
    lines.push_back(fmt::format("{} {}", action_name(change), change.path));
  return lines;
}

std::string last_name(const std::string& path) { return path.substr(path.rfind('/') + 1); }

// It never uses a name twice, and notes what it has done under each.
class Artist {
 public:
  Artist(NameSpace& names, const std::string& top, uint64_t seed, std::map<std::string, Lines>& done)
      : names_(names), top_(top), random_(seed), done_(done), tree_{{top, true}} {}

  void change_something() {
    const std::string old = std::next(tree_.begin(), static_cast<int>(random_.below(tree_.size())))->first;
    std::string folder = std::next(tree_.begin(), static_cast<int>(random_.below(tree_.size())))->first;
    if (!tree_[folder]) folder.resize(folder.rfind('/'));
    const std::string place = fmt::format("{}/{}-{}", folder, last_name(top_), ++made_);
    const auto next = tree_.lower_bound(old + "/");
    const uint64_t choice = old == top_ ? 0 : random_.below(8);
    if (choice < 2) {
      must(names_.mkdir(names_.at(place)));
      tree_[place] = true;
      note(place, "made");
    } else if (choice < 4) {
      must(names_.write(names_.at(place), "bytes"));
      tree_[place] = false;
      note(place, "saved");
    } else if (choice < 6 && !place.starts_with(old + "/")) {
      move(old, place);
    } else if (next == tree_.end() || !next->first.starts_with(old + "/")) {
      must(names_.unlink(names_.at(old)));
      tree_.erase(old);
      note(old, "removed");
    } else {
      must(names_.set_attributes(names_.at(old), {.mode = 0700}));
      note(old, "amended");
    }
  }

 private:
  void note(const std::string& path, const std::string& action) { done_[last_name(path)].push_back(action); }

  void move(const std::string& from, const std::string& to) {
    must(names_.rename(names_.at(from), names_.at(to)));
    std::map<std::string, bool> moved;
    for (const auto& [path, is_folder] : tree_)
      moved[path == from || path.starts_with(from + "/") ? to + path.substr(from.size()) : path] = is_folder;
    tree_ = std::move(moved);
    note(from, "moved_out");
    note(to, "moved_in");
  }

  NameSpace& names_;
  std::string top_;
  Random random_;
  std::map<std::string, Lines>& done_;
  std::map<std::string, bool> tree_;
  int made_ = 0;
};

class ChangesUnderFaults : public testing::TestWithParam<uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Seeds, ChangesUnderFaults, testing::ValuesIn(seeds(3)));

TEST_P(ChangesUnderFaults, EachComesOnceAndInOrder) {
  const uint64_t seed = GetParam();
  SCOPED_TRACE(fmt::format("WICK_SEED={}", seed));
  const auto body = [&](SimCluster& cluster, NameSpace& names) {
    Random random(seed);
    std::map<std::string, Lines> done;
    std::map<std::string, Lines> heard;
    const auto hear = [](const std::vector<Change>& changes, std::map<std::string, Lines>& into) {
      for (const Change& change : changes) into[last_name(change.path)].emplace_back(action_name(change));
    };
    for (int artist = 0; artist < 4; ++artist) names.make(fmt::format("/show/a{}", artist));
    cluster.loop().sleep_for(1s);
    ChangeFeed feed = feed_of(names, "/show");
    ChangeFeed late = feed_of(names, "/show");
    cluster.world().network().loss = 0.05;
    Threads working(cluster.loop());
    for (int number = 0; number < 4; ++number) {
      working.spawn([&, number] {
        Artist artist(names, fmt::format("/show/a{}", number), seed * 4 + number, done);
        for (int step = 0; step < 150; ++step) artist.change_something();
      });
    }
    Threads faults(cluster.loop());
    faults.spawn([&] {
      for (;;) {
        cluster.loop().sleep_for(Duration(1ms) * (300 + random.below(1200)));
        const std::string server = cluster.leader(kFirstNameGroup + random.below(kFoundedNameGroups));
        cluster.kill(server);
        const Finally mend([&] { cluster.start(server); });
        cluster.loop().sleep_for(Duration(1ms) * (100 + random.below(900)));
      }
    });
    while (!working.join(cluster.loop().now() + Duration(1ms) * random.below(60)))
      hear(must(feed.next(names.client())), heard);
    faults.cancel();
    hear(must(feed.next(names.client())), heard);
    EXPECT_EQ(heard, done);
    heard.clear();
    hear(must(late.next(names.client())), heard);
    EXPECT_EQ(heard, done);
    EXPECT_EQ(feed.omissions, Lines());
  };
  with_names(body, {.servers = 5}, seed);
}

TEST(Changes, OneThatItsGroupNoLongerRemembersIsFoundAllTheSame) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    names.make("/busy");
    const Capability busy = must(names.lookup(names.at("/busy"))).capability;
    const NameChange beside{"quiet", NameChange::MakeDirectory{.with_parent = true}};
    must(names.change(busy, {&beside, 1}));
    ChangeFeed feed = feed_of(names, "/busy/quiet");
    EXPECT_EQ(next_lines(names, feed), Lines());
    must(names.write(names.at("/busy/quiet/frame"), "bytes"));
    must(parallel_for(cluster.loop(), 8200, 64, [&](size_t index) -> Result<void> {
      WICK_TRY(names.symlink({busy, {std::to_string(index)}}, "x"));
      return {};
    }));
    EXPECT_EQ(next_lines(names, feed), Lines{"saved /busy/quiet/frame"});
  });
}

TEST(Changes, ATreeIsFollowedFromWhenItComesUntilItLeaves) {
  with_names([](SimCluster&, NameSpace& names) {
    names.make("/show");
    names.make("/away/tree/inner");
    ChangeFeed feed = feed_of(names, "/show");
    next_lines(names, feed);
    must(names.rename(names.at("/away/tree"), names.at("/show/tree")));
    EXPECT_EQ(next_lines(names, feed).back(), "moved_in /show/tree");
    must(names.write(names.at("/show/tree/inner/seen"), "bytes"));
    must(names.rename(names.at("/show/tree"), names.at("/away/tree")));
    EXPECT_EQ(next_lines(names, feed), Lines({"saved /show/tree/inner/seen", "moved_out /show/tree"}));
    EXPECT_EQ(next_lines(names, feed), Lines());
    must(names.write(names.at("/away/tree/inner/unseen"), "bytes"));
    EXPECT_EQ(next_lines(names, feed), Lines());
  });
}

TEST(Changes, AFollowerThatHasSleptForLongerThanTheRetentionIsTold) {
  const auto body = [](SimCluster& cluster, NameSpace& names) {
    names.make("/show");
    ChangeFeed feed = feed_of(names, "/show");
    next_lines(names, feed);
    must(names.write(names.at("/show/brief"), "bytes"));
    must(names.unlink(names.at("/show/brief")));
    cluster.loop().sleep_for(2min);
    EXPECT_CODE(feed.next(names.client()), Code::incomplete);
  };
  with_names(body, {.settings = {.retention = 10s}});
}

class ChangesAndClocks : public testing::TestWithParam<int> {
 protected:
  static void jump(SimCluster& cluster, int hours) {
    for (const char* server : {"s0", "s1", "s2"}) cluster.machine(server).jump_wall_clock(hours * 1h);
  }
};
INSTANTIATE_TEST_SUITE_P(Hours, ChangesAndClocks, testing::Values(-9600, -1, 1, 9600));

TEST_P(ChangesAndClocks, AListingHasAllThatIsKept) {
  const auto body = [](SimCluster& cluster, NameSpace& names) {
    names.make("/show");
    must(names.write(names.at("/show/before"), "bytes"));
    must(names.unlink(names.at("/show/before")));
    jump(cluster, GetParam());
    must(names.write(names.at("/show/after"), "bytes"));
    cluster.loop().sleep_for(10s);  // The sweeper makes several rounds.
    for (int round = 0; round < 2; ++round) {
      ChangeFeed feed = must(ChangeFeed::open(names.client(), names.at("/show"), "/show", std::nullopt));
      EXPECT_EQ(next_lines(names, feed),
                Lines({"saved /show/before", "removed /show/before", "saved /show/after"}));
      EXPECT_EQ(feed.omissions, Lines());
      jump(cluster, -GetParam());
    }
  };
  with_names(body, {.settings = {.retention = 20s}});
}

TEST_P(ChangesAndClocks, AFollowerHearsOfNewFoldersAndOfWhatHasExpiredUnread) {
  const auto body = [](SimCluster& cluster, NameSpace& names) {
    names.make("/show");
    ChangeFeed feed = feed_of(names, "/show");
    next_lines(names, feed);
    jump(cluster, GetParam());
    names.make("/show/new");
    must(names.write(names.at("/show/new/brief"), "bytes"));
    must(names.unlink(names.at("/show/new/brief")));
    EXPECT_EQ(next_lines(names, feed),
              Lines({"made /show/new", "saved /show/new/brief", "removed /show/new/brief"}));
    jump(cluster, -GetParam());
    EXPECT_EQ(next_lines(names, feed), Lines());
    cluster.loop().sleep_for(1min);
    must(names.write(names.at("/show/new/later"), "bytes"));
    EXPECT_EQ(next_lines(names, feed), Lines{"saved /show/new/later"});
    jump(cluster, GetParam());
    must(names.unlink(names.at("/show/new/later")));
    cluster.loop().sleep_for(1min);
    EXPECT_CODE(feed.next(names.client()), Code::incomplete);
  };
  with_names(body, {.settings = {.retention = 10s}});
}

TEST(Changes, AListingSaysWhenItsSpanReachesWhatHasExpired) {
  const auto body = [](SimCluster& cluster, NameSpace& names) {
    const auto omissions = [&](std::optional<Duration> ago, const Lines& expected) {
      ChangeFeed feed = must(ChangeFeed::open(names.client(), names.at("/show"), "/show", ago));
      EXPECT_EQ(next_lines(names, feed), expected);
      return feed.omissions.size();
    };
    names.make("/show");
    must(names.write(names.at("/show/kept"), "bytes"));
    cluster.loop().sleep_for(1min);
    EXPECT_EQ(omissions(1h, {"saved /show/kept"}), 0);
    must(names.write(names.at("/show/brief"), "bytes"));
    must(names.unlink(names.at("/show/brief")));
    cluster.loop().sleep_for(1min);
    EXPECT_EQ(omissions(1h, {"saved /show/kept"}), 1);
    EXPECT_EQ(omissions(30s, {}), 0);
    EXPECT_EQ(omissions(std::nullopt, {"saved /show/kept"}), 0);
  };
  with_names(body, {.settings = {.retention = 10s}});
}

TEST(Changes, HaveARemovalAfterItsFileIsForgotten) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    const Capability file = must(names.write({names.make("/shot"), {"frame"}}, "x")).capability;
    ChangeFeed feed = feed_of(names, "/shot");
    next_lines(names, feed);
    must(names.unlink(names.at("/shot/frame")));
    must(names.forget(names.at("/shot"), true));
    ASSERT_TRUE(cluster.eventually([&] { return is_gone(names, file); }, kTimeToReclaim));
    EXPECT_EQ(next_lines(names, feed), (Lines{"removed /shot/frame", "forgotten /shot/frame"}));
    EXPECT_EQ(must(names.history(names.at("/shot/frame"), HistoryScope::all)).size(), 1);
    EXPECT_CODE(names.restore(names.at("/shot/frame")), Code::not_found);
  });
}

}  // namespace
}  // namespace wick::test
