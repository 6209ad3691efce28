// A port is the 16-byte BLAKE2b hash of an X25519 public key.
#include <sodium.h>

#include "capability/hex_field.h"
#include "platform/encoding.h"
#include "wick/bytes.h"
#include "wick/capability.h"

namespace wick {

Port Port::of(const PublicKey& key) {
  Port port;
  crypto_generichash(port.bytes.data(), port.bytes.size(), key.data(), key.size(), nullptr, 0);
  return port;
}

Result<Port> Port::parse(std::string_view text) {
  Port port;
  if (!read_hex_field(text, port.bytes)) return fail(Code::invalid, "a port is 32 lower-case hex digits");
  return port;
}

Result<Port> Port::from_wire(std::string_view bytes) {
  Port port;
  if (!copy_exactly(bytes, port.bytes)) return fail(Code::invalid, "a port is 16 bytes");
  return port;
}

std::string Port::text() const { return to_hex(view_of(bytes)); }

std::string Port::wire() const { return std::string(view_of(bytes)); }

PortKey PortKey::from_secret(const Secret& secret) {
  WICK_CHECK(sodium_init() >= 0);
  PortKey key{.secret = secret};
  WICK_CHECK(crypto_scalarmult_base(key.public_key.data(), secret.data()) == 0);
  key.port = Port::of(key.public_key);
  return key;
}

Secret derive_secret(const Secret& parent, std::string_view purpose, uint64_t number) {
  // The number has a fixed width, so no two (purpose, number) pairs give the same input.
  const std::string input = std::string(purpose) + big_endian(number);
  Secret child;
  crypto_generichash(child.data(), child.size(), as_octets(input).data(), input.size(), parent.data(),
                     parent.size());
  return child;
}

}  // namespace wick
