// Servers of two releases in one cluster.
#include <gmock/gmock.h>

#include "replica/host/group_state.h"
#include "replica/rig.h"
#include "replica/tally.schema.h"
#include "support/seeds.h"

namespace wick::test {
namespace {

using ::testing::HasSubstr;

constexpr GroupId kGroup = 2;
constexpr VersionRange kThis{4, 4};
constexpr VersionRange kNext{4, 5};

void install(Rig& rig, ServerId server, VersionRange release) {
  rig.kill(server);
  rig.node(server).versions = release;
  rig.start(server);
}

void install_in_turn(Rig& rig, std::initializer_list<ServerId> servers, VersionRange release) {
  for (const ServerId server : servers) {
    install(rig, server, release);
    ASSERT_TRUE(rig.await_settled()) << rig.describe();
  }
}

// Those of all the members that run.
std::set<uint32_t> versions(Rig& rig) {
  std::set<uint32_t> found;
  for (const Rig::Node& node : rig.nodes()) {
    for (GroupId group = 0; node.replicas != nullptr && group < kFoundedGroups; ++group) {
      if (const GroupStatus status = node.replicas->status(group); status.member)
        found.insert(status.version);
    }
  }
  return found;
}

bool reaches(Rig& rig, uint32_t version) {
  return rig.await([&] { return versions(rig) == std::set{version}; });
}

Addition ten() {
  Addition addition;
  addition.set_extra(9);
  return addition;
}

class ClusterVersion : public ::testing::TestWithParam<uint64_t> {
 protected:
  ClusterVersion() { rig_.first_release = kThis; }

  Rig rig_{GetParam()};
};
INSTANTIATE_TEST_SUITE_P(, ClusterVersion, ::testing::ValuesIn(seeds(1)));

TEST_P(ClusterVersion, ANewFieldIsLoggedOnlyOnceEveryServerHasIt) {
  rig_.run(7, [&](Rig::Client& client) {
    // The last to be upgraded is no member of the group, but may become one.
    ServerId last = 1;
    while (std::ranges::count(rig_.members(kGroup), last) > 0) ++last;
    for (ServerId server = 1; server <= 7; ++server) {
      if (server != last) install_in_turn(rig_, {server}, kNext);
    }
    rig_.loop().sleep_for(3s);
    const Result<uint64_t> early = client.add(kGroup, ten());
    ASSERT_FALSE(early);
    EXPECT_THAT(early.error().message, HasSubstr("which is 4 and lacks field 6"));
    EXPECT_EQ(must(client.add(kGroup)), 1);
    EXPECT_EQ(versions(rig_), std::set{4U});

    install_in_turn(rig_, {last}, kNext);
    ASSERT_TRUE(reaches(rig_, 5));
    EXPECT_EQ(must(client.add(kGroup, ten())), 11);
  });
}

TEST_P(ClusterVersion, AServerThatIsDownMayComeBackWithTheEarlierRelease) {
  rig_.run(5, [&](Rig::Client& client) {
    install_in_turn(rig_, {1, 2, 3, 4}, kNext);
    rig_.kill(1);
    rig_.loop().sleep_for(1s);
    install(rig_, 5, kNext);
    rig_.loop().sleep_for(10s);
    EXPECT_EQ(versions(rig_), std::set{4U});
    install_in_turn(rig_, {1, 2, 3, 4, 5}, kThis);
    EXPECT_EQ(must(client.add(kGroup)), 1);
  });
}

TEST_P(ClusterVersion, AReleaseThatIsTooOldTakesNoPartAndErasesNothing) {
  rig_.run(3, [&](Rig::Client& client) {
    const auto refusal = [&](ServerId server) {
      const Rig::Node& node = rig_.node(server);
      return node.replicas != nullptr ? node.replicas->refusal() : node.refusal;
    };
    install_in_turn(rig_, {1, 2, 3}, kNext);
    ASSERT_TRUE(reaches(rig_, 5));
    must(client.add(kGroup, ten()));

    install(rig_, 3, kThis);
    const ServerId blank = rig_.add_server();
    rig_.loop().sleep_for(5s);
    for (const ServerId server : {ServerId{3}, blank})
      EXPECT_THAT(refusal(server), HasSubstr("the cluster uses protocol version 5"));
    EXPECT_EQ(rig_.node(blank).replicas->status(kGroup).applied, 0);
    EXPECT_EQ(must(client.add(kGroup)), 11);

    // With the first disk gone, the second server could not restore the group alone.
    rig_.set_state(blank, proto::ServerRecord::GONE);
    rig_.kill(blank);
    rig_.lose_power(1);
    rig_.machine(1).wipe_disk();
    rig_.start(1);
    install_in_turn(rig_, {3}, kNext);
    EXPECT_EQ(must(client.get(kGroup)), 11);
  });
}

TEST(Founding, EveryGroupHasTheNewestVersionBeforeItsFirstEntry) {
  const auto world = sim::World::create(1);
  sim::Machine& machine = world->add_machine("s1");
  std::set<uint32_t> found;
  world->run([&] {
    machine.start([&] {
      proto::ServerRecord founder;
      founder.set_id(1);
      must(Replicas::found(machine.loop(), machine.disk(), founder.id(), {founder}));
      replica::Reserve reserve(machine.loop(), machine.disk());
      replica::SharedStore store(machine.loop(), machine.disk(), reserve, ReplicaLimits().cache_bytes);
      must(store.open());
      for (GroupId group = 0; group < kFoundedGroups; ++group)
        found.insert(replica::read_applied(store, group).version());
    });
    world->loop().sleep_for(1s);
  });
  EXPECT_EQ(found, std::set<uint32_t>{built_versions().newest});
}

class Counting final : public StateMachine {
  Result<std::string> apply(Transaction& transaction, std::string_view /*command*/) override {
    transaction.put("versions",
                    transaction.get("versions").value_or("") + std::to_string(transaction.version()));
    return "";
  }
};

// Applies three entries, of which `spoil` changes the second. Returns the obstacle, after the version of each
// command that ran.
std::string outcome_of(const std::function<void(replica::LogEntry&, replica::Command&)>& spoil,
                       uint32_t version = 4) {
  using namespace replica;
  std::array<LogEntry, 3> entries;
  for (LogEntry& entry : entries) {
    Command command;
    command.set_version(version);
    command.set_machine(std::to_underlying(MachineId::directory));
    if (&entry == &entries[1]) spoil(entry, command);
    entry.set_data(command.SerializeAsString());
  }
  const auto world = sim::World::create(1);
  sim::Machine& machine = world->add_machine("s1");
  std::string outcome;
  world->run([&] {
    machine.start([&] {
      const ReplicaLimits limits{.versions = kThis};
      Reserve reserve(machine.loop(), machine.disk());
      SharedStore store(machine.loop(), machine.disk(), reserve, limits.cache_bytes);
      must(store.open());
      GroupState state(machine.loop(), store, 0, limits);
      Counting counting;
      state.add_machine(MachineId::directory, counting, schema_of<Addition>);
      state.load();
      Warrants warrants(machine.loop());
      const size_t applied = state.apply(entries, warrants).size();
      EXPECT_EQ(read_applied(store, 0).index(), applied);
      outcome = state.view().get("versions").value_or("") + ": " + state.obstacle();
    });
    world->loop().sleep_for(1s);
  });
  return outcome;
}

TEST(UnknownCommands, AMemberStopsBeforeAnEntryWithAnythingThatItDoesNotKnow) {
  using replica::Command;
  using replica::LogEntry;
  const std::string field_99 = "\x98\x06\x01";
  EXPECT_EQ(outcome_of([](LogEntry&, Command&) {}), "444: ");
  EXPECT_EQ(outcome_of([](LogEntry&, Command& command) { command.set_version(5); }), "4: protocol version 5");
  EXPECT_EQ(outcome_of([&](LogEntry& entry, Command&) { entry.MergeFromString(field_99); }), "4: field 99");
  EXPECT_EQ(outcome_of([&](LogEntry&, Command& command) { command.MergeFromString(field_99); }),
            "4: field 99 of its data");
  EXPECT_EQ(outcome_of([](LogEntry&, Command& command) { command.set_machine(99); }),
            "4: a command for state machine 99");
  EXPECT_EQ(outcome_of([](LogEntry&, Command& command) { command.set_body(ten().SerializeAsString()); }),
            "4: field 6 of a command for state machine 2");
}

TEST(UnknownCommands, WhatWasLoggedBeforeThereWereVersionsReplaysAsItRan) {
  const auto add_field = [](replica::LogEntry&, replica::Command& command) {
    command.set_body("\x98\x06\x01");
  };
  EXPECT_EQ(outcome_of(add_field, 0), "000: ");
}

}  // namespace
}  // namespace wick::test
