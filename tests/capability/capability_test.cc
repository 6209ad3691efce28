#include "wick/capability.h"

#include <gtest/gtest.h>

#include <vector>

namespace wick {
namespace {

const Port kPort = PortKey::from_secret(Secret{8}).port;
const Port kOtherPort = PortKey::from_secret(Secret{16}).port;
const Mint kMint(Secret{3});

bool accepted(const Result<Capability>& capability) { return capability && kMint.verify(*capability, 0); }

TEST(Capability, TextAndWireFormsRoundTrip) {
  const Capability capability = kMint.make(kPort, 0x0102030405060708, 0, kRead | kWrite);
  EXPECT_EQ(capability.text().substr(32, 27), ":0102030405060708:00000003:");
  EXPECT_EQ(Capability::parse(capability.text()).value(), capability);
  EXPECT_EQ(Capability::from_wire(capability.wire()).value(), capability);
}

TEST(Capability, MalformedTextIsRefused) {
  const std::string good = kMint.make(kPort, 0xabc, 0).text();
  for (size_t at = 0; at < good.size(); ++at) {
    EXPECT_FALSE(Capability::parse(good.substr(0, at)));
    for (const char wrong : {'A', ' ', 'g', '\0'}) {
      EXPECT_FALSE(Capability::parse(std::string(good).replace(at, 1, 1, wrong)));
    }
  }
  EXPECT_FALSE(Capability::parse(good + "0"));
}

TEST(Capability, EverySingleBitChangeIsRefused) {
  for (Rights rights = 0; rights <= kAllRights; ++rights) {
    const std::string good = kMint.make(kPort, 7, 0, rights).wire();
    ASSERT_TRUE(accepted(Capability::from_wire(good)));
    for (size_t bit = 0; bit < good.size() * 8; ++bit) {
      std::string changed = good;
      changed[bit / 8] ^= 1 << bit % 8;
      EXPECT_FALSE(accepted(Capability::from_wire(changed))) << "rights " << rights << ", bit " << bit;
    }
  }
}

TEST(Capability, EveryMixOfTwoIsRefused) {
  std::vector<Capability> real;
  for (const Port& port : {kPort, kOtherPort}) {
    for (const uint64_t object : {1, 2}) {
      for (Rights rights = 0; rights <= kAllRights; ++rights)
        real.push_back(kMint.make(port, object, 0, rights));
    }
  }
  for (const Capability& a : real) {
    for (const Capability& b : real) {
      for (int from_b = 0; from_b < 16; ++from_b) {
        const auto pick = [&](int field) { return (from_b >> field & 1) != 0 ? b : a; };
        const Capability mix{pick(0).port, pick(1).object, pick(2).rights, pick(3).check};
        ASSERT_EQ(accepted(mix), mix == a || mix == b);
      }
    }
  }
}

TEST(Capability, RestrictingNeverWidensAndMatchesTheServer) {
  for (Rights held = 0; held <= kAllRights; ++held) {
    for (Rights keep = 0; keep <= kAllRights; ++keep) {
      if (const auto narrower = kMint.make(kPort, 1, 0, held).restricted(keep)) {
        EXPECT_EQ(*narrower, kMint.make(kPort, 1, 0, held & keep));
      }
    }
  }
  EXPECT_TRUE(kMint.make(kPort, 1, 0).restricted(kRead | kWrite)->restricted(kRead));
  EXPECT_FALSE(kMint.make(kPort, 1, 0, kRead | kOwn).restricted(kRead));
}

TEST(Capability, AGrantCannotBeChangedOrDropped) {
  const GrantId grant{0x1234567};
  for (Rights rights = 0; rights <= kAllRights; ++rights) {
    const Capability good = kMint.make(kPort, 7, 0, rights, grant);
    EXPECT_EQ(Capability::parse(good.text()), good);
    EXPECT_EQ(good.text().substr(50, 7), "1234567");
    EXPECT_EQ(kMint.make(kPort, 7, 0, kAllRights, grant).restricted(rights), good);
    EXPECT_TRUE(kMint.verify(good, 0, grant));
    EXPECT_FALSE(accepted(good));
    Capability plain = good;
    plain.grant = GrantId::none;
    EXPECT_FALSE(accepted(plain));
    for (size_t bit = 0; bit < Capability::kWireSize * 8; ++bit) {
      std::string wire = good.wire();
      wire[bit / 8] ^= 1 << bit % 8;
      const Capability changed = Capability::from_wire(wire).value();
      EXPECT_FALSE(kMint.verify(changed, 0, changed.grant)) << "rights " << rights << ", bit " << bit;
    }
  }
}

TEST(Capability, AnUndefinedRightCannotBeLaundered) {
  Capability forged = kMint.make(kPort, 1, 0);
  forged.rights |= 0x10;
  EXPECT_FALSE(accepted(forged));
  EXPECT_FALSE(forged.restricted(kRead));
  EXPECT_FALSE(accepted(Capability::parse(forged.text())));
}

TEST(Capability, ANewGenerationRevokes) { EXPECT_FALSE(kMint.verify(kMint.make(kPort, 1, 0), 1)); }

}  // namespace
}  // namespace wick
