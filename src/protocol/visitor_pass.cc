#include "protocol/visitor_pass.h"

#include <sodium.h>

#include "protocol/cluster.h"

namespace wick {

std::optional<Capability> visitor_pass(const Capability& pass, const Port& port) {
  const std::optional<Capability> key = pass.restricted(kRead);
  const ObjectKind kind = kind_of(pass.object);
  if ((kind != ObjectKind::file_pass && kind != ObjectKind::pool_pass) || !key || !key->allows(kRead))
    return std::nullopt;
  Capability visitor{port, pass.object, kRead, {}};
  crypto_shorthash_siphashx24(visitor.check.data(), port.bytes.data(), port.bytes.size(), key->check.data());
  return visitor;
}

}  // namespace wick
