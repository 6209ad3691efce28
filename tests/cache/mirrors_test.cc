// Mirrors of busy directories: what they save, whom a change waits for, and that they are never stale.
#include <fmt/format.h>

#include "cache/mount_model.h"
#include "directory/name_space.h"
#include "support/pending_version.h"
#include "support/sim_cluster.h"

namespace wick::test {
namespace {

using Versions = std::map<std::string, uint64_t>;

Result<Versions> list(const Client& client, const Capability& directory) {
  const Instant began = client.session.loop().now();
  for (Versions all;;) {
    const std::string after = all.empty() ? "" : all.rbegin()->first;
    const auto page = WICK_TRY(client.session.name_cache().list_page(client, directory, after, began));
    if (page.value.empty()) return all;
    for (const Entry& entry : page.value) all[entry.name] = entry.version;
  }
}

Result<int64_t> time_of(const Client& client, const Capability& directory) {
  return WICK_TRY(client.session.name_cache().directory_time(client, directory)).value;
}

class Mirrors : public testing::Test {
 protected:
  void make_busy_directory() {
    directory_ = must(Names(cluster_.client()).mkdir({cluster_.login().root, {"d"}})).capability;
    for (int change = 0; change < 16; ++change) {
      cluster_.on(fmt::format("w{}", change % 2), [&](Client& client) {
        must(Names(MountModel(client).client()).symlink({directory_, {fmt::format("frame{}", change)}}, "x"));
      });
    }
  }
  Duration time_to_write(const std::string& name) {
    const Instant began = cluster_.loop().now();
    must(Names(cluster_.client()).symlink({directory_, {name}}, "x"));
    return cluster_.loop().now() - began;
  }
  int64_t added_to(const char* counter, const std::function<void()>& work) {
    const int64_t before = cluster_.world().total(counter);
    work();
    return cluster_.world().total(counter) - before;
  }

  SimCluster cluster_{1, {.workstations = 2}};
  Capability directory_;
};

TEST_F(Mirrors, LooksCostOneCallForEachChangeAndBringOnlyWhatHasChanged) {
  cluster_.run([&] {
    make_busy_directory();
    cluster_.on("w0", [&](Client& client) {
      MountModel mount(client);
      size_t names = 16;
      const auto look = [&] {
        for (int each = 0; each < 80; ++each) {
          EXPECT_EQ(must(list(client, directory_)).size(), names);
          must(time_of(client, directory_));
          EXPECT_EQ(must(mount.version(directory_, fmt::format("{}-{}.h", names, each))), 0U);
        }
      };
      EXPECT_EQ(added_to("directory_fetches_total", look), 1);
      time_to_write("new");
      ++names;
      const auto look_again = [&] { EXPECT_EQ(added_to("directory_fetches_total", look), 1); };
      EXPECT_EQ(added_to("directory_entries_listed_total", look_again), 0);
    });
  });
}

TEST_F(Mirrors, ANodeThatHasStoppedLookingHearsOfOneChangeDuringItsCommit) {
  cluster_.run([&] {
    cluster_.world().network().delay = 10ms;
    make_busy_directory();
    time_to_write("first");
    cluster_.on("w0", [&](Client& client) {
      MountModel mount(client);
      must(mount.version(directory_, "script"));
      must(list(client, directory_));
      const auto write_frames = [&] {
        for (int frame = 0; frame < 10; ++frame) {
          must(client.session.name_cache().lookup(client, directory_, "script"));
          EXPECT_LT(time_to_write(fmt::format("late{}", frame)), 50ms)
              << "the call's round trip and the commit's";
        }
      };
      EXPECT_EQ(added_to("lease_notices_total", write_frames), 1);
    });
  });
}

TEST_F(Mirrors, ASecondChangeAlsoWaitsForANoticeThatIsOnItsWay) {
  cluster_.run([&] {
    make_busy_directory();
    cluster_.on("w0", [&](Client& client) {
      client.timeout = 50ms;
      MountModel mount(client);
      must(list(client, directory_));
      cluster_.partition({"w0"});
      Threads first(cluster_.loop());
      first.spawn([&] { time_to_write("first"); });
      cluster_.loop().sleep_for(20ms);
      time_to_write("second");
      EXPECT_FALSE(mount.version(directory_, "second").has_value());
      cluster_.world().heal();
    });
  });
}

TEST_F(Mirrors, AClaimIsRecalledOnlyByThoseWhoNeedItsName) {
  cluster_.run([&] {
    make_busy_directory();
    const Client writer = cluster_.client();
    must(NameSpace(writer).write({directory_, {"script"}}, "x"));
    int recalls = 0;
    PendingVersion pending(writer, {directory_, {"coming"}}, [&] { ++recalls; });
    must(pending.save(must(Files(writer).draft()->upload()), {}));
    cluster_.on("w0", [&](Client& client) {
      MountModel mount(client);
      const std::vector<std::string> paths = {"d/coming", "d/script"};
      EXPECT_TRUE(must(client.session.name_cache().prefetch(client, {client.login.root, paths})).entries[1]);
      const auto search = [&] {
        for (int each = 0; each < 80; ++each) must(mount.version(directory_, fmt::format("{}.h", each)));
      };
      EXPECT_EQ(added_to("directory_fetches_total", search), 3);
      EXPECT_EQ(recalls, 0);
      for (int round = 1; round <= 2; ++round) {
        must(mount.version(directory_, "coming"));
        must(list(client, directory_));
        must(time_of(client, directory_));
        EXPECT_EQ(recalls, 3 * round);
      }
    });
  });
}

class MirrorsUnderFaults : public testing::TestWithParam<uint64_t> {
 protected:
  void write(Client& client, const std::string& name) {
    const std::set<int64_t> before = std::exchange(times_seen_, {});
    const auto entry = NameSpace(client).write({directory_, {name}}, "x");
    if (!entry) return;
    shown_[name] = std::max(shown_[name], entry->version);
    for (const int64_t time : before) outdated_at_.try_emplace(time, steps_);
  }

  void expect_fresh(const std::string& name, uint64_t version, uint64_t least) {
    EXPECT_GE(version, least) << name;
    shown_[name] = std::max(shown_[name], version);
  }

  void act(MountModel& mount) {
    Client& client = mount.client();
    Loop& loop = client.session.loop();
    const std::string name = fmt::format("n{}", loop.random_below(4 + ++steps_ / 2000));
    const uint64_t choice = loop.random_below(40);
    Versions least = shown_;
    const uint64_t step = steps_;
    if (choice == 0) {
      const auto own = mount.changing(directory_, name);
      write(client, name);
    } else if (choice < 10) {
      if (const auto time = time_of(client, directory_)) {
        EXPECT_TRUE(!outdated_at_.contains(*time) || outdated_at_[*time] >= step);
        times_seen_.insert(*time);
      }
    } else if (choice < 20) {
      Versions listed = list(client, directory_).value_or(least);
      for (const auto& [each, version] : least) expect_fresh(each, listed[each], version);
    } else {
      expect_fresh(name, mount.version(directory_, name).value_or(least[name]), least[name]);
    }
    loop.sleep_for(loop.random_below(400) == 0 ? 700ms : Duration(loop.random_below(Duration(4ms).count())));
  }

  void cause_a_fault() {
    Loop& loop = cluster_.loop();
    const auto last_a_while = [&] { loop.sleep_for(Duration(loop.random_below(Duration(900ms).count()))); };
    const std::string victim = loop.random_below(3) == 0 ? cluster_.leader(group_of(directory_.object))
                                                         : fmt::format("w{}", loop.random_below(3));
    if (loop.random_below(2) == 0) {
      cluster_.machine(victim).pause();
      last_a_while();
      cluster_.machine(victim).resume();
    } else {
      cluster_.partition({victim});
      last_a_while();
      cluster_.world().heal();
    }
    last_a_while();
  }

  SimCluster cluster_{GetParam(), {.workstations = 3, .server_cores = GetParam() % 2 == 0 ? 4U : 1U}};
  Capability directory_;
  Versions shown_;
  std::set<int64_t> times_seen_;             // Since the last change began.
  std::map<int64_t, uint64_t> outdated_at_;  // The step at which a later change was acknowledged.
  uint64_t steps_ = 0;
};

TEST_P(MirrorsUnderFaults, NoNameListingOrTimeGoesBack) {
  cluster_.run([&] {
    directory_ = must(Names(cluster_.client()).mkdir({cluster_.login().root, {"d"}})).capability;
    cluster_.world().network() = {.loss = 0.03, .duplicate = 0.01, .reorder = 0.05, .jitter = 300us};
    bool done = false;
    Threads users(cluster_.loop());
    for (int user = 0; user < 6; ++user) {
      users.spawn([&, user] {
        cluster_.on(fmt::format("w{}", user % 3), [&](Client client) {
          client.timeout = 500ms;
          for (MountModel mount(client); !done && !HasFailure();) act(mount);
        });
      });
    }
    for (int fault = 0; fault < 12; ++fault) cause_a_fault();
    done = true;
    EXPECT_TRUE(users.join(cluster_.loop().now() + 10s));
    EXPECT_GT(cluster_.world().total("directory_mirrors_caught_up_total"), 50);
  });
}

INSTANTIATE_TEST_SUITE_P(Seeds, MirrorsUnderFaults, testing::ValuesIn(seeds(8)));

}  // namespace
}  // namespace wick::test
