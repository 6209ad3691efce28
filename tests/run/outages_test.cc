// An outage, a slow disk or a slow link costs time. It fails no task, moves no sound service and blames
// nobody.
#include <gmock/gmock.h>

#include "client/claims/claimant.h"
#include "client/claims/name_claim.h"
#include "directory/name_space.h"
#include "platform/sim/memory_disk.h"
#include "run/studio.h"
#include "wick/user_service.h"

namespace wick::test {
namespace {

using proto::Ending;

const std::vector<std::string> kServers = {"s0", "s1", "s2"};
const std::string kLongLog(50'000, 'x');

void restart_servers(Studio& studio, Duration away) {
  for (const std::string& server : kServers) studio.cluster.kill(server);
  studio.sleep(away);
  for (const std::string& server : kServers) studio.cluster.start(server);
}

void slow_disks_down(Studio& studio, Duration for_each_call) {
  for (const std::string& server : kServers)
    dynamic_cast<sim::MemoryDisk&>(studio.cluster.machine(server).disk()).set_delay(for_each_call);
}

TEST(Outages, ALogThatTheServersHaveErasedMeanwhileIsSavedAgain) {
  Studio::test({.processors = 2}, [](Studio& studio) {
    const Capability job = studio.submit([&](Execution& run) {
      run.process.print(kLongLog);
      run.process.write_output([&] {
        studio.cluster.partition(kServers);
        return Result<void>();
      });
      return 0;
    });
    studio.sleep(150s);
    studio.cluster.world().heal();
    const JobResult result = must(studio.jobs().wait(job));
    EXPECT_EQ(result.status, 0) << result.reason;
    EXPECT_TRUE(result.out == kLongLog);
  });
}

TEST(Outages, AKilledTaskEndsAlthoughItsSavesNeverDo) {
  Studio::test({.processors = 1}, [](Studio& studio) {
    const Capability job = studio.submit([&](Execution& run) {
      run.process.stall_saves();
      return 0;
    });
    studio.sleep(2min);
    EXPECT_EQ(must(studio.jobs().status(job)).state(), proto::RUNNING);
    std::ignore = studio.jobs().kill(job);
    EXPECT_EQ(must(studio.jobs().result(job, studio.now() + 5s)).cause, Ending::KILLED);
    EXPECT_EQ(studio.status_of(studio.submit(lasting(1s))), 0);
  });
}

Body stalling() {
  return [](Execution& run) {
    run.process.stall_saves();
    return run.exit_after(5s);
  };
}

TEST(Outages, SoDoesOneThatIsLongPastItsTimeLimit) {
  Studio::test({.processors = 1}, [](Studio& studio) {
    Command command = studio.command(stalling());
    command.time_limit = 1min;
    const Capability job = must(studio.jobs().submit(command));
    EXPECT_EQ(must(studio.jobs().result(job, studio.now() + 12min)).cause, Ending::TIME_LIMIT);
  });
}

TEST(Outages, ButItsSavesGetTheirTimeOnceTheServersAreBack) {
  Studio::test({.processors = 1}, [](Studio& studio) {
    Command command = studio.command(stalling());
    command.time_limit = 3s;
    const Capability job = must(studio.jobs().submit(command));
    studio.sleep(1s);
    restart_servers(studio, 2min);
    studio.sleep(10s);
    EXPECT_EQ(must(studio.jobs().status(job)).state(), proto::RUNNING);
    EXPECT_EQ(must(studio.jobs().result(job, studio.now() + 1min)).cause, Ending::TIME_LIMIT);
  });
}

TEST(Outages, AServiceThatIsRefusedAtOnceStillPauses) {
  Studio::test({.processors = 1}, [](Studio& studio) {
    const auto refused = [](Execution& run) {
      run.process.lose_a_file({Code::unavailable, "no disk works"});
      return 1;
    };
    const Capability service = studio.submit(refused, {.service = true});
    studio.sleep(20s);
    EXPECT_LT(studio.executions(service), 10);
  });
}

TEST(Outages, WhoeverOnlyLooksSeesThatTheOnlyProcessorHasGone) {
  Studio::test({.processors = 1}, [](Studio& studio) {
    studio.cluster.kill("p0");
    EXPECT_TRUE(studio.cluster.eventually(
        [&] { return studio.processors_in(proto::ProcessorStatus::DOWN) == 1; }, 15s));
  });
}

TEST(Outages, TasksThatFailInOneSetNobodyAside) {
  Studio::test({.processors = 4, .slots = 4}, [](Studio& studio) {
    const Client other = studio.add_user("other");
    const auto needs_servers = [](Execution& run) {
      return run.attempt == 1 ? run.exit_after(30s, run.node == "p0" ? 0 : 1) : 0;
    };
    std::vector<Capability> jobs;
    for (int index = 0; index < 16; ++index) {
      Jobs user(index / 4 % 2 == 0 ? other : studio.cluster.client());
      jobs.push_back(must(user.submit(studio.command(needs_servers), {.retries = 1})));
    }
    studio.sleep(5s);
    restart_servers(studio, 40s);
    for (const Capability& job : jobs) EXPECT_EQ(studio.status_of(job), 0);
    EXPECT_EQ(studio.processors_in(proto::ProcessorStatus::SET_ASIDE), 0);
  });
}

TEST(Outages, NeitherALookNorAWaitOnACutOffServerLosesTheTasks) {
  Studio::test({.processors = 3}, [](Studio& studio) {
    const Capability job = studio.submit(lasting(40s), {.frames = "1-6"});
    studio.sleep(2s);
    studio.cluster.partition(kServers);
    Threads watching(studio.cluster.loop());
    watching.spawn([&] {
      for (;; studio.sleep(1s)) std::ignore = studio.processors_in(proto::ProcessorStatus::UP);
    });
    studio.cluster.on("s0", [&](Client& client) {
      EXPECT_CODE(Jobs(client).result(job, client.session.loop().now() + 25s), Code::timeout);
    });
    studio.cluster.world().heal();
    EXPECT_EQ(studio.status_of(job), 0);
  });
}

TEST(Outages, ATaskWithALongLogEndsOnSlowDisks) {
  Studio::test({.processors = 1}, [](Studio& studio) {
    const Capability job = studio.submit([&](Execution& run) {
      run.process.work_for(5s);
      run.process.print(kLongLog);
      return 0;
    });
    studio.sleep(1s);
    slow_disks_down(studio, 1300ms);
    EXPECT_EQ(must(studio.jobs().result(job, studio.now() + 2min)).status, 0);
    EXPECT_TRUE(must(studio.jobs().wait(job)).out == kLongLog);
  });
}

TEST(Outages, AFileThatCannotBePutBackHoldsUpNoOtherFailure) {
  Studio::test({.processors = 1, .slots = 8}, [](Studio& studio) {
    NameSpace names(studio.cluster.client());
    const Capability queue = names.make("/queue");
    must(names.write({queue, {"file"}}, "moved"));
    const auto fails = [&](Execution& run) {
      const NameChange removal{"file", Removal::not_directory, {.renamed = true, .way_back = WayBack{1}}};
      if (run.frame == 2) must(Names(run.process.client()).change(queue, {&removal, 1}));
      return run.exit_after(1h);
    };
    const Capability job = studio.submit(fails, {.frames = "1-6"});
    studio.sleep(1s);
    // The holder of a claim on the name never finishes its work.
    const Client holder = Claimant::for_client(studio.cluster.client());
    auto answer = proto::RecallReply::WORKING;
    Claim claim(holder, {[&](const proto::RecallRequest&) {
                  studio.sleep(100ms);
                  return Claim::answer(answer);
                }});
    ASSERT_OK(claim_name(holder, claim, queue, "file", std::nullopt));
    std::ignore = studio.jobs().kill(job);
    EXPECT_EQ(must(studio.jobs().status(job)).counts(proto::RUNNING), 1);
    const Capability later = studio.submit([](Execution&) { return 1; });
    EXPECT_EQ(must(studio.jobs().result(later, studio.now() + 2s)).status, 1);
    answer = proto::RecallReply::RELEASED;
    EXPECT_EQ(studio.status_of(job), 137);
    EXPECT_EQ(must(names.read({queue, {"file"}})), "moved");
  });
}

Capability start_licensed_service(Studio& studio, uint32_t units) {
  studio.sleep(3s);  // The cluster must speak the newest protocol.
  EXPECT_OK(studio.jobs().set_limit("licence", units));
  return studio.submit(lasting(1h), {.uses = {{"licence", 1}}, .service = true});
}

TEST(Outages, ALicensedServiceStaysOnSlowDisks) {
  Studio::test({.processors = 2}, [](Studio& studio) {
    const Capability service = start_licensed_service(studio, 1);
    studio.sleep(2s);
    Threads load(studio.cluster.loop());
    slow_disks_down(studio, 700ms);
    for (int index = 0; index < 8; ++index) {
      load.spawn([&] {
        for (;; studio.sleep(studio.random(1s))) std::ignore = studio.try_submit(lasting(0s));
      });
    }
    studio.sleep(30s);
    EXPECT_EQ(studio.executions(service), 1);
  });
}

TEST(Outages, ALicensedServiceIsBackSoonAfterEachRestartOfTheServers) {
  Studio::test({.processors = 2}, [](Studio& studio) {
    const Capability service = start_licensed_service(studio, 1);
    for (size_t restarts = 1; restarts <= 7; ++restarts) {
      studio.sleep(12s);
      restart_servers(studio, 3s);
      ASSERT_TRUE(studio.cluster.eventually([&] { return studio.executions(service) > restarts; }, 3s));
    }
  });
}

TEST(Outages, AServiceKeepsItsUnitsThroughItsPause) {
  Studio::test({.processors = 2}, [](Studio& studio) {
    EXPECT_OK(studio.jobs().set_limit("licence", 3));
    const auto crashes_once = [](Execution& run) { return run.exit_after(run.attempt == 1 ? 2s : 1h, 1); };
    const Capability service = studio.submit(crashes_once, {.uses = {{"licence", 1}}, .service = true});
    const Capability frames = studio.submit(lasting(1h), {.frames = "1-10", .uses = {{"licence", 1}}});
    studio.sleep(5s);
    EXPECT_EQ(studio.executions(service), 2);
    EXPECT_EQ(studio.executions(frames), 2);
  });
}

int serve(const Capability& run_pass, Execution& run) {
  Client gateway = run.process.client();
  gateway.login.run_pass = run_pass;
  Threads serving(gateway.session.loop());
  serving.spawn([&] {
    std::ignore = must(UserService::open(gateway, Secret{1}))->serve([](const auto&...) { return Bytes(); });
  });
  return run.exit_after(1h);
}

TEST(Outages, AServiceStaysIfTheOtherProcessorsHaveTheSameTrouble) {
  // One server leads the service's port, and one the queue.
  for (const std::string& server : kServers) {
    SCOPED_TRACE(server);
    const auto body = [&](Studio& studio) {
      studio.drop_bypasses();
      const Capability run_pass = studio.cluster.client().login.run_pass;
      const Capability service = studio.submit(std::bind_front(serve, run_pass), {.service = true});
      studio.sleep(10s);
      for (const char* processor : {"p0", "p1", "p2"})
        studio.cluster.world().cut_link(studio.cluster.machine(server), studio.cluster.machine(processor));
      studio.sleep(2500ms);
      studio.cluster.world().heal();
      studio.sleep(10s);
      EXPECT_EQ(studio.executions(service), 1);
    };
    for (const uint64_t seed : seeds(4)) Studio::test(seed, {.processors = 3}, body);
  }
}

}  // namespace
}  // namespace wick::test
