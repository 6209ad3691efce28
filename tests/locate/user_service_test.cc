// Users' services that move, pause and crash, checked against a log of their executions.
#include "wick/user_service.h"

#include <gmock/gmock.h>

#include "support/sim_cluster.h"

namespace wick::test {
namespace {

using testing::ElementsAre;

class UserServices : public testing::TestWithParam<uint64_t> {
 protected:
  struct Instance {
    UserService* service = nullptr;
    std::optional<Result<void>> ended;
    // Its program then waits to be killed, as one that exits without running its destructors.
    bool stays = false;
  };

  // Answers with its label, and logs "LABEL:PAYLOAD".
  Instance& start(const std::string& label, uint8_t key, sim::Machine& machine) {
    Instance& instance = instances_[label];
    machine.start([=, this, &instance, &machine, address = cluster_.address()] {
      const auto session = must(Session::open(machine.loop(), address, {.address = {0, 7000}}));
      const auto service = must(UserService::open({*session, cluster_.login()}, Secret{key}));
      instance.service = service.get();
      instance.ended =
          service->serve([=, this](uint64_t, Rights, uint16_t, const Bytes& payload) -> Result<Bytes> {
            executions_.push_back(label + ":" + std::string(payload.view()));
            return Bytes(label);
          });
      if (instance.stays) machine.loop().sleep_for(1h);
    });
    return instance;
  }

  Result<Capability> capability(uint8_t key, uint64_t object = 1) {
    return must(UserService::open(cluster_.client(), Secret{key}))->capability(object);
  }

  Result<std::string> ask(const Capability& target, const std::string& payload, Duration timeout = 10s) {
    return std::string(WICK_TRY(call_handler(kernel(), target, 7, Bytes(payload), now() + timeout)).view());
  }

  // How long until calls, made one after another, reach that instance.
  Duration time_to_reach(const Capability& target, const std::string& label) {
    const Instant began = now();
    while (ask(target, "probe").value_or("") != label && now() < began + 30s) cluster_.loop().sleep_for(10ms);
    return now() - began;
  }

  Kernel& kernel() { return cluster_.client().session.kernel(); }
  Instant now() { return cluster_.loop().now(); }

  void run(const std::function<void()>& body) {
    cluster_.run([&] {
      cluster_.world().network().loss = 0.02;
      body();
      for (sim::Machine* machine : {&a_, &b_, &c_}) machine->kill();
    });
  }

  SimCluster cluster_{GetParam()};
  sim::Machine& a_ = cluster_.world().add_machine("a");
  sim::Machine& b_ = cluster_.world().add_machine("b");
  sim::Machine& c_ = cluster_.world().add_machine("c");
  std::map<std::string, Instance> instances_;
  std::vector<std::string> executions_;
};

TEST_P(UserServices, ACleanMoveIsFollowedWithinOneSecond) {
  run([&] {
    const Capability target = must(capability(1));
    Instance& first = start("first", 1, a_);
    EXPECT_EQ(must(ask(target, "x")), "first");
    first.service->stop();
    cluster_.eventually([&] { return first.ended.has_value(); });
    EXPECT_OK(*first.ended);
    start("second", 1, b_);
    EXPECT_LT(time_to_reach(target, "second"), 1s);
  });
}

TEST_P(UserServices, AReplacedJobThatStartsBesideItsSuccessorTakesNoCalls) {
  run([&] {
    const Capability target = must(capability(1));
    int refusals = 0;
    a_.start([&, address = cluster_.address()] {
      const auto session = must(Session::open(a_.loop(), address, {.address = {0, 7000}}));
      const auto serve_as = [&](uint64_t job) {
        Client client{*session, cluster_.login()};
        client.login.service_job = job;
        return must(UserService::open(client, Secret{1}))->serve([](auto&&...) -> Result<Bytes> {
          return Bytes("here");
        });
      };
      Threads successor(a_.loop());
      successor.spawn([&] {
        a_.loop().sleep_for(1s);
        std::ignore = serve_as(2);
      });
      for (;; ++refusals) EXPECT_CODE(serve_as(1), Code::version_conflict);
    });
    cluster_.eventually([&] { return refusals > 0; });
    while (refusals < 200) EXPECT_OK(ask(target, "x"));
  });
}

// Each round makes its call a little later in the stop, on an idle channel and on a new one.
TEST_P(UserServices, ACallThatMeetsACleanStopHasADefiniteOutcomeHoweverTheProgramEnds) {
  run([&] {
    cluster_.world().network().loss = 0;
    uint8_t key = 0;
    for (const bool called_before : {true, false}) {
      for (Duration offset = -4ms; offset < 6ms; offset += 250us) {
        const std::string label = std::to_string(++key);
        const Capability target = must(capability(key));
        Instance& instance = start(label, key, a_);
        instance.stays = true;
        cluster_.eventually([&] { return instance.service != nullptr && instance.service->may_serve(); });
        if (called_before) must(ask(target, "before"));
        cluster_.loop().sleep_for(1s);

        Threads caller(cluster_.loop());
        caller.spawn([&] {
          cluster_.loop().sleep_for(4ms + offset);
          const Result<std::string> answer = ask(target, "meets", 1s);
          EXPECT_TRUE(answer || answer.error().code != Code::outcome_unknown)
              << called_before << " " << offset / 1us << " us: " << answer.error().message;
        });
        cluster_.loop().sleep_for(4ms);
        instance.service->stop();
        while (!instance.ended) cluster_.loop().sleep_for(20us);
        a_.kill();
        caller.join();
      }
    }
  });
}

TEST_P(UserServices, SoHasOneWhoseRefusalIsOvertakenByTheGoodbye) {
  run([&] {
    cluster_.world().network().loss = 0;
    cluster_.world().network().jitter = 10ms;
    cluster_.world().network().reorder = 0.2;
    for (uint8_t key = 1; key <= 20; ++key) {
      const std::string label = std::to_string(key);
      const Capability target = must(capability(key));
      Instance& instance = start(label, key, a_);
      must(ask(target, "before"));
      instance.service->stop();
      // These calls arrive as its lingering ends.
      Threads callers(cluster_.loop());
      for (int caller = 0; caller < 8; ++caller) {
        callers.spawn([&, caller] {
          cluster_.loop().sleep_for(260ms + caller * 5ms);
          const Result<std::string> answer = ask(target, "refused", 1s);
          EXPECT_TRUE(answer || answer.error().code != Code::outcome_unknown) << answer.error().message;
        });
      }
      callers.join();
      a_.kill();
    }
  });
}

TEST_P(UserServices, ACrashIsFollowedWithinThreeSeconds) {
  run([&] {
    const Capability target = must(capability(1));
    start("first", 1, a_);
    EXPECT_EQ(must(ask(target, "x")), "first");
    a_.kill();
    start("second", 1, b_);
    EXPECT_LT(time_to_reach(target, "second"), 3s);
  });
}

TEST_P(UserServices, APausedInstanceServesNothingOnceItsSuccessorHas) {
  run([&] {
    const Capability target = must(capability(1));
    Instance& first = start("first", 1, a_);
    EXPECT_EQ(must(ask(target, "before")), "first");
    a_.pause();
    start("second", 1, b_);
    // This one waits in the paused instance's socket.
    EXPECT_FALSE(ask(target, "queued", 100ms));
    EXPECT_LT(time_to_reach(target, "second"), 3s);
    a_.resume();
    EXPECT_TRUE(cluster_.eventually([&] { return first.ended.has_value(); }));
    EXPECT_CODE(*first.ended, Code::version_conflict);
    EXPECT_THAT(executions_, ElementsAre("first:before", "second:probe"));
  });
}

TEST_P(UserServices, ACallThatWaitsAtAnInstanceForItsLostLeaseGoesToTheSuccessor) {
  run([&] {
    const Capability target = must(capability(1));
    start("first", 1, a_);
    EXPECT_EQ(must(ask(target, "before")), "first");
    cluster_.world().network().loss = 0;
    a_.pause();
    Instance& second = start("second", 1, b_);
    cluster_.eventually([&] { return second.service != nullptr && second.service->may_serve(); });
    // It hears the call before it hears that it has been replaced.
    for (const std::string& server : cluster_.names(Role::server)) cluster_.machine(server).pause();
    a_.resume();
    Threads caller(cluster_.loop());
    caller.spawn([&] { EXPECT_EQ(ask(target, "waits").value_or("failed"), "second"); });
    cluster_.loop().sleep_for(20ms);
    for (const std::string& server : cluster_.names(Role::server)) cluster_.machine(server).resume();
    caller.join();
  });
}

TEST_P(UserServices, AnInstanceThatNeverServedDoesNotShortenTheWait) {
  run([&] {
    const Capability target = must(capability(1));
    Instance& first = start("first", 1, a_);
    EXPECT_EQ(must(ask(target, "x")), "first");
    cluster_.world().partition({&a_});
    Instance& second = start("second", 1, b_);
    cluster_.loop().sleep_for(100ms);
    second.service->stop();
    Instance& third = start("third", 1, c_);
    EXPECT_TRUE(cluster_.eventually([&] { return third.service != nullptr && third.service->may_serve(); }));
    EXPECT_FALSE(first.service->may_serve());
  });
}

TEST_P(UserServices, ServicesThatSwapAddressesNeverGetEachOthersCalls) {
  run([&] {
    const Capability one = must(capability(1));
    const Capability two = must(capability(2));
    for (int round = 0; round < 4; ++round) {
      start("one", 1, round % 2 == 0 ? a_ : b_);
      start("two", 2, round % 2 == 0 ? b_ : a_);
      EXPECT_LT(time_to_reach(one, "one"), 3s);
      EXPECT_EQ(must(ask(one, "for one")), "one");
      EXPECT_LT(time_to_reach(two, "two"), 3s);
      EXPECT_EQ(must(ask(two, "for two")), "two");
      a_.kill();
      b_.kill();
    }
    EXPECT_THAT(executions_, testing::Not(testing::Contains(testing::AnyOf("one:for two", "two:for one"))));
  });
}

TEST_P(UserServices, RevocationMovesWithThePort) {
  run([&] {
    const Capability old = must(capability(1));
    const Capability doomed = must(capability(1, 2));
    start("first", 1, a_);
    const Capability reader = must(object::restrict(kernel(), old, kRead, now() + 10s));
    EXPECT_CODE(object::revoke(kernel(), reader, now() + 10s), Code::denied);
    const Capability fresh = must(object::revoke(kernel(), old, now() + 10s));
    EXPECT_OK(object::destroy(kernel(), doomed, now() + 10s));
    a_.kill();
    start("second", 1, b_);
    EXPECT_LT(time_to_reach(fresh, "second"), 3s);
    EXPECT_CODE(ask(old, "x"), Code::bad_capability);
    EXPECT_CODE(ask(reader, "x"), Code::bad_capability);
    EXPECT_CODE(ask(doomed, "x"), Code::not_found);
    EXPECT_EQ(must(capability(1)), fresh);
    EXPECT_CODE(capability(1, 2), Code::not_found);
    EXPECT_THAT(executions_, ElementsAre("second:probe"));
  });
}

TEST_P(UserServices, APortThatNobodyServesIsUnavailable) {
  run([&] { EXPECT_CODE(ask(must(capability(9)), "x"), Code::unavailable); });
}

TEST_P(UserServices, ALapsedLeaseWithNoSuccessorIsRenewed) {
  run([&] {
    const Capability target = must(capability(1));
    start("first", 1, a_);
    EXPECT_EQ(must(ask(target, "x")), "first");
    a_.pause();
    cluster_.loop().sleep_for(1min);
    a_.resume();
    EXPECT_EQ(must(ask(target, "y")), "first");
  });
}

INSTANTIATE_TEST_SUITE_P(Seeds, UserServices, testing::ValuesIn(seeds(3)));

TEST_P(UserServices, AServerThatIsCutOffFromItsPeersHidesNoMove) {
  run([&] {
    uint8_t key = 0;
    for (const std::string cut_off : {"s0", "s1", "s2", "s0", "s1", "s2"}) {
      const Capability target = must(capability(++key));
      start("first", key, a_);
      ASSERT_LT(time_to_reach(target, "first"), 5s);
      std::vector<std::unique_ptr<Session>> sessions(6);
      const auto ask_in = [&](Session& session) {
        const auto reply = call_handler(session.kernel(), target, 7, {}, now() + 5s);
        return reply ? std::string(reply->view()) : reply.error().message;
      };
      for (auto& session : sessions) {
        session =
            must(Session::open(cluster_.loop(), cluster_.address(), {.pass = cluster_.login().file_pass}));
        EXPECT_EQ(ask_in(*session), "first");
      }
      cluster_.loop().sleep_for(3s);
      for (const std::string& other : cluster_.names(Role::server)) {
        if (other == cut_off) continue;
        cluster_.world().cut_link(cluster_.machine(cut_off), cluster_.machine(other));
        if (key <= 3) cluster_.world().cut_link(cluster_.machine(other), cluster_.machine(cut_off));
      }
      cluster_.loop().sleep_for(3s);
      a_.kill();
      start("second", key, b_);
      cluster_.loop().sleep_for(300ms);
      for (const auto& session : sessions) EXPECT_EQ(ask_in(*session), "second");
      EXPECT_LT(time_to_reach(target, "second"), 3s) << cut_off;
      b_.kill();
      cluster_.world().heal();
    }
  });
}

TEST_P(UserServices, OneOutsideThePoolServesThoughItsLinkToOneServerIsCut) {
  run([&] {
    const Capability target = must(capability(1));
    cluster_.loop().sleep_for(10s);
    sim::Machine& leader = cluster_.machine(cluster_.leader(kLocateGroup));
    if (GetParam() % 3 != 0) cluster_.world().cut_link(a_, leader);
    if (GetParam() % 3 != 1) cluster_.world().cut_link(leader, a_);
    start("first", 1, a_);
    EXPECT_LT(time_to_reach(target, "first"), 5s);
  });
}

}  // namespace
}  // namespace wick::test
