// The check field. With MAC standing for SipHash-2-4 with a 128-bit key and output:
//
//   the owner's check          = MAC(the server's secret, port, object, generation, and the grant if there is
//   one) a check without one right  = MAC(the check with it, that right)
//
// Rights drop in one fixed order, so each set of rights has exactly one check, and no step can be undone.
#include <endian.h>
#include <sodium.h>

#include "wick/capability.h"

namespace wick {
namespace {

constexpr std::array<Rights, 4> kDropOrder = {kOwn, kDestroy, kWrite, kRead};

Check mac(const uint8_t* key, const void* input, size_t size) {
  Check check;
  crypto_shorthash_siphashx24(check.data(), static_cast<const uint8_t*>(input), size, key);
  return check;
}

}  // namespace

std::optional<Capability> Capability::restricted(Rights keep) const {
  if ((rights & ~kAllRights) != 0) return std::nullopt;
  Capability narrower = *this;
  bool dropped_any = false;
  for (const Rights right : kDropOrder) {
    if (!allows(right)) {
      if (dropped_any) return std::nullopt;
    } else if ((keep & right) == 0) {
      const auto tag = static_cast<uint8_t>(right);
      narrower.check = mac(narrower.check.data(), &tag, sizeof tag);
      narrower.rights &= ~right;
      dropped_any = true;
    }
  }
  return narrower;
}

Capability Mint::make(const Port& port, uint64_t object, uint64_t generation, Rights rights,
                      GrantId grant) const {
  const struct {
    Port port;
    uint64_t object;
    uint64_t generation;
    uint64_t grant;
  } input{port, htobe64(object), htobe64(generation), htobe64(std::to_underlying(grant))};
  static_assert(sizeof input == 40);
  const size_t size = sizeof input - (grant == GrantId::none ? sizeof input.grant : 0);
  return *Capability{port, object, kAllRights, mac(secret_.data(), &input, size), grant}.restricted(rights);
}

Result<void> Mint::verify(const Capability& capability, uint64_t generation, GrantId in_force) const {
  if (make(capability.port, capability.object, generation, capability.rights, in_force) == capability)
    return {};
  return fail(Code::bad_capability, "the capability is not valid: it was altered, or has been revoked");
}

}  // namespace wick
