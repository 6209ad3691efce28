// The handshake against an independent implementation, and the ciphers against each other.
#include <set>

#include "kernel/rig.h"
#include "kernel/secure/cipher.h"
#include "kernel/secure/noise.h"
#include "kernel/secure/replay_window.h"

namespace wick::kernel {
namespace {

using Library = Cipher::Library;

Secret filled(uint8_t byte) {
  Secret secret;
  secret.fill(byte);
  return secret;
}

PortKey pair_of(uint8_t byte) { return PortKey::from_secret(filled(byte)); }

std::span<uint8_t> text_of(std::string& box) {
  return {reinterpret_cast<uint8_t*>(box.data()), box.size() - kTagSize};
}

std::string sealed(Library library, const Secret& key, uint64_t counter, std::string_view associated,
                   std::string text) {
  text.append(kTagSize, '\0');
  Cipher::create(key, library)->seal(counter, as_octets(associated), text_of(text));
  return text;
}

// The expected bytes are what dissononce 0.34.3 gives for the same inputs.
TEST(Noise, MatchesAnotherImplementation) {
  const noise::Initiator initiator("prologue", pair_of(1), "first");
  EXPECT_EQ(to_hex(initiator.first_message()),
            "a4e09292b651c278b9772c569f5fa9bb13d906b46ab68c9df9dc2b4409f8a2096669727374");
  const PortKey identity = pair_of(3);
  const auto response = noise::respond("prologue", identity, pair_of(2), initiator.first_message(), "second");
  EXPECT_EQ(
      to_hex(response->second_message),
      "ce8d3ad1ccb633ec7b70c17814a5c76ecd029685050d344745ba05870e587d592139109455573d28171951b8a453eda12b7"
      "96bd9153ecfe276b976f943191f6ef874b5bf959fd2772a7c2bdbcc40158a2a3ccc7a55beca6a512afde612b6a50e323b17"
      "04df05");
  const auto finished = initiator.finish(response->second_message);
  EXPECT_EQ(finished->responder, identity.public_key);
  EXPECT_EQ(finished->payload, "second");
  EXPECT_EQ(to_hex(sealed(Library::ipsec_mb, finished->keys.send, 1, "", "onward")),
            "6d153b2189dc2bf96648ef96e0dac9043e268f91ffa3");
  EXPECT_EQ(to_hex(sealed(Library::ipsec_mb, response->keys.send, 0, "", "back")),
            "76d8cc93b0f917e44528d2a180ae2041e020d599");
}

TEST(Noise, RefusesAResponderThatLacksTheSecretOrAnyChangedBit) {
  const noise::Initiator initiator("", pair_of(1), "");
  PortKey identity = pair_of(3);
  const std::string genuine =
      noise::respond("", identity, pair_of(2), initiator.first_message(), "")->second_message;
  for (size_t bit = 0; bit < 8 * genuine.size(); ++bit) {
    std::string changed = genuine;
    changed[bit / 8] ^= static_cast<char>(1 << bit % 8);
    ASSERT_FALSE(initiator.finish(changed)) << bit;
  }
  identity.secret = filled(4);
  EXPECT_FALSE(initiator.finish(
      noise::respond("", identity, pair_of(2), initiator.first_message(), "")->second_message));
  EXPECT_FALSE(noise::respond("", identity, pair_of(2), std::string(32, '\0'), ""));
}

TEST(Cipher, TheLibrariesAgreeAtEverySizeAndRefuseChanges) {
  for (size_t size = 0; size <= kMaxDatagram; ++size) {
    const std::string text(testing::pattern(size, size).view());
    const std::string expected = sealed(Library::openssl, filled(7), size << 30, "header", text);
    for (const Library library :
         {Library::ipsec_mb, Library::ipsec_mb_avx2, Library::sodium, Library::openssl}) {
      std::string box = sealed(library, filled(7), size << 30, "header", text);
      ASSERT_TRUE(box == expected) << size;
      const auto cipher = Cipher::create(filled(7), library);
      ASSERT_TRUE(cipher->open(size << 30, as_octets("header"), text_of(box)));
      ASSERT_TRUE(box.starts_with(text));
      box = expected;
      ASSERT_FALSE(cipher->open(size << 30, as_octets("Header"), text_of(box)));
      box = expected;
      box[size * 7 % box.size()] ^= 1;
      ASSERT_FALSE(cipher->open(size << 30, as_octets("header"), text_of(box)));
    }
  }
}

TEST(ReplayWindow, TakesEachNumberOnceAndAcknowledgesOnlyThose) {
  ReplayWindow window;
  std::set<uint64_t> taken;
  const Bytes random = testing::pattern(400'000, 1);
  for (Reader choices(random.view()); !choices.rest().empty();) {
    const auto choice = choices.number<uint16_t>();
    const uint64_t packet = choice % 4 == 0
                                ? window.newest() + (choice % 400 == 0 ? choice : choice % 7)
                                : window.newest() - std::min<uint64_t>(window.newest(), choice % 1500);
    const bool seen = taken.contains(packet);
    if (window.ack().covers(packet)) {
      ASSERT_TRUE(seen);
    }
    if (!window.is_new(packet)) {
      ASSERT_TRUE(seen || packet + 960 <= window.newest());
      continue;
    }
    ASSERT_FALSE(seen);
    window.add(packet);
    taken.insert(packet);
    ASSERT_TRUE(packet + 256 < window.newest() || window.ack().covers(packet));
  }
}

}  // namespace
}  // namespace wick::kernel
