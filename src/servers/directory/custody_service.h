// Whoever revokes an object may lose the new capability, and half of a revocation may be lost with a server.
// The administrator can always have it again, so no revocation puts data or its space out of reach.
#pragma once

#include "protocol/custody.wick.h"
#include "servers/directory/coordinator.h"

namespace wick::directory {

class CustodyService : public proto::CustodyService {
 public:
  CustodyService(NameGroup& names, Coordinator& coordinator)
      : proto::CustodyService(names.keys().mint()), names_(names), coordinator_(coordinator) {}

 private:
  Result<void> verify(Call& call) override;
  Result<proto::Granted> present(Call& call, const proto::ObjectNumber& request) override;
  Result<proto::Granted> revive(Call& call, const proto::DeadEntry& request) override;
  Result<proto::Nothing> renumber(Call& call, const proto::Renumbered& request) override;
  Result<proto::Nothing> revoke_at_home(Call& call, const proto::HomeRevocation& request) override;

  // `not_found` unless it is a file or directory of this group that exists.
  Result<proto::Inspection> inspect_own(uint64_t object);

  NameGroup& names_;
  Coordinator& coordinator_;
};

}  // namespace wick::directory
