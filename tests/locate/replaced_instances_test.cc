// A user's service moves while a handler of the older instance goes on changing names.
#include <gmock/gmock.h>

#include "client/locate/locator.h"
#include "protocol/locate.wick.h"
#include "protocol/port_proof.h"
#include "protocol/safety_times.h"
#include "support/sim_cluster.h"
#include "wick/names.h"
#include "wick/user_service.h"

namespace wick::test {
namespace {

constexpr uint16_t kWork = 1;
constexpr uint16_t kWho = 2;

class ReplacedInstances : public testing::TestWithParam<uint64_t> {
 protected:
  struct Work {
    Duration lasts = 1h;
    std::vector<Instant> changes;  // When each one that succeeded was sent.
    int refusals = 0;
    bool has_ended = false;
  };

  class Worker final : public Service {
   public:
    Worker(const Mint& mint, const Client& client, std::string label, Work& work)
        : Service(mint), client_(client), label_(std::move(label)), work_(work) {}
    uint16_t number() const override { return 0; }

   private:
    Result<Message> dispatch(Call& call) override {
      if (call.operation == kWork) work();
      return Message{{}, Bytes(label_)};
    }

    void work() {
      Loop& loop = client_.session.loop();
      Names names(client_);
      for (const Instant end = loop.now() + work_.lasts; loop.now() < end; loop.sleep_for(50ms)) {
        const Instant sent = loop.now();
        const auto made = names.mkdir(must(names.target("/" + std::to_string(loop.random_below(INT64_MAX)))));
        if (made) work_.changes.push_back(sent);
        if (!made && made.error().code == Code::fenced) ++work_.refusals;
      }
      work_.has_ended = true;
    }

    Client client_;
    std::string label_;
    Work& work_;
  };

  void start(const std::string& label, sim::Machine& machine) {
    machine.start([=, this, &machine, address = cluster_.address()] {
      const auto session = must(Session::open(machine.loop(), address, {.pass = cluster_.login().file_pass}));
      const Client client{*session, cluster_.login()};
      const auto service = must(UserService::open(client, Secret{key_}));
      Worker worker(service->mint(), client, label, work_);
      std::ignore = service->serve(worker);
    });
  }

  // Of a new service.
  void start_work(Duration lasts) {
    for (sim::Machine* machine : {&a_, &b_}) machine->kill();
    ++key_;
    work_ = {.lasts = lasts};
    start("old", a_);
    EXPECT_EQ(must(ask(kWho, 10s)), "old");
    EXPECT_CODE(ask(kWork, 500ms), Code::outcome_unknown);
  }

  Result<std::string> ask(uint16_t operation, Duration timeout) {
    const Capability target = must(must(UserService::open(cluster_.client(), Secret{key_}))->capability(1));
    return std::string(WICK_TRY(call_handler(kernel(), target, operation, {}, now() + timeout)).view());
  }

  void await_successor() {
    ASSERT_TRUE(cluster_.eventually([&] { return ask(kWho, 10s).value_or("") == "new"; }));
  }

  void expect_no_more_changes() {
    const Instant served = now();
    sleep(3s);
    EXPECT_THAT(work_.changes,
                testing::AllOf(testing::Not(testing::IsEmpty()), testing::Each(testing::Lt(served))));
    EXPECT_GT(work_.refusals, 0);
  }

  void stall_servers(Duration stall) {
    for (const std::string& name : cluster_.names(Role::server)) cluster_.machine(name).pause();
    sleep(stall);
    for (const std::string& name : cluster_.names(Role::server)) cluster_.machine(name).resume();
  }

  // Starts a new service's successor, and runs `meanwhile` while an instance is finishing. Its renewals are
  // made by hand, as 0.4.0 makes them. An instance before it says the same, and must not hide it.
  void succeed_unfenceable(const std::function<void()>& meanwhile) {
    b_.kill();
    Client& client = cluster_.client();
    proto::LocateStub locate(kernel());
    const PortKey key = PortKey::from_secret(derive_secret(Secret{++key_}, "port"));
    proto::Registration registration;
    *registration.mutable_proof() =
        must(prove_port(key, must(client.session.locator().map(client.deadline()))->locate_key()));
    std::array<proto::Tenure, 2> tenures;
    for (proto::Tenure& tenure : tenures) {
      *tenure.mutable_proof() = registration.proof();
      tenure.set_epoch(must(locate.enlist(client.login.run_pass, registration, {client.deadline()})).epoch());
      tenure.set_finishing(true);
    }
    tenures[0].set_fenceable(true);
    start("new", b_);
    {
      Threads finishing(cluster_.loop());
      finishing.spawn([&] {
        for (;; sleep(kPortRenewalPeriod)) {
          for (const size_t index : {1, 0})
            std::ignore = locate.renew(client.login.run_pass, tenures.at(index), {client.deadline()});
        }
      });
      meanwhile();
    }
    await_successor();
  }

  Kernel& kernel() { return cluster_.client().session.kernel(); }
  Instant now() { return cluster_.loop().now(); }
  void sleep(Duration time) { cluster_.loop().sleep_for(time); }

  void run(const std::function<void()>& body) {
    cluster_.run([&] {
      cluster_.world().network().loss = 0.02;
      body();
      for (sim::Machine* machine : {&a_, &b_}) machine->kill();
    });
  }

  SimCluster cluster_{GetParam()};
  sim::Machine& a_ = cluster_.world().add_machine("a");
  sim::Machine& b_ = cluster_.world().add_machine("b");
  uint8_t key_ = 0;
  Work work_;
};

TEST_P(ReplacedInstances, AnEndlessHandlerIsFencedAndTheSuccessorAnswersWithinFiveSeconds) {
  run([&] {
    start_work(1h);
    const Instant moved = now();
    start("new", b_);
    await_successor();
    EXPECT_LT(now() - moved, 5s);
    expect_no_more_changes();
  });
}

TEST_P(ReplacedInstances, SoIsOneThatWasPaused) {
  run([&] {
    start_work(1h);
    a_.pause();
    start("new", b_);
    await_successor();
    a_.resume();
    expect_no_more_changes();
  });
}

TEST_P(ReplacedInstances, SoIsOneThatOutlastsAStallOfTheServers) {
  run([&] {
    for (const Duration until_stall : {50ms, 200ms, 1000ms, 3000ms}) {
      for (const Duration stall : {1400ms, 2000ms, 2900ms}) {
        start_work(1h);
        start("new", b_);
        sleep(until_stall);
        stall_servers(stall);
        await_successor();
        expect_no_more_changes();
      }
    }
  });
}

TEST_P(ReplacedInstances, AShortHandlerEndsFirstAndKeepsAllItsChanges) {
  run([&] {
    start_work(kTimeForHandlers);
    start("new", b_);
    await_successor();
    EXPECT_TRUE(work_.has_ended);
    EXPECT_EQ(work_.refusals, 0);
  });
}

TEST_P(ReplacedInstances, OneWhoseChangesCarryNoFenceIsAwaitedToItsEnd) {
  run([&] {
    succeed_unfenceable([&] {
      sleep(1s);
      EXPECT_FALSE(ask(kWho, 20s));
    });
  });
}

TEST_P(ReplacedInstances, ItIsAwaitedThroughAStallOfTheServers) {
  run([&] {
    for (const Duration until_stall : {50ms, 200ms, 1000ms}) {
      for (const Duration stall : {1400ms, 2000ms, 2900ms}) {
        succeed_unfenceable([&] {
          sleep(until_stall);
          stall_servers(stall);
          EXPECT_FALSE(ask(kWho, 6s)) << until_stall / 1ms << " ms, and then " << stall / 1ms;
        });
      }
    }
  });
}

INSTANTIATE_TEST_SUITE_P(Seeds, ReplacedInstances, testing::ValuesIn(seeds(3)));

}  // namespace
}  // namespace wick::test
