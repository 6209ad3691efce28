// Most servers go back as whole machines and write a second history, and then one returns with the first.
#include <gtest/gtest.h>

#include "platform/random.h"
#include "replica/raft/terms.h"
#include "replica/rig.h"
#include "support/seeds.h"

namespace wick::test {
namespace {

using replica::kLeastTermStep;

constexpr GroupId kGroup = kFirstNameGroup;

TEST(Terms, APositionIsIncludedOnlyInTheTermThatHadItsIndex) {
  constexpr uint64_t kFirst = kLeastTermStep + 7;
  constexpr uint64_t kSecond = 3 * kLeastTermStep;
  replica::Terms terms;
  EXPECT_FALSE(terms.note({4, 9})) << "it is a counted term";
  EXPECT_TRUE(terms.note({kFirst, 10}));
  EXPECT_FALSE(terms.note({kFirst, 11}));
  EXPECT_TRUE(terms.note({kSecond, 20}));
  EXPECT_TRUE(terms.include({4, 9}) && terms.include({kFirst, 19}) && terms.include({kSecond, 20}));
  EXPECT_FALSE(terms.include({4, 10}) || terms.include({kFirst, 9}) || terms.include({kFirst, 20}));
  terms.truncate_after(19);
  EXPECT_TRUE(terms.include({kFirst, 20}));
}

// The returning server would be sent entries, sent a snapshot, or told that it is a member no more.
TEST(Conflicts, AServerThatReturnsWithTheFirstHistoryStopsAndKeepsIt) {
  for (const uint64_t seed : seeds(12)) {
    SCOPED_TRACE("WICK_SEED=" + std::to_string(seed));
    Random random(seed);
    Rig rig(seed, {.kept_log_bytes = seed % 3 == 0 ? 32U << 20 : 4U << 10});
    rig.run(5, [&](Rig::Client& client) {
      const auto add = [&](uint64_t count) {
        while (count-- > 0) must(client.add(kGroup, 1000));
        rig.loop().sleep_for(2s);
      };
      add(3);
      for (ServerId server = 1; server < 5; ++server) rig.machine(server).remember_disk();
      add(1 + random.below(40));
      const uint64_t applied = rig.node(5).replicas->status(kGroup).applied;
      for (ServerId server = 1; server <= 5; ++server) rig.lose_power(server);
      for (ServerId server = 1; server < 5; ++server) {
        rig.machine(server).roll_back_disk();
        rig.node(server).saved = {};
        rig.start(server);
      }
      if (seed % 3 == 2) rig.set_state(5, proto::ServerRecord::GONE);
      add(1 + random.below(80));

      const Replicas* const& returned = rig.node(5).replicas;
      for (int starts = 0; starts < 2; ++starts) {
        rig.start(5);
        rig.loop().sleep_for(5s);
        EXPECT_TRUE(returned->refusal().contains("its data was left as it is")) << rig.describe();
        EXPECT_GE(returned->status(kGroup).applied + 1, applied);
        EXPECT_LE(returned->status(kGroup).applied, applied + 1);
        rig.kill(5);
      }
      for (ServerId server = 1; server < 5; ++server) EXPECT_EQ(rig.node(server).replicas->refusal(), "");
      EXPECT_EQ(rig.total("snapshots_installed"), 0);
    });
  }
}

}  // namespace
}  // namespace wick::test
