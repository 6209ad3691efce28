// What a change of leader costs while caches hold leases, and that it outdates none of them.
#include "cache/mount_model.h"
#include "client/leases/leases.h"
#include "protocol/safety_times.h"
#include "support/sim_cluster.h"

namespace wick::test {
namespace {

class LeasedFailover : public testing::TestWithParam<uint64_t> {};

// The old leader goes on renewing the reader's lease for as long as it believes that it leads.
TEST_P(LeasedFailover, AHolderThatIsCutOffWithTheLeaderDelaysNobodyAndShowsNothingOld) {
  SimCluster cluster(GetParam(), {.servers = 5, .workstations = 2});
  cluster.run([&] {
    const Capability directory =
        must(Names(cluster.client()).mkdir({cluster.login().root, {"d"}})).capability;
    const Target target{directory, {"n"}};
    uint64_t acknowledged = 0;
    const auto change = [&](Client& client) {
      acknowledged = must(Names(client).symlink(target, "anywhere")).version;
    };
    cluster.on("w1", change);
    Threads reader(cluster.loop());
    bool reading = true;
    Instant last_answered;
    reader.spawn([&] {
      cluster.on("w0", [&](Client client) {
        client.timeout = 20ms;
        MountModel mount(client);
        while (reading) {
          const uint64_t least = acknowledged;
          if (const Result<uint64_t> version = mount.version(directory, "n")) {
            EXPECT_GE(*version, least);
            last_answered = cluster.loop().now();
          }
          client.session.loop().sleep_for(1ms);
        }
      });
    });
    cluster.loop().sleep_for(2s + 1ms * cluster.loop().random_below(200));
    cluster.partition({cluster.leader(group_of(directory.object)), "w0"});
    const Instant cut = cluster.loop().now();
    cluster.on("w1", change);
    EXPECT_LE((cluster.loop().now() - cut) / 1ms, 350);
    cluster.loop().sleep_for(1s);
    reading = false;
    reader.join();
    EXPECT_GT(last_answered, cut + kRenewWhenLeft) << "the reader held no lease after the cut";
  });
}

INSTANTIATE_TEST_SUITE_P(Seeds, LeasedFailover, testing::ValuesIn(seeds(12)));

// The simulator's clocks are exact, so the two times are stretched afterwards, as time daemons could have.
TEST_P(LeasedFailover, ASlowHoldersLeaseEndsBeforeAFastLeaderHasWaitedItOut) {
  SimCluster cluster(GetParam(), {.workstations = 2});
  cluster.run([&] {
    const Capability& root = cluster.login().root;
    const auto change = [&](Client& client) { must(Names(client).symlink({root, {"n"}}, "anywhere")); };
    cluster.on("w1", change);
    Threads reader(cluster.loop());
    bool reading = true;
    Instant last_answered;
    reader.spawn([&] {
      cluster.on("w0", [&](Client client) {
        client.timeout = 20ms;
        const auto use = client.session.leases().expect_use();
        while (reading) {
          if (Names(client).lookup({root, {"n"}})) last_answered = cluster.loop().now();
          client.session.loop().sleep_for(1ms);
        }
      });
    });
    cluster.loop().sleep_for(2s + 1ms * cluster.loop().random_below(200));
    cluster.partition({"w0"});
    const Instant cut = cluster.loop().now();
    cluster.on("w1", change);
    const Duration waited = cluster.loop().now() - cut;
    reading = false;
    reader.join();
    EXPECT_GT(last_answered, cut + 100ms);
    EXPECT_LE((last_answered - cut) * 12 / 11, waited * 12 / 13);
  });
}

}  // namespace
}  // namespace wick::test
