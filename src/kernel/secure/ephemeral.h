// The key pairs that give channels forward secrecy. One serves all the handshakes of a few seconds, and
// remembers its results. So two processes that open several channels together, as after a restart, exchange
// keys once. Each handshake has a salt of its own, and so its own keys.
#pragma once

#include <array>
#include <memory>
#include <optional>

#include "wick/capability.h"
#include "wick/loop.h"

namespace wick::kernel {

using Salt = std::array<uint8_t, 16>;

// X25519. Nothing for a public key of low order.
std::optional<Secret> agree(const Secret& ours, const PublicKey& theirs);

// One handshake's use of a key pair. Copies may be used on different system threads.
class Ephemeral {
 public:
  // For a pair that serves only this handshake, and so needs no salt.
  Ephemeral(const PortKey& pair);  // NOLINT(google-explicit-constructor)

  const PublicKey& public_key() const;
  const Salt& salt() const { return salt_; }
  std::optional<Secret> agree_with(const PublicKey& theirs) const;
  // How many public keys the pair has met, in all its uses.
  size_t keys_met() const;

 private:
  friend class Ephemerals;
  struct Pair;

  std::shared_ptr<Pair> pair_;
  Salt salt_{};
};

class Ephemerals {
 public:
  explicit Ephemerals(Loop& loop) : loop_(loop), end_(loop, [this] { present_.reset(); }) {}

  static PortKey make(Loop& loop);
  Ephemeral take();

 private:
  Loop& loop_;
  std::optional<Ephemeral> present_;
  Timer end_;
};

}  // namespace wick::kernel
