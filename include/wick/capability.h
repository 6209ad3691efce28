// Capabilities: the only names for objects, and the only authority over them.
//
// Text form: PORT:OBJECT:RIGHTS:CHECK in lower-case hex. Wire form: the same four fields in 44 bytes,
// numbers big-endian. The upper 28 bits of RIGHTS are the grant.
#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <cstring>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "wick/error.h"

namespace wick {

using Secret = std::array<uint8_t, 32>;
using PublicKey = std::array<uint8_t, 32>;
using Check = std::array<uint8_t, 16>;

// Names a service wherever it lives: the hash of its public key.
struct Port {
  std::array<uint8_t, 16> bytes{};

  static Port of(const PublicKey& key);
  static Result<Port> parse(std::string_view text);
  static Result<Port> from_wire(std::string_view bytes);
  std::string text() const;
  std::string wire() const;

  auto operator<=>(const Port&) const = default;
};

// The X25519 key pair that a server must hold to serve a port.
struct PortKey {
  Secret secret{};
  PublicKey public_key{};
  Port port;

  static PortKey from_secret(const Secret& secret);
};

// An independent secret for each purpose and number.
Secret derive_secret(const Secret& parent, std::string_view purpose, uint64_t number = 0);

using Rights = uint32_t;
inline constexpr Rights kRead = 1;
inline constexpr Rights kWrite = 2;
inline constexpr Rights kDestroy = 4;
inline constexpr Rights kOwn = 8;
inline constexpr Rights kAllRights = kRead | kWrite | kDestroy | kOwn;

// Between rights and their letters, `rwdo`.
Result<Rights> parse_rights(std::string_view letters);
std::string rights_text(Rights rights);

// What a capability for a file or directory was got through, such as a share or a login. It works only until
// that grant ends. Numbers are never used again.
enum class GrantId : uint32_t { none = 0, ended = (1 << 28) - 1 };

struct Capability {
  static constexpr size_t kWireSize = 44;

  Port port;
  uint64_t object = 0;
  Rights rights = 0;
  Check check{};
  GrantId grant = GrantId::none;

  // Both refuse what is malformed, with `bad_capability`.
  static Result<Capability> parse(std::string_view text);
  static Result<Capability> from_wire(std::string_view bytes);
  std::string text() const;
  std::string wire() const;
  void write_wire(char* out) const;

  bool allows(Rights needed) const { return (rights & needed) == needed; }
  bool same_object(const Capability& other) const { return object == other.object && port == other.port; }

  // Keeps only the rights that are also in `keep`, with no call. Rights can be dropped only in the order o,
  // d, w, r. The result is empty if that order forbids this restriction, which the object's server can still
  // make.
  std::optional<Capability> restricted(Rights keep) const;

  // Takes the same time wherever the checks differ.
  bool operator==(const Capability& other) const;
};

// Makes and verifies a server's capabilities. Raising an object's generation revokes the earlier ones.
class Mint {
 public:
  explicit Mint(const Secret& secret) : secret_(secret) {}

  Capability make(const Port& port, uint64_t object, uint64_t generation, Rights rights = kAllRights,
                  GrantId grant = GrantId::none) const;
  // `bad_capability` unless `make` would give exactly this capability for a grant that the caller knows to be
  // in force.
  Result<void> verify(const Capability& capability, uint64_t generation,
                      GrantId in_force = GrantId::none) const;

 private:
  Secret secret_;
};

// `denied`, naming the missing rights, unless the capability has all of `needed`.
Result<void> require_rights(const Capability& capability, Rights needed);

}  // namespace wick

template <>
struct std::hash<wick::Port> {
  size_t operator()(const wick::Port& port) const noexcept {
    size_t bits = 0;
    std::memcpy(&bits, port.bytes.data(), sizeof bits);
    return bits;
  }
};
