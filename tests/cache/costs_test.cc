// What the caches save, and what they may cost others, in calls and virtual time.
#include <fmt/format.h>

#include <ranges>

#include "cache/mount_model.h"
#include "client/connect/channels.h"
#include "client/leases/leases.h"
#include "support/sim_cluster.h"
#include "wick/service.h"

namespace wick::test {
namespace {

Capability make_directory(SimCluster& cluster, int names) {
  Names all(cluster.client());
  const Capability directory = must(all.mkdir({cluster.login().root, {"d"}})).capability;
  for (int name = 0; name < names; ++name) must(all.symlink({directory, {std::to_string(name)}}, "x"));
  return directory;
}

int64_t fetches(SimCluster& cluster) { return cluster.world().total("directory_fetches_total"); }

TEST(NameCache, OneCallAnswersEveryNameAndEveryAbsence) {
  SimCluster cluster(1);
  cluster.run([&] {
    const Capability directory = make_directory(cluster, 100);
    cluster.on("w0", [&](Client& client) {
      MountModel mount(client);
      for (int name = 0; name < 200; ++name) {
        EXPECT_EQ(must(mount.version(directory, std::to_string(name))) != 0, name < 100);
        client.session.loop().sleep_for(name % 50 == 0 ? 5s : 10ms);
      }
    });
    EXPECT_EQ(fetches(cluster), 1);
  });
}

TEST(NameCache, ALookupEndsEvenIfEveryAnswerComesAfterItsLease) {
  SimCluster cluster(1);
  cluster.run([&] {
    const Capability directory = make_directory(cluster, 1);
    bool slow = false;
    Threads stalls(cluster.loop());
    stalls.spawn([&] {
      while (true) {
        cluster.loop().sleep_for(50us);  // Half a round trip.
        if (!slow) continue;
        cluster.machine("w0").pause();
        cluster.loop().sleep_for(500ms);
        cluster.machine("w0").resume();
      }
    });
    cluster.on("w0", [&](Client& client) {
      MountModel mount(client);
      const uint64_t version = must(mount.version(directory, "0"));
      slow = true;
      client.session.loop().sleep_for(1s);
      EXPECT_EQ(must(mount.version(directory, "0")), version);
      EXPECT_EQ(must(mount.version(directory, "absent")), 0U);
      slow = false;
    });
    EXPECT_EQ(fetches(cluster), 1);
  });
}

TEST(NameCache, EachNodeGetsTheDirectoryAsItIsNowAndWithItsOwnRights) {
  SimCluster cluster(1, {.workstations = 3});
  cluster.run([&] {
    const Capability directory = make_directory(cluster, 1);
    const auto entry_on = [&](const std::string& node, const Capability& through) {
      std::optional<Entry> entry;
      cluster.on(node, [&](Client& client) { entry = must(MountModel(client).entry(through, "sub")); });
      return entry;
    };
    EXPECT_FALSE(entry_on("w0", directory));
    must(Names(cluster.client()).mkdir({directory, {"sub"}}));
    EXPECT_EQ(entry_on("w1", directory).value_or(Entry()).capability.rights, kAllRights);
    EXPECT_EQ(entry_on("w2", *directory.restricted(kRead)).value_or(Entry()).capability.rights, kRead);
  });
}

TEST(NameCache, ANodesOwnChangesCostItNoFetchesOrNotices) {
  SimCluster cluster(1);
  cluster.run([&] {
    const Capability directory = make_directory(cluster, 0);
    cluster.on("w0", [&](Client& client) {
      MountModel mount(client);
      for (int name = 0; name < 100; ++name) {
        EXPECT_EQ(must(mount.version(directory, std::to_string(name))), 0U);
        const uint64_t made = must(mount.change(directory, std::to_string(name)));
        EXPECT_EQ(must(mount.version(directory, std::to_string(name))), made);
      }
    });
    EXPECT_EQ(fetches(cluster), 1);
    EXPECT_EQ(cluster.world().total("lease_notices_total"), 0);
  });
}

TEST(NameCache, AHolderDropsANameDuringItsCommit) {
  SimCluster cluster(1);
  cluster.run([&] {
    const Capability directory = make_directory(cluster, 1);
    cluster.world().network().delay = 10ms;
    cluster.loop().sleep_for(1s);
    cluster.on("w0", [&](Client& client) {
      MountModel mount(client);
      Names names(cluster.client());
      must(names.symlink({directory, {"0"}}, "y"));
      must(mount.version(directory, "0"));
      const Instant began = cluster.loop().now();
      const Entry made = must(names.symlink({directory, {"new"}}, "y"));
      EXPECT_LT(cluster.loop().now() - began, 50ms) << "one round trip for the call and one for the commit";
      EXPECT_EQ(must(mount.version(directory, "new")), made.version);
    });
  });
}

TEST(NameCache, AHolderOfOneNameInABusyDirectoryDropsItDuringTheCommit) {
  SimCluster cluster(1, {.workstations = 2});
  cluster.run([&] {
    const Capability directory = make_directory(cluster, 1);
    cluster.world().network().delay = 10ms;
    cluster.loop().sleep_for(1s);
    for (int change = 0; change < 16; ++change) {
      cluster.on(fmt::format("w{}", change % 2),
                 [&](Client& client) { must(MountModel(client).change(directory, "0")); });
    }
    cluster.on("w0", [&](Client& client) {
      MountModel mount(client);
      Names names(cluster.client());
      must(names.symlink({directory, {"0"}}, "y"));
      EXPECT_EQ(must(mount.version(directory, "new")), 0U);
      const Instant began = cluster.loop().now();
      const Entry made = must(names.symlink({directory, {"new"}}, "y"));
      EXPECT_LT(cluster.loop().now() - began, 50ms) << "one round trip for the call and one for the commit";
      EXPECT_EQ(must(mount.version(directory, "new")), made.version);
    });
  });
}

TEST(Caches, ANewFilesFirstReadIsOneRoundTrip) {
  SimCluster cluster(1, {.servers = 12});
  cluster.run([&] {
    const Capability directory = make_directory(cluster, 0);
    cluster.world().network().delay = 10ms;
    keep_channels_open(cluster.client().session);
    cluster.loop().sleep_for(5s);
    for (int round = 0; round < 8; ++round) {
      Files files(cluster.client());
      const std::unique_ptr<Draft> draft = files.draft();
      must(draft->write(0, fmt::format("frame {}", round)));
      const Entry saved = must(Names(cluster.client()).save({directory, {"frame"}}, must(draft->upload())));
      cluster.loop().sleep_for(100ms);
      const Instant began = cluster.loop().now();
      EXPECT_EQ(must(files.read(saved.file(), 0, saved.size)).view(), fmt::format("frame {}", round));
      EXPECT_LT(cluster.loop().now() - began, 30ms);
    }
  });
}

TEST(NameCache, APathThroughSeveralGroupsWaitsOnceAfterIdleness) {
  SimCluster cluster(1, {.servers = 12});
  cluster.run([&] {
    std::map<GroupId, Capability> folders;
    for (int number = 0; folders.size() < 4; ++number) {
      ASSERT_LT(number, 100);
      const Target name = {cluster.login().root, {std::to_string(number)}};
      const Capability folder = must(Names(cluster.client()).mkdir(name)).capability;
      folders.emplace(group_of(folder.object), folder);
    }
    cluster.world().network().delay = 10ms;
    cluster.on("w0", [&](Client& client) {
      MountModel mount(client);
      Loop& loop = client.session.loop();
      const auto walk = [&](size_t steps) {
        loop.sleep_for(2s);
        const Instant began = loop.now();
        for (const Capability& folder : folders | std::views::values | std::views::take(steps))
          must(mount.version(folder, "absent"));
        return loop.now() - began;
      };
      for (int round = 0; round < 4; ++round) walk(4);
      EXPECT_LT(walk(4), 30ms);
      walk(1);
      walk(1);
      const GroupId unused = folders.rbegin()->first;
      EXPECT_LT(client.session.leases().ends(unused), loop.now()) << "a wrong guess is not repeated";
    });
  });
}

TEST(NameCache, ADeadHolderDelaysOneChangeByLessThanASecond) {
  SimCluster cluster(1);
  cluster.run([&] {
    const Capability directory = make_directory(cluster, 1);
    cluster.on("w0", [&](Client& client) { must(MountModel(client).version(directory, "0")); });
    cluster.kill("w0");
    for (const Duration limit : {500ms, 20ms}) {
      const Instant began = cluster.loop().now();
      EXPECT_OK(Names(cluster.client()).symlink({directory, {"0"}}, "y"));
      EXPECT_LT(cluster.loop().now() - began, limit);
    }
    EXPECT_EQ(cluster.world().total("lease_waited_out_total"), 1);
  });
}

TEST(NameCache, ADeadHolderIsWaitedForOnlyUntilItsOwnLeaseEnds) {
  SimCluster cluster(1, {.workstations = 2});
  cluster.run([&] {
    const Capability directory = make_directory(cluster, 1);
    const auto look = [&](Client& client) { must(MountModel(client).version(directory, "0")); };
    cluster.on("w0", look);
    cluster.kill("w0");
    cluster.loop().sleep_for(370ms);
    cluster.on("w1", look);
    const Instant began = cluster.loop().now();
    EXPECT_OK(Names(cluster.client()).symlink({directory, {"0"}}, "y"));
    EXPECT_LT(cluster.loop().now() - began, 40ms);
  });
}

TEST(NameCache, ShortCommandsAndThoseThatLeaveHoldNobodyUp) {
  SimCluster cluster(1, {.workstations = 2});
  cluster.run([&] {
    const Capability directory = make_directory(cluster, 1);
    for (const int lookups : {5, 500}) {
      const std::string node = lookups == 5 ? "w0" : "w1";
      cluster.on(node, [&](Client& client) {
        for (int each = 0; each < lookups; ++each) must(Names(client).lookup({directory, {"0"}}));
        if (lookups > 5) client.session.leave();
      });
      cluster.kill(node);
      EXPECT_OK(Names(cluster.client()).symlink({directory, {"0"}}, "y"));
    }
    EXPECT_GT(cluster.world().total("name_cache_hits_total"), 400);
    EXPECT_EQ(cluster.world().total("lease_waited_out_total"), 0);
  });
}

double packets_for_each_name(size_t writers) {
  constexpr int kNamesEach = 10;
  SimCluster cluster(1, {.workstations = writers});
  double packets = 0;
  cluster.run([&] {
    const Capability directory = make_directory(cluster, 0);
    Threads threads(cluster.loop());
    for (const std::string& node : cluster.names(Role::workstation)) {
      threads.spawn([&, node] {
        cluster.on(node, [&](Client& client) {
          const int64_t& sent = client.session.loop().counter("kernel_packets_sent_total");
          const int64_t before = sent;
          MountModel mount(client);
          for (int frame = 0; frame < kNamesEach; ++frame) {
            EXPECT_EQ(must(mount.version(directory, fmt::format("{}.{}", node, frame))), 0U);
            EXPECT_OK(mount.change(directory, fmt::format("{}.{}", node, frame)));
            client.session.loop().sleep_for(100ms);
          }
          packets += sent - before;
        });
      });
    }
    threads.join();
  });
  return packets / (writers * kNamesEach);
}

TEST(NameCache, ManyWritersToOneDirectoryCauseNoStorm) {
  const double few = packets_for_each_name(7);
  const double many = packets_for_each_name(700);
  RecordProperty("packets", fmt::format("{:.1f} with 7 writers, {:.1f} with 700", few, many));
  EXPECT_GT(few, 0);
  EXPECT_LT(many, 1.5 * few);
}

TEST(Caches, NeverAnswerAForgedOrRevokedCapability) {
  SimCluster cluster(1);
  cluster.run([&] {
    const Capability directory = make_directory(cluster, 1);
    const File file = must(Files(cluster.client()).create(Bytes("secret")));
    const auto read_both = [&](const Capability& names, const Capability& bytes,
                               std::optional<Code> refusal) {
      cluster.on("w0", [&](Client& client) {
        MountModel mount(client);
        const auto version = mount.version(names, "0");
        const auto read = Files(client).read({bytes, file.size, file.content}, 0, 100);
        EXPECT_EQ(version ? std::nullopt : std::optional(version.error().code), refusal);
        EXPECT_EQ(read ? std::nullopt : std::optional(read.error().code), refusal);
      });
    };
    const auto forged = [](Capability capability) {
      capability.check[0] ^= 1;
      return capability;
    };
    read_both(directory, file.capability, std::nullopt);
    read_both(directory, file.capability, std::nullopt);
    read_both(forged(directory), forged(file.capability), Code::bad_capability);
    read_both(*directory.restricted(kWrite), *file.capability.restricted(kWrite), Code::denied);
    for (const Capability& each : {directory, file.capability}) {
      must(object::revoke(cluster.client().session.kernel(), each, kNever));
    }
    read_both(directory, file.capability, Code::bad_capability);
  });
}

}  // namespace
}  // namespace wick::test
