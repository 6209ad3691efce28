// An attempt that has been given up changes nothing through users' services.
#include <gmock/gmock.h>

#include "client/service/calls_for_jobs.h"
#include "run/studio.h"
#include "wick/user_service.h"

namespace wick::test {
namespace {

using testing::ElementsAre;

// Serves on a machine of its own, and logs each payload.
struct Tracker {
  explicit Tracker(Studio& studio)
      : host(studio.cluster.world().add_machine("host")),
        capability(must(must(UserService::open(studio.cluster.client(), Secret{1}))->capability(1))) {
    host.start([this, &studio] {
      const auto session = must(Session::open(host.loop(), studio.cluster.address(), {}));
      const auto service = must(UserService::open({*session, studio.cluster.login()}, Secret{1}));
      ended = service->serve([this](uint64_t, Rights, uint16_t, const Bytes& payload) {
        log.emplace_back(payload.view());
        return Bytes();
      });
    });
  }
  ~Tracker() { host.kill(); }

  sim::Machine& host;
  Capability capability;
  std::vector<std::string> log;
  std::optional<Result<void>> ended;
};

TEST(ServiceCalls, OfAnAttemptThatWasGivenUpDoNotRun) {
  for (const uint64_t seed : seeds(6)) {
    Studio::test(seed, {.processors = 2}, [&](Studio& studio) {
      Tracker tracker(studio);
      std::string first;
      const auto report = [&](Execution& run) {
        const auto call = [&](const std::string& what) {
          std::ignore = call_handler_for_job(run.process.client(), tracker.capability, 1,
                                             Bytes(what + std::to_string(run.attempt)), kNever);
        };
        call("start");
        if (run.attempt == 1) first = run.node;
        run.process.work_for(1s);
        call("result");
        return 0;
      };
      const Capability job = studio.submit(report, {.retries = 1});
      ASSERT_TRUE(studio.cluster.eventually([&] { return !first.empty(); }));
      seed % 2 == 0 ? studio.cluster.machine(first).pause() : studio.cluster.partition({first});
      EXPECT_EQ(studio.status_of(job), 0);
      seed % 2 == 0 ? studio.cluster.machine(first).resume() : studio.cluster.world().heal();
      studio.sleep(10s);
      EXPECT_THAT(tracker.log, ElementsAre("start1", "start2", "result2"));
    });
  }
}

TEST(ServiceCalls, AnAttemptThatHasEndedNeitherCallsNorTakesAPort) {
  Studio::test({.processors = 1}, [](Studio& studio) {
    Tracker tracker(studio);
    Login login = studio.cluster.login();
    const auto note_fence = [&](Execution& run) { return login.fence = run.process.client().login.fence, 0; };
    EXPECT_EQ(studio.status_of(studio.submit(note_fence)), 0);
    studio.cluster.on("p0", [&](Client& processor) {
      const Client stale{processor.session, login};
      EXPECT_CODE(call_handler_for_job(stale, tracker.capability, 1, {}, stale.deadline()), Code::fenced);
      const auto service = must(UserService::open(stale, Secret{1}));
      Threads stopper(processor.session.loop());
      stopper.spawn([&] { processor.session.loop().sleep_for(5s), service->stop(); });
      EXPECT_CODE(service->serve([](auto&&...) { return Bytes(); }), Code::fenced);
    });
    studio.sleep(5s);
    EXPECT_FALSE(tracker.ended);
  });
}

}  // namespace
}  // namespace wick::test
