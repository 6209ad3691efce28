// Name groups are added while the cluster runs, and each is as much a part of it as the first twelve.
#include <fmt/format.h>

#include <set>

#include "client/connect/admin.h"
#include "client/locate/locator.h"
#include "client/names/fences.h"
#include "client/names/name_check.h"
#include "directory/name_space.h"
#include "servers/directory/keys.h"
#include "servers/directory/peers.wick.h"
#include "wick/snapshots.h"

namespace wick::test {
namespace {

Result<void> grow_to(const Client& client, uint32_t count) { return must(Admin::of(client)).grow_to(count); }

// Makes directories until it has one in each of the added groups, and returns their paths.
std::vector<std::string> directories_in_new_groups(SimCluster& cluster, size_t name_groups) {
  NameSpace names(cluster.client());
  std::map<GroupId, std::string> paths;
  for (int tries = 0; paths.size() < name_groups - kFoundedNameGroups && tries < 1000; ++tries) {
    const std::string path = fmt::format("/new{}", tries);
    if (const GroupId group = group_holding(names.make(path)); group >= kFoundedGroups) paths[group] = path;
  }
  EXPECT_EQ(paths.size(), name_groups - kFoundedNameGroups);
  std::vector<std::string> found;
  found.reserve(paths.size());
  for (const auto& [group, path] : paths) found.push_back(path);
  return found;
}

std::optional<std::string> stored_in(SimCluster& cluster, GroupId group, const std::string& key) {
  std::optional<std::string> value;
  const std::string leader = cluster.leader(group);
  cluster.on(leader, [&](Client&) {
    EXPECT_OK(cluster.server(leader)->context().replicas.group(group).read([&](View& view) -> Result<void> {
      value = view.get(key);
      return {};
    }));
  });
  return value;
}

void expect_sound(SimCluster& cluster) {
  EXPECT_OK(
      check_names(cluster.client(), NameSpace(cluster.client()).at("/"), {.read_files = true},
                  [](const NameProblem& problem) { ADD_FAILURE() << problem.path << ": " << problem.what; }));
}

TEST(Growth, NewGroupsKeepNamesAndFilesThroughAuditsAndAPowerCut) {
  with_names(
      [](SimCluster& cluster, NameSpace& names) {
        const std::string data(100'000, 'x');
        const Entry old = must(names.write(names.at("/old"), data));
        const auto behind =
            must(Session::open(cluster.loop(), cluster.address(), {.pass = cluster.login().file_pass}));
        must(behind->locator().map(kNever));
        EXPECT_OK(grow_to(cluster.client(), 16));
        const std::vector<std::string> paths = directories_in_new_groups(cluster, 16);
        for (const std::string& path : paths) must(names.write(names.at(path + "/own"), data + path));
        must(names.link(names.at(paths[0] + "/linked"), old.capability));
        must(names.unlink(names.at("/old")));
        const Entry removed = must(names.write(names.at(paths[1] + "/removed"), data));
        must(names.unlink(names.at(paths[1] + "/removed")));
        must(names.rename(names.at(paths[2] + "/own"), names.at(paths[3] + "/moved")));
        NameSpace late({*behind, cluster.login()});
        EXPECT_EQ(must(late.read(late.at(paths[0] + "/own"))), data + paths[0]);

        cluster.loop().sleep_for(150s);
        for (const std::string& server : cluster.names(Role::server)) cluster.machine(server).lose_power();
        for (const std::string& server : cluster.names(Role::server)) cluster.start(server);
        cluster.wait_until_serving();
        cluster.loop().sleep_for(15s);
        EXPECT_CODE(names.info(removed.capability), Code::not_found);
        EXPECT_EQ(must(names.read(names.at(paths[0] + "/linked"))), data);
        EXPECT_EQ(must(names.read(names.at(paths[3] + "/moved"))), data + paths[2]);
        expect_sound(cluster);
      },
      {.settings = {.retention = 1s}});
}

TEST(Growth, SnapshotsSpanTheGroupsThatThereWere) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    must(names.write(names.at("/old"), "old"));
    must(Snapshots(names.client()).create(names.at("/"), "before"));
    EXPECT_OK(grow_to(cluster.client(), 14));
    const std::vector<std::string> paths = directories_in_new_groups(cluster, 14);
    must(names.rename(names.at("/old"), names.at(paths[0] + "/moved")));
    must(Snapshots(names.client()).create(names.at("/"), "after"));
    must(names.remove_tree(names.at(paths[0])));
    must(names.forget(names.at("/"), true));
    cluster.loop().sleep_for(5min);
    EXPECT_EQ(must(names.read(names.at("/.snapshots/after" + paths[0] + "/moved"))), "old");
    must(Snapshots(names.client()).remove(names.at("/"), "after"));
    cluster.loop().sleep_for(5min);
    EXPECT_OK(names.info(names.get("/.snapshots/before/old").capability));
  });
}

TEST(Growth, OnlyAnAdministratorAddsGroupsAndNoneIsTakenAway) {
  with_names([](SimCluster& cluster, NameSpace&) {
    Client& client = cluster.client();
    EXPECT_CODE(Admin(client.session, client.login.file_pass, 10s).grow_to(13), Code::denied);
    EXPECT_CODE(grow_to(client, kMostNameGroups + 1), Code::too_large);
    EXPECT_OK(grow_to(client, 12));
    EXPECT_OK(grow_to(client, kMostNameGroups));
    EXPECT_CODE(grow_to(client, 20), Code::invalid);
    directories_in_new_groups(cluster, kMostNameGroups);
  });
}

TEST(Growth, AGroupStartsOnceAFounderThatDiedIsExpelled) {
  SimCluster cluster(1);
  cluster.run([&] {
    const std::string lost = cluster.leader(kLocateGroup) == "s2" ? "s1" : "s2";
    Admin admin = must(Admin::of(cluster.client()));
    must(admin.roster());
    cluster.kill(lost);
    EXPECT_CODE(grow_to({cluster.client().session, cluster.login(), 5s}, 13), Code::outcome_unknown);
    const std::string added = cluster.add(Role::server);
    must(admin.add_server(cluster.config(added).server_record()));
    cluster.start(added);
    must(admin.set_server_state(lost, proto::ServerRecord::GONE));
    EXPECT_OK(grow_to(cluster.client(), 13));
    cluster.wait_until_serving();
  });
}

TEST(Growth, EachServerBeyondTwelveGetsAGroupToLead) {
  with_names(
      [](SimCluster& cluster, NameSpace&) {
        EXPECT_TRUE(cluster.eventually([&] {
          std::set<std::string> leaders;
          for (GroupId group = kFirstNameGroup; group < kFirstNameGroup + 14; ++group)
            leaders.insert(cluster.leader_now(group));
          return leaders.size() == 14 && !leaders.contains("");
        }));
        directories_in_new_groups(cluster, 14);
      },
      {.servers = 14});
}

TEST(Growth, ANewGroupRefusesWhatTheOthersHadBeenToldToRefuse) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    Client& client = cluster.client();
    const Capability& server_pass = cluster.keys().server_pass();
    const auto draft = Files(client).draft();
    must(draft->write(0, std::string(100'000, 'x')));
    Upload erased = must(draft->upload());
    erased.renew = nullptr;
    // More than a page.
    std::vector<Fence> fences(3000);
    for (uint32_t slot = 0; slot < fences.size(); ++slot)
      fences[slot] = {.processor = 9, .slot = slot, .epoch = 5};
    must(raise_fences(client.session, server_pass, fences, client.deadline()));
    proto::ClaimIds locks;
    locks.add_ids(77);
    must(proto::DirectoryPeersStub(client.session.kernel())
             .fence_locks(server_pass, locks, {kNever, cluster.keys().group_key(kFirstNameGroup).port}));
    Admin admin = must(Admin::of(client));
    const uint64_t account =
        sequence_of(must(admin.add_account("artist", {ObjectKind::file_pass})).at(0).object);
    must(admin.remove_account("artist"));
    cluster.loop().sleep_for(1min);

    EXPECT_OK(grow_to(client, 13));
    const std::string path = directories_in_new_groups(cluster, 13).at(0);
    Client job = client;
    job.login.fence = Fence{.processor = 9, .slot = 2999, .epoch = 4};
    EXPECT_CODE(NameSpace(job).put(path + "/frame", "late"), Code::fenced);
    job.login.fence->epoch = 5;
    EXPECT_OK(NameSpace(job).put(path + "/frame", "retry"));
    EXPECT_CODE(names.save(names.at(path + "/erased"), erased), Code::timeout);
    EXPECT_TRUE(stored_in(cluster, kFoundedGroups, directory::key::revoked_lock(77)));
    EXPECT_TRUE(stored_in(cluster, kFoundedGroups, "!" + big_endian(account)));
  });
}

TEST(Growth, ASenderWhoseMapIsBehindStillFencesEveryGroup) {
  with_names([](SimCluster& cluster, NameSpace&) {
    const auto behind = must(Session::open(cluster.loop(), cluster.address(), {}));
    proto::ClusterMap stuck = *must(behind->locator().map(kNever));
    stuck.set_version(UINT32_MAX);
    behind->locator().learn(stuck);
    EXPECT_OK(grow_to(cluster.client(), 13));
    const Fence fence{.processor = 9, .slot = 1, .epoch = 5};
    must(raise_fences(*behind, cluster.keys().server_pass(), {&fence, 1}, cluster.client().deadline()));
    EXPECT_EQ(open_groups(*behind->locator().known()), kFoundedGroups);
    EXPECT_EQ(stored_in(cluster, kFoundedGroups, directory::key::fence(to_wire(fence))),
              big_endian<uint64_t>(5));
  });
}

TEST(Growth, AnExpelledServersCopiesAndSeatsInNewGroupsAreReplaced) {
  with_names(
      [](SimCluster& cluster, NameSpace& names) {
        EXPECT_OK(grow_to(cluster.client(), 14));
        const std::string path = directories_in_new_groups(cluster, 14).at(0);
        const std::string data(50'000, 'x');
        for (int file = 0; file < 12; ++file)
          must(names.write(names.at(fmt::format("{}/{}", path, file)), data));
        for (const char* server : {"s3", "s4"}) {
          must(must(Admin::of(cluster.client())).set_server_state(server, proto::ServerRecord::GONE));
          cluster.kill(server);
          EXPECT_TRUE(cluster.eventually([&] {
            Result<uint64_t> left = 1;
            cluster.on("s0", [&](Client& client) {
              left =
                  cluster.server("s0")->files().files_placed_on(cluster.config(server).id, client.deadline());
            });
            return left == 0U;
          }));
        }
        cluster.loop().sleep_for(5s);
        EXPECT_EQ(cluster.server("s0")->context().replicas.status(kFoundedGroups).members.size(), 3);
        expect_sound(cluster);
      },
      {.servers = 5});
}

// Groups are added in several rounds, while fences are raised, files are saved and servers fail.
class GrowthStorm {
 public:
  explicit GrowthStorm(SimCluster& cluster) : cluster_(cluster), client_(cluster.client()) {
    client_.timeout = 3s;
  }

  void run() {
    cluster_.world().network() = {.loss = 0.02, .duplicate = 0.01, .reorder = 0.01};
    Threads clients(loop_);
    clients.spawn([this] { keep_fencing(); });
    clients.spawn([this] { keep_saving(); });
    uint32_t count = kFoundedNameGroups;
    for (int round = 0; round < 6; ++round) {
      count += 1 + pick(2);
      Threads growing(loop_);
      growing.spawn([&] {
        while (!grow_to(client_, count)) loop_.sleep_for(100ms);
      });
      loop_.sleep_for(1ms * pick(pick(2) == 0 ? 40 : 600));
      strike(round == 3);
      growing.join();
    }
    calm_ = true;
    clients.join();
    cluster_.world().network() = {};
    cluster_.wait_until_serving();
    loop_.sleep_for(15s);
    check(count);
  }

 private:
  uint64_t pick(uint64_t bound) { return loop_.random_below(bound); }

  void keep_fencing() {
    for (uint32_t slot = 0; !calm_; ++slot, loop_.sleep_for(1ms * pick(30))) {
      const Fence fence{.processor = 9, .slot = slot, .epoch = 2};
      if (raise_fences(client_.session, cluster_.keys().server_pass(), {&fence, 1}, client_.deadline()))
        fences_.push_back(directory::key::fence(to_wire(fence)));
    }
  }

  void keep_saving() {
    NameSpace names(client_);
    for (int serial = 0; !calm_; ++serial, loop_.sleep_for(1ms * pick(60))) {
      const Target file{client_.login.root, {std::to_string(serial), "file"}};
      if (names.mkdir({client_.login.root, {std::to_string(serial)}}) &&
          names.write(file, std::to_string(serial)))
        saved_.push_back(serial);
    }
  }

  // A disk is wiped only once, since a file has just two copies.
  void strike(bool wipe) {
    const auto servers = cluster_.names(Role::server);
    const std::string victim = pick(2) == 0 ? servers[pick(servers.size())]
                                            : cluster_.leader(pick(2) == 0 ? kLocateGroup : kFirstNameGroup);
    sim::Machine& machine = cluster_.machine(victim);
    switch (wipe ? 0 : 1 + pick(4)) {
      case 0:
        cluster_.kill(victim);
        machine.wipe_disk();
        break;
      case 1:
        machine.pause();
        break;
      case 2:
        cluster_.partition({victim}, pick(2) == 0);
        break;
      case 3:
        for (const std::string& server : servers) cluster_.machine(server).lose_power();
        break;
      default:
        machine.lose_power();
    }
    loop_.sleep_for(1ms * pick(2000));
    machine.resume();
    cluster_.world().heal();
    for (const std::string& server : servers) cluster_.start(server);
    cluster_.wait_until_serving();
  }

  void check(uint32_t name_groups) {
    EXPECT_TRUE(fences_.size() > 10 && saved_.size() > 10);
    for (uint32_t group = kFoundedGroups; group < kFirstNameGroup + name_groups; ++group) {
      for (const std::string& fence : fences_)
        ASSERT_TRUE(stored_in(cluster_, group, fence)) << group_name(group);
    }
    NameSpace names(cluster_.client());
    for (const int serial : saved_)
      EXPECT_EQ(must(names.read(names.at(fmt::format("/{}/file", serial)))), std::to_string(serial));
    expect_sound(cluster_);
  }

  SimCluster& cluster_;
  Loop& loop_ = cluster_.loop();
  Client client_;
  bool calm_ = false;
  std::vector<std::string> fences_;
  std::vector<int> saved_;
};

TEST(Growth, LosesNoFenceOrFileUnderRandomFaults) {
  for (const uint64_t seed : seeds(4)) {
    SCOPED_TRACE(fmt::format("WICK_SEED={}", seed));
    SimCluster cluster(seed, {.servers = 3 + seed % 3 * 2});
    cluster.run([&] { GrowthStorm(cluster).run(); });
  }
}

}  // namespace
}  // namespace wick::test
