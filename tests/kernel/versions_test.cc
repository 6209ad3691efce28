// Two ends use the newest version that both speak, and nobody between them has a say.
#include <gmock/gmock.h>

#include "kernel/rig.h"
#include "kernel/secure/handshake.h"

namespace wick::testing {
namespace {

// The version that the server sees on a call, or why the call failed.
Result<std::string> agreed(VersionRange clients, VersionRange servers) {
  Rig rig;
  const auto tell_version = [](Loop&, Listener&, const Request& request) {
    return Message{std::to_string(request.version)};
  };
  const Address server =
      address_of(rig.add_server({.handler = tell_version, .limits = {.versions = servers}}));
  Result<std::string> outcome;
  rig.run([&] {
    Loop& loop = rig.world->loop();
    const auto kernel = Kernel::open(loop, {}, {.versions = clients}).value();
    kernel->hint(key_number(1).port, server);
    const auto reply = kernel->trans({key_number(1).port}, 0, {}, {loop.now() + 10s});
    outcome = reply ? Result<std::string>(reply->body) : fail(reply.error());
  });
  return outcome;
}

TEST(Versions, TwoEndsAgreeOnTheNewestThatBothSpeak) {
  EXPECT_EQ(agreed({4, 4}, {4, 5}).value(), "4");
  EXPECT_EQ(agreed({4, 5}, {4, 4}).value(), "4");
  EXPECT_EQ(agreed({4, 5}, {4, 5}).value(), "5");
  EXPECT_EQ(agreed({4, 5}, {5, 6}).value(), "5");
  EXPECT_EQ(agreed({5, 6}, {4, 5}).value(), "5");
}

TEST(Versions, EndsWithNoVersionInCommonNameBoth) {
  EXPECT_THAT(agreed({4, 4}, {5, 6}).error().message,
              ::testing::HasSubstr("speaks protocol version 6, and this program version 4"));
  EXPECT_THAT(agreed({5, 6}, {4, 4}).error().message,
              ::testing::HasSubstr("speaks protocol version 4, and this program version 6"));
}

TEST(Versions, AWelcomeForAnotherOfferIsRefused) {
  const PortKey ephemeral = PortKey::from_secret({7});
  const PortKey server = key_number(1);
  const auto handshake = [&](VersionRange offer) {
    return kernel::ClientHandshake(ephemeral, server.port, 0, kernel::kServersLabel, offer);
  };
  // The hellos differ only in their offers and their ids, so anybody could make one from another.
  const auto welcome_for = [&](VersionRange offer, ProtocolVersion chosen) {
    return kernel::answer_hello(PortKey::from_secret({8, 8}), handshake(offer).hello(), server,
                                {.version = chosen})
        ->packet;
  };
  EXPECT_TRUE(handshake({4, 6}).accept(welcome_for({4, 6}, 5)));
  EXPECT_FALSE(handshake({4, 6}).accept(welcome_for({4, 5}, 5)));
  EXPECT_FALSE(handshake({4, 6}).accept(welcome_for({5, 6}, 5)));
  EXPECT_FALSE(handshake({4, 6}).accept(welcome_for({4, 6}, 7)));
}

TEST(Versions, NoDamagedHelloPassesForTheRealOne) {
  const std::string hello = kernel::ClientHandshake(PortKey::from_secret({7}), key_number(1).port).hello();
  ASSERT_TRUE(kernel::port_of_hello(hello));
  for (size_t offset = 1; offset < hello.size(); ++offset) {
    std::string damaged = hello;
    damaged[offset] ^= 1;
    EXPECT_FALSE(kernel::port_of_hello(damaged)) << offset;
  }
}

}  // namespace
}  // namespace wick::testing
