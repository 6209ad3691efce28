// A service's handler hangs, because its processor has been cut off from the run service.
#include "run/studio.h"
#include "wick/user_service.h"

namespace wick::test {
namespace {

constexpr uint16_t kHang = 1;
constexpr uint16_t kWhere = 2;

class Hanging final : public Service {
 public:
  Hanging(const UserService& host, const Execution& run) : Service(host.mint()), run_(run) {}
  uint16_t number() const override { return 0; }

 private:
  Result<Message> dispatch(Call& call) override {
    if (call.operation == kHang) run_.process.client().session.loop().sleep_for(1h);
    return Message{{}, Bytes(run_.node)};
  }

  const Execution& run_;
};

TEST(StuckHandlers, ThoseOfALostAttemptDoNotHoldUpItsRetry) {
  Studio::test_seeds({.processors = 2}, [](Studio& studio) {
    SimCluster& cluster = studio.cluster;
    Client& client = cluster.client();
    const Capability service = must(must(UserService::open(client, Secret{1}))->capability(1));
    const auto call = [&](uint16_t operation, Duration timeout) {
      return call_handler(client.session.kernel(), service, operation, {}, studio.now() + timeout);
    };
    const auto serve = [run_pass = client.login.run_pass](Execution& run) {
      Client gateway = run.process.client();
      gateway.login.run_pass = run_pass;
      gateway.login.service_job = run.number("WICK_SERVICE_JOB");
      const auto host = must(UserService::open(gateway, Secret{1}));
      Hanging hanging(*host, run);
      Threads serving(gateway.session.loop());
      serving.spawn([&] { std::ignore = host->serve(hanging); });
      return run.exit_after(1h);
    };
    studio.submit(serve, {.service = true});
    studio.sleep(10s);
    const std::string first(must(call(kWhere, 1s)).view());
    EXPECT_FALSE(call(kHang, 1s));
    studio.drop_bypasses();
    cluster.world().cut_link(cluster.machine(cluster.leader(kRunGroup)), cluster.machine(first));
    studio.sleep(4s);
    EXPECT_NE(must(call(kWhere, 1s)).view(), first);
  });
}

}  // namespace
}  // namespace wick::test
