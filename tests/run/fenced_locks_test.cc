// An attempt has been given up, but its processor has not heard so, and still answers for its locks.
#include "client/claims/claimant.h"
#include "client/claims/file_lock.h"
#include "run/studio.h"

namespace wick::test {
namespace {

TEST(FencedLocks, GoToTheRetryAtOnce) {
  Studio::test_seeds({.processors = 2}, [](Studio& studio) {
    const auto holders = std::make_shared<std::vector<std::string>>();
    const auto hold_one_in_each_group = [holders](Execution& run) {
      const Client client = Claimant::for_client(run.process.client());
      std::vector<std::unique_ptr<FileLock>> locks;
      for (uint64_t serial = 1; serial <= kFoundedNameGroups; ++serial) {
        locks.push_back(
            std::make_unique<FileLock>(client, serial, proto::LockRequest::FLOCK, FileLock::Hooks()));
        EXPECT_FALSE(must(locks.back()->lock(1, {.mode = LockMode::exclusive}, true)));
      }
      holders->push_back(run.node);
      return run.exit_after(1h);
    };
    studio.sleep(5s);  // A new cluster's groups have yet to raise their versions.
    studio.submit(hold_one_in_each_group, {.service = true});
    studio.sleep(10s);
    ASSERT_EQ(holders->size(), 1U);
    SimCluster& cluster = studio.cluster;
    studio.drop_bypasses();
    cluster.world().cut_link(cluster.machine(cluster.leader(kRunGroup)), cluster.machine(holders->front()));
    studio.sleep(3s);
    EXPECT_EQ(holders->size(), 2U);
  });
}

}  // namespace
}  // namespace wick::test
