// The link between a server and a machine that is none is cut.
#include "kernel/secure/handshake.h"
#include "protocol/points.h"
#include "support/sim_cluster.h"
#include "wick/files.h"
#include "wick/names.h"

namespace wick::test {
namespace {

using Bypasses = testing::TestWithParam<uint64_t>;

int64_t bypassed(SimCluster& cluster) { return cluster.world().total("kernel_packets_bypassed_total"); }

// In one direction, the other or both, as `way` says.
void cut(SimCluster& cluster, const std::string& server, uint64_t way) {
  if (way % 3 != 0) cluster.world().cut_link(cluster.machine("w0"), cluster.machine(server));
  if (way % 3 != 1) cluster.world().cut_link(cluster.machine(server), cluster.machine("w0"));
}

void reach_every_group(SimCluster& cluster, Kernel& kernel) {
  const CallOptions options{kernel.loop().now() + 5s, Resend::harmless};
  for (GroupId group = 0; group < kFoundedGroups; ++group)
    EXPECT_OK(kernel.trans({.port = cluster.keys().group_key(group).port}, kWitnessOperation, {}, options));
}

TEST_P(Bypasses, AWorkstationReachesEveryGroupAndGoesStraightAfterwards) {
  SimCluster cluster(GetParam(), {.server_cores = GetParam() % 2 == 0 ? 4U : 1U});
  cluster.run([&] {
    cluster.world().network().loss = 0.02;
    cluster.loop().sleep_for(10s);
    cluster.on("w0", [&](Client& client) {
      const auto keep_calling = [&] {
        for (int round = 0; round < 10; ++round, client.session.loop().sleep_for(1s))
          reach_every_group(cluster, client.session.kernel());
      };
      keep_calling();
      EXPECT_EQ(bypassed(cluster), 0);
      for (const std::string& server : cluster.names(Role::server)) {
        cut(cluster, server, GetParam());
        keep_calling();
        cluster.world().heal();
      }
      keep_calling();
      const int64_t healed = bypassed(cluster);
      for (int round = 0; round < 100; ++round) reach_every_group(cluster, client.session.kernel());
      // A watch may still be open on a bypass.
      EXPECT_LT(bypassed(cluster), healed + 20);
    });
  });
}

TEST_P(Bypasses, SoDoesANewSession) {
  SimCluster cluster(GetParam());
  cluster.run([&] {
    cluster.loop().sleep_for(10s);
    cut(cluster, cluster.leader(kLocateGroup), GetParam());
    cluster.on("w0", [&](Client& client) {
      for (int round = 0; round < 5; ++round)
        reach_every_group(cluster,
                          must(Session::open(client.session.loop(), cluster.address(), {}))->kernel());
    });
  });
}

TEST_P(Bypasses, AnotherServerTakesOverFromOneThatDies) {
  SimCluster cluster(GetParam(), {.servers = 5});
  cluster.run([&] {
    cluster.loop().sleep_for(10s);
    cut(cluster, "s0", GetParam());
    const auto call = [&](Client& client) { reach_every_group(cluster, client.session.kernel()); };
    for (const std::string server : {"s1", "s2", "s3", "s4"}) {
      cluster.on("w0", call);
      cluster.kill(server);
      cluster.on("w0", call);
      cluster.start(server);
      cluster.loop().sleep_for(5s);
    }
  });
}

// A leader recalls a lock like this, and takes it from a holder that is silent for 2 s.
TEST_P(Bypasses, AServerReachesAWorkstationByShortCallsThatEachFollowAHint) {
  SimCluster cluster(GetParam());
  cluster.run([&] {
    cluster.loop().sleep_for(10s);
    cut(cluster, "s0", GetParam());
    const PortKey key = PortKey::from_secret(Secret{1});
    Address holder;
    Threads serving(cluster.loop());
    serving.spawn([&] {
      cluster.on("w0", [&](Client& client) {
        const std::unique_ptr<Listener> listener = client.session.kernel().listen(key);
        holder = client.session.kernel().address();
        while (true) listener->put_reply(listener->get_request(), Message());
      });
    });
    ASSERT_TRUE(cluster.eventually([&] { return holder != Address(); }));
    cluster.on("s0", [&](Client& client) {
      Kernel& kernel = client.session.kernel();
      bool reached = false;
      for (int tries = 0; tries < 4 && !reached; ++tries) {
        kernel.hint(key.port, holder);
        reached = kernel.trans({.port = key.port}, 1, {}, {kernel.loop().now() + 400ms, Resend::harmless})
                      .has_value();
      }
      EXPECT_TRUE(reached);
    });
    cluster.kill("w0");
    serving.join();
  });
}

// The second copy can only go by a bypass.
TEST_P(Bypasses, TheyCarryFiles) {
  SimCluster cluster(GetParam(), {.server_cores = GetParam() % 2 == 0 ? 4U : 1U});
  cluster.run([&] {
    cut(cluster, "s0", GetParam());
    cut(cluster, "s1", GetParam());
    cluster.on("w0", [&](Client& client) {
      std::string data(3'000'000, 0);
      client.session.loop().fill_random({reinterpret_cast<uint8_t*>(data.data()), data.size()});
      const File file = must(Files(client).create(Bytes(data)));
      EXPECT_TRUE(must(Files(client).read(file, 0, data.size())).view() == data);
    });
  });
}

// A stranger that makes its own packets.
class Stranger {
 public:
  explicit Stranger(Loop& loop) : loop_(loop), socket_(must(loop.bind({}))), ephemerals_(loop) {
    socket_->set_receiver([this](Address, std::span<uint8_t> datagram) { bytes_heard += datagram.size(); });
  }

  Address address() const { return socket_->address(); }

  void greet(const Port& port, Address next, uint8_t bits, Address far) {
    const std::string hello = kernel::ClientHandshake(ephemerals_.take(), port).hello();
    std::string packet = std::string(sizeof far.ip, 0) + hello;
    kernel::Writer(packet.data()).number<uint8_t>(hello[0] | bits).number(far.ip).number(far.udp_port);
    socket_->send(next, as_octets(packet));
    bytes_sent += packet.size();
    loop_.sleep_for(100us);
  }

  size_t bytes_sent = 0;
  size_t bytes_heard = 0;

 private:
  Loop& loop_;
  std::unique_ptr<Socket> socket_;
  kernel::Ephemerals ephemerals_;
};

TEST(StrangersOnBypasses, CannotPoseAsAnotherAddressOrReachOne) {
  SimCluster cluster(1);
  cluster.run([&] {
    Stranger stranger(cluster.loop());
    Stranger other(cluster.loop());
    for (const uint8_t leg : {uint8_t{0}, kernel::kSecondLeg})
      stranger.greet(cluster.address().port, cluster.config("s0").address, kernel::kBypass | leg,
                     other.address());
    cluster.loop().sleep_for(1s);
    EXPECT_EQ(stranger.bytes_heard + other.bytes_heard, 0);
  });
}

TEST(StrangersOnBypasses, GetNoMoreThanTheySendAndAreRationed) {
  SimCluster cluster(1);
  cluster.run([&] {
    Stranger stranger(cluster.loop());
    const auto greet = [&](int times) {
      for (int count = 0; count < times; ++count)
        stranger.greet(cluster.address().port, cluster.config("s0").address, kernel::kBypass,
                       cluster.config("s1").address);
      cluster.loop().sleep_for(1s);
    };
    greet(1);
    EXPECT_GT(stranger.bytes_heard, 0);
    EXPECT_LE(stranger.bytes_heard, stranger.bytes_sent);
    greet(2000);
    EXPECT_LT(bypassed(cluster), 1000);
  });
}

INSTANTIATE_TEST_SUITE_P(Seeds, Bypasses, testing::ValuesIn(seeds(6)));

}  // namespace
}  // namespace wick::test
