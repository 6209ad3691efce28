// Programs of protocol 4 are refused, and nothing that they could ask for or have left holds anybody up.
#include <gmock/gmock.h>

#include "client/claims/claimant.h"
#include "client/claims/file_lock.h"
#include "directory/name_space.h"
#include "protocol/directory.wick.h"
#include "protocol/lease.wick.h"
#include "protocol/safety_times.h"
#include "servers/directory/keys.h"
#include "servers/directory/records.pb.h"

namespace wick::test {
namespace {

TEST(EarlierReleases, AProgramOfProtocol4IsToldThatItIsTooOld) {
  with_names([](SimCluster& cluster, NameSpace&) {
    const auto kernel = must(Kernel::open(cluster.loop(), {}, {.versions = VersionRange{4, 4}}));
    const Capability root = cluster.login().root;
    kernel->hint(root.port, cluster.config(cluster.leader(group_of(root.object))).address);
    const auto reply = proto::DirectoryStub(*kernel).lookup(root, {}, {cluster.loop().now() + 5s});
    ASSERT_FALSE(reply);
    EXPECT_THAT(reply.error().message, ::testing::HasSubstr("and this program version 4"));
  });
}

TEST(EarlierReleases, ACacheThatAsksToHoldChangesDelaysOneForOnlyALease) {
  with_names([](SimCluster& cluster, NameSpace& names) {
    const Capability folder = names.make("/folder");
    Loop& loop = cluster.loop();
    Kernel& kernel = cluster.client().session.kernel();
    proto::VerdictRequest judging;
    judging.mutable_lease()->set_holder(77);
    judging.add_capabilities(folder.wire());
    proto::LeaseRequest renewal = judging.lease();
    renewal.set_life(must(proto::LeaseStub(kernel).judge({folder.port}, judging, {kNever})).grant().life());
    const std::string holding = "\x28\x01";
    ASSERT_TRUE(renewal.MergeFromString(holding));
    int notices = 0;
    Threads renewing(loop);
    renewing.spawn([&] {
      for (;; loop.sleep_for(20ms))
        notices = must(proto::LeaseStub(kernel).renew({folder.port}, renewal, {kNever})).notices_size();
    });
    const Instant began = loop.now();
    must(object::revoke(kernel, folder, kNever));
    EXPECT_GT(notices, 0);
    EXPECT_LT(loop.now() - began, 2 * kCacheLease);
  });
}

// Stores the group's locks again, as a leader of protocol 4 did.
void erase_passes_of_locks(Group& group) {
  std::vector<stored::Claim> claims;
  must(group.read([&](View& view) -> Result<void> {
    view.scan(directory::key::kClaims, prefix_end(directory::key::kClaims),
              [&](std::string_view /*key*/, std::string_view value) {
                claims.push_back(parse_record<stored::Claim>(value));
                return true;
              });
    return {};
  }));
  for (stored::Claim& claim : claims) {
    claim.clear_pass();
    stored::DirectoryCommand command;
    *command.mutable_change_lock()->mutable_grant() = claim;
    must(group.commit(MachineId::directory, command.SerializeAsString(), {}));
  }
}

TEST(EarlierReleases, ALockThatNamesNoLoginIsLostOnceAnotherWantsIt) {
  with_names([](SimCluster& cluster, NameSpace&) {
    constexpr LockRange kAll{.mode = LockMode::exclusive};
    const Client holder = Claimant::for_client(cluster.client());
    const Client other = Claimant::for_client(cluster.client());
    bool is_told = false;
    FileLock held(holder, 77, proto::LockRequest::FLOCK, {.lost = [&](const auto&) { is_told = true; }});
    FileLock wanted(other, 77, proto::LockRequest::FLOCK, {});
    ASSERT_FALSE(must(held.lock(1, kAll, false)));
    ASSERT_TRUE(must(wanted.lock(1, kAll, false)));
    for (GroupId id = kFirstNameGroup; id < kFoundedGroups; ++id) {
      const std::string leader = cluster.leader(id);
      cluster.on(leader, [&](Client&) {
        erase_passes_of_locks(cluster.server(leader)->context().replicas.group(id));
      });
    }
    const Instant asked = cluster.loop().now();
    EXPECT_FALSE(must(wanted.lock(1, kAll, false)));
    // Its holder may rely on the lock for that long.
    EXPECT_GE(cluster.loop().now() - asked, kClaimSilence);
    held.check_by(kNever);
    EXPECT_TRUE(is_told);
  });
}

}  // namespace
}  // namespace wick::test
