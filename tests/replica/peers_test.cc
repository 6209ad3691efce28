// How long a member waits for one part of a snapshot. Giving up starts the whole copy again.
#include "replica/host/peers.h"

#include <gtest/gtest.h>

#include "platform/sim/world.h"
#include "support/expect.h"

namespace wick::test {
namespace {

using namespace replica;

class SlowSource final : public ReplicaService {
 public:
  SlowSource(Loop& loop, const ClusterKeys& keys, Duration delay)
      : ReplicaService(keys.mint()), loop_(loop), delay_(delay) {}

 private:
  Result<void> verify(Call& /*call*/) override { return {}; }
  Result<Envelope> exchange(Call& /*call*/, const Envelope& /*envelope*/) override { return Envelope(); }
  Result<proto::Nothing> found(Call& /*call*/, const Founding& /*founding*/) override {
    return proto::Nothing();
  }

  Result<proto::Nothing> keep_baton(Call& /*call*/, const Baton& /*baton*/) override { return {}; }
  Result<Baton> return_baton(Call& /*call*/, const Baton& /*sought*/) override { return {}; }
  Result<LogPart> read_log(Call& /*call*/, const LogPosition& /*after*/) override { return {}; }
  Result<TwinVerdict> meet_twin(Call& /*call*/, const TwinProgress& /*twin*/) override {
    return TwinVerdict();
  }

  Result<Holdings> show_holdings(Call& /*call*/, const HoldingsQuery& /*query*/) override { return {}; }
  Result<proto::Nothing> begin_era(Call& /*call*/, const Era& /*era*/) override { return {}; }
  Result<proto::Nothing> leave_out(Call& /*call*/, const Era& /*era*/) override { return {}; }
  Result<Excused> excuse(Call& /*call*/, const Testimony& /*witness*/) override { return {}; }
  Result<SnapshotPart> read_snapshot(Call& /*call*/, const SnapshotCursor& /*cursor*/) override {
    loop_.sleep_for(delay_);
    return SnapshotPart();
  }

  Loop& loop_;
  Duration delay_;
};

struct Reading {
  bool arrived = false;
  Duration waited{};
};

// `silence` is how long the source has sent no heartbeat.
Reading read_part(Duration delay, Duration silence) {
  const auto world = sim::World::create(1);
  Reading reading;
  world->run([&] {
    Loop& loop = world->loop();
    const ClusterKeys keys(Secret{7});
    const auto source_kernel = must(Kernel::open(loop, {}));
    SlowSource source(loop, keys, delay);
    Server server(*source_kernel, PortKey::from_secret(Secret{1}));
    server.add(source);

    const auto kernel = must(Kernel::open(loop, {}));
    Peers peers(*kernel, keys, 2, PortKey::from_secret(Secret{2}).port, {});
    proto::ServerRecord record;
    record.set_id(1);
    record.set_port(server.port().wire());
    record.set_address(source_kernel->address().packed());
    peers.learn(record);
    peers.tick(silence, false);
    const Instant began = loop.now();
    reading.arrived = peers.read_snapshot(1, {}).has_value();
    reading.waited = loop.now() - began;
  });
  return reading;
}

TEST(SnapshotParts, ASourceThatIsOnlySlowIsWaitedFor) { EXPECT_TRUE(read_part(19s, 0s).arrived); }

TEST(SnapshotParts, ASourceThatIsStuckIsGivenUpAfterTwentySeconds) {
  const Reading reading = read_part(1h, 0s);
  EXPECT_FALSE(reading.arrived);
  EXPECT_EQ(reading.waited / 1s, 20);
}

TEST(SnapshotParts, ASilentSourceIsGivenUpAfterThreeSeconds) {
  const Reading reading = read_part(19s, 1s);
  EXPECT_FALSE(reading.arrived);
  EXPECT_EQ(reading.waited / 1s, 3);
}

}  // namespace
}  // namespace wick::test
