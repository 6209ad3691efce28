// What packets from someone without the keys can and cannot do.
#include <gmock/gmock.h>

#include "kernel/raw_peer.h"
#include "kernel/rig.h"

namespace wick::testing {
namespace {

using kernel::PacketType;

std::string hint_about(std::string_view packet, PacketType type, uint8_t version = built_versions().newest) {
  std::string hint(kernel::kHintSize, '\0');
  kernel::write_prefix(hint.data(), type, kernel::read_prefix(packet)->channel).number(version);
  return hint;
}

// Stands between one client and a server, and keeps what the client sends.
struct Relay {
  Relay(Loop& loop, Address server) : socket(loop.bind({}).value()) {
    socket->set_receiver([this, server](Address from, std::span<uint8_t> datagram) {
      if (from != server) {
        client = from;
        recorded.emplace_back(view_of(datagram));
        if (forged_hint) socket->send(client, as_octets(hint_about(recorded.back(), *forged_hint)));
      }
      socket->send(from == server ? client : server, datagram);
    });
  }

  std::unique_ptr<Socket> socket;
  Address client;
  std::vector<std::string> recorded;
  std::optional<PacketType> forged_hint;
};

TEST(Stranger, RecordedPacketsShowNothingAndRunNothing) {
  Rig rig;
  sim::Machine& server = rig.add_server();
  rig.add_client({}, [&](Client& client) {
    Relay relay(rig.world->loop(), address_of(server));
    client.resolver.addresses = {relay.socket->address()};
    for (int i = 0; i < 20; ++i) ASSERT_TRUE(rig.logged_call(client, 1s, i % 2 * 5000));
    for (const bool restart : {false, true}) {
      if (restart) server.kill();
      if (restart) rig.serve(server);
      for (const std::string& packet : std::vector(relay.recorded)) {
        EXPECT_THAT(packet, ::testing::Not(::testing::HasSubstr("call ")));
        client.kernel->loop().sleep_for(1ms);
        relay.socket->send(address_of(server), as_octets(packet));
      }
      client.kernel->loop().sleep_for(1s);
    }
  });
  rig.run();
  rig.check_promise();
  EXPECT_GT(rig.world->total("kernel_packets_refused_total"), 100);
}

TEST(Stranger, ForgedHintsFailNoCall) {
  for (const PacketType type :
       {PacketType::other_version, PacketType::no_such_port, PacketType::no_such_channel}) {
    Rig rig;
    const Address server = address_of(rig.add_server({[](Loop& loop, Listener&, const Request& request) {
      loop.sleep_for(4s);
      return request.message;
    }}));
    rig.add_client({}, [&](Client& client) {
      Relay relay(rig.world->loop(), server);
      relay.forged_hint = type;
      client.resolver.addresses = {relay.socket->address()};
      for (int i = 0; i < 5; ++i) EXPECT_TRUE(rig.logged_call(client));
    });
    rig.run();
    rig.check_promise();
  }
}

TEST(Stranger, AServerWithAnotherKeyGetsOnlyHellos) {
  Rig rig;
  rig.add_client({}, [&](Client& client) {
    RawPeer impostor(rig.world->loop(), {0, kServerPort});
    impostor.serve(key_number(2));
    client.resolver.addresses = {{rig.world->loop().bind({}).value()->address().ip, kServerPort}};
    EXPECT_EQ(code_of(client.call("secret", Resend::never, 2s)), Code::unavailable);
    EXPECT_TRUE(impostor.connected());
    for (const std::string& packet : impostor.heard)
      EXPECT_EQ(kernel::read_prefix(packet)->type, PacketType::hello);
  });
  rig.run();
}

TEST(Stranger, GetsBoundedStateAndNoLargerReplies) {
  Rig rig;
  const Address server = address_of(rig.add_server({.limits = {.strangers = 50}}));
  rig.add_client({server}, [&](Client& client) {
    Loop& loop = client.kernel->loop();
    ASSERT_TRUE(rig.logged_call(client));
    RawPeer stranger(loop, {});
    for (size_t i = 0; i < 600; ++i) {
      std::string packet =
          kernel::ClientHandshake(kernel::Ephemerals::make(loop), key_number(1 + i % 5 / 4).port).hello();
      if (i % 2 == 0) packet = std::string(1, static_cast<char>(i / 2 % 8)).append(pattern(i / 16, i).view());
      stranger.heard.clear();
      stranger.send_datagram(server, packet);
      loop.sleep_for(1ms);
      ASSERT_LE(stranger.heard.size(), 1);
      for (const std::string& reply : stranger.heard) ASSERT_LE(reply.size(), packet.size());
    }
    EXPECT_EQ(rig.world->total("kernel_server_channels"), 50 + 1);
    EXPECT_TRUE(rig.logged_call(client));
    EXPECT_EQ(rig.world->total("kernel_handshakes_total"), 1);
  });
  rig.run();
}

TEST(Stranger, AnotherVersionIsToldSoAndTheCallersErrorSaysSo) {
  Rig rig;
  const Address server = address_of(rig.add_server());
  rig.add_client({}, [&](Client& client) {
    Loop& loop = client.kernel->loop();
    RawPeer newer(loop, {});
    std::string hello = kernel::ClientHandshake(kernel::Ephemerals::make(loop), key_number(1).port).hello();
    hello[kernel::kPrefixSize] = 99;
    newer.send_datagram(server, hello);
    loop.sleep_for(1ms);
    EXPECT_THAT(newer.heard, ::testing::ElementsAre(hint_about(hello, PacketType::other_version)));

    const auto future = loop.bind({}).value();
    future->set_receiver([&](Address from, std::span<uint8_t> datagram) {
      future->send(from, as_octets(hint_about(view_of(datagram), PacketType::other_version, 99)));
    });
    client.resolver.addresses = {future->address()};
    const Instant start = loop.now();
    const auto reply = client.call("x");
    ASSERT_EQ(code_of(reply), Code::unavailable);
    EXPECT_THAT(reply.error().message, ::testing::HasSubstr("speaks protocol version 99"));
    EXPECT_LT(loop.now() - start, 4s);
  });
  rig.run();
}

}  // namespace
}  // namespace wick::testing
