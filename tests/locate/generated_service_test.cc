// A mistake in one call of a generated service costs only that call.
#include <stdexcept>

#include "locate/setting.wick.h"
#include "support/sim_cluster.h"
#include "wick/linux_loop.h"
#include "wick/user_service.h"

namespace wick::test {
namespace {

class Store final : public settings::StoreService {
 public:
  using StoreService::StoreService;

  int calls = 0;

 private:
  // NOLINTNEXTLINE(readability-identifier-naming): the generator has named it.
  Result<settings::Value> delete_(Call& /*call*/, const settings::Value& value) override {
    if (++calls == 1) throw std::out_of_range("no such asset");
    return value;
  }
};

TEST(GeneratedService, AWrongStubRunsNothingAndAnExceptionFailsOneCall) {
  SimCluster cluster(1);
  cluster.run([&] {
    const auto service = must(UserService::open(cluster.client(), Secret{1}));
    Store store(service->mint());
    const Capability capability = must(service->capability(1));
    Threads serving(cluster.loop());
    serving.spawn([&] { EXPECT_OK(service->serve(store)); });
    Kernel& kernel = cluster.client().session.kernel();
    const Via via{cluster.client().deadline()};
    EXPECT_CODE(settings::SettingStub(kernel).set(capability, {}, via), Code::invalid);
    EXPECT_EQ(store.calls, 0);
    EXPECT_CODE(settings::StoreStub(kernel).delete_(capability, {}, via), Code::handler_failed);
    EXPECT_OK(settings::StoreStub(kernel).delete_(capability, {}, via));
    service->stop();
    serving.join();
  });
}

TEST(GeneratedService, AnExceptionInOffloadedWorkReachesItsHandler) {
  const auto loop = LinuxLoop::create();
  loop->run([&] {
    EXPECT_THROW(loop->offload([] { throw std::out_of_range("no such asset"); }), std::out_of_range);
  });
}

}  // namespace
}  // namespace wick::test
