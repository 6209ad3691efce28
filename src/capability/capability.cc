// The text and wire forms of capabilities and rights.
#include "wick/capability.h"

#include <endian.h>
#include <fmt/format.h>

#include "capability/hex_field.h"
#include "platform/encoding.h"
#include "wick/bytes.h"

namespace wick {
namespace {

constexpr std::string_view kRightLetters = "rwdo";  // By bit.
constexpr int kGrantShift = 4;

// Where port, object, rights and check begin in the wire form, and where it ends.
constexpr std::array<size_t, 5> kFieldEdges = {0, 16, 24, 28, Capability::kWireSize};

uint32_t rights_field(const Capability& capability) {
  return std::to_underlying(capability.grant) << kGrantShift | capability.rights;
}

}  // namespace

Result<Rights> parse_rights(std::string_view letters) {
  Rights rights = 0;
  for (const char letter : letters) {
    const size_t bit = kRightLetters.find(letter);
    if (bit == std::string_view::npos) {
      return fail(Code::invalid, "rights are spelled with the letters r, w, d and o");
    }
    rights |= Rights{1} << bit;
  }
  return rights;
}

std::string rights_text(Rights rights) {
  std::string letters;
  for (size_t bit = 0; bit < kRightLetters.size(); ++bit) {
    if ((rights >> bit & 1) != 0) letters.push_back(kRightLetters[bit]);
  }
  return letters;
}

Result<void> require_rights(const Capability& capability, Rights needed) {
  if (capability.allows(needed)) return {};
  return fail(Code::denied,
              fmt::format("the capability lacks the right '{}'", rights_text(needed & ~capability.rights)));
}

Result<Capability> Capability::parse(std::string_view text) {
  const auto malformed = [] {
    return fail(Code::bad_capability,
                "a capability is PORT:OBJECT:RIGHTS:CHECK, with 32, 16, 8 and 32 lower-case hex digits");
  };
  if (text.size() != 2 * kWireSize + 3) return malformed();
  std::array<uint8_t, kWireSize> bytes{};
  for (size_t field = 0; field < 4; ++field) {
    const size_t size = kFieldEdges[field + 1] - kFieldEdges[field];
    const size_t start = 2 * kFieldEdges[field] + field;
    if (field > 0 && text[start - 1] != ':') return malformed();
    if (!read_hex_field(text.substr(start, 2 * size), std::span(bytes).subspan(kFieldEdges[field], size))) {
      return malformed();
    }
  }
  return from_wire(view_of(bytes));
}

Result<Capability> Capability::from_wire(std::string_view bytes) {
  if (bytes.size() != kWireSize) return fail(Code::bad_capability, "a capability is 44 bytes");
  Capability capability;
  std::memcpy(capability.port.bytes.data(), &bytes[kFieldEdges[0]], capability.port.bytes.size());
  std::memcpy(&capability.object, &bytes[kFieldEdges[1]], sizeof capability.object);
  std::memcpy(&capability.rights, &bytes[kFieldEdges[2]], sizeof capability.rights);
  std::memcpy(capability.check.data(), &bytes[kFieldEdges[3]], capability.check.size());
  capability.object = be64toh(capability.object);
  capability.rights = be32toh(capability.rights);
  capability.grant = GrantId{capability.rights >> kGrantShift};
  capability.rights &= kAllRights;
  return capability;
}

void Capability::write_wire(char* out) const {
  const uint64_t big_object = htobe64(object);
  const uint32_t big_rights = htobe32(rights_field(*this));
  std::memcpy(out + kFieldEdges[0], port.bytes.data(), port.bytes.size());
  std::memcpy(out + kFieldEdges[1], &big_object, sizeof big_object);
  std::memcpy(out + kFieldEdges[2], &big_rights, sizeof big_rights);
  std::memcpy(out + kFieldEdges[3], check.data(), check.size());
}

std::string Capability::wire() const {
  std::string bytes(kWireSize, '\0');
  write_wire(bytes.data());
  return bytes;
}

std::string Capability::text() const {
  return fmt::format("{}:{:016x}:{:08x}:{}", port.text(), object, rights_field(*this),
                     to_hex(view_of(check)));
}

bool Capability::operator==(const Capability& other) const {
  const bool same_check = crypto_verify_16(check.data(), other.check.data()) == 0;
  return same_check && rights == other.rights && grant == other.grant && same_object(other);
}

}  // namespace wick
