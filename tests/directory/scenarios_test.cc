// Failures and races that name services really have.
#include <fmt/format.h>

#include "cache/mount_model.h"
#include "capability/random_secret.h"
#include "client/locate/registration.h"
#include "directory/name_space.h"

namespace wick::test {
namespace {

void side_by_side(SimCluster& cluster, Task first, Task second) {
  Threads threads(cluster.loop());
  threads.spawn(std::move(first));
  cluster.loop().sleep_for(Duration(cluster.loop().random_below(Duration(2ms).count())));
  second();
  threads.join();
}

TEST(NameScenarios, AChangeWhoseReplyIsLostInARestartHappensOnce) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    const Capability top = names.make("/top");
    for (int round = 0; round < 8; ++round) {
      const std::string path = fmt::format("/top/{}", round);
      const std::string leader = cluster.leader(group_holding(top));
      const uint64_t before = must(names.put(path, "old")).version;
      side_by_side(
          cluster, [&] { EXPECT_OK(names.put(path, "new", {.if_version = before})); },
          [&] { cluster.restart(leader); });
      EXPECT_EQ(must(names.history(names.at(path))).size(), 1);
      cluster.wait_until_serving();
    }
  });
}

TEST(NameScenarios, ALeaderThatWakesShowsNothingOld) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    const Capability top = names.make("/top");
    must(names.put("/top/x", "old"));
    const auto look = [&] {
      std::string seen;
      cluster.on("w0", [&](Client& client) { seen = must(Names(client).lookup({top, {"x"}})).content; });
      return seen;
    };
    EXPECT_EQ(look(), "old");
    sim::Machine& frozen = cluster.machine(cluster.leader(group_holding(top)));
    frozen.pause();
    must(names.put("/top/x", "new"));
    frozen.resume();
    EXPECT_EQ(look(), "new");
  });
}

// The new name's leader dies after deciding, while a cache that is cut off still holds that name's absence.
TEST(NameScenarios, ARenameNeverShowsNeitherNameToACache) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    const Capability from = names.make("/from");
    Capability to = from;
    for (int index = 0; cluster.leader(group_holding(to)) == cluster.leader(group_holding(from)); ++index) {
      to = names.make(fmt::format("/to{}", index));
    }
    for (int round = 0; round < 8; ++round) {
      const std::string name = std::to_string(round);
      must(names.symlink({from, {name}}, "anywhere"));
      cluster.on("w0", [&](Client client) {
        client.timeout = 10ms;
        MountModel mount(client);
        EXPECT_EQ(must(mount.version(to, name)), 0);
        cluster.partition({"w0"});
        Threads threads(cluster.loop());
        bool gone = false;
        threads.spawn([&] { EXPECT_OK(names.rename({from, {name}}, {to, {name}})); });
        threads.spawn([&] {
          cluster.loop().sleep_for(10ms);
          cluster.restart(cluster.leader(group_holding(to)));
          EXPECT_CODE(names.lookup({from, {name}}), Code::not_found);
          gone = true;
        });
        while (!gone) client.session.loop().sleep_for(1ms);
        EXPECT_NE(mount.version(to, name).value_or(1), 0);
        threads.join();
      });
      cluster.world().heal();
      cluster.wait_until_serving();
      cluster.loop().sleep_for(3s);
    }
  });
}

TEST(NameScenarios, ARenameWithinADirectoryNeverShowsBothNamesToACache) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    const Capability directory = names.make("/busy");
    must(names.symlink({directory, {"old"}}, "anywhere"));
    // Too large to be leased whole, so the cache holds only the name that it has asked for.
    for (int count = 0; count < 5000; ++count)
      must(names.symlink({directory, {std::to_string(count)}}, std::string(1000, 'x')));
    cluster.on("w0", [&](Client client) {
      client.timeout = 10ms;
      MountModel mount(client);
      EXPECT_NE(must(mount.version(directory, "old")), 0);
      cluster.partition({"w0"});
      Threads threads(cluster.loop());
      bool arrived = false;
      threads.spawn([&] { EXPECT_OK(names.rename({directory, {"old"}}, {directory, {"new"}})); });
      threads.spawn([&] {
        cluster.loop().sleep_for(10ms);
        EXPECT_OK(names.lookup({directory, {"new"}}));
        arrived = true;
      });
      while (!arrived) client.session.loop().sleep_for(1ms);
      EXPECT_EQ(mount.version(directory, "old").value_or(0), 0);
      threads.join();
    });
  });
}

TEST(NameScenarios, AnotherServerTakesOverFromAStalledDisk) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    const Capability top = names.make("/top");
    const auto held = must(names.reserve(names.at("/top/lock")));
    cluster.machine(cluster.leader(group_holding(top))).stall_disk(30s);
    for (const Instant end = cluster.loop().now() + 35s; cluster.loop().now() < end;) {
      const Instant began = cluster.loop().now();
      EXPECT_OK(names.put("/top/x", "1"));
      EXPECT_LT(cluster.loop().now() - began, 5s);
      cluster.loop().sleep_for(500ms);
    }
    EXPECT_CODE(names.reserve(names.at("/top/lock")), Code::exists);
  });
}

TEST(NameScenarios, AServerWhoseDiskRefusesWritesSaysSo) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    cluster.machine("s1").set_disk_capacity(0);
    for (int count = 0; count < 200; ++count) must(names.put("/x", std::string(4000, 'x')));
    EXPECT_TRUE(cluster.eventually([&] { return cluster.waiting_for().contains("its disk: "); }));
    cluster.machine("s1").set_disk_capacity(uint64_t{1} << 40);
    EXPECT_TRUE(cluster.wait_until_serving());
  });
}

TEST(NameScenarios, FullDisksRefuseNewNamesButNotRemovals) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    names.make("/top/sub");
    must(names.put("/top/x", "1"));
    const auto register_node = [&](std::string_view name) {
      return register_boot_port(cluster.client().session, cluster.login().run_pass,
                                PortKey::from_secret(random_secret(cluster.loop())), name,
                                cluster.client().deadline());
    };
    must(register_node("known"));
    for (const std::string& server : cluster.names(Role::server)) {
      sim::Machine& machine = cluster.machine(server);
      machine.set_disk_capacity(64 << 20);
      machine.start([&machine] {
        machine.loop().sleep_for(2s);
        const auto filler = must(machine.disk().open_file("filler"));
        const Bytes block(std::string(64 << 10, 'x'));
        while (filler->write(filler->size(), {&block, 1}, false)) continue;
      });
    }
    EXPECT_TRUE(cluster.eventually([&] { return failed_with(names.put("/top/y", "1"), Code::no_space); }));
    EXPECT_CODE(names.mkdir(names.at("/top/z")), Code::no_space);
    cluster.loop().sleep_for(1s);  // Each leader hears of the disks by its own heartbeats.
    EXPECT_CODE(names.rename(names.at("/top/x"), names.at("/top/sub/x")), Code::no_space);
    EXPECT_CODE(register_node("new"), Code::no_space);
    EXPECT_OK(register_node("known"));
    EXPECT_TRUE(cluster.eventually(
        [&] { return failed_with(Files(cluster.client()).create(Bytes()), Code::no_space); }));
    EXPECT_EQ(names.get("/top/x").content, "1");
    EXPECT_OK(names.remove_tree(names.at("/top")));
    EXPECT_OK(names.forget(names.at("/top")));
  });
}

TEST(NameScenarios, OfTwoCrossedMovesAtMostOneSucceeds) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    for (int round = 0; round < 30; ++round) {
      const Target left{names.make(fmt::format("/left{}", round))};
      const Target right{names.make(fmt::format("/right{}", round))};
      const Capability a = must(names.mkdir(left.child("a"))).capability;
      const Capability b = must(names.mkdir(right.child("b"))).capability;
      Result<Entry> a_moved;
      Result<Entry> b_moved;
      side_by_side(
          cluster, [&] { a_moved = names.rename(left.child("a"), {b, {"a"}}); },
          [&] { b_moved = names.rename(right.child("b"), {a, {"b"}}); });
      EXPECT_CODE(a_moved ? b_moved : a_moved, Code::invalid);
      EXPECT_OK(names.lookup(a_moved ? right.child("b").child("a") : left.child("a").child("b")));
      EXPECT_CODE(names.lookup(a_moved ? left.child("a") : right.child("b")), Code::not_found);
    }
  });
}

TEST(NameScenarios, OfACreateAndTheRemovalOfItsDirectoryOneFails) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    int removals = 0;
    for (int round = 0; round < 60; ++round) {
      const Target path = names.at(fmt::format("/{}", round));
      const Capability directory = must(names.mkdir(path)).capability;
      Result<Entry> created;
      Result<void> removed;
      Task create = [&] { created = names.symlink({directory, {"x"}}, "1"); };
      Task remove = [&] { removed = names.unlink(path); };
      if (round % 2 == 0) std::swap(create, remove);
      side_by_side(cluster, std::move(create), std::move(remove));
      EXPECT_NE(created.has_value(), removed.has_value());
      EXPECT_EQ(names.lookup(path.child("x")).has_value(), created.has_value());
      removals += removed ? 1 : 0;
    }
    EXPECT_TRUE(removals > 0 && removals < 60) << removals;
  });
}

TEST(NameScenarios, AListingDuringChangesShowsEachUntouchedNameOnce) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    constexpr size_t kNames = 20 * kMaxBatchSize;
    const Target big{names.make("/big")};
    const Target other{names.make("/other")};
    for (size_t first = 0; first < kNames; first += kMaxBatchSize) {
      std::vector<NameChange> batch;
      batch.reserve(kMaxBatchSize);
      for (size_t i = 0; i < kMaxBatchSize; ++i)
        batch.push_back({fmt::format("{:05}", first + i), NameChange::Symlink{"s"}});
      must(names.change(big.start, batch));
    }
    Threads churn(cluster.loop());
    for (int thread = 0; thread < 8; ++thread) {
      churn.spawn([&, thread] {
        for (;;) {
          const std::string name = fmt::format("{:05}+{}", cluster.loop().random_below(kNames), thread);
          must(names.symlink(big.child(name), "t"));
          must(names.rename(big.child(name), other.child(name)));
        }
      });
    }
    size_t untouched = 0;
    std::string last;
    must(names.list(big, [&](const Entry& entry) {
      EXPECT_GT(entry.name, last);
      last = entry.name;
      if (!entry.name.contains('+') && ++untouched % 500 == 0) cluster.loop().sleep_for(2ms);
      return Result<void>();
    }));
    EXPECT_EQ(untouched, kNames);
  });
}

}  // namespace
}  // namespace wick::test
