// A link to a file of another group keeps that file exactly as long as the name lasts, whatever fails.
#include <gtest/gtest.h>

#include "directory/name_space.h"
#include "protocol/safety_times.h"
#include "servers/directory/records.pb.h"
#include "support/seeds.h"

namespace wick::test {
namespace {

constexpr Shape kShortRetention{.servers = 5, .settings = {.retention = 1s}};

struct Source {
  Capability file;
  Capability elsewhere;  // A directory whose group has another leader.
};

Source make_source(SimCluster& cluster, NameSpace& names) {
  names.make("/home");
  const Capability file = must(names.write(names.at("/home/f"), "bytes")).capability;
  cluster.loop().sleep_for(5s);
  for (int count = 0;; ++count) {
    const Capability directory = names.make("/d" + std::to_string(count));
    if (cluster.leader(group_holding(directory)) != cluster.leader(group_holding(file)))
      return {file, directory};
  }
}

class Links : public testing::TestWithParam<uint64_t> {};

INSTANTIATE_TEST_SUITE_P(Seeds, Links, testing::ValuesIn(seeds(6)));

TEST_P(Links, ACrashInTheMiddleNeitherLeaksNorLosesTheFile) {
  with_names(
      [](SimCluster& cluster, NameSpace& names) {
        const auto [file, elsewhere] = make_source(cluster, names);
        for (int round = 0; round < 6; ++round) {
          const std::string victim = cluster.leader(group_holding(round % 3 == 2 ? file : elsewhere));
          Threads linking(cluster.loop());
          for (int count = 0; count < 8; ++count) {
            linking.spawn([&, count] {
              cluster.loop().sleep_for(200us * count);
              EXPECT_OK(names.link({elsewhere, {std::to_string(count)}}, file));
            });
          }
          cluster.loop().sleep_for(Duration(cluster.loop().random_below(Duration(3ms).count())));
          cluster.machine(victim).lose_power();
          cluster.start(victim);
          linking.join();
          ASSERT_TRUE(cluster.wait_until_serving());
        }
        must(names.unlink(names.at("/home/f")));
        for (int count = 1; count < 8; ++count) must(names.unlink({elsewhere, {std::to_string(count)}}));
        cluster.loop().sleep_for(2min);
        EXPECT_OK(names.info(file));
        must(names.unlink({elsewhere, {"0"}}));
        cluster.loop().sleep_for(2min);
        EXPECT_CODE(names.info(file), Code::not_found);
      },
      kShortRetention, GetParam());
}

TEST(Links, AFileStaysWhileTheGroupThatOwesItAReferenceIsDown) {
  with_names(
      [](SimCluster& cluster, NameSpace& names) {
        const Capability file = make_source(cluster, names).file;
        const Capability home = names.make("/home");
        const auto members = [&](const Capability& object) {
          const std::string leader = cluster.leader(group_holding(object));
          return cluster.server(leader)->context().replicas.status(group_holding(object)).members;
        };
        // The members of the directory's group that are not in the file's.
        const auto spared = [&](const Capability& directory) {
          const auto needed = members(file);
          std::vector<std::string> victims;
          for (const ServerId server : members(directory)) {
            if (std::ranges::count(needed, server) == 0)
              victims.push_back(cluster.names(Role::server).at(server - 1));
          }
          return victims;
        };
        Capability directory = names.make("/e0");
        for (int count = 1; spared(directory).size() < 3; ++count)
          directory = names.make("/e" + std::to_string(count));
        const std::vector<std::string> victims = spared(directory);
        must(names.link({directory, {"only"}}, file));
        for (const std::string& victim : victims) cluster.machine(victim).pause();
        must(names.unlink({home, {"f"}}));
        cluster.loop().sleep_for(2min);
        for (const std::string& victim : victims) cluster.machine(victim).resume();
        cluster.loop().sleep_for(2min);
        EXPECT_OK(names.info(file));
      },
      {.servers = 12, .settings = {.retention = 1s}});
}

// The command is made by hand, as by a leader that was held up between its claim and its commit.
TEST(Links, OneThatWasPlannedBeforeItsFileWasReclaimedIsRefused) {
  with_names(
      [](SimCluster& cluster, NameSpace& names) {
        const auto [file, elsewhere] = make_source(cluster, names);
        const std::string leader = cluster.leader(group_holding(elsewhere));
        Replicas& replicas = cluster.server(leader)->context().replicas;
        stored::DirectoryCommand command;
        stored::Step& step = *command.mutable_perform()->add_steps();
        step.set_object(elsewhere.object);
        step.set_name("late");
        step.mutable_put()->set_claimed_at(replicas.status(group_holding(elsewhere)).applied);
        step.mutable_put()->mutable_entry()->set_object(file.object);
        must(names.unlink(names.at("/home/f")));
        cluster.loop().sleep_for(2min);
        EXPECT_CODE(names.info(file), Code::not_found);
        cluster.on(leader, [&](Client&) {
          Group& group = replicas.group(group_holding(elsewhere));
          EXPECT_CODE(group.commit(MachineId::directory, command.SerializeAsString(), {}), Code::busy);
        });
      },
      kShortRetention);
}

// Tried at every moment of a file's last seconds, and with the payment of the debt held up.
TEST_P(Links, OneThatRacesTheReclaimingOfItsFileFailsOrKeepsIt) {
  with_names(
      [](SimCluster& cluster, NameSpace& names) {
        const Capability elsewhere = make_source(cluster, names).elsewhere;
        std::vector<Capability> files(300);
        for (Capability& file : files) file = must(names.write(names.at("/home/f"), "bytes")).capability;
        cluster.loop().sleep_for(kHoldGrace - 35s);
        std::vector<Capability> linked;
        Threads linking(cluster.loop());
        for (const Capability& file : files) {
          linking.spawn([&] {
            if (names.link({elsewhere, {std::to_string(file.object)}}, file)) linked.push_back(file);
          });
          cluster.loop().sleep_for(Duration(cluster.loop().random_below(Duration(1ms).count())));
          const std::string leader = cluster.leader(group_holding(elsewhere));
          cluster.machine(leader).pause();
          cluster.loop().sleep_for(150ms);
          cluster.machine(leader).resume();
          cluster.loop().sleep_for(50ms);
        }
        linking.join();
        cluster.loop().sleep_for(2min);
        EXPECT_GT(linked.size(), 10U);
        EXPECT_LT(linked.size(), files.size());
        for (const Capability& file : linked) EXPECT_OK(names.info(file));
      },
      kShortRetention, GetParam());
}

}  // namespace
}  // namespace wick::test
