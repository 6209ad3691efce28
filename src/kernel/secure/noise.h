// Noise_NX_25519_AESGCM_SHA256, as in revision 34 of the Noise Protocol Framework:
//
//   -> e
//   <- e, ee, s, es
//
// The responder proves its static key, the initiator stays anonymous, and both add fresh randomness.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "wick/capability.h"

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
  // Mixes in the Diffie-Hellman result. False for a public key of low order.
  [[nodiscard]] bool mix_key(const Secret& ours, const PublicKey& theirs);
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

  Initiator(std::string_view prologue, const PortKey& ephemeral, std::string_view payload);
  ~Initiator();

  const std::string& first_message() const { return first_message_; }
  // Changes nothing, so a forged message does not spoil the real one.
  std::optional<Finished> finish(std::string_view second_message) const;

 private:
  Transcript transcript_;
  Secret ephemeral_;
  std::string first_message_;
};

struct Response {
  std::string second_message;
  Keys keys;
};

std::optional<Response> respond(std::string_view prologue, const PortKey& identity, const PortKey& ephemeral,
                                std::string_view first_message, std::string_view payload);

}  // namespace wick::kernel::noise
