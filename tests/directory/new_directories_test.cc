// What making and removing a directory do in their one commit.
#include "cache/mount_model.h"
#include "client/claims/claimant.h"
#include "client/claims/claimed_mkdir.h"
#include "directory/name_space.h"

namespace wick::test {
namespace {

TEST(NewDirectories, OneThatIsOccupiedFromTheStartHidesNothingAndStaysUntilItsHolderLetsGo) {
  with_names([](SimCluster& cluster, NameSpace& other) {
    // The root's children go to other groups.
    for (const Capability& parent : {cluster.login().root, other.make("/a/b/c")}) {
      cluster.on("w0", [&](Client& user) {
        const Client client = Claimant::for_client(user);
        int recalls = 0;
        auto answer = proto::RecallReply::KEPT;
        Claim claim(client, {[&](const proto::RecallRequest&) {
                      ++recalls;
                      return Claim::answer(answer);
                    }});
        proto::ClaimTerms terms = claim.terms();
        terms.set_purpose(proto::ClaimTerms::OCCUPY);
        const Target target = {parent, {"d"}};
        must(mkdir_with_claim(client, target, {}, 0755, claim, terms));
        must(other.mkdir(target.child("inner")));
        must(other.unlink(target.child("inner")));
        EXPECT_EQ(recalls, 0);
        EXPECT_CODE(other.unlink(target), Code::not_empty);
        answer = proto::RecallReply::RELEASED;
        EXPECT_OK(other.unlink(target));
      });
    }
  });
}

TEST(NewDirectories, CachesDropOneWhileItsRemovalIsCommitted) {
  with_names([](SimCluster& cluster, NameSpace& other) {
    const Capability top = other.make("/a/b/top");
    cluster.world().network() = {.delay = 5ms};
    cluster.on("w0", [&](Client& user) {
      MountModel mount(user);
      Names own(mount.client());
      Duration least = 1h;
      for (int round = 0; round < 5; ++round) {
        const Capability made = must(own.mkdir({top, {"d"}})).capability;
        must(mount.version(made, "f"));
        const Instant began = user.session.loop().now();
        must(own.unlink({top, {"d"}}));
        least = std::min(least, user.session.loop().now() - began);
        EXPECT_EQ(user.session.name_cache().cached(made), nullptr);
      }
      EXPECT_LT(least, 30ms);
    });
  });
}

}  // namespace
}  // namespace wick::test
