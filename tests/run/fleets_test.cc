// What a fleet's ticket admits, and what it does not.
#include <gtest/gtest.h>

#include "client/connect/admin.h"
#include "protocol/locate.wick.h"
#include "run/studio.h"

namespace wick::test {
namespace {

using Status = proto::ProcessorStatus;

Admin admin_of(Studio& studio) { return must(Admin::of(studio.cluster.client())); }

std::string add_machine(Studio& studio) { return studio.cluster.add(Role::processor); }

Capability fleet_of(Studio& studio, const std::string& name, const std::vector<std::string>& machines) {
  std::vector<proto::Network> networks;
  for (const std::string& machine : machines) {
    networks.emplace_back().set_ip(studio.cluster.machine(machine).ip());
    networks.back().set_mask(UINT32_MAX);
  }
  return must(admin_of(studio).add_fleet(name, networks));
}

void on_blank(Studio& studio, const std::string& machine, const std::function<void(Session&)>& program) {
  sim::Machine& host = studio.cluster.machine(machine);
  bool done = false;
  host.start([&] {
    program(*must(Session::open(host.loop(), studio.cluster.address(), {})));
    done = true;
  });
  WICK_CHECK(studio.cluster.eventually([&] { return done; }));
}

Result<Capability> redeem(Session& session, const Capability& ticket, const std::string& name) {
  proto::Redemption request;
  request.set_node_name(name);
  const Via via{session.loop().now() + 30s};
  return Capability::from_wire(
      WICK_TRY(proto::LocateStub(session.kernel()).redeem(ticket, request, via)).capability());
}

Result<void> join(Studio& studio, const std::string& machine, const Capability& ticket,
                  const std::string& name) {
  Result<Capability> pass;
  on_blank(studio, machine, [&](Session& session) { pass = redeem(session, ticket, name); });
  studio.cluster.config(machine).pool_pass = WICK_TRY(pass);
  studio.cluster.config(machine).name = name;
  return {};
}

bool is_up(Studio& studio, const std::string& machine) {
  const proto::PoolStatus pool = must(studio.jobs().pool());
  return std::ranges::any_of(pool.processors(), [&](const Status& each) {
    return each.state() == Status::UP && each.address() == studio.cluster.config(machine).address.packed();
  });
}

bool starts(Studio& studio, const std::string& machine) {
  studio.cluster.start(machine);
  return studio.cluster.eventually([&] { return is_up(studio, machine); }, 4s);
}

TEST(Fleets, AMachineBootsAgainWithItsTags) {
  Studio::test_seeds({}, [](Studio& studio) {
    const std::string first = add_machine(studio);
    const std::string moved = add_machine(studio);
    const Capability ticket = fleet_of(studio, "blades", {first, moved});
    EXPECT_OK(join(studio, first, ticket, "blade"));
    ASSERT_TRUE(starts(studio, first));
    EXPECT_OK(studio.jobs().tag("gpu", std::vector<std::string>{"blade"}));
    for (const std::string& machine : {first, moved}) {
      studio.cluster.kill(first);
      const Instant killed = studio.now();
      EXPECT_OK(join(studio, machine, ticket, "blade"));
      ASSERT_TRUE(starts(studio, machine));
      EXPECT_EQ(studio.now() < killed + 4s, machine == first);
      EXPECT_EQ(studio.status_of(studio.submit(lasting(0s), {.tags = {"gpu"}})), 0);
    }
  });
}

TEST(Fleets, NoMachineTakesTheNameOfALiveOne) {
  Studio::test_seeds({}, [](Studio& studio) {
    const std::string first = add_machine(studio);
    const std::string twin = add_machine(studio);
    const Capability ticket = fleet_of(studio, "blades", {first, twin});
    EXPECT_OK(join(studio, first, ticket, "blade"));
    EXPECT_OK(join(studio, twin, ticket, "blade"));
    ASSERT_TRUE(starts(studio, first));
    const Capability job = studio.submit(lasting(30s));
    EXPECT_CODE(join(studio, twin, ticket, "blade"), Code::exists);
    EXPECT_FALSE(starts(studio, twin));
    studio.cluster.restart(studio.cluster.leader(kRunGroup));
    EXPECT_EQ(studio.status_of(job), 0);
    EXPECT_TRUE(is_up(studio, first));
  });
}

TEST(Fleets, NamesOutsideTheFleetAreRefusedEvenWhileTheyAreDown) {
  Studio::test_seeds({}, [](Studio& studio) {
    const std::string machine = add_machine(studio);
    const Capability ticket = fleet_of(studio, "blades", {machine});
    must(admin_of(studio).add_account(processor_account("single"), {ObjectKind::ticket}));
    EXPECT_OK(join(studio, machine, fleet_of(studio, "others", {machine}), "other"));
    for (const char* name : {"s0", "single", "other"})
      EXPECT_CODE(join(studio, machine, ticket, name), Code::exists);
    EXPECT_CODE(join(studio, machine, ticket, "../blade"), Code::invalid);
    EXPECT_OK(join(studio, machine, ticket, "blade"));
    studio.cluster.config(machine).name = "single";
    EXPECT_FALSE(starts(studio, machine));
  });
}

TEST(Fleets, NeitherTheTicketNorItsPassesWorkFromAnotherNetwork) {
  Studio::test_seeds({}, [](Studio& studio) {
    const std::string inside = add_machine(studio);
    const std::string outside = add_machine(studio);
    const Capability ticket = fleet_of(studio, "blades", {inside});
    EXPECT_CODE(join(studio, outside, ticket, "blade"), Code::denied);
    EXPECT_OK(join(studio, inside, ticket, "blade"));
    studio.cluster.config(outside).name = "blade";
    studio.cluster.config(outside).pool_pass = studio.cluster.config(inside).pool_pass;
    EXPECT_FALSE(starts(studio, outside));
    EXPECT_TRUE(starts(studio, inside));
  });
}

TEST(Fleets, SevenHundredJoinTwiceAndANewLeaderFinishesExpellingThem) {
  Studio::test_seeds({}, [](Studio& studio) {
    const std::string machine = add_machine(studio);
    const std::string other = add_machine(studio);
    EXPECT_OK(join(studio, other, fleet_of(studio, "others", {other}), "other"));
    const auto accounts = [&] { return must(admin_of(studio).accounts()).size(); };
    const size_t before = accounts();
    const Capability ticket = fleet_of(studio, "blades", {machine});
    for (int boot = 0; boot < 2; ++boot) {
      on_blank(studio, machine, [&](Session& session) {
        EXPECT_OK(parallel_for(session.loop(), 700, 50, [&](size_t index) -> Result<void> {
          WICK_TRY(redeem(session, ticket, "blade" + std::to_string(index)));
          return {};
        }));
      });
      EXPECT_EQ(accounts(), before + 701);
    }
    EXPECT_OK(admin_of(studio).remove_account(processor_account("blade98")));
    EXPECT_CODE(join(studio, machine, ticket, "blade98"), Code::denied);
    EXPECT_OK(join(studio, machine, ticket, "blade99"));
    ASSERT_TRUE(starts(studio, machine));
    const Capability job = studio.submit(lasting(1h));
    ASSERT_TRUE(starts(studio, other));

    const Client& client = studio.cluster.client();
    proto::AccountRequest request;
    request.set_name(fleet_account("blades"));
    must(proto::LocateStub(client.session.kernel())
             .remove_account(must(admin_pass_of(client)), request, {client.deadline()}));
    studio.cluster.kill(studio.cluster.leader(kLocateGroup));
    EXPECT_CODE(studio.jobs().wait(job, studio.now() + 1min), Code::outcome_unknown);
    EXPECT_EQ(accounts(), before);
    EXPECT_TRUE(is_up(studio, other));
    studio.cluster.kill(machine);
    EXPECT_CODE(join(studio, machine, ticket, "blade99"), Code::bad_capability);
  });
}

}  // namespace
}  // namespace wick::test
