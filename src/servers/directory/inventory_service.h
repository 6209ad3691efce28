// A backup must keep what no lookup shows: who made a name, what its grant rests on, and the names that have
// been revoked.
#pragma once

#include "protocol/inventory.wick.h"
#include "servers/directory/coordinator.h"

namespace wick::directory {

class InventoryService : public proto::InventoryService {
 public:
  InventoryService(NameGroup& names, Coordinator& coordinator)
      : proto::InventoryService(names.keys().mint()), names_(names), coordinator_(coordinator) {}

 private:
  Result<void> verify(Call& call) override;
  Result<proto::InventoryPage> list(Call& call, const proto::InventoryRequest& request) override;
  Result<proto::TieVerdict> judge(Call& call, const proto::Tie& tie) override;
  Result<proto::Nothing> bind(Call& call, const proto::Binding& binding) override;
  Result<proto::Nothing> enrol(Call& call, const proto::Enrolment& enrolment) override;

  Result<void> require_own_directory(uint64_t object) const;
  Result<void> complete(uint64_t directory, uint64_t cut, proto::InventoryPage::Item& item);
  Result<void> add_members(uint64_t show, proto::InventoryPage& page);
  Result<GrantId> grant_for(const proto::Binding& binding);

  NameGroup& names_;
  Coordinator& coordinator_;
};

}  // namespace wick::directory
