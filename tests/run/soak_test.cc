// A cluster that is used for hours, but is left with no more to keep, must come to rest at the same size.
#include <fmt/format.h>

#include "client/leases/leases.h"
#include "client/leases/permits.h"
#include "directory/name_space.h"
#include "replica/leases/lease_table.h"
#include "replica/storage/batch.h"
#include "replica/storage/key_cache.h"
#include "servers/storage/chunk_index.h"
#include "support/metered_heap.h"
#include "wick/jobs.h"

namespace wick::test {
namespace {

// Everything is new: the session, its address, the names, the file and the job.
void visit(SimCluster& cluster, int number, bool with_job) {
  const auto session =
      must(Session::open(cluster.loop(), cluster.address(), {.pass = cluster.login().file_pass}));
  Client client{*session, cluster.login()};
  NameSpace names(client);
  const std::string folder = fmt::format("/shot-{}", number);
  names.make(folder + "/frames");
  must(names.write(names.at(folder + "/draft"), std::string(number % 8 == 0 ? 100'000 : 100, 'x')));
  must(names.rename(names.at(folder + "/draft"), names.at(folder + "/frames/final")));
  must(names.read(names.at(folder + "/frames/final")));
  must(names.reserve(names.at(folder + "/lock")));
  EXPECT_CODE(names.lookup(names.at(folder + "/missing")), Code::not_found);
  Jobs jobs(client);
  if (with_job) must(jobs.result(must(jobs.submit({.arguments = {"render", folder}}))));
  must(names.remove_tree(names.at(folder)));
  // The others vanish with their leases and channels open.
  if (number % 2 == 0) session->leave();
}

// A simulated disk keeps what it needs to undo the writes that a power cut might lose.
void flush_disks(SimCluster& cluster) {
  for (const std::string& server : cluster.names(Role::server)) {
    for (const std::string_view store : {replica::kStoreFolder, std::string_view(files::ChunkIndex::kName)})
      must(must(cluster.machine(server).disk().open_store(store))->flush());
    must(must(cluster.machine(server).disk().open_file("acquaintances"))->sync());
  }
}

// Its cache of finished jobs is bounded, but would take 30,000 of them to fill.
void change_run_leader(SimCluster& cluster) {
  sim::Machine& leader = cluster.machine(cluster.leader(kRunGroup));
  leader.pause();
  cluster.loop().sleep_for(2s);
  leader.resume();
  cluster.loop().sleep_for(10s);
}

class Soak : public testing::TestWithParam<bool> {};

TEST_P(Soak, MemoryAndTablesLevelOff) {
  constexpr int kVisits = 2400;
  const bool with_jobs = GetParam();
  SimCluster cluster(
      1, {.processors = 1, .workstations = 0, .settings = {.retention = 1min, .job_memory = 1min}});
  cluster.commands()["render"] = [](process::FakeProcess& /*process*/) { return 0; };
  cluster.run(
      [&] {
        int visits = 0;
        const auto blocks_after = [&](int more) {
          for (int count = 0; count < more; ++count) visit(cluster, ++visits, with_jobs);
          // Idle channels last longest.
          cluster.loop().sleep_for(KernelLimits().channel_idle_life + 3min);
          if (with_jobs) change_run_leader(cluster);
          flush_disks(cluster);
          // The caches of keys and of verdicts are bounded too, and have one block for each entry.
          return blocks_in_use() - cluster.world().total("replica_key_cache_keys") -
                 cluster.world().total("permits_cached");
        };
        // The heap takes about a thousand visits to level off.
        const int64_t first = blocks_after(kVisits / 2);
        // A leak would be at least one block for each visit. The rest is channels, which come and go.
        EXPECT_LT(blocks_after(kVisits) - first, kVisits * 2 / 3);
      },
      24h);
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutJobs, Soak, testing::Bool());

// Each file that is reclaimed, and each new name, is once looked for in vain.
TEST(Churn, KeysThatWereFoundAbsentDoNotFillTheirCache) {
  replica::KeyCache cache(128 << 20);
  replica::Changes::Value value;
  const auto has = [&](const std::string& key) { return cache.get(replica::HashedKey(key), value); };
  const auto add = [&](size_t first, size_t end, const replica::Changes::Value& found) {
    for (size_t key = first; key < end; ++key) cache.add(replica::HashedKey(std::to_string(key)), found);
  };
  add(0, 1, "found");
  add(1, 400'000, std::nullopt);
  EXPECT_LT(cache.keys(), 20'000);
  EXPECT_TRUE(has("0"));
}

TEST(Churn, VerdictsGoOnceTheyAreNoLongerUsed) {
  constexpr int kFiles = 1500;
  SimCluster cluster(1, {.workstations = 0});
  cluster.run([&] {
    Client& client = cluster.client();
    client.session.leases().keep_for(1h);
    Permits& permits = client.session.permits();
    NameSpace names(client);
    names.make("/top");
    const auto use = [&](const Capability& file) {
      must(permits.check(file, ObjectKind::file, kRead, client.deadline()));
      return file;
    };
    const auto replace = [&] { return use(must(names.write(names.at("/top/frame"), "")).capability); };
    std::vector<Capability> files;
    while (files.size() < kFiles) files.push_back(replace());
    const auto known = [&] {
      return std::ranges::count_if(files, std::bind_front(&Permits::known, &permits));
    };
    EXPECT_EQ(known(), kFiles);
    for (int minute = 0; minute < 12; ++minute) {
      cluster.loop().sleep_for(1min);
      use(files.front());
      replace();
    }
    EXPECT_EQ(known(), 1);
    EXPECT_TRUE(permits.known(files.front()));
  });
}

// The most names that a leader records for a cache that asks for one every second for a day, and in how many
// lives. The cache comes back to its first name after `names` of them.
std::pair<size_t, size_t> covers_and_lives(int names) {
  const auto world = sim::World::create(1);
  size_t most = 0;
  std::set<uint64_t> lives;
  world->run(
      [&] {
        Loop& loop = world->loop();
        LeaseTable table(loop);
        table.start_leading(loop.now());
        proto::LeaseRequest request;
        request.set_holder(1);
        for (int second = 0; second < 86'400; ++second, loop.sleep_for(1s)) {
          table.set_confirmed(loop.now());
          proto::Grant grant;
          LeaseHolder& holder = *table.grant(request, grant);
          request.set_life(*lives.insert(grant.life()).first);
          table.cover_names(holder, {1, std::to_string(second % names)});
          most = std::max(most, holder.covered_names.size());
        }
      },
      25h);
  return {most, lives.size()};
}

TEST(Churn, ALeadersRecordOfABusyCacheStopsGrowing) {
  EXPECT_LT(covers_and_lives(1'000'000).first, 3 * 3600);
  // One that has settled is left alone.
  EXPECT_EQ(covers_and_lives(5000), std::pair(5000UZ, 1UZ));
}

}  // namespace
}  // namespace wick::test
