// Under random faults, whoever trusts a capability after its revocation has returned finds that out before
// anything that it has made leaves.
#include "mount/sealed/revocations.h"

#include "cache/mount_model.h"
#include "client/leases/permits.h"
#include "support/sim_cluster.h"
#include "wick/service.h"

namespace wick::test {
namespace {

class RevocationsInTrees : public testing::TestWithParam<uint64_t> {
 protected:
  static constexpr size_t kFiles = 40;

  // As a job does, it uses whatever Linux trusts, and lets the result leave once that has been confirmed.
  void use_tree(Client& client) {
    const MountModel mount(client);
    mount::Revocations revocations(client.session, [&](uint64_t inode) { in_linux_.erase(inode); });
    for (bool last = false; !last; client.session.loop().sleep_for(100ms)) {
      last = done_;
      const uint64_t late = late_;
      must(revocations.confirm(kNever, kNever));
      ASSERT_GE(revocations.missed(), late);
      for (uint64_t inode = 0; inode < kFiles; ++inode) {
        while (!in_linux_.contains(inode) &&
               client.session.permits().check(files_[inode], ObjectKind::file, kRead, kNever)) {
          if (revocations.trust(inode, files_[inode])) in_linux_.insert(inode);
        }
      }
    }
    missed_ = revocations.missed();
  }

  void revoke_half(bool with_faults) {
    SimCluster cluster(GetParam());
    cluster.run([&] {
      Loop& loop = cluster.loop();
      while (files_.size() < kFiles)
        files_.push_back(must(Files(cluster.client()).create(Bytes("x"))).capability);
      for (const Capability& file : files_)
        must(Names(cluster.client()).link({cluster.login().root, {std::to_string(file.object)}}, file));
      Threads threads(loop);
      threads.spawn([&] { cluster.on("w0", [this](Client& client) { use_tree(client); }); });
      ASSERT_TRUE(cluster.eventually([&] { return in_linux_.size() == kFiles; }));
      for (uint64_t inode = 0; inode < kFiles / 2; ++inode) {
        const uint64_t fault = with_faults ? loop.random_below(4) : 0;
        if ((fault & 1) != 0) cluster.partition({"w0"});
        if ((fault & 2) != 0) cluster.restart(cluster.leader(group_of(files_[inode].object)));
        must(object::revoke(cluster.client().session.kernel(), files_[inode], kNever));
        late_ += in_linux_.count(inode);
        cluster.world().heal();
        ASSERT_TRUE(cluster.wait_until_serving());
        loop.sleep_for(Duration(loop.random_below(Duration(600ms).count())));
      }
      done_ = true;
      threads.join();
    });
    EXPECT_EQ(in_linux_.size(), kFiles / 2);
    EXPECT_EQ(*in_linux_.begin(), kFiles / 2);
  }

  std::vector<Capability> files_;
  std::set<uint64_t> in_linux_;
  uint64_t late_ = 0;
  uint64_t missed_ = 0;
  bool done_ = false;
};

TEST_P(RevocationsInTrees, AreNeverLateWithoutFaults) {
  revoke_half(false);
  EXPECT_EQ(late_ + missed_, 0U);
}

TEST_P(RevocationsInTrees, AreCountedWhenTheyAreLate) {
  revoke_half(true);
  EXPECT_GT(late_, 0U);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RevocationsInTrees, testing::ValuesIn(seeds(5)));

}  // namespace
}  // namespace wick::test
