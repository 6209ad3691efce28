// What a caller is told of a user's idempotent operation.
#include <gtest/gtest.h>

#include "locate/setting.wick.h"
#include "support/sim_cluster.h"
#include "wick/user_service.h"

namespace wick::test {
namespace {

class SlowSetting final : public settings::SettingService {
 public:
  SlowSetting(const Mint& mint, Loop& loop) : SettingService(mint), loop_(loop) {}

  uint32_t number_set = 0;

 private:
  Result<settings::Value> set(Call& /*call*/, const settings::Value& value) override {
    loop_.sleep_for(2s);
    number_set = value.number();
    return value;
  }

  Loop& loop_;
};

TEST(Idempotent, ACallThatTakesEffectAfterItsDeadlineIsUnknown) {
  SimCluster cluster(1);
  cluster.run([&] {
    Loop& loop = cluster.loop();
    const auto service = must(UserService::open(cluster.client(), Secret{1}));
    SlowSetting setting(service->mint(), loop);
    const Capability capability = must(service->capability(1));
    Threads serving(loop);
    serving.spawn([&] { EXPECT_OK(service->serve(setting)); });
    const auto set = [&](uint32_t number, Duration timeout) {
      settings::Value value;
      value.set_number(number);
      return settings::SettingStub(cluster.client().session.kernel())
          .set(capability, value, {loop.now() + timeout});
    };
    EXPECT_OK(set(1, 30s));
    EXPECT_CODE(set(2, 1s), Code::outcome_unknown);
    loop.sleep_for(2s);
    EXPECT_EQ(setting.number_set, 2);
    service->stop();
    serving.join();
  });
}

}  // namespace
}  // namespace wick::test
