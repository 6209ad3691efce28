// What a group did just before it lost its majority still counts, although no other group has heard of it.
// That is why space, and a name that a tree has left, wait for every group.
#include <gtest/gtest.h>

#include "directory/name_space.h"

namespace wick::test {
namespace {

class SilentGroup {
 public:
  // Finds a folder whose group can lose its leader and two more members while the locate group and the root's
  // go on.
  SilentGroup(SimCluster& cluster, NameSpace& names) : cluster_(cluster) {
    for (int number = 0; victims_.size() < 3 || std::ranges::count(victims_, cluster.leader(group)) == 0;
         ++number) {
      folder = "/shot/" + std::to_string(number);
      group = group_holding(names.make(folder));
      victims_.clear();
      std::map<GroupId, int> lost;
      for (const ServerId member : members(group)) {
        const auto is_needed = [&](GroupId other) {
          return std::ranges::count(members(other), member) != 0 && ++lost[other] > 2;
        };
        if (victims_.size() < 3 && !is_needed(kLocateGroup) && !is_needed(kFirstNameGroup))
          victims_.push_back("s" + std::to_string(member - 1));
      }
    }
  }

  void stop() const {
    for (const std::string& server : victims_) cluster_.kill(server);
  }

  void start() const {
    for (const std::string& server : victims_) cluster_.start(server);
    cluster_.wait_until_serving();
  }

  std::string folder;
  GroupId group = 0;

 private:
  std::vector<ServerId> members(GroupId of) const {
    return cluster_.server(cluster_.leader(of))->context().replicas.status(of).members;
  }

  SimCluster& cluster_;
  std::vector<std::string> victims_;
};

TEST(SilentGroups, ItsLastLinkKeepsAFile) {
  with_names(
      [](SimCluster& cluster, NameSpace& names) {
        const SilentGroup silent(cluster, names);
        const std::string bytes(100'000, 'x');
        const Capability file = must(names.write(names.at("/first"), bytes)).capability;
        // The second link's debt waits for the next payment.
        must(names.link(names.at(silent.folder + "/other"),
                        must(names.write(names.at("/other"), "")).capability));
        cluster.loop().sleep_for(20ms);
        must(names.link(names.at(silent.folder + "/link"), file));
        silent.stop();
        must(names.unlink(names.at("/first")));
        must(names.forget(names.at("/first")));
        cluster.loop().sleep_for(90s);
        silent.start();
        EXPECT_OK(names.info(file));
        EXPECT_TRUE(names.read(names.at(silent.folder + "/link")) == bytes);
      },
      {.servers = 7});
}

TEST(SilentGroups, ItsLastVersionIsNotUndercut) {
  with_names(
      [](SimCluster& cluster, NameSpace& names) {
        const SilentGroup silent(cluster, names);
        const auto set_clocks = [&](Duration by) {
          for (const std::string& server : cluster.names(Role::server))
            cluster.machine(server).jump_wall_clock(by);
        };
        set_clocks(1h);
        const uint64_t last = must(names.put(silent.folder + "/frame", "old")).version;
        set_clocks(-1h);
        silent.stop();
        must(names.rename(names.at("/shot"), names.at("/shot.old")));
        Threads repair(cluster.loop());
        repair.spawn([&] {
          cluster.loop().sleep_for(20s);
          silent.start();
        });
        names.make(silent.folder);
        EXPECT_GT(must(names.put(silent.folder + "/frame", "new")).version, last);
      },
      {.servers = 7});
}

}  // namespace
}  // namespace wick::test
