// Noise_NX_25519_AESGCM_SHA256, as in revision 34 of the Noise Protocol Framework:
//
//   -> e
//   <- e, ee, s, es
//
// The responder proves its static key, the initiator stays anonymous, and both add fresh randomness.
//
// There is one addition, because ephemeral keys serve several handshakes. The responder may send a salt in
// the clear. After its `e`, both ends then do MixHash(salt) and MixKey(h). So every key depends on the whole
// first message, in which the initiator has a salt of its own, and on the responder's.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "kernel/secure/ephemeral.h"

namespace wick::kernel::noise {

struct Keys {
  Secret send{};
  Secret receive{};
};

// What each message adds to its payload.
inline constexpr size_t kFirstOverhead = 32;
inline constexpr size_t kSecondOverhead = 32 + 48 + 16;

// The specification's SymmetricState. In NX each key encrypts one field, so its nonce is always zero.
class Transcript {
 public:
  explicit Transcript(std::string_view prologue);

  void mix_hash(std::string_view data);
  void mix_salt(std::string_view salt);
  // Mixes in a Diffie-Hellman result. False if there is none.
  [[nodiscard]] bool mix_key(const std::optional<Secret>& shared);
  std::string encrypt_and_hash(std::string_view plaintext);
  std::optional<std::string> decrypt_and_hash(std::string_view ciphertext);
  // The initiator's keys; the responder swaps them.
  Keys split() const;

 private:
  Secret chaining_key_{};
  Secret hash_{};
  Secret key_{};
};

class Initiator {
 public:
  struct Finished {
    PublicKey responder{};
    std::string payload;
    Keys keys;
  };

  Initiator(std::string_view prologue, Ephemeral ephemeral, std::string_view payload);

  const std::string& first_message() const { return first_message_; }
  // Changes nothing, so a forged message does not spoil the real one.
  std::optional<Finished> finish(std::string_view second_message, std::string_view salt = {}) const;

 private:
  Transcript transcript_;
  Ephemeral ephemeral_;
  std::string first_message_;
};

struct Response {
  std::string second_message;
  Keys keys;
};

std::optional<Response> respond(std::string_view prologue, const PortKey& identity,
                                const Ephemeral& ephemeral, std::string_view first_message,
                                std::string_view payload, std::string_view salt = {});

}  // namespace wick::kernel::noise
