// The pool's limit counts its processors, and not every name that has ever joined.
#include "client/connect/admin.h"
#include "protocol/process.wick.h"
#include "run/studio.h"
#include "servers/run/pool.h"

namespace wick::test {
namespace {

class PassingMachines {
 public:
  explicit PassingMachines(SimCluster& cluster)
      : stub_(cluster.client().session.kernel()),
        pass_(must(must(Admin::of(cluster.client())).add_account("blades", {ObjectKind::pool_pass})).at(0)),
        via_{kNever, cluster.keys().group_key(kRunGroup).port} {}

  // It joins, and is stopped.
  Result<void> pass(size_t number) {
    proto::Heartbeat beat;
    proto::Boot& boot = *beat.mutable_boot();
    boot.set_name("blade" + std::to_string(number));
    boot.set_port(port_.wire());
    boot.set_secret(std::string(sizeof(Secret), '\0'));
    boot.set_slots(1);
    WICK_TRY(stub_.pulse(pass_, beat, via_));
    beat.set_leaving(true);
    WICK_TRY(stub_.pulse(pass_, beat, via_));
    return {};
  }

 private:
  proto::PoolStub stub_;
  Capability pass_;
  Via via_;
  Port port_ = PortKey::from_secret(Secret{1}).port;
};

TEST(PoolSize, ANewNameTakesThePlaceOfOneThatHasGone) {
  Studio::test(1, {.processors = 2}, [](Studio& studio) {
    SimCluster& cluster = studio.cluster;
    must(studio.jobs().drain("p0"));
    cluster.kill("p0");
    ASSERT_TRUE(cluster.eventually([&] { return studio.processors_in(proto::ProcessorStatus::DOWN) == 1; }));
    PassingMachines machines(cluster);
    must(parallel_for(cluster.loop(), run::kMaxProcessors + 10, 64,
                      [&](size_t number) { return machines.pass(number); }));

    cluster.restart(cluster.leader(kRunGroup));
    cluster.start("p0");
    ASSERT_TRUE(cluster.wait_until_serving());
    EXPECT_EQ(studio.processors_in(proto::ProcessorStatus::DRAINING), 1);
    EXPECT_EQ(studio.processors_in(proto::ProcessorStatus::UP), 1);
    EXPECT_OK(machines.pass(0));
  });
}

}  // namespace
}  // namespace wick::test
