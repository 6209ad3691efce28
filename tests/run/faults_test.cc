// The failures that farms really have, over many seeds, counting what really ran.
#include <fmt/format.h>

#include "client/connect/admin.h"
#include "protocol/process.wick.h"
#include "run/studio.h"
#include "wick/names.h"

namespace wick::test {
namespace {

void under_loss(uint64_t usual_seeds, const Shape& shape, const std::function<void(Studio&)>& body) {
  for (const uint64_t seed : seeds(usual_seeds)) {
    Studio::test(seed, shape, [&](Studio& studio) {
      studio.cluster.world().network().loss = 0.02;
      studio.cluster.world().network().duplicate = 0.01;
      body(studio);
    });
  }
}

TEST(Faults, AFrozenProcessorCannotPublishAfterItsRetry) {
  under_loss(5, {.processors = 2}, [](Studio& studio) {
    std::vector<std::string> nodes;
    Result<Entry> late = fail(Code::invalid);
    const Body publish = [&](Execution& run) {
      nodes.push_back(run.node);
      run.process.work_for(1s);
      Names names(run.process.client());
      const Result<Entry> named = names.symlink(must(names.target("/frame")), std::to_string(run.attempt));
      if (run.attempt == 1) late = named;
      return named ? 0 : 1;
    };
    const Capability job = studio.submit(publish, {.retries = 1});
    ASSERT_TRUE(studio.cluster.eventually([&] { return !nodes.empty(); }));
    studio.cluster.machine(nodes[0]).pause();
    EXPECT_EQ(studio.status_of(job), 0);
    studio.cluster.machine(nodes[0]).resume();
    studio.sleep(5s);

    Names names(studio.cluster.client());
    EXPECT_EQ(must(names.lookup(must(names.target("/frame")))).content, "2");
    EXPECT_FALSE(late);
    const std::vector<proto::Attempt> history = studio.history(job);
    ASSERT_EQ(history.size(), 2);
    EXPECT_EQ(history[0].ending().cause(), proto::Ending::LOST);
    EXPECT_EQ(history[1].node(), nodes.at(1));
    EXPECT_EQ(studio.processors_in(proto::ProcessorStatus::UP), 2);
  });
}

TEST(Faults, ALossIsReportedWithin15SecondsEvenIfTheLeaderDiesToo) {
  under_loss(4, {.processors = 1}, [](Studio& studio) {
    const Capability job = studio.submit(lasting(1h));
    ASSERT_TRUE(studio.cluster.eventually([&] { return studio.running() == 1; }));
    studio.cluster.kill("p0");
    const Instant deadline = studio.now() + 15s;
    studio.sleep(studio.random(8s));
    studio.cluster.kill(studio.cluster.leader(kRunGroup));
    EXPECT_CODE(studio.jobs().wait(job, deadline), Code::outcome_unknown);
    EXPECT_EQ(studio.executions(job), 1);
  });
}

TEST(Faults, NoTaskIsSpentOnAProcessorThatDiedUnnoticed) {
  under_loss(2, {.processors = 2}, [](Studio& studio) {
    studio.cluster.kill("p0");
    const Capability job = studio.submit(lasting(10ms), {.frames = "1-8"});
    EXPECT_EQ(studio.status_of(job), 0);
    EXPECT_EQ(studio.history(job).size(), 8);
    EXPECT_GT(studio.cluster.world().total("run_attempts_withdrawn_total"), 0);
  });
}

TEST(Faults, TheServiceIsCutOffJustAsATaskExits) {
  under_loss(5, {.processors = 1}, [](Studio& studio) {
    const std::vector<std::string> servers = studio.cluster.names(Role::server);
    const Capability job = studio.submit([&](Execution& run) {
      run.process.work_for(1s);
      studio.cluster.partition(studio.random(2ns) == 0ns ? servers
                                                         : std::vector{studio.cluster.leader_now(kRunGroup)});
      return 0;
    });
    studio.sleep(6s);
    studio.cluster.world().heal();
    EXPECT_EQ(studio.status_of(job), 0);
    EXPECT_EQ(studio.executions(job), 1);
  });
}

TEST(Faults, ServersThatHearNobodyGiveNobodyUp) {
  under_loss(3, {.processors = 3}, [](Studio& studio) {
    const Capability job = studio.submit(lasting(2s), {.frames = "1-12"});
    studio.sleep(1s);
    studio.cluster.partition(studio.cluster.names(Role::server));
    studio.sleep(1min);
    studio.cluster.world().heal();
    EXPECT_EQ(studio.status_of(job), 0);
    EXPECT_EQ(studio.executions(job), 12);
  });
}

TEST(Faults, AnExpelledProcessorLosesItsWorkAndNobodyElseCanTakeItsName) {
  under_loss(2, {.processors = 1}, [](Studio& studio) {
    Admin admin = must(Admin::of(studio.cluster.client()));
    const auto join = [&](const std::string& account, const std::string& as) {
      const std::string machine = studio.cluster.add(Role::processor);
      studio.cluster.config(machine).pool_pass =
          must(admin.add_account(account, {ObjectKind::pool_pass})).at(0);
      studio.cluster.config(machine).name = as;
      studio.cluster.start(machine);
      studio.sleep(3s);
    };
    EXPECT_OK(studio.jobs().drain("p0"));
    join("first", "box");
    const Capability running = studio.submit(lasting(1h));
    join("second", "box");
    EXPECT_EQ(must(studio.jobs().status(running)).state(), proto::RUNNING);

    EXPECT_OK(studio.jobs().drain("p0", false));
    EXPECT_OK(admin.remove_account("second"));
    EXPECT_OK(admin.remove_account("first"));
    const Capability later =
        studio.submit([](Execution& run) { return run.node == "p0" ? 0 : 1; }, {.frames = "1-4"});
    EXPECT_EQ(studio.status_of(later), 0);
    EXPECT_CODE(studio.jobs().wait(running, studio.now() + 5s), Code::outcome_unknown);
    EXPECT_EQ(must(studio.jobs().pool()).processors_size(), 1);
    join("third", "box");
    EXPECT_EQ(studio.processors_in(proto::ProcessorStatus::UP), 2);
  });
}

// The job may have printed that it was refused its files, which only the expulsion explains.
TEST(Faults, AnExpulsionIsGivenAsTheCauseEvenIfTheLeaderDiesBeforeRecordingIt) {
  under_loss(8, {.processors = 0}, [](Studio& studio) {
    Admin admin = must(Admin::of(studio.cluster.client()));
    const std::string machine = studio.cluster.add(Role::processor);
    studio.cluster.config(machine).pool_pass = must(admin.add_account("box", {ObjectKind::pool_pass})).at(0);
    studio.cluster.start(machine);
    const Capability job = studio.submit(lasting(1h));
    ASSERT_TRUE(studio.cluster.eventually([&] { return studio.running() == 1; }));

    EXPECT_OK(admin.remove_account("box"));
    while (must(studio.jobs().pool()).processors_size() > 0) studio.sleep(100us);
    studio.cluster.kill(studio.cluster.leader_now(kRunGroup));
    EXPECT_CODE(studio.jobs().wait(job, studio.now() + 15s), Code::outcome_unknown);
    const std::string reason = studio.history(job).at(0).ending().reason();
    EXPECT_TRUE(reason.contains("was expelled")) << reason;
  });
}

TEST(Faults, AProcessorRestartsInMidTask) {
  under_loss(3, {.processors = 1, .slots = 1}, [](Studio& studio) {
    const Capability job = studio.submit(lasting(1h));
    const Capability next = studio.submit(lasting(0s));
    studio.sleep(1s);
    studio.cluster.restart("p0");
    EXPECT_CODE(studio.jobs().wait(job, studio.now() + 3s), Code::outcome_unknown);
    EXPECT_EQ(studio.status_of(next), 0);
    EXPECT_EQ(studio.executions(job), 1);
  });
}

TEST(Faults, AHundredLongTasksSurviveTheLossOfEveryServer) {
  under_loss(3, {.processors = 10, .slots = 10}, [](Studio& studio) {
    const Capability job =
        studio.submit([](Execution& run) { return run.exit_after(run.frame * 500ms); }, {.frames = "1-120"});
    studio.sleep(studio.random(2ns) == 0ns ? studio.random(5ms) : 1s);
    for (const std::string& server : studio.cluster.names(Role::server))
      studio.cluster.machine(server).lose_power();
    studio.sleep(30s);
    for (const std::string& server : studio.cluster.names(Role::server)) studio.cluster.start(server);
    EXPECT_EQ(studio.status_of(job), 0);
    EXPECT_EQ(studio.executions(job), 120);
  });
}

TEST(Faults, NobodyIsGivenUpForTheTimeThatTheServersWerePaused) {
  under_loss(2, {.processors = 2}, [](Studio& studio) {
    const Capability job = studio.submit(lasting(40s), {.frames = "1-4"});
    studio.sleep(1s);
    for (const std::string& server : studio.cluster.names(Role::server))
      studio.cluster.machine(server).pause();
    studio.sleep(30s);
    for (const std::string& server : studio.cluster.names(Role::server))
      studio.cluster.machine(server).resume();
    EXPECT_EQ(studio.status_of(job), 0);
    EXPECT_EQ(studio.executions(job), 4);
  });
}

TEST(Faults, TheServiceCrashesAsAParentSucceeds) {
  under_loss(8, {.processors = 2}, [](Studio& studio) {
    const Capability parent = studio.submit(lasting(1s));
    const Capability child = studio.submit(lasting(1s), {.after = {parent}});
    const std::string leader = studio.cluster.leader(kRunGroup);
    ASSERT_TRUE(studio.cluster.eventually([&] { return studio.running() == 1; }));
    studio.sleep(994ms + studio.random(10ms));
    studio.cluster.machine(leader).lose_power();
    EXPECT_EQ(studio.status_of(child), 0);
    EXPECT_EQ(studio.executions(parent), 1);
    EXPECT_EQ(studio.executions(child), 1);
  });
}

TEST(Faults, ProcessorsThatFailEverythingAreSetAside) {
  under_loss(3, {.processors = 20}, [](Studio& studio) {
    const Body render = [](Execution& run) { return run.node.ends_with('3') ? 1 : run.exit_after(1s); };
    const Capability job = studio.submit(render, {.frames = "1-400", .retries = 1});
    EXPECT_EQ(studio.status_of(job), 0);
    EXPECT_LT(studio.executions(job), 430);
    EXPECT_EQ(studio.processors_in(proto::ProcessorStatus::SET_ASIDE), 2);
  });
}

TEST(Faults, ARetryDoesNotWaitForEverForAnotherProcessor) {
  under_loss(1, {.processors = 2, .slots = 1}, [](Studio& studio) {
    studio.submit(lasting(1h));
    const Capability job =
        studio.submit([](Execution& run) { return run.attempt == 1 ? 1 : 0; }, {.retries = 1});
    EXPECT_EQ(must(studio.jobs().wait(job, studio.now() + 70s)).status, 0);
  });
}

TEST(Faults, AJobThatFailsEverywhereSetsNobodyAside) {
  under_loss(1, {.processors = 4}, [](Studio& studio) {
    const Capability job = studio.submit([](Execution&) { return 1; }, {.frames = "1-100", .retries = 2});
    EXPECT_EQ(studio.status_of(job), 1);
    EXPECT_EQ(studio.executions(job), 300);
    EXPECT_EQ(studio.processors_in(proto::ProcessorStatus::UP), 4);
  });
}

void strike_at_random(Studio& studio) {
  SimCluster& cluster = studio.cluster;
  const uint64_t kind = cluster.loop().random_below(8);
  const std::string victim =
      kind < 5 ? cluster.leader(kRunGroup) : fmt::format("p{}", cluster.loop().random_below(4));
  if (kind % 3 == 0) cluster.machine(victim).lose_power();
  if (kind % 3 == 1) cluster.machine(victim).pause();
  if (kind % 3 == 2) cluster.partition({victim}, cluster.loop().random_below(2) == 0);
  studio.sleep(studio.random(kind < 5 ? 3s : 12s));
  if (kind % 3 == 1) cluster.machine(victim).resume();
  cluster.world().heal();
  cluster.start(victim);
  studio.sleep(studio.random(2s));
}

TEST(Faults, NoJobIsLostOrRunTwiceWhateverHappens) {
  under_loss(6, {.processors = 4}, [](Studio& studio) {
    bool calm = false;
    std::vector<std::pair<Capability, uint32_t>> accepted;
    size_t unknown = 0;
    Threads users(studio.cluster.loop());
    for (uint32_t retries : {0, 0, 0, 20}) {
      users.spawn([&, retries] {
        while (!calm) {
          studio.sleep(studio.random(300ms));
          const Result<Capability> job =
              studio.try_submit(lasting(studio.random(300ms)), {.retries = retries});
          if (job) accepted.emplace_back(*job, retries);
          if (!job && job.error().code == Code::outcome_unknown) ++unknown;
        }
      });
    }
    for (int fault = 0; fault < 10; ++fault) strike_at_random(studio);
    calm = true;
    users.join();

    for (const auto& [job, retries] : accepted) {
      const Result<JobResult> result = studio.jobs().wait(job, studio.now() + 2min);
      EXPECT_LE(studio.executions(job), studio.history(job).size());
      EXPECT_LE(studio.history(job).size(), retries + 1);
      if (!result && retries == 0) {
        EXPECT_CODE(result, Code::outcome_unknown);
      } else {
        EXPECT_EQ(must(result).status, 0);
        EXPECT_GE(studio.executions(job), 1);
      }
    }
    EXPECT_GT(accepted.size(), 100);
    EXPECT_LE(must(studio.jobs().list(SIZE_MAX)).size(), accepted.size() + unknown);
    EXPECT_GT(studio.cluster.world().total("run_reigns_total"), 0);
  });
}

TEST(Faults, AProcessorThatMissedEveryServersMoveIsShownTheWayBack) {
  under_loss(2, {.processors = 1}, [](Studio& studio) {
    const Capability job = studio.submit([](Execution& run) {
      run.process.work_for(1s);
      Names names(run.process.client());
      return names.symlink(must(names.target("/frame")), "done") ? 0 : 1;
    });
    ASSERT_TRUE(studio.cluster.eventually([&] { return studio.running() == 1; }));
    studio.cluster.machine("p0").pause();
    for (const std::string& server : studio.cluster.names(Role::server)) {
      studio.cluster.move(server);
      studio.sleep(1200ms);
    }
    studio.cluster.machine("p0").resume();
    EXPECT_EQ(must(studio.jobs().wait(job, studio.now() + 1min)).status, 0);
  });
}

TEST(Faults, NoJobHearsOfItsSuccessBeforeTheCommit) {
  under_loss(3, {.processors = 1}, [](Studio& studio) {
    const std::vector<std::string> servers = studio.cluster.names(Role::server);
    for (const JobOptions& options :
         {JobOptions{.foreground = true}, JobOptions{.retries = 1, .foreground = true}, JobOptions{}}) {
      Instant exited;
      const Body stall = [&](Execution& run) {
        run.process.work_for(1s);
        for (const std::string& server : servers) studio.cluster.machine(server).stall_disk(200ms);
        exited = studio.now();
        return 0;
      };
      const Capability job = studio.submit(stall, options);
      EXPECT_EQ(studio.status_of(job), 0);
      EXPECT_GE(studio.now(), exited + 200ms);

      for (const std::string& server : servers) studio.cluster.machine(server).lose_power();
      for (const std::string& server : servers) studio.cluster.start(server);
      EXPECT_EQ(studio.status_of(job), 0);
      EXPECT_EQ(studio.executions(job), 1);
    }
  });
}

// Says yes to every order.
class Nodder : public Service {
 public:
  Nodder() : Service(Mint(Secret{})) {}
  uint16_t number() const override { return 14; }

 private:
  Result<Message> dispatch(Call& /*call*/) override { return Message(); }
};

TEST(Faults, AProcessorThatAnswersButNeverCallsGetsNoMoreWorkAndIsGivenUp) {
  under_loss(2, {}, [](Studio& studio) {
    Kernel& kernel = studio.cluster.client().session.kernel();
    const PortKey key = PortKey::from_secret(Secret{1});
    Nodder nodder;
    Server server(kernel, key);
    server.add(nodder);
    proto::Heartbeat only;
    only.mutable_boot()->set_name("mute");
    only.mutable_boot()->set_port(key.port.wire());
    only.mutable_boot()->set_secret(std::string(sizeof(Secret), '\0'));
    only.mutable_boot()->set_slots(2);
    Admin admin = must(Admin::of(studio.cluster.client()));
    const Capability pass = must(admin.add_account("mute", {ObjectKind::pool_pass})).at(0);
    ASSERT_OK(
        proto::PoolStub(kernel).pulse(pass, only, {kNever, studio.cluster.keys().group_key(kRunGroup).port}));

    const Capability taken = studio.submit(lasting(0s));
    studio.sleep(10s);
    const Capability later = studio.submit(lasting(0s));
    EXPECT_CODE(studio.jobs().wait(taken, studio.now() + 25s), Code::outcome_unknown);
    EXPECT_EQ(must(studio.jobs().status(later)).state(), proto::WAITING);
  });
}

}  // namespace
}  // namespace wick::test
