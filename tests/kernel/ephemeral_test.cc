// Handshakes that share ephemeral keys.
#include <set>

#include "kernel/rig.h"
#include "kernel/secure/handshake.h"

namespace wick::testing {
namespace {

using kernel::answer_hello;
using kernel::ClientHandshake;

class SharedEphemerals : public ::testing::Test {
 protected:
  Rig rig_;
  kernel::Ephemerals client_{rig_.world->loop()};
  kernel::Ephemerals server_{rig_.world->loop()};
};

TEST_F(SharedEphemerals, GiveEachChannelItsOwnKeysFromOneExchange) {
  std::set<Secret> keys;
  std::set<kernel::ChannelId> channels;
  for (const uint8_t port : {1, 1, 2}) {
    ClientHandshake handshake(client_.take(), key_number(port).port);
    channels.insert(handshake.channel());
    // The second answer is to a replay, which must not bring the first channel's keys back.
    for (int answers = 0; answers < 2; ++answers) {
      const auto welcome = answer_hello(server_.take(), handshake.hello(), key_number(port), {}).value();
      EXPECT_EQ(handshake.accept(welcome.packet).value().keys.send, welcome.keys.receive);
      keys.insert({welcome.keys.send, welcome.keys.receive});
    }
  }
  EXPECT_EQ(keys.size(), 12);
  EXPECT_EQ(channels.size(), 3);
  EXPECT_EQ(server_.take().keys_met(), 1);
  EXPECT_EQ(client_.take().keys_met(), 3);
}

TEST_F(SharedEphemerals, SpareNoServerTheProofOfItsPort) {
  const PortKey key = key_number(1);
  ClientHandshake first(client_.take(), key.port);
  const std::string genuine = answer_hello(server_.take(), first.hello(), key, {}).value().packet;
  EXPECT_TRUE(first.accept(genuine));

  ClientHandshake second(client_.take(), key.port);
  EXPECT_FALSE(second.accept(genuine));
  PortKey impostor = key;
  impostor.secret = key_number(2).secret;
  impostor.secret[7] ^= 1;
  EXPECT_FALSE(second.accept(answer_hello(server_.take(), second.hello(), impostor, {}).value().packet));
}

TEST_F(SharedEphemerals, LastOnlySeconds) {
  rig_.run([&] {
    const PublicKey first = client_.take().public_key();
    rig_.sleep(9s);
    EXPECT_EQ(client_.take().public_key(), first);
    rig_.sleep(2s);
    EXPECT_NE(client_.take().public_key(), first);
  });
}

}  // namespace
}  // namespace wick::testing
