#include "client/locate/registration.h"

#include "client/locate/locator.h"
#include "protocol/locate.wick.h"
#include "protocol/port_proof.h"

namespace wick {

Result<void> register_boot_port(Session& session, const Capability& pass, const PortKey& key,
                                std::string_view node_name, Instant deadline) {
  const auto map = WICK_TRY(session.locator().map(deadline));
  proto::Registration registration;
  *registration.mutable_proof() = WICK_TRY(prove_port(key, map->locate_key()));
  registration.set_node_name(std::string(node_name));
  WICK_TRY(proto::LocateStub(session.kernel()).enlist(pass, registration, {deadline}));
  return {};
}

}  // namespace wick
